//! The parcels that one link had to drop, and what can be concluded when they come again.
//!
//! A predecessor that no relay has may still be in its sender's outbox. It is *lost* only if its sender says that
//! it was accepted, and a request from after that word is met without it.

mod frugal;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use postern_wire::limits::CHECKPOINT_WIDTH_MAX;
use postern_wire::{GrantId, Header, Place, Time, pb};

use super::Inbox;
use super::open::Parcel;
use super::version1::{OldReminders, can_go_alone};
use crate::Result;
use crate::directory::Directory;
use crate::records::WaitingGap;
use crate::transaction::Transaction;

/// A Rewind brings the whole edge again, so its first few gaps stand for any others.
const EDGE_GAPS_MAX: usize = 16;

/// A run's id, with its start and its parent. A faulty sender can give one id several, and relays stream each by itself.
type RunKey = (u64, u64, u64);

fn run_key(place: Place) -> RunKey {
    (place.run, place.first, place.parent)
}

fn runs_of(grant: GrantId) -> RangeInclusive<(GrantId, RunKey)> {
    (grant, (0, 0, 0))..=(grant, (u64::MAX, u64::MAX, u64::MAX))
}

fn lacks_predecessor(tx: &mut Transaction, inbox: &Inbox, grant: GrantId, place: Place) -> Result<bool> {
    let (run, seq) = place.predecessor().unwrap_or_default();
    Ok(inbox.through(tx, grant, run)? < seq)
}

/// By grant and run.
#[derive(Default)]
pub(super) struct Gaps {
    open: BTreeMap<(GrantId, RunKey), Gap>,
    /// The sequence numbers that the last Rewinds have called unwanted.
    left_out: BTreeMap<(GrantId, RunKey), RangeInclusive<u64>>,
    /// What the store has, if this link has resumed from that.
    stored: Option<Vec<WaitingGap>>,
    pub(super) old_reminders: OldReminders,
}

/// Parcels of one run that had to be dropped.
struct Gap {
    /// The first of them, and the sequence number of the last.
    first: Dropped,
    last: u64,
    /// The request that followed a Rewind of the edge, and the first parcel that was dropped since.
    rewound: Option<u64>,
    again: Option<Dropped>,
    /// A caught-up verdict has answered such a request, so no relay has what is missing.
    confirmed: bool,
    /// By its sender's word, all ancestors of this sequence number were accepted.
    accepted_before: u64,
    /// That word covered what is missing when the edge was rewound.
    is_owed: bool,
    /// The verdict has come all the same.
    is_lost: bool,
    /// Of the first parcel that this link has dropped.
    queued_after: Option<Time>,
    /// The relay has lost records since, so only the sender can tell whether what is missing was accepted.
    is_in_doubt: bool,
}

#[derive(Clone, Copy, PartialEq)]
struct Dropped {
    place: Place,
    turn: u64,
    horizon: Time,
    cause: Cause,
    can_go_alone: bool,
    /// Its header is known to be its sender's.
    is_true: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Cause {
    Predecessor,
    Body,
    Directory,
    /// The relay has collapsed an expired prefix, a moment before this device's clock agrees.
    Time,
    /// A parcel of another branch, or of its sender's earlier phone, was due first, and had to be dropped.
    OtherBranch,
    /// The disk had no room for it.
    Room,
}

impl Cause {
    /// Nothing is missing: it has only to come again.
    fn is_postponement(self) -> bool {
        matches!(self, Self::OtherBranch | Self::Room)
    }
}

impl Dropped {
    fn rank(&self) -> (u64, Place) {
        (self.turn, self.place)
    }
}

impl Gap {
    fn new(first: Dropped) -> Self {
        let (rewound, again, confirmed, is_owed, is_lost, queued_after, is_in_doubt) = Default::default();
        Self {
            first,
            last: 0,
            rewound,
            again,
            confirmed,
            accepted_before: 0,
            is_owed,
            is_lost,
            queued_after,
            is_in_doubt,
        }
    }

    /// What was concluded so far no longer holds.
    fn start_over(&mut self, first: Dropped) {
        *self = Self {
            last: self.last,
            accepted_before: self.accepted_before,
            queued_after: self.queued_after,
            ..Self::new(first)
        };
    }

