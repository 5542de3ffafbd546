//! How far each run of an edge has been received, and the receipts that say so.
//!
//! A run's skips describe its own ancestors and never a sibling branch's, since a sender takes every
//! position outside them for delivered.

use postern_wire::limits::{RECEIPT_SKIPS_MAX, RECEIPT_VALIDITY_MAX};
use postern_wire::{self as wire, GrantId, Header, Place, Receipt, SeqSum, SkipReason};

use super::Inbox;
use super::items::notice;
use super::tally::Count;
use crate::directory::Directory;
use crate::records::{self, Receiving, Run};
use crate::transaction::Transaction;
use crate::{Result, Skip};

/// A receipt can be for any position that awaits its confirmation, so skips are folded only once they are signed for.
const UNSIGNED_SKIPS_MAX: usize = 4_096;

impl Inbox {
    /// The sequence number up to which a run has been received.
    pub(super) fn through(&self, tx: &mut Transaction, grant: GrantId, run: u64) -> Result<u64> {
        let current = self.receiving.get(grant).current.tip;
        if current.run == run {
            Ok(current.seq)
        } else {
            Ok(self.run(tx, grant, run)?.map_or(0, |run| run.tip.seq))
        }
    }

    /// Whether the position is behind the device, and some copy of it may have had the bundle there.
    pub(super) fn may_have_had(
        &self,
        tx: &mut Transaction,
        grant: GrantId,
        run: u64,
        seq: u64,
    ) -> Result<bool> {
        let is_missed =
            |it: &wire::Skip| (it.from..=it.to).contains(&seq) && it.reason != SkipReason::Unknown;
        Ok(self
            .run(tx, grant, run)?
            .is_some_and(|run| seq <= run.tip.seq && !run.skips.iter().any(is_missed)))
    }

    /// Takes a position whose predecessor is on record.
    pub(super) fn move_to(
        &mut self,
        tx: &mut Transaction,
        header: &Header,
        missed: Option<SkipReason>,
    ) -> Result<()> {
        let Header { grant, place, .. } = *header;
        self.note_queueing(header);
        let mut run = self.ancestry(tx, grant, place)?;
        if self.follows_a_rival(header) {
            run = run.cut(place.first - 1);
            run.skip_to(place.seq - 1, SkipReason::Unknown);
        }
        if let Some(reason) = missed {
            self.miss(grant, &mut run, place.seq, reason);
        }
        self.make_current(tx, grant, Run { tip: place, ..run })?;
        self.receiving.get_mut(grant).lineage = header.lineage();
        Ok(())
    }

    /// Whether the bundles that it follows in its run are not those that the device had there. Two copies of one
    /// sender have then used the same positions, and this header's receipt must not call its own ones delivered.
    pub(super) fn follows_a_rival(&self, header: &Header) -> bool {
        let Receiving { current, lineage, .. } = self.receiving.get(header.grant);
        (current.tip.run, current.tip.seq + 1) == (header.place.run, header.place.seq)
            && lineage.zip(header.predecessors_lineage()).is_some_and(|(had, named)| had != named)
    }

    /// Puts the predecessor of `place` on record.
    pub(super) fn move_up_to(
        &mut self,
        tx: &mut Transaction,
        grant: GrantId,
        place: Place,
        reason: SkipReason,
    ) -> Result<()> {
        let mut run = self.ancestry(tx, grant, place)?;
        let seq = place.seq - 1;
        // Another copy of the sender may have had these bundles delivered on its branch, and nothing names them here.
        run.skip_to(seq.min(self.receiving.get(grant).highest), SkipReason::Unknown);
        self.miss(grant, &mut run, seq, reason);
        self.close_parent(tx, grant, place, &run)?;
        if seq >= place.first {
            self.make_current(tx, grant, Run { tip: Place { seq, ..place }, ..run })?;
        }
        Ok(())
    }

    /// Lets the run of `place` go on without its predecessor, and says nothing of any other run.
    pub(super) fn move_past_unknown(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        grant: GrantId,
        place: Place,
    ) -> Result<()> {
        let (mut run, seq) = (self.ancestry(tx, grant, place)?, place.seq - 1);
        let count = (seq - run.tip.seq).max(1);
        self.count_forgotten(tx, grant, Place { seq, ..place }, count);
        run.skip_to(seq, SkipReason::Unknown);
        self.make_current(tx, grant, Run { tip: Place { seq, ..place }, ..run })?;
        notice(tx, directory, (grant, place), Count::exactly(count), Skip::Restored, None)
    }

