//! Receiving. Parcels are opened, put in order, stored in the inbox and then acknowledged.

mod acknowledge;
mod collect;
mod download;
mod gaps;
mod intake;
mod open;
mod order;
mod runs;
mod seen;
mod version1;

use postern_wire::{BundleId, GrantId};

pub(crate) use collect::Collector;
pub(crate) use download::Unsaved;
pub(crate) use intake::Intake;
pub(crate) use open::{Parcel, open_ahead};

use crate::book::Book;
use crate::records::{self, InboxItem};
use crate::{Event, Result, Skip, Skipped};

impl Book {
    /// With `with_inbox`, stored items come too, in their place among the other events.
    pub(crate) fn next_event(&mut self, with_inbox: bool) -> Result<Option<Event>> {
        let through = self.events.front().map_or(self.cache.counters.inbox, |(after, _)| *after);
        if with_inbox && self.inbox_shown < through {
            let (first, last) =
                (records::inbox().number(self.inbox_shown + 1), records::inbox().number(through));
            let (number, event) = match self.records.between(&first, &last, 1)?.pop() {
                Some(InboxItem::Bundle(bundle)) => (bundle.number, Some(Event::Bundle(bundle))),
                Some(InboxItem::Skipped(skipped)) => (skipped.number, Some(Event::Skipped(skipped))),
                None => (through, None),
            };
            self.inbox_shown = number;
            if event.is_some() {
                return Ok(event);
            }
        }
        Ok(self.events.pop_front().map(|(_, event)| event))
    }

    pub(crate) fn confirm(&mut self, through: u64) -> Result<()> {
        self.needs_scrub = true;
        self.records.delete_between(&records::inbox(), &records::inbox().number(through))
    }

    pub(crate) fn notice(
        &mut self,
        grant: GrantId,
        count: u64,
        reason: Skip,
        id: Option<BundleId>,
    ) -> Result<()> {
        let from = self.sender_of(grant).unwrap_or_default().to_owned();
        self.add_to_inbox(|number| {
            InboxItem::Skipped(Skipped { number, from, count, reason, ids: Vec::from_iter(id) })
        })
    }

    fn add_to_inbox(&mut self, item: impl FnOnce(u64) -> InboxItem) -> Result<()> {
        self.cache.counters.inbox += 1;
        let number = self.cache.counters.inbox;
        self.records.put(&records::inbox().number(number), &item(number))
    }

    pub(crate) fn sender_of(&self, grant: GrantId) -> Option<&str> {
        Some(&self.cache.peers.get(&self.find_edge(grant)?.sender)?.name)
    }

    /// Drops what only served bundles that have expired since.
    pub(crate) fn sweep_inbox(&mut self) -> Result<()> {
        let passed = self.clock.passed(self.now);
        for (grant, partial) in self.records.all(&records::partials())? {
            if partial.expires_at <= passed || self.edge(grant).revoked {
                self.drop_partial(grant, partial.bundle)?;
            }
        }
        self.records.delete_between(&records::seen(), &records::seen().number(passed.0))
    }
}