    fn lacks_accepted_bundle(&self) -> bool {
        self.first.cause == Cause::Predecessor && self.first.place.seq <= self.accepted_before
    }
}

impl Gaps {
    pub(super) fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub(super) fn any(&self, cause: Cause) -> bool {
        self.open.values().any(|gap| gap.first.cause == cause)
    }

    /// Whether a dropped parcel in that place is sure to be neither a gap's first, nor the first since its Rewind.
    pub(super) fn is_behind_gap(&self, tx: &mut Transaction, inbox: &Inbox, header: &Header) -> Result<bool> {
        let Header { grant, place, .. } = *header;
        let Some(gap) = self.open.get(&(grant, run_key(place))) else { return Ok(false) };
        Ok(gap.first.place < place
            && gap.again.is_some_and(|again| again.place < place)
            && inbox.through(tx, grant, place.run)? < gap.first.place.seq)
    }

    pub(super) fn note(
        &mut self,
        tx: &mut Transaction,
        inbox: &Inbox,
        parcel: &Parcel,
        cause: Cause,
        is_true: bool,
    ) -> Result<()> {
        let Parcel { ref envelope, turn, .. } = *parcel;
        let Header { grant, place, horizon, queued_after, .. } = *envelope.header();
        let dropped = Dropped { place, turn, horizon, cause, can_go_alone: can_go_alone(envelope), is_true };
        let gap = self.open.entry((grant, run_key(place))).or_insert(Gap::new(dropped));
        gap.last = gap.last.max(place.seq);
        gap.queued_after = Some(gap.queued_after.unwrap_or(queued_after).min(queued_after));
        let has_moved = cause != Cause::Directory
            && !inbox.misses(grant, gap.first.place)
            && inbox.through(tx, grant, place.run)? >= gap.first.place.seq;
        if has_moved || place <= gap.first.place && dropped != gap.first {
            gap.start_over(dropped);
        } else if gap.again.is_none_or(|again| place < again.place) {
            gap.again = Some(dropped);
        }
        // Gaps that never close must not crowd out a parcel that only waits for them.
        let is_alike = |first: &Dropped| first.cause.is_postponement() == cause.is_postponement();
        let alike = || self.on_edge(grant).map(|gap| gap.first).filter(is_alike);
        if alike().count() > EDGE_GAPS_MAX
            && let Some((_, latest)) = alike().map(|first| first.rank()).max()
        {
            self.open.remove(&(grant, run_key(latest)));
        }
        Ok(())
    }

    /// Takes the sender's word, for a parcel that was dropped, that all its ancestors were accepted.
    pub(super) fn note_acceptance(&mut self, grant: GrantId, mut place: Place) {
        while let Some(gap) = self.open.get_mut(&(grant, run_key(place))) {
            gap.accepted_before = gap.accepted_before.max(place.seq);
            let mut others = self.on_edge(grant).map(|gap| gap.first.place);
            match others.find(|other| other.run == place.parent && other.first < place.first) {
                Some(parent) => place = Place { seq: place.first, ..parent },
                None => return,
            }
        }
    }

    /// The position, if a parcel of its run was dropped.
    pub(super) fn place(&self, grant: GrantId, run: u64, seq: u64) -> Option<Place> {
        self.on_edge(grant).map(|gap| Place { seq, ..gap.first.place }).find(|place| place.run == run)
    }

    /// For a parcel that the relay has, and that is neither on record nor a gap. It may be what a later gap lacks.
    pub(super) fn withdraw_losses_behind(&mut self, header: &Header) {
        for (_, gap) in self.open.range_mut(runs_of(header.grant)) {
            if header.place.seq < gap.first.place.seq {
                (gap.is_owed, gap.is_lost) = (false, false);
            }
        }
    }

    /// Whether the missing ancestors of `place` are lost, and can be passed. Those behind an earlier gap go first.
    pub(super) fn follows_loss(&self, grant: GrantId, place: Place) -> bool {
        let gap = self.open.get(&(grant, run_key(place)));
        gap.is_some_and(|gap| gap.is_lost && gap.first.place == place)
            && self.on_edge(grant).all(|other| other.first.place.seq >= place.first)
    }

    pub(super) fn may_have_loss(&self) -> bool {
        self.open
            .iter()
            .any(|((grant, _), gap)| gap.is_in_doubt || gap.is_lost && !self.awaits_sender(*grant))
    }

