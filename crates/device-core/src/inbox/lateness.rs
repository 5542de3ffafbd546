//! Tells a bundle that comes behind one which was queued after it.
//!
//! That takes a restored sender. Its backup may hold an order that the lost phone has since overruled, and nothing can
//! put that order back in its place once the later one is delivered. To drop it would lose an accepted bundle. So it is
//! delivered, and marked. A line holds its bundles in order, so only other branches count,
//! but for a standby's repeat, which has the time of the first attempt.
//!
//! A bundle that its sender could not date may be on either side of another branch's mail, and is marked *maybe*.
//!
//! A name's earlier phone is such a branch too. Its mail comes behind its successor's if it was in quarantine, or out of reach.

use postern_wire::{GrantId, Header, Time};

use super::Inbox;
use super::open::Parcel;
use super::tally::{QUEUED_AT_ERROR, leaves_line};
use crate::directory::Directory;
use crate::records::{Lateness, Receiving};
use crate::transaction::Transaction;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Late {
    No,
    Maybe,
    Yes,
}

/// A bundle that its sender could not date counts from its first arrival at a custodian.
///
/// Had a backup held it, the lost phone would have sent it ahead of all that it queued later, and the device would know
/// its id. That does not go for an order which a backup gives to someone who has joined since, or for a value
/// that the lost phone may have replaced.
pub(super) fn dated_by_arrival(tx: &Transaction, header: &Header, arrived_at: Option<Time>) -> Header {
    let arrived_at = arrived_at.filter(|_| header.may_outlast_expiry() && header.keeps_its_turn());
    let arrived_at = arrived_at.unwrap_or_default().min(tx.clock.latest(tx.now));
    Header { queued_after: header.queued_after.max(arrived_at), ..*header }
}

/// Unless it says otherwise, each of these is called before the edge moves.
impl Inbox {
    /// `dated` is from [`dated_by_arrival`], whose reasoning fails if this device may have forgotten the bundle.
    pub(super) fn is_late(&self, header: &Header, dated: &Header) -> bool {
        let receiving = self.receiving.get(header.grant);
        let may_be_forgotten = header.queued_after < receiving.lateness.forgotten_by;
        (if may_be_forgotten { header } else { dated }).queued_after < elsewhere(receiving, header)
    }

    /// By the earliest time that its sender has signed. An older backup, which has never had the bundle, can have run
    /// between its queueing and its arrival.
    pub(super) fn may_be_late(&self, header: &Header) -> bool {
        header.queued_after < elsewhere(self.receiving.get(header.grant), header)
    }

    /// For a bundle that may be a repeat. One that was queued in its turn has a close time, or none well before the last.
    pub(super) fn is_out_of_line(&self, header: &Header) -> bool {
        let receiving = self.receiving.get(header.grant);
        header.queued_at().is_none() && header.queued_after + QUEUED_AT_ERROR < receiving.lateness.newest
            || header.queued_after < undated_elsewhere(receiving, header)
            || header.is_called_late()
    }

    /// For a bundle that has been delivered. A relay that has several branches gives an undated one's arrival as its turn.
    pub(super) fn note_if_undated(&mut self, tx: &Transaction, parcel: &Parcel) {
        let header = parcel.envelope.header();
        if header.may_outlast_expiry() {
            let (newest, now) =
                (&mut self.receiving.get_mut(header.grant).undated.newest, tx.clock.latest(tx.now));
            let arrived_at = (parcel.turn > 0).then_some(Time(parcel.turn)).or(parcel.arrived_at);
            *newest = arrived_at.unwrap_or(now).min(now).max(*newest);
        }
    }

    pub(super) fn has_branched(&self, grant: GrantId) -> bool {
        self.receiving.get(grant).lateness.elsewhere > Time(0)
    }

    pub(super) fn note_queueing(&mut self, header: &Header) {
        let receiving = self.receiving.get_mut(header.grant);
        receiving.undated.elsewhere = undated_elsewhere(receiving, header);
        let elsewhere = elsewhere(receiving, header);
        let newest = receiving.lateness.newest.max(header.queued_after);
        receiving.lateness = Lateness { newest, elsewhere, ..receiving.lateness };
    }

    /// For a bundle that is delivered. Whatever its sender's earlier phones have sent is late from now on.
    pub(super) fn overtake_earlier_phones(&mut self, directory: &Directory, grant: GrantId) {
        const LAST: Time = Time(u64::MAX);
        for earlier in directory.edges_of_earlier_phones(grant) {
            if self.receiving.get(earlier).lateness.elsewhere < LAST {
                let lateness = &mut self.receiving.get_mut(earlier).lateness;
                (lateness.newest, lateness.elsewhere) = (LAST, LAST);
            }
        }
    }

    /// For the records of an earlier release, which have only the tally's bound, or no time at all.
    pub(crate) fn estimate_queueing(&mut self, tx: &Transaction) {
        let used = self.receiving.iter().filter(|(_, it)| it.highest > 0).map(|(grant, _)| grant);
        for grant in Vec::from_iter(used) {
            let receiving = self.receiving.get_mut(grant);
            receiving.lateness.newest = receiving.tally.queued_by.unwrap_or(tx.clock.latest(tx.now));
        }
    }

    /// For positions that the device had before it was restored. Nothing says when those were queued.
    pub(super) fn note_forgetting(&mut self, tx: &Transaction, grant: GrantId) {
        self.receiving.get_mut(grant).lateness.forgotten_by = tx.clock.counted(tx.now);
    }
}

/// A sender calls a repeat late behind its own undated bundle, but knows of no other copy's.
fn undated_elsewhere(receiving: &Receiving, header: &Header) -> Time {
    let is_other_branch = leaves_line(receiving, header.place) && header.place.first <= receiving.highest;
    if is_other_branch { receiving.undated.newest } else { receiving.undated.elsewhere }
}

/// By when the newest bundle was queued that the device has had on a branch other than the header's.
fn elsewhere(receiving: &Receiving, header: &Header) -> Time {
    let Lateness { newest, forgotten_by, elsewhere } = receiving.lateness;
    match leaves_line(receiving, header.place) {
        true if header.place.first <= receiving.highest => newest.max(forgotten_by),
        // Past the end of all others, it may as well be the same line after some runs that have expired.
        true if elsewhere > Time(0) => newest.max(elsewhere),
        _ => elsewhere,
    }
}