    /// Goes by a receipt that this device signed before it was restored, and counts the positions that it passes.
    pub(super) fn move_to_receipt(&mut self, tx: &mut Transaction, receipt: &Receipt) -> Result<Count> {
        let Receipt { grant, place, .. } = *receipt;
        self.note_forgetting(tx, grant);
        self.files.begin_search(tx)?;
        let known = self.ancestry(tx, grant, place)?.tip.seq;
        let count = self.count_reminded(tx, grant, known, place);
        let run = Run { tip: place, skips: receipt.skips.clone(), folded: receipt.folded };
        self.close_parent(tx, grant, place, &run)?;
        self.make_current(tx, grant, run)?;
        self.receiving.get_mut(grant).lineage = receipt.lineage;
        Ok(count)
    }

    /// Takes back that the application has had this position, on every run that may descend from it.
    pub(super) fn disown(&mut self, tx: &mut Transaction, header: &Header) -> Result<()> {
        let (runs, seq) = (|| records::runs().id(&header.grant.0), header.place.seq);
        for mut run in tx.records.all(&runs())?.into_iter().filter(|run| run.tip.seq >= seq) {
            run.disown(seq);
            tx.records.put(&runs().number(run.tip.run), &run)?;
        }
        self.receiving.get_mut(header.grant).current.disown(seq);
        Ok(())
    }

    /// Signs for the position that the run of `header` has reached, or with the serial of a `held` receipt for its own.
    pub(super) fn receipt_for(
        &self,
        tx: &mut Transaction,
        header: &Header,
        held: Option<u64>,
    ) -> Result<Receipt> {
        let Header { grant, place, .. } = *header;
        let run = self.run(tx, grant, place.run)?.unwrap_or_else(|| Run::unknown_through(place.seq));
        // What lies beyond may not be confirmed yet.
        let mut run = if tx.settings.failover || held.is_some() { run.cut(place.seq) } else { run };
        run.fold(RECEIPT_SKIPS_MAX, u64::MAX);
        tx.counters.receipts += u64::from(held.is_none());
        let longest = tx.clock.latest(tx.now) + RECEIPT_VALIDITY_MAX;
        // A duplicate does not show how long the positions after it are valid.
        let expires_at = if run.tip.seq > place.seq {
            longest
        } else {
            longest.min(header.expires_at.max(header.horizon))
        };
        // A duplicate may be a rival of the bundle that the device had at its position.
        let Receiving { current, lineage, .. } = self.receiving.get(grant);
        let on_record = lineage.filter(|_| (current.tip.run, current.tip.seq) == (place.run, run.tip.seq));
        Ok(Receipt {
            grant,
            place: Place { seq: run.tip.seq, ..place },
            serial: held.unwrap_or(tx.counters.receipts),
            expires_at: Some(expires_at),
            lineage: on_record.or(header.lineage().filter(|_| run.tip.seq == place.seq)),
            skips: run.skips,
            folded: run.folded,
            ..Receipt::default()
        })
    }

    pub(super) fn note_signed(&mut self, &Receipt { grant, place, .. }: &Receipt) {
        let current = &self.receiving.get(grant).current;
        if current.tip.run == place.run && current.skips.len() > RECEIPT_SKIPS_MAX {
            self.receiving.get_mut(grant).current.fold(RECEIPT_SKIPS_MAX, place.seq);
        }
    }

    fn run(&self, tx: &mut Transaction, grant: GrantId, run: u64) -> Result<Option<Run>> {
        let current = &self.receiving.get(grant).current;
        if current.tip.run == run {
            return Ok(Some(current.clone()));
        }
        tx.records.find(&records::runs().id(&grant.0).number(run))
    }

    /// What the device can say of the ancestors of `place`. It has had none beyond the tip.
    fn ancestry(&self, tx: &mut Transaction, grant: GrantId, place: Place) -> Result<Run> {
        if let Some(run) = self.run(tx, grant, place.run)? {
            return Ok(run);
        }
        let last = place.first - 1;
        Ok(match self.run(tx, grant, place.parent)? {
            Some(parent) => parent.hand_down(last),
            None if last == 0 => Run::default(),
            // Nothing links it to a run on record, so any of those may be its ancestor, or none.
            None => Run::unknown_through(self.receiving.get(grant).highest.min(last)),
        })
    }

