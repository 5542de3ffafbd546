//! Every grant that there has been, and the ways to find one.

use std::collections::BTreeMap;
use std::ops::{Deref, RangeInclusive};
use std::sync::Arc;

use postern_wire::limits::RECEIPT_VALIDITY_MAX;
use postern_wire::{GrantId, Time};

use super::devices::Devices;
use super::grant_indexes::{ById, ByLines};
use super::records::{DeviceIndex, DirectoryAdditions, DirectoryRecords, Grant, GrantIndex, Term};
use crate::helpers::Helpers;
use crate::state::table::Table;

pub(crate) struct Grants {
    all: Table<Grant>,
    explicit_until: Table<Time>,
    ended: Arc<BTreeMap<GrantId, u64>>,
    released_before: Arc<BTreeMap<GrantId, Time>>,
    ids: ById,
    by_lines: ByLines,
    /// By the recipient.
    incoming: Vec<Vec<GrantIndex>>,
    /// From and to each line.
    counts: Vec<u32>,
}

impl Deref for Grants {
    type Target = Table<Grant>;

    fn deref(&self) -> &Table<Grant> {
        &self.all
    }
}

impl Grants {
    pub(super) fn open(records: &DirectoryRecords, added: &DirectoryAdditions, helpers: Helpers) -> Self {
        let lines = Vec::from_iter(records.devices.iter().map(|device| device.line));
        let (line, grants) = (|device| lines[device as usize], || records.grants.indexed());
        let (mut by_lines, mut incoming) = (ByLines::default(), vec![Vec::new(); records.devices.len()]);
        let by_sender =
            || grants().for_each(|(index, it)| by_lines.insert(line(it.sender), line(it.recipient), index));
        let mut counts = vec![0; lines.len()];
        let by_recipient = || {
            for (index, it) in grants() {
                incoming[it.recipient as usize].push(index);
                [it.sender, it.recipient].into_iter().for_each(|end| counts[line(end) as usize] += 1);
            }
        };
        let (ids, _) = helpers.join(|| ById::of(&records.grants), || helpers.join(by_sender, by_recipient));
        // In version 1 every grant was explicit.
        let mut explicit_until = added.explicit_until.clone();
        for grant in records.grants.iter().skip(explicit_until.len()) {
            explicit_until.push(grant.not_after);
        }
        Self {
            all: records.grants.clone(),
            explicit_until,
            ended: added.ended.clone(),
            released_before: records.released_before.clone(),
            ids,
            by_lines,
            incoming,
            counts,
        }
    }

    pub(super) fn store(&self, records: &mut DirectoryRecords, added: &mut DirectoryAdditions) {
        (records.grants, records.released_before) = (self.all.clone(), self.released_before.clone());
        (added.explicit_until, added.ended) = (self.explicit_until.clone(), self.ended.clone());
    }

    pub(crate) fn by_id(&self, id: GrantId) -> Option<GrantIndex> {
        self.ids.get(&self.all, id)
    }

    /// To this very phone.
    pub(crate) fn to(&self, device: DeviceIndex) -> impl Iterator<Item = GrantIndex> {
        self.incoming.get(device as usize).into_iter().flatten().copied()
    }

    pub(super) fn count_of_line(&self, line: DeviceIndex) -> usize {
        self.counts.get(line as usize).map_or(0, |count| *count as usize)
    }

    pub(super) fn counts_by_line(&self) -> impl Iterator<Item = (DeviceIndex, usize)> {
        (0..).zip(self.counts.iter().map(|count| *count as usize))
    }

    pub(super) fn between_lines(
        &self,
        from: DeviceIndex,
        to: RangeInclusive<DeviceIndex>,
    ) -> impl DoubleEndedIterator<Item = GrantIndex> {
        self.by_lines.get(from, to)
    }

    /// The revocation that ended it without cause.
    pub(crate) fn ended_by(&self, grant: GrantId) -> Option<u64> {
        self.ended.get(&grant).copied()
    }

    /// How far operators have granted it. If it lasts longer, a mission's rule has carried it there.
    pub(crate) fn explicit_until(&self, grant: GrantIndex) -> Time {
        self.explicit_until[grant]
    }

