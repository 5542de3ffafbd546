//! Reads the receipts that one link is owed, a frame's worth at a time.

use std::collections::BTreeMap;

use bytes::Bytes;
use postern_wire::{GrantId, Lane, Receipt};

use super::receipts::{Receipts, RunKey, run_key};
use super::{MailWriter, ReadAhead, Reader, record};
use crate::work::Slice;

/// With the most skips, this many still fit one frame.
const BATCH_MAX: u64 = 256;

/// Those of an edge's receipts that pass these bounds. The default is all.
#[derive(Clone, Copy)]
pub(crate) struct Wanted {
    pub(crate) from: RunKey,
    pub(crate) through: RunKey,
    pub(crate) above_seq: u64,
    pub(crate) through_seq: u64,
    pub(crate) above_serial: Option<u64>,
    /// It is for the run `from` alone. Joined with others it would bring all that lies between.
    pub(crate) is_single: bool,
}

impl Default for Wanted {
    fn default() -> Self {
        Self {
            from: (0, 0),
            through: (u64::MAX, u64::MAX),
            above_seq: 0,
            through_seq: u64::MAX,
            above_serial: None,
            is_single: false,
        }
    }
}

impl Wanted {
    pub(crate) fn between(above_seq: u64, through_seq: Option<u64>) -> Self {
        let through_seq = through_seq.unwrap_or(u64::MAX);
        Self { through: (through_seq, u64::MAX), above_seq, through_seq, ..Self::default() }
    }

    pub(crate) fn only(receipt: &Receipt) -> Self {
        let Receipt { place, serial, .. } = *receipt;
        Self {
            from: run_key(&place),
            through: run_key(&place),
            above_seq: place.seq - 1,
            through_seq: u64::MAX,
            above_serial: serial.checked_sub(1),
            is_single: receipt.lane == Lane::Files,
        }
    }

    pub(crate) fn of_run(run: RunKey) -> Self {
        Self { from: run, through: run, is_single: true, ..Self::default() }
    }

    /// `None` if finding them takes more than the slice.
    pub(crate) fn pick(self, receipts: &Receipts, slice: Slice) -> Option<Vec<RunKey>> {
        let runs = self.runs_in(receipts, Some(slice)).collect();
        (!slice.is_over()).then_some(runs)
    }

    fn runs_in(self, receipts: &Receipts, slice: Option<Slice>) -> impl Iterator<Item = RunKey> {
        receipts
            .iter_from(self.from.max(receipts.first_run_above(self.above_seq)))
            .take_while(move |(run, _)| *run <= self.through && run.0 <= self.through_seq)
            .take_while(move |_| !slice.is_some_and(Slice::is_over))
            .filter(move |(_, held)| held.seq > self.above_seq && Some(held.serial) > self.above_serial)
            .filter(move |(_, held)| held.seq <= self.through_seq)
            .map(|(run, _)| run)
    }
}

#[derive(Default)]
pub(crate) struct ReceiptFeed {
    edges: BTreeMap<(GrantId, Option<RunKey>), Wanted>,
    reading: ReadAhead<()>,
    batch: Vec<Bytes>,
}

impl ReceiptFeed {
    pub(crate) fn is_idle(&self) -> bool {
        self.edges.is_empty() && self.reading.is_empty() && self.batch.is_empty()
    }

    pub(crate) fn is_reading(&self) -> bool {
        self.reading.is_waiting()
    }

    pub(crate) fn want(&mut self, grant: GrantId, more: Wanted) {
        let wanted = self.edges.entry((grant, more.is_single.then_some(more.from))).or_insert(more);
        wanted.from = wanted.from.min(more.from);
        wanted.through = wanted.through.max(more.through);
        wanted.above_seq = wanted.above_seq.min(more.above_seq);
        wanted.through_seq = wanted.through_seq.max(more.through_seq);
        wanted.above_serial = wanted.above_serial.min(more.above_serial);
    }

    pub(crate) fn arrived(&mut self, token: u64, record: &Option<Bytes>) {
        self.reading.arrived(token, record);
    }

    /// Each edge's ancestors come first. `None` if nothing is left, or until `reader` has been given a read.
    pub(crate) fn next_batch(&mut self, writer: &mut MailWriter, reader: Reader) -> Option<Vec<Bytes>> {
        self.next_batch_of(writer, reader, u64::MAX)
    }

    /// The same, with a limit on a batch that has not been begun.
    pub(crate) fn next_batch_of(
        &mut self,
        writer: &mut MailWriter,
        reader: Reader,
        count_max: u64,
    ) -> Option<Vec<Bytes>> {
        while self.batch.is_empty() || !self.reading.is_empty() {
            if self.reading.is_empty() {
                self.edges.first_key_value()?;
                self.start_batch(writer, reader, count_max.min(BATCH_MAX) as usize);
            }
            while let Some(((), records)) = self.reading.pop() {
                self.batch.extend(records.map(|(record, _)| record::receipt_data(&record)));
            }
            if !self.reading.is_empty() {
                return None;
            }
        }
        Some(std::mem::take(&mut self.batch))
    }

    fn start_batch(&mut self, writer: &mut MailWriter, reader: Reader, count_max: usize) {
        writer.mail.directory.warm(self.edges.keys().take(count_max).map(|(grant, ..)| *grant));
        let mut picked = Vec::new();
        while picked.len() < count_max
            && let Some((key @ (grant, ..), wanted)) = self.edges.pop_first()
        {
            let Some(queue) = writer.mail.directory.queue(grant) else { continue };
            let mut runs = wanted.runs_in(&queue.receipts, None).map(|run| (grant, run));
            picked.extend(runs.by_ref().take(count_max - picked.len()));
            self.edges.extend(runs.next().map(|(_, from)| (key, Wanted { from, ..wanted })));
        }
        for (grant, run) in picked {
            self.reading.push_receipt(writer, reader, (), grant, run);
        }
    }
}

impl<T> ReadAhead<T> {
    /// Reads the record of a run's receipt, if there is one.
    pub(crate) fn push_receipt(
        &mut self,
        writer: &mut MailWriter,
        reader: Reader,
        tag: T,
        grant: GrantId,
        run: RunKey,
    ) {
        let Some(receipts) = writer.mail.directory.queue(grant).map(|queue| &queue.receipts) else { return };
        if let Some((_, bytes)) = receipts.highest().filter(|(place, _)| run_key(place) == run) {
            self.push_read(tag, record::receipt_record(bytes));
        } else if let Some(at) = receipts.get(run).map(|held| held.at) {
            self.push(writer, reader, tag, at, None);
        }
    }
}