    /// Notes that the application did not get what lies between the tip of `run` and `through`.
    fn miss(&self, grant: GrantId, run: &mut Run, through: u64, reason: SkipReason) {
        let receiving = self.receiving.get(grant);
        if receiving.forgotten.is_some() {
            // It may have had them before the restore.
            run.skip_to(through.min(receiving.highest), SkipReason::Unknown);
        }
        run.skip_to(through, reason);
    }

    /// Records that the run before `place`'s own is done up to where that one starts.
    fn close_parent(
        &mut self,
        tx: &mut Transaction,
        grant: GrantId,
        place: Place,
        ancestry: &Run,
    ) -> Result<()> {
        let seq = place.first - 1;
        if self.through(tx, grant, place.parent)? >= seq {
            return Ok(());
        }
        let tip = Place { run: place.parent, seq, ..Place::default() };
        self.make_current(tx, grant, Run { tip, ..ancestry.clone().cut(seq) })
    }

    fn make_current(&mut self, tx: &mut Transaction, grant: GrantId, mut run: Run) -> Result<()> {
        run.fold(UNSIGNED_SKIPS_MAX, u64::MAX);
        let receiving = self.receiving.get_mut(grant);
        (receiving.highest, receiving.lineage) = (receiving.highest.max(run.tip.seq), None);
        let before = std::mem::replace(&mut receiving.current, run);
        if before.tip.run == 0 || before.tip.run == receiving.current.tip.run {
            return Ok(());
        }
        tx.records.put(&records::runs().id(&grant.0).number(before.tip.run), &before)
    }
}

impl Run {
    fn unknown_through(seq: u64) -> Self {
        let mut run = Self::default();
        run.skip_to(seq, SkipReason::Unknown);
        run
    }

    fn skip_to(&mut self, to: u64, reason: SkipReason) {
        let from = self.tip.seq + 1;
        match self.skips.last_mut() {
            _ if from > to => return,
            Some(last) if last.reason == reason && last.to + 1 == from => last.to = to,
            _ => self.skips.push(wire::Skip { from, to, reason }),
        }
        self.tip.seq = to;
    }

    fn disown(&mut self, seq: u64) {
        let index = self.skips.partition_point(|skip| skip.to < seq);
        if index == 0 {
            self.folded = SeqSum::default();
        }
        if seq <= self.tip.seq && self.skips.get(index).is_none_or(|skip| seq < skip.from) {
            self.skips.insert(index, wire::Skip { from: seq, to: seq, reason: SkipReason::Unknown });
        }
    }

    /// Merges the oldest skips until those up to `through` take no more than that room. Dropping one would claim that
    /// it was delivered.
    fn fold(&mut self, room: usize, through: u64) {
        let (count, mut last) = (self.skips.partition_point(|skip| skip.from <= through), 0);
        while count - last + usize::from(!self.folded.is_zero()) > room {
            let between =
                (self.skips[last].to + 1).max(self.tip.first)..=self.skips[last + 1].from.saturating_sub(1);
            (self.folded, last) = (self.folded + SeqSum::of(between), last + 1);
        }
        if last > 0 {
            let (from, to) = (self.skips[0].from, self.skips[last].to);
            self.skips.splice(..=last, [wire::Skip { from, to, reason: SkipReason::Unknown }]);
        }
    }

    /// What a run takes over that follows this position.
    fn hand_down(self, last: u64) -> Self {
        let mut run = self.cut(last);
        run.fold(RECEIPT_SKIPS_MAX, u64::MAX);
        Self { folded: SeqSum::default(), ..run }
    }

    fn cut(mut self, through: u64) -> Self {
        if self.skips.first().is_none_or(|first| through < first.to) {
            self.folded = SeqSum::default();
        }
        self.tip.seq = self.tip.seq.min(through);
        self.skips.retain(|skip| skip.from <= through);
        self.skips.iter_mut().for_each(|skip| skip.to = skip.to.min(through));
        self
    }
}
