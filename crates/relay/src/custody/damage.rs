//! Writes off records that cannot be read. That takes a search of the whole index, over many turns, so all that
//! is found lost during one search shares the next.
//!
//! Until its search ends, a lost record is like one that nobody has tried to read yet. Whoever did try hears of the
//! failure only then, and so neither goes past the record nor asks for it again and again.

use postern_store::{Location, SegmentId};
use postern_wire::limits::VALIDITY_MAX;
use postern_wire::{IdSet, Time, TimeBounds, pb};

use super::mail::{Losses, Search};
use super::rewriting::Rewriting;
use super::{Custody, Reader, SignedKind, number_in};

#[derive(Default)]
struct Lost {
    records: IdSet<Location>,
    segments: IdSet<SegmentId>,
    /// Each with its read's token.
    readers: Vec<(Reader, u64)>,
}

impl Lost {
    fn has(&self, at: Location) -> bool {
        self.records.contains(&at) || self.segments.contains(&at.segment())
    }
}

#[derive(Default)]
pub(crate) struct Damage {
    /// With how many bundles and receipts the search has forgotten.
    sought: Option<(Lost, Search, u64)>,
    /// What is in memory is written again first, so that the search finds only the rest.
    rewriting: Option<Rewriting>,
    unsought: Option<Lost>,
    written_off: u64,
    /// Some has been found since the time was last noted.
    is_undated: bool,
}

impl Custody {
    /// A time by which the disk last lost records, if a bundle among them could still be valid.
    pub(crate) fn damaged_by(&self, now: Option<TimeBounds>) -> Option<Time> {
        let (note, passed) =
            (self.signed_records().newest(SignedKind::Damage)?, now.map_or(Time(0), |it| it.early));
        Some(Time(number_in(&note))).filter(|at| *at + VALIDITY_MAX > passed)
    }
}

impl Damage {
    pub(crate) fn new(is_found_at_boot: bool) -> Self {
        Self { is_undated: is_found_at_boot, ..Self::default() }
    }

    pub(crate) fn note_time(&mut self, custody: &mut Custody, latest: Time) {
        if std::mem::take(&mut self.is_undated) {
            let note = pb::Signed { payload: latest.0.to_be_bytes().to_vec().into(), ..Default::default() };
            custody.save_signed(SignedKind::Damage, 0, &note);
        }
    }

    pub(crate) fn note_read(&mut self, at: Location, reader: Reader, token: u64) {
        let lost = self.unsought.get_or_insert_default();
        lost.records.insert(at);
        lost.readers.push((reader, token));
    }

    pub(crate) fn note_segment(&mut self, segment: SegmentId) {
        self.unsought.get_or_insert_default().segments.insert(segment);
    }

    pub(crate) fn is_pending(&self) -> bool {
        self.sought.is_some() || self.unsought.is_some()
    }

    /// Since the boot. A search that finds nothing counts as one.
    pub(crate) fn written_off(&self) -> u64 {
        self.written_off
    }

    /// Writes records again from memory, or else forgets what they belong to. Also returns the readers that may
    /// now hear that their reads have failed.
    pub(crate) fn write_off_some(&mut self, custody: &mut Custody) -> Option<(Losses, Vec<(Reader, u64)>)> {
        if self.sought.is_none() {
            let lost = self.unsought.take()?;
            self.rewriting = Some(custody.begin_rewriting(&|at| lost.has(at)));
            let search = custody.mail_mut().begin_search(&|at| lost.has(at));
            self.sought = Some((lost, search, 0));
        }
        let (lost, search, count) = self.sought.as_mut()?;
        self.rewriting.take_if(|left| custody.rewrite_some(left, &|at| lost.has(at), true));
        if self.rewriting.is_some() {
            return None;
        }
        let losses = custody.mail_mut().write_off(search, &|at| lost.has(at));
        *count += losses.count;
        self.is_undated |= losses.count > 0;
        let Some((lost, _, bundles)) = self.sought.take_if(|(_, search, _)| search.is_done()) else {
            return Some((losses, Vec::new()));
        };
        tracing::warn!(bundles, "the store is damaged; peers will supply what is lost");
        self.written_off += bundles.max(1);
        Some((losses, lost.readers))
    }
}
