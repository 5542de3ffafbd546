//! What a failed read means, whoever has asked for it.
//!
//! Wrong bytes prove damage, but an error proves nothing. A lack of descriptors, a wrong owner or a storage network that
//! stumbles may strike all custodians at once, and then pass. So the records stay, and the read is tried again until it
//! works. Only two errors become damage, by lasting: the file is gone from its folder, or a medium that reads other
//! blocks refuses these.

use std::ops::Range;

use bytes::Bytes;

use crate::SegmentId;
use crate::disk::{JobError, Lane, Outcome};
use crate::log::{Job, Log, RETRY_PAUSE};
use crate::segment::{Phase, Unreadable};

/// Such an error has to last for one part in this many of the cleaner's patience.
const PROOFS_A_PATIENCE: u32 = 3;

const PROBE_BYTES: u64 = 4096;

/// Reads the start of each file that the store has found, one at a time. Opening reads only their indexes, and a scrub
/// takes hours, so a restart would otherwise hide a file that cannot be read.
pub(crate) struct Probes {
    unread: Vec<SegmentId>,
    is_reading: bool,
}

impl Probes {
    pub(crate) fn new(log: &Log) -> Self {
        Self { unread: log.segments.keys().copied().collect(), is_reading: false }
    }

    pub(crate) fn go_on(&mut self, log: &mut Log) {
        while !self.is_reading
            && let Some(id) = self.unread.pop()
        {
            if let Some(segment) =
                log.segments.get_mut(&id).filter(|it| it.phase == Phase::Sealed && it.live_bytes > 0)
            {
                let read = segment.read(0, segment.end.min(PROBE_BYTES));
                (segment.pins, self.is_reading) = (segment.pins + 1, true);
                log.submit(Lane::Bulk, Job::Probe(id), vec![read]);
            }
        }
    }

    pub(crate) fn ended(&mut self, log: &mut Log, id: SegmentId, outcome: Outcome) {
        let segment = log.segment(id);
        (segment.pins, self.is_reading) = (segment.pins - 1, false);
        let probed = 0..segment.end.min(PROBE_BYTES);
        judge(log, id, probed, outcome);
        self.go_on(log);
    }
}

/// The data of a read of that `range`, to be judged by its checksums. `None` if nothing is known of it.
pub(crate) fn judge(log: &mut Log, id: SegmentId, range: Range<u64>, outcome: Outcome) -> Option<Bytes> {
    let (now, segment) = (log.now, log.segment(id));
    match outcome {
        Ok(data) => return Some(data),
        Err(error) if error.is_missing() && segment.has_lost_blocks => return Some(Bytes::new()),
        Err(_) if segment.unreadable.is_some() => {}
        Err(error) => {
            tracing::error!(%error, "its records are kept, and it will be tried again");
            let (retry_at, suspect_since) = (Some(now + RETRY_PAUSE), may_be_damage(&error).then_some(now));
            segment.unreadable =
                Some(Unreadable { range, error, retry_at, suspect_since, has_lasted: false });
        }
    }
    None
}

pub(crate) fn may_be_damage(error: &JobError) -> bool {
    error.is_missing() || error.is_of_medium()
}

pub(crate) fn retry(log: &mut Log) {
    let (now, proof_time, mut jobs) = (log.now, log.config.clean_patience / PROOFS_A_PATIENCE, Vec::new());
    for segment in log.segments.values_mut().filter(|segment| segment.phase != Phase::Leaving) {
        if let Some(fault) = &mut segment.unreadable
            && fault.retry_at.take_if(|at| *at <= now).is_some()
        {
            let is_final = fault.suspect_since.is_some_and(|since| now - since >= proof_time);
            let (offset, bytes) = (fault.range.start, fault.range.end - fault.range.start);
            let read = if is_final { segment.salvage(offset, bytes) } else { segment.read(offset, bytes) };
            segment.pins += 1;
            jobs.push((Job::ReadAgain { segment: segment.stem.id, is_final }, read));
        }
    }
    jobs.into_iter().for_each(|(job, read)| log.submit(Lane::Read, job, vec![read]));
}

pub(crate) fn retried(log: &mut Log, id: SegmentId, is_final: bool, outcome: Outcome) {
    let (now, segment) = (log.now, log.segment(id));
    segment.pins -= 1;
    let Some(fault) = segment.unreadable.take() else { return };
    match outcome {
        Err(error) if !(is_final && error.is_missing() && fault.error.is_missing()) => {
            let is_same = error.is_missing() == fault.error.is_missing();
            let since = fault.suspect_since.filter(|_| is_same).unwrap_or(now);
            let (retry_at, suspect_since) = (Some(now + RETRY_PAUSE), may_be_damage(&error).then_some(since));
            segment.unreadable =
                Some(Unreadable { error, retry_at, suspect_since, has_lasted: true, ..fault });
        }
        _ if is_final => {
            segment.has_lost_blocks = true;
            log.note_damage(id);
        }
        _ => tracing::info!(file = &*segment.file, "a file can be read again"),
    }
}

/// Why some file cannot be read, if a second try has failed too.
pub(crate) fn lasting_error(log: &Log) -> Option<&JobError> {
    let mut faults = log.segments.values().filter_map(|segment| segment.unreadable.as_ref());
    faults.find(|fault| fault.has_lasted).map(|fault| &fault.error)
}
