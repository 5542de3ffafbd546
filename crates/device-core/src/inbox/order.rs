//! The recipient is the judge of order: when a position's turn has come, and what the application is told.

use bytes::Bytes;
use postern_wire::{GrantId, Header, Place, Receipt, SkipReason, Time};

use super::Inbox;
use super::items::{add_to_inbox, mission_of, notice, put_label};
use super::lateness::{Late, dated_by_arrival};
use super::open::Content;
use super::repeats::note_repeat_id;
use super::seen::{Fate, has_seen, note_seen};
use super::tally::Count;
use crate::directory::Directory;
use crate::records::{self, InboxItem, Label, Reminding};
use crate::transaction::Transaction;
use crate::{Bundle, IncomingFile, Result, Skip};

/// Without failover, a shorter bundle does not repay a row that names it if it is lost.
const LABELLED_BYTES_MIN: usize = 2 << 10;

/// How a position fits onto what the device has.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Fit {
    Duplicate,
    Next,
    /// Its predecessor is missing, but has expired with all its other ancestors.
    AfterExpired,
    Gap,
}

impl Inbox {
    pub(super) fn fit(&self, tx: &mut Transaction, header: &Header) -> Result<Fit> {
        let Header { grant, place, .. } = *header;
        let (run, seq) = place.predecessor().unwrap_or_default();
        Ok(if place.seq <= self.through(tx, grant, place.run)? {
            Fit::Duplicate
        } else if seq <= self.through(tx, grant, run)? {
            Fit::Next
        } else if tx.clock.has_expired(tx.now, header.horizon) {
            Fit::AfterExpired
        } else {
            Fit::Gap
        })
    }

    pub(super) fn deliver(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        header: &Header,
        Content { repeat_id, payload, files }: Content,
        arrived_at: Option<Time>,
    ) -> Result<()> {
        let Header { grant, place, .. } = *header;
        self.notice_branch(tx, directory, grant, place)?;
        if self.follows_a_rival(header) {
            notice(tx, directory, (grant, place), Count::exactly(0), Skip::Branched, None)?;
        }
        let is_new = !self.was_delivered(tx, directory, header)?;
        let dated = &dated_by_arrival(tx, header, arrived_at);
        let mut late = self.is_late(header, dated) || repeat_id.is_some() && self.is_out_of_line(header);
        if is_new && self.has_had_notice(tx, directory, header)? {
            // Unless it was cancelled or stopped, another copy of its sender gave it an earlier expiry. This one is
            // accepted and valid, but later bundles may have followed that notice.
            if !has_seen(tx, directory.edge(grant).sender, header, Fate::Outlived, true)? {
                return self.pass(tx, directory, header, SkipReason::Unknown).map(drop);
            }
            late = true;
        }
        let late = match late || self.is_behind_rescued(directory, header) {
            true => Late::Yes,
            false if self.may_be_late(header) => Late::Maybe,
            false => Late::No,
        };
        self.count_delivered(tx, header, is_new);
        self.move_to(tx, header, None)?;
        if !is_new {
            return Ok(());
        }
        let sender = directory.edge(grant).sender;
        note_seen(tx, sender, header, Fate::Delivered)?;
        if let Some(id) = repeat_id
            && !note_repeat_id(tx, sender, id, header)?
        {
            return Ok(());
        }
        self.overtake_earlier_phones(directory, grant);
        if late != Late::Yes {
            self.note_queueing(dated);
        }
        if tx.signs_late() || payload.len() >= LABELLED_BYTES_MIN {
            put_label(
                tx,
                tx.counters.inbox + 1,
                &Label::of(directory, header, late == Late::Yes, tx.signs_late()),
            )?;
        }
        let files = self.files.expect(tx, directory, header, files)?;
        let bundle = bundle_item(tx, directory, header, (payload, files), late)?;
        add_to_inbox(tx, bundle)
    }

    /// Passes over a position whose predecessor is on record.
    pub(super) fn skip(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        header: &Header,
        reason: Skip,
    ) -> Result<()> {
        let for_receipt = match reason {
            Skip::Unopenable => SkipReason::Unopenable,
            Skip::NotMember => SkipReason::NotMember,
            _ => SkipReason::Unknown,
        };
        self.notice_branch(tx, directory, header.grant, header.place)?;
        let (count, named) = self.pass(tx, directory, header, for_receipt)?;
        // A backup of its sender knows of no cancellation, and may send it again behind later bundles.
        if reason == Skip::Cancelled {
            note_seen(tx, directory.edge(header.grant).sender, header, Fate::Expired)?;
        }
        if count.is_none() {
            Ok(())
        } else {
            notice(tx, directory, (header.grant, header.place), count, reason, named)
        }
    }

