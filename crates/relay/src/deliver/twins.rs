//! An order's header never goes ahead of that order.
//!
//! After a leaving, a restored sender has only the header to send of an order that its original may have had accepted.
//! A recipient goes by whichever it gets first. So a header that no block accounts for waits for two things:
//!
//! 1. A comparison, which brings the order if it was accepted. At the header's own position, it replaces the header.
//! 2. A search of the edge's other branches. The order's *twin* there is dated back to just before the header.

use std::time::Duration;

use postern_wire::{BundleId, GrantId, Header, IdMap, Place, Time};

use crate::custody::{Entry, MailWriter, Queue, after};

/// Reads an edge's bundles once, since only their records have their ids.
pub(super) struct Twins {
    /// `None` once all are being read.
    unread: Option<Place>,
    orders: IdMap<BundleId, Place>,
}

impl Twins {
    pub(super) fn new() -> Self {
        Self { unread: Some(Place::default()), orders: IdMap::default() }
    }

    pub(super) fn next_to_read(&mut self, queue: &Queue) -> Option<(Place, Entry)> {
        let next = queue.first_from(&self.unread?);
        self.unread = next.map(|(place, _)| after(place));
        next
    }

    pub(super) fn note(&mut self, header: &Header) {
        if header.mission.is_some() {
            self.orders.entry(header.bundle()).or_insert(header.place);
        }
    }

    /// Returns whether the edge's order has changed. Each twin moves only once, since a faulty sender can make an order
    /// descend from its own header, which then moves with it.
    pub(super) fn put_ahead(
        &mut self,
        mail: &mut MailWriter,
        (grant, order): (GrantId, BundleId),
        of: Time,
    ) -> bool {
        let earlier = of.before(Duration::from_millis(1));
        self.orders.remove(&order).is_some_and(|twin| mail.date_back(grant, twin, earlier))
    }
}
