//! A *hub* is a name with more grants than one entry of the log may look at.
//!
//! The entry that changes a hub does only what cannot wait, and leaves a [`Remainder`] for its edges. Leaders work
//! those off in order, a bounded part an entry, whether or not the request that has caused them lives. A part judges
//! each edge by the state as it then is, so nothing that comes between is undone.
//!
//! | half done | why that is safe |
//! | --- | --- |
//! | A leaving, a demotion or a narrower rule | Its leaving is in the first entry. Its command says nothing until the last edge's hold is committed |
//! | A return or a wider rule | The other edges stay held |
//! | A new phone | The old one is revoked. An edge that is yet to be passed on is restricted or renewed by the old grant, as while a name waits for a phone |

use std::collections::VecDeque;

use postern_wire::{RequestId, Time};
use serde::{Deserialize, Serialize};

use super::rules::Shift;
use super::{DeviceIndex, Directory, Grant, GrantIndex, Item, Outlook};
use crate::state::revocations::Order;

/// A part takes so much less than an entry may, so that a revocation behind it hardly waits, here or at a relay.
const PARTS_AN_ENTRY: usize = 4;

#[derive(Clone, Serialize, Deserialize)]
pub(in crate::state) enum Work {
    /// To hold, limit or reopen the edges, in revocations like this one.
    Review { order: Order, is_only_review: bool },
    /// To give them to the present phones.
    PassOn,
    /// To issue those grants again that have had no later number than this.
    Reissue { outdated_at: u64 },
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Remainder {
    /// By their lines.
    pub hubs: Vec<DeviceIndex>,
    pub(in crate::state) work: Work,
    pub(in crate::state) grants: Vec<GrantIndex>,
    /// As in the entry that has left it.
    pub(in crate::state) now: Time,
}

impl Remainder {
    pub(crate) fn len(&self) -> usize {
        self.grants.len()
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Remainders {
    /// Absent while the entries of releases before 0.7.0 are applied, which know no hubs.
    pub(in crate::state) edges_an_entry: Option<usize>,
    all: VecDeque<Remainder>,
    /// That of the last revocation that a part has made.
    pub last_request: Option<RequestId>,
}

impl Remainders {
    pub(crate) fn iter(&self) -> impl Iterator<Item = &Remainder> {
        self.all.iter()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// What one part of a job may look at: edges and memberships, beside those of its largest device.
    pub(crate) fn cost_a_part(&self) -> usize {
        self.edges_an_entry.unwrap_or(usize::MAX)
    }

    pub(super) fn is_too_many(&self, edges: usize) -> bool {
        self.edges_an_entry.is_some_and(|most| edges > most)
    }

    pub(super) fn is_passing_on(&self, line: DeviceIndex) -> bool {
        self.all.iter().any(|it| matches!(it.work, Work::PassOn) && it.hubs.contains(&line))
    }

    pub(in crate::state) fn add(&mut self, remainder: Remainder) {
        self.all.extend((!remainder.grants.is_empty()).then_some(remainder));
    }

    pub(in crate::state) fn take_part(&mut self) -> Option<Remainder> {
        let length = self.edges_an_entry.unwrap_or(usize::MAX).div_ceil(PARTS_AN_ENTRY);
        self.all.pop_front_if(|first| first.len() <= length).or_else(|| {
            let Remainder { hubs, work, grants, now } = self.all.front_mut()?;
            let grants = grants.split_off(grants.len() - length);
            Some(Remainder { hubs: hubs.clone(), work: work.clone(), grants, now: *now })
        })
    }

    /// Whether a snapshot's indexes are those of its devices and grants.
    pub(in crate::state) fn is_within(&self, devices: usize, grants: usize) -> bool {
        let are_below = |all: &[u32], end| all.iter().all(|it| (*it as usize) < end);
        self.edges_an_entry != Some(0)
            && self.all.iter().all(|it| are_below(&it.hubs, devices) && are_below(&it.grants, grants))
    }
}

impl Directory {
    pub(crate) fn is_hub(&self, device: DeviceIndex) -> bool {
        self.remainders.is_too_many(self.grants.count_of_line(self.devices[device].line))
    }

    /// By their lines.
    pub(super) fn hubs(&self) -> impl Iterator<Item = DeviceIndex> {
        self.grants.counts_by_line().filter(|it| self.remainders.is_too_many(it.1)).map(|it| it.0)
    }

    pub(crate) fn has_remainder(&self, device: DeviceIndex) -> bool {
        self.remainders.iter().any(|it| it.hubs.contains(&self.devices[device].line))
    }

    /// Whether the leader leaves the name's edges to the turns of the devices at their far ends.
    pub(crate) fn is_tended_from_afar(&self, device: DeviceIndex) -> bool {
        self.is_hub(device) || self.announces_to(device).is_some()
    }

    /// An end in whose turn the grant is looked at.
    pub(crate) fn tended_end(&self, grant: GrantIndex) -> DeviceIndex {
        let Grant { sender, recipient, .. } = self.grants[grant];
        if self.is_tended_from_afar(sender) { recipient } else { sender }
    }

    /// Whether the missions that the name leads have too many members for one entry to grant their edges.
    pub(crate) fn leads_too_many(&self, device: DeviceIndex) -> bool {
        let led = self.missions.memberships(self.devices.holder(device)).iter().filter(|it| it.leads);
        self.remainders.is_too_many(led.map(|it| self.missions.members(it.mission).all.len()).sum())
    }

    /// The grants that are looked at in the name's own turn.
    pub(super) fn tended_grants(&self, device: DeviceIndex) -> Vec<GrantIndex> {
        if !self.is_tended_from_afar(device) {
            return self.edges().grants_of_name(device).collect();
        }
        let leads = self.missions.filled().flat_map(|it| &self.missions.members(it).leads);
        let mut others = Vec::from_iter(self.hubs().chain(leads.map(|it| self.devices[*it].line)));
        others.sort_unstable();
        others.dedup();
        let edges = others.into_iter().flat_map(|other| [(device, other), (other, device)]);
        edges.flat_map(|(from, to)| self.edges().with_dormant(from, to)).collect()
    }

    /// As [`Self::reissue_since`], for a change that has these hubs among its devices.
    pub(in crate::state) fn reissue_later_since(&mut self, count: usize, hubs: Vec<DeviceIndex>, now: Time) {
        let mut is_outdated = vec![false; self.grants.len()];
        for item in self.outdated.split_off(count) {
            match item {
                Item::Grant(grant) => is_outdated[grant as usize] = true,
                other => self.republish(other),
            }
        }
        let grants = (0..).zip(is_outdated).filter_map(|(grant, is_so)| is_so.then_some(grant)).collect();
        self.remainders.add(Remainder {
            hubs,
            work: Work::Reissue { outdated_at: self.number() },
            grants,
            now,
        });
    }

    /// After a restore. Relays give a hub's leaving or its narrower rule back, but which edges were yet to close was only
    /// in the log.
    pub(in crate::state) fn resume_closing(&mut self, order: &Order, now: Time) {
        for hub in Vec::from_iter(self.hubs()) {
            let is_due = |it: &GrantIndex| {
                matches!(Outlook::PRESENT.shift(self, *it, now), Some(Shift::Hold | Shift::Limit(_)))
            };
            let grants = self.edges().grants_of_name(hub).filter(is_due).collect();
            let work = Work::Review { order: order.clone(), is_only_review: true };
            self.remainders.add(Remainder { hubs: vec![hub], work, grants, now });
        }
    }

    pub(in crate::state) fn reissue_part(&mut self, grants: &[GrantIndex], outdated_at: u64) {
        for &grant in grants {
            if self.grants[grant].number <= outdated_at {
                self.publish_grant(grant);
            }
        }
    }

    pub(in crate::state) fn pass_on_part(&mut self, grants: &[GrantIndex], not_before: Time) {
        for &grant in grants {
            let Grant { sender, recipient, .. } = self.grants[grant];
            let latest = self.edges().latest_grant(sender, recipient);
            // Had the first entry done this, a hub that has left the roster since would have the grant too, and
            // the part that holds it is still to come.
            if let Some(latest) = latest.filter(|it| self.edges().is_dead(&self.grants[*it])) {
                self.pass_on_even_to_leaver(latest, not_before);
            }
        }
    }
}