    /// Passes over an expired position and any expired ancestors that are missing, with one notice for all. A bundle
    /// whose sender could not date it may still have been valid, and gets a notice of its own.
    pub(super) fn skip_expired(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        header: &Header,
        mut fit: Fit,
    ) -> Result<()> {
        let Header { grant, place, .. } = *header;
        let reason = if header.may_outlast_expiry() { Skip::Unknown } else { Skip::Expired };
        if reason == Skip::Unknown && fit == Fit::AfterExpired {
            self.skip_ancestors(tx, directory, header, Skip::Expired)?;
            fit = Fit::Next;
        }
        let is_told = self.is_in_expired_prefix(grant, place.seq, header.horizon.max(header.expires_at));
        if !is_told {
            self.notice_branch(tx, directory, grant, place)?;
        }
        let ancestors = if fit == Fit::AfterExpired {
            self.pass_ancestors(tx, header, SkipReason::Expired)?
        } else {
            Count::exactly(0)
        };
        let (own, named) = self.pass(tx, directory, header, SkipReason::Expired)?;
        let count = ancestors.plus(own);
        if count.is_none() || is_told && count.least == 0 {
            return Ok(());
        }
        notice(tx, directory, (grant, place), count, reason, named)
    }

    /// Passes over the missing ones, which have expired or are lost.
    pub(super) fn skip_ancestors(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        header: &Header,
        reason: Skip,
    ) -> Result<()> {
        // At the start of a run, the position itself will bring the notice.
        if header.place.seq > header.place.first {
            self.notice_branch(tx, directory, header.grant, header.place)?;
        }
        // A relay may have handed one over before it lost it, and its receipt too.
        let for_receipt = if reason == Skip::Lost { SkipReason::Unknown } else { SkipReason::Expired };
        let count = self.pass_ancestors(tx, header, for_receipt)?;
        if count.is_none() {
            Ok(())
        } else {
            notice(tx, directory, (header.grant, header.place), count, reason, None)
        }
    }

    /// Takes a position without its bundle. Returns what a notice is to count, and to name.
    fn pass<'h>(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        header: &'h Header,
        reason: SkipReason,
    ) -> Result<(Count, Option<&'h Header>)> {
        // Another copy of its sender has brought it, at a position that this copy may not know of.
        let was_delivered = self.was_delivered(tx, directory, header)?;
        let reason = if was_delivered { SkipReason::Unknown } else { reason };
        let (count, is_new) = if was_delivered || self.has_had_notice(tx, directory, header)? {
            self.count_delivered(tx, header, false);
            (Count::exactly(0), false)
        } else {
            // A return to its mission must not bring an order back on another branch.
            if reason == SkipReason::Expired || header.mission.is_some() {
                note_seen(tx, directory.edge(header.grant).sender, header, Fate::Expired)?;
            }
            // Only such a sender can give one bundle two expiries that are far apart.
            if reason == SkipReason::Expired && header.queued_at().is_none() {
                note_seen(tx, directory.edge(header.grant).sender, header, Fate::Outlived)?;
            }
            self.count_skipped(tx, directory.edge(header.grant).sender, header)?
        };
        self.move_to(tx, header, Some(reason))?;
        self.downloads.drop_partial(tx, header.grant, header.bundle())?;
        Ok((count, is_new.then_some(header)))
    }

    fn was_delivered(&self, tx: &mut Transaction, directory: &Directory, header: &Header) -> Result<bool> {
        let is_branch = header.place.seq <= self.receiving.get(header.grant).highest;
        has_seen(tx, directory.edge(header.grant).sender, header, Fate::Delivered, is_branch)
    }

    fn has_had_notice(&self, tx: &mut Transaction, directory: &Directory, header: &Header) -> Result<bool> {
        let sender = directory.edge(header.grant).sender;
        let may_be_repeat = self.may_be_repeat(header);
        // A standby can repeat a bundle anywhere in its line, though only with the same expiry.
        Ok((may_be_repeat || self.has_branched(header.grant))
            && has_seen(tx, sender, header, Fate::Expired, may_be_repeat)?)
    }

    /// Returns how many of them no notice has stood for.
    fn pass_ancestors(&mut self, tx: &mut Transaction, header: &Header, reason: SkipReason) -> Result<Count> {
        let Header { grant, place, horizon, .. } = *header;
        self.note_queueing(&Header { queued_after: Time(0), ..*header });
        let last = place.seq - 1;
        let known = match self.through(tx, grant, place.run)? {
            0 => self.through(tx, grant, place.parent)?.min(place.first - 1),
            through => through,
        };
        let mut count = self.count_ancestors(tx, header, last - known);
        self.move_up_to(tx, grant, place, reason)?;
        if self.is_in_expired_prefix(grant, last, horizon) {
            count.may_be_more &= count.least > 0;
        } else if known == 0 && place.first > 2 {
            let (through, latest) = &mut self.receiving.get_mut(grant).expired_prefix;
            (*through, *latest) = ((place.first - 2).max(*through), horizon.max(*latest));
            count.may_be_more = true;
        }
        Ok(count)
    }

    /// A header does not name the runs before its parent, so only this recognises them later. It also takes in
    /// a sibling branch's, which is why the notice for such runs gives a least count.
    fn is_in_expired_prefix(&self, grant: GrantId, seq: u64, expired_by: Time) -> bool {
        let (through, latest) = self.receiving.get(grant).expired_prefix;
        seq <= through && expired_by <= latest
    }

    /// A run that is new to the device, and starts where the edge has been before, is a branch.
    fn notice_branch(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        grant: GrantId,
        place: Place,
    ) -> Result<()> {
        let receiving = self.receiving.get(grant);
        let on_record = receiving.forgotten.unwrap_or(0) + 1..=receiving.highest;
        // Each process of a sender starts a run. One that goes on from the last parcel is on that parcel's branch,
        // which has had its notice unless this device was restored, or passed it as expired.
        let last = receiving.lineage.map(|_| (receiving.current.tip.run, receiving.current.tip.seq));
        let goes_on = receiving.forgotten.is_none()
            && last
                .is_some_and(|last| Some(last) == place.predecessor() && last.1 > receiving.expired_prefix.0);
        if on_record.contains(&place.first) && !goes_on && self.through(tx, grant, place.run)? == 0 {
            notice(tx, directory, (grant, place), Count::exactly(0), Skip::Branched, None)?;
        }
        Ok(())
    }

    /// Takes receipts that this device signed before it was restored, where they are ahead of it.
    /// Returns those that are its own, and whether any was ahead.
    pub(crate) fn take_reminders(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        reminders: &[Bytes],
    ) -> Result<(Vec<Receipt>, bool)> {
        let (key, mut was_ahead) = (tx.me.signing.public(), false);
        let mut receipts: Vec<_> =
            reminders.iter().filter_map(|signed| Receipt::verify(signed, tx.me.network, &key).ok()).collect();
        receipts.retain(|receipt| directory.sender_key(receipt.grant).is_some());
        receipts.sort_by_key(|receipt| (receipt.grant, receipt.place));
        if let Some(last) = receipts.last() {
            note_reminded(tx, &receipts, (last.grant, last.place.first))?;
        }
        for edge in receipts.chunk_by(|a, b| a.grant == b.grant) {
            let mut count = Count::exactly(0);
            for receipt in edge {
                count = count.plus(self.adopt(tx, receipt)?);
            }
            if !count.is_none() {
                notice(
                    tx,
                    directory,
                    (edge[0].grant, edge[edge.len() - 1].place),
                    count,
                    Skip::Restored,
                    None,
                )?;
                was_ahead = true;
            }
        }
        Ok((receipts, was_ahead))
    }

    /// The relay has sent all its reminders.
    pub(crate) fn end_reminders(&mut self, tx: &mut Transaction) -> Result<()> {
        if tx.records.find(&records::reminding())?.is_some() {
            tx.records.delete(&records::reminding())
        } else {
            Ok(())
        }
    }

    /// Counts the positions that the receipt is ahead.
    fn adopt(&mut self, tx: &mut Transaction, receipt: &Receipt) -> Result<Count> {
        let Receipt { grant, place, .. } = *receipt;
        tx.counters.receipts = tx.counters.receipts.max(receipt.serial);
        let through = self.through(tx, grant, place.run)?;
        if through >= place.seq {
            return Ok(Count::exactly(0));
        }
        // The receipt names its run and that one's parent. Only older runs can be unknown.
        let is_linked = through > 0 || self.through(tx, grant, place.parent)? > 0;
        let unnamed = if is_linked { 0 } else { place.first.saturating_sub(2) };
        let count = self.move_to_receipt(tx, receipt)?;
        let receiving = self.receiving.get_mut(grant);
        receiving.forgotten = receiving.forgotten.max(Some(unnamed));
        Ok(count)
    }
}