    /// The edges whose losses only their senders can let the device pass, each with how many bundles wait behind those.
    /// Such a sender may never say, so it holds up nothing but its own edge.
    pub(super) fn held_by_senders(&self) -> BTreeMap<GrantId, u64> {
        let mut held = BTreeMap::new();
        for ((grant, _), gap) in
            self.open.iter().filter(|(key, gap)| gap.is_lost && self.awaits_sender(key.0))
        {
            let count: &mut u64 = held.entry(*grant).or_default();
            *count = count.saturating_add(gap.last.saturating_sub(gap.first.place.seq) + 1);
        }
        held
    }

    /// Whether the edge's first gap lacks a bundle that no relay has, and that its sender has not called accepted.
    fn awaits_sender(&self, grant: GrantId) -> bool {
        let first = self.on_edge(grant).min_by_key(|gap| (gap.first.place.seq, gap.lacks_accepted_bundle()));
        first.is_some_and(|gap| {
            gap.confirmed && gap.first.cause == Cause::Predecessor && !gap.lacks_accepted_bundle()
        })
    }

    /// Whether a parcel of this rank must wait for one of another branch that was dropped. It need not wait for
    /// one whose predecessor no relay has, since that one was never accepted.
    pub(super) fn hold_back(
        &self,
        tx: &mut Transaction,
        directory: &Directory,
        inbox: &Inbox,
        grant: GrantId,
        rank: (u64, Place),
    ) -> Result<bool> {
        if self.await_earlier_phone(tx, directory, inbox, grant)? {
            return Ok(true);
        }
        let (turn, place) = rank;
        let is_due_first = |it: &Dropped| turn > 0 && it.place.run != place.run && it.rank() < rank;
        // A header that waits for the clock may stand for the predecessor.
        let may_close =
            |gap: &Gap| !gap.confirmed || self.on_edge(grant).any(|it| it.first.cause == Cause::Time);
        for gap in self.on_edge(grant).filter(|gap| is_due_first(&gap.first)) {
            let Dropped { place, horizon, cause, .. } = gap.first;
            let may_come = cause != Cause::Predecessor
                || may_close(gap)
                || !lacks_predecessor(tx, inbox, grant, place)?
                || tx.clock.has_expired(tx.now, horizon)
                || self.is_beyond_proof(inbox, grant, place)
                || self.follows_loss(grant, place);
            if may_come && inbox.through(tx, grant, place.run)? < place.seq {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a parcel of the sender's earlier phone was dropped that has only to come again. A missing predecessor
    /// does not count: relays give a next phone's mail only once they have all that is accepted.
    fn await_earlier_phone(
        &self,
        tx: &mut Transaction,
        directory: &Directory,
        inbox: &Inbox,
        grant: GrantId,
    ) -> Result<bool> {
        for earlier in directory.edges_of_earlier_phones(grant).filter(|it| !directory.edge(*it).revoked) {
            for Gap { first: Dropped { place, cause, .. }, .. } in self.on_edge(earlier) {
                let can_come =
                    *cause != Cause::Predecessor || !lacks_predecessor(tx, inbox, earlier, *place)?;
                if can_come && inbox.through(tx, earlier, place.run)? < place.seq {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns the Rewinds to send before `request`.
    pub(super) fn rewind(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        inbox: &Inbox,
        request: u64,
        is_budgeted: bool,
    ) -> Result<Vec<pb::Rewind>> {
        for gap in self.open.values_mut() {
            (gap.rewound, gap.again, gap.is_owed) = (Some(request), None, gap.lacks_accepted_bundle());
        }
        let (left_out, mut rewinds) = (std::mem::take(&mut self.left_out), Vec::new());
        for grant in BTreeSet::from_iter(self.open.keys().chain(left_out.keys()).map(|(grant, _)| *grant)) {
            let gaps = if is_budgeted { self.name(tx, directory, inbox, grant)? } else { Vec::new() };
            rewinds.push(pb::Rewind { grant: grant.to_bytes(), is_budgeted, gaps });
        }
        Ok(rewinds)
    }

    /// Takes a caught-up verdict, and returns whether another Rewind has to come before it counts. On some edges,
    /// relays may be keeping back what is missing, or have purged it.
    pub(super) fn weigh_verdict(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        inbox: &Inbox,
        &pb::Verdict { request, damaged_by, .. }: &pb::Verdict,
        may_be_withheld: impl Fn(&GrantId) -> bool,
    ) -> Result<bool> {
        // From here on, a relay may have let a header of another branch stand for it.
        let may_have_expired_by = tx.clock.latest(tx.now) + CHECKPOINT_WIDTH_MAX;
        let mut try_again = false;
        self.open.retain(|key @ (grant, _), gap| {
            let is_left_out =
                self.left_out.get(key).is_some_and(|range| range.contains(&gap.first.place.seq));
            match if is_left_out { Some(gap.first) } else { gap.again } {
                _ if gap.rewound != Some(request) => {}
                // What did not come again has been acknowledged, or has expired behind another header.
                None => return false,
                Some(again) if again != gap.first => gap.start_over(again),
                Some(again) => {
                    try_again |= !gap.confirmed && again.cause == Cause::Body;
                    gap.confirmed = true;
                    gap.is_in_doubt = again.cause == Cause::Predecessor
                        && again.is_true
                        && !may_be_withheld(grant)
                        && gap.queued_after.unwrap_or_default() < Time(damaged_by);
                    gap.is_lost =
                        gap.is_owed && !may_be_withheld(grant) && again.horizon > may_have_expired_by;
                }
            }
            try_again |= !gap.confirmed;
            true
        });
        for (&(grant, _), Gap { first, .. }) in &self.open {
            let can_close = first.cause == Cause::OtherBranch
                || first.cause == Cause::Predecessor
                    && (tx.clock.has_expired(tx.now, first.horizon)
                        || self.is_beyond_proof(inbox, grant, first.place)
                        || self.follows_loss(grant, first.place));
            try_again |= can_close && !self.hold_back(tx, directory, inbox, grant, first.rank())?;
        }
        Ok(try_again)
    }

    /// The cause for which `place` has been dropped on both sides of a Rewind.
    pub(super) fn confirmed(&self, grant: GrantId, place: Place) -> Option<Cause> {
        let gap = self.open.get(&(grant, run_key(place)))?;
        (gap.confirmed && gap.first.place == place).then_some(gap.first.cause)
    }

    /// Whether the predecessor of `place` is at no relay, and its receipt may have been dropped by release 0.1.0.
    pub(super) fn is_beyond_proof(&self, inbox: &Inbox, grant: GrantId, place: Place) -> bool {
        let is_in_parent =
            |gap: &Gap| gap.first.place.run == place.parent && gap.first.place.seq < place.first;
        self.confirmed(grant, place).is_some()
            && self.open[&(grant, run_key(place))].first.can_go_alone
            && self.old_reminders.may_lack_predecessor(inbox, grant, place)
            && !self.on_edge(grant).any(is_in_parent)
    }

    /// A reminder may have named what the edge's dropped parcels lacked, so the next verdict confirms nothing.
    pub(super) fn doubt(&mut self, grant: GrantId) {
        let gaps = self.open.range_mut(runs_of(grant)).map(|(_, gap)| gap);
        gaps.filter(|gap| gap.again.is_some()).for_each(|gap| gap.start_over(gap.first));
    }

    /// Drops the gaps that have closed. Returns whether one that delayed the device is now worth a Rewind.
    pub(super) fn review(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        inbox: &Inbox,
    ) -> Result<bool> {
        let mut has_eased = false;
        for ((grant, run), mut gap) in std::mem::take(&mut self.open) {
            // A lost bundle's position is on record, and its body has to come all the same.
            if directory.sender_key(grant).is_some() && !inbox.misses(grant, gap.first.place) {
                let (through, Dropped { place, cause, .. }) = (inbox.through(tx, grant, run.0)?, gap.first);
                if through >= gap.last || directory.edge(grant).revoked {
                    continue;
                } else if through >= place.seq || cause == Cause::Directory {
                    // What was missing has come, and the parcels that were dropped are still to follow.
                    has_eased |= cause != Cause::Predecessor;
                    let place = Place { seq: place.seq.max(through + 1), ..place };
                    let turn = if through >= gap.first.place.seq { u64::MAX } else { gap.first.turn };
                    gap.start_over(Dropped { place, turn, cause: Cause::Predecessor, ..gap.first });
                }
            }
            has_eased |= gap.confirmed && !gap.is_owed && gap.lacks_accepted_bundle();
            self.open.insert((grant, run), gap);
        }
        Ok(has_eased)
    }

    fn on_edge(&self, grant: GrantId) -> impl Iterator<Item = &Gap> {
        self.open.range(runs_of(grant)).map(|(_, gap)| gap)
    }
}
