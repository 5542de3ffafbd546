//! An accepted order ends as a notice only while one of its ends is out of the mission.
//!
//! A history has the time at which an application read a notice, so its checker must allow for any leaving since the
//! order was sent. The simulator sees when the relay wrote the notice.

use std::collections::BTreeMap;

use postern_history::Event;
use postern_wire::{BundleId, Header};

use super::filling::VALLEY;
use super::missions::SPREAD_TIME;
use crate::clock::{Micros, unix};
use crate::net::Departure;
use crate::world::World;
use crate::world::hosts::HostId;

/// By order and recipient: whether any notice that it was sent had a cause.
#[derive(Default)]
pub(crate) struct Stops(BTreeMap<(BundleId, HostId), bool>);

impl World {
    pub(super) fn observe_stop(&mut self, departure: &Departure, header: &Header) {
        let (id, recipient) = (header.bundle(), departure.to);
        let Some(&sender) = self.observer.senders.get(&id) else { return };
        // A restored recipient may have forgotten the order, and get the header on another branch of its sender.
        let has_cause = !self.observer.accepted.contains(&(id, self.name(recipient)))
            || self.observer.handed_on_edges.contains(&(header.grant, id))
            || [sender, recipient].iter().any(|end| self.may_be_out(*end, id, departure.queued_at));
        *self.mission.stops.0.entry((id, recipient)).or_default() |= has_cause;
    }

    /// For the orders that a phone's application is told are not for a member.
    pub(super) fn judge_stops(&mut self, recipient: HostId, ids: &[BundleId]) {
        for id in ids {
            if self.mission.stops.0.get(&(*id, recipient)) == Some(&false) {
                let name = self.name(recipient);
                self.fail("stops", format!("{id} was accepted for {name}, and ended while nobody was out"));
            }
        }
    }

    /// Whether a relay may have taken the phone to be out of the order's mission, at any time from `since` on.
    fn may_be_out(&self, phone: HostId, order: BundleId, since: Micros) -> bool {
        let (history, name, order) = (&self.observer.history, self.name(phone), order.to_string());
        let ordered = history.iter().find_map(|event| match event {
            Event::Ordered { id, mission, .. } if *id == order => Some(mission),
            _ => None,
        });
        // A joining that a restore has lost is repeated with no revocation, so relays learn of it only by grants.
        let lag = if self.trouble.has_restored_authority { SPREAD_TIME } else { 0 };
        let is_own = |device: &String, mission: &String| *device == name && Some(mission) == ordered;
        let last = history.iter().rev().find_map(|event| match event {
            Event::LeaveAsked { device, mission, .. } if is_own(device, mission) => {
                Some(mission != VALLEY || self.mission.outsider != Some(phone))
            }
            Event::ReturnCommitted { at, device, mission } if is_own(device, mission) => {
                Some(unix(since) <= at + lag)
            }
            _ => None,
        });
        last == Some(true)
    }
}