/// It lacks only its number.
pub(super) fn bundle_item(
    tx: &mut Transaction,
    directory: &Directory,
    header: &Header,
    (payload, files): (Bytes, Vec<IncomingFile>),
    late: Late,
) -> Result<impl FnOnce(u64) -> InboxItem + use<>> {
    let Header { grant, place: Place { seq, .. }, expires_at, .. } = *header;
    let (id, from) = (header.bundle(), directory.sender_of(grant).unwrap_or_default().to_owned());
    let mission = mission_of(tx, header)?;
    let signed = Some(header.queued_after).filter(|time| *time > Time(0));
    let (sent_at, sent_after) = if header.may_outlast_expiry() { (None, signed) } else { (signed, None) };
    let urgent = header.is_urgent();
    Ok(move |number| {
        InboxItem::Bundle(Bundle {
            number,
            id,
            from,
            seq,
            expires_at,
            payload,
            mission,
            sent_at,
            late: late == Late::Yes,
            files,
            urgent,
            sent_after,
            maybe_late: late == Late::Maybe,
        })
    })
}

/// Keeps the device's place in a list of reminders, for the link that follows if this one ends early.
fn note_reminded(tx: &mut Transaction, receipts: &[Receipt], last: (GrantId, u64)) -> Result<()> {
    let reminding = match tx.records.find(&records::reminding())? {
        Some(begun) => Reminding { from: begun.from.max(last), ..begun },
        None if receipts.iter().all(|receipt| receipt.serial <= tx.counters.receipts) => return Ok(()),
        None => Reminding { serial: tx.counters.receipts, from: last },
    };
    tx.records.put(&records::reminding(), &reminding)
}