    pub(crate) fn is_by_rule(&self, grant: GrantIndex) -> bool {
        self.explicit_until(grant) < self[grant].not_after
    }

    /// Whether it has an explicit term that lasts, or that a renewal would bring back. Where a rule has taken over, the
    /// explicit grant is gone.
    pub(crate) fn has_explicit_term(&self, grant: GrantIndex, now: Time) -> bool {
        now < self.explicit_until(grant) || !self.is_by_rule(grant)
    }

    /// Whether it ends before all that was released on it has expired.
    pub(super) fn ends_before_released_mail(&self, grant: GrantIndex) -> bool {
        let Grant { id, not_after, .. } = self[grant];
        self.released_before(id).is_some_and(|before| not_after < before + RECEIPT_VALIDITY_MAX)
    }

    pub(crate) fn released_before(&self, grant: GrantId) -> Option<Time> {
        self.released_before.get(&grant).copied()
    }

    pub(super) fn term(&self, grant: GrantIndex) -> Term {
        Term { not_after: self[grant].not_after, explicit_until: self.explicit_until(grant) }
    }

    pub(super) fn add(&mut self, grant: Grant, explicit_until: Time, devices: &Devices) -> GrantIndex {
        let Grant { id, sender, recipient, .. } = grant;
        let index = self.all.push(grant);
        self.explicit_until.push(explicit_until);
        self.ids.insert(id, index);
        self.by_lines.insert(devices[sender].line, devices[recipient].line, index);
        self.incoming.resize(devices.len(), Vec::new());
        self.incoming[recipient as usize].push(index);
        self.counts.resize(devices.len(), 0);
        [sender, recipient].into_iter().for_each(|end| self.counts[devices[end].line as usize] += 1);
        index
    }

    /// Not for its id or its ends, by which it is found.
    pub(super) fn edit(&mut self, index: GrantIndex) -> &mut Grant {
        &mut self.all[index]
    }

    /// Returns whether the grant has gained by it.
    pub(super) fn extend(&mut self, index: GrantIndex, term: Term) -> bool {
        let Term { not_after, explicit_until } = self.term(index);
        let gains =
            !self[index].is_dormant() && (term.not_after > not_after || term.explicit_until > explicit_until);
        if gains {
            self.all[index].not_after = not_after.max(term.not_after);
            self.explicit_until[index] = explicit_until.max(term.explicit_until);
        }
        gains
    }

    /// Gives a dormant grant its first term.
    pub(super) fn wake(&mut self, index: GrantIndex, term: Term) {
        (self.all[index].not_after, self.explicit_until[index]) = (term.not_after, term.explicit_until);
    }

    pub(super) fn limit(&mut self, grant: GrantIndex, end: Time, is_only_explicit: bool) {
        let own =
            if is_only_explicit { &mut self.explicit_until[grant] } else { &mut self.all[grant].not_after };
        *own = end.min(*own);
    }

    /// Ends what operators have granted, so that the edge closes again when the rules no longer permit it.
    pub(super) fn leave_to_rules(&mut self, grant: GrantIndex) {
        self.explicit_until[grant] = Time(0);
    }

    pub(super) fn end(&mut self, grant: GrantId, revocation: u64) {
        Arc::make_mut(&mut self.ended).entry(grant).or_insert(revocation);
    }

    /// Undoes [`Self::end`] and [`Self::release`].
    pub(super) fn forget_measures(&mut self, grant: GrantId) {
        Arc::make_mut(&mut self.ended).remove(&grant);
        Arc::make_mut(&mut self.released_before).remove(&grant);
    }

    /// Of what reached a relay from `before` on.
    pub(super) fn withdraw_release(&mut self, grant: GrantId, before: Time) {
        let released = Arc::make_mut(&mut self.released_before);
        let left = released.remove(&grant).min(Some(before)).filter(|it| *it > Time(0));
        released.extend(left.map(|it| (grant, it)));
    }

    pub(super) fn release(&mut self, grant: GrantId, before: Time) {
        let released = Arc::make_mut(&mut self.released_before).entry(grant).or_default();
        *released = before.max(*released);
    }
}
