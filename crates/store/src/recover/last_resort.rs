//! Each opening takes a file, and only a sweep gives the one before back. So on a full disk, a few openings that end at once
//! leave none, and no room to sweep into. The last segment then takes further records.

use super::inspection::Inspection;
use super::{Digest, Found, Listing, inspect_all};
use crate::disk::{Disk, Lane, Op, Outcome};
use crate::error::OpenError;
use crate::format::name::{Name, Stem};
use crate::format::record::HEADER_BYTES;
use crate::segment::{Phase, Residue, Segment};
use crate::{Config, Mark};

/// Leaves that segment [open](Phase::Open), if no other file is to be had. A hole that a power cut has left among its
/// records passes for damage from then on, which errs on the safe side.
pub(super) fn reopen_last_segment<D: Digest>(
    disk: &mut dyn Disk,
    config: &Config,
    found: &mut Found,
    digests: &mut [D],
) -> Result<(), OpenError> {
    let has_file = !found.spares.is_empty()
        || found.segments.values().any(|segment| segment.records == 0 && segment.is_reusable(config));
    let last = found.segments.values().rfind(|segment| !segment.stem.id.is_of_run());
    let is_fit = |last: &&Segment| {
        last.is_reusable(config) && last.index_bytes == 0 && last.free_bytes() > HEADER_BYTES as u64
    };
    // An old disk has to begin a new line.
    let Some(last) = last.filter(is_fit).filter(|_| !has_file && !found.recovery.is_old) else {
        return Ok(());
    };
    let (file, bytes) = (Name::Draft(last.stem.salt).file(), last.file_bytes);
    let probe = vec![Op::Create { file: file.clone(), bytes, prewrite: false }, Op::Remove { file }];
    if !run(disk, probe).is_err_and(|error| error.lacks_space()) {
        return Ok(());
    }
    // What a crash tore off its end must stay dead. And by the new number, a witness tells this opening from earlier ones.
    let (old, stem) = (last.stem.id, Stem { id: last.stem.id.next(), ..last.stem });
    let wipe = Op::Wipe { file: last.file.clone(), from: last.end };
    run(
        disk,
        vec![wipe, Op::Rename { file: last.file.clone(), to: Name::Log(stem).file() }, Op::SyncFolder],
    )?;
    let alone = Listing { logs: [(stem, bytes)].into(), ..Listing::default() };
    let Inspection { segment, digest, .. } = inspect_all(disk, &alone, None)?.remove(0);
    found.segments.remove(&old);
    found.mark = Some(Mark { segment: stem.id, salt: stem.salt, end: segment.end, records: segment.records });
    found.segments.insert(stem.id, Segment { phase: Phase::Open, residue: Residue::None, ..segment });
    *digests.last_mut().expect("each segment has one") = digest;
    Ok(())
}

fn run(disk: &mut dyn Disk, ops: Vec<Op>) -> Outcome {
    disk.submit(Lane::Prepare, 0, ops);
    disk.wait().outcome
}
