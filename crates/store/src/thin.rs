//! Under live traffic nearly all of a segment dies within a second. A sweep would read every dead record to
//! find the few others, most of which the owner also has in memory and can simply write again.

use std::time::Duration;

use crate::SegmentId;
use crate::log::Log;
use crate::segment::{Phase, Segment};
use crate::space::{Room, Space};

/// A segment is thin with less than one live byte in this many.
const LIVE_SHARE_MAX: u64 = 8;
/// By then, what was to die young has.
const AGE_MIN: Duration = Duration::from_secs(1);

pub(crate) fn take_thin_segments(log: &mut Log, space: &Space, records_min: u64) -> Vec<SegmentId> {
    // Nothing is given back until the rewritten records are durable, so they must fit in the reserve.
    if space.room(log) != Room::Plenty {
        return Vec::new();
    }
    let (now, mut room) = (log.now, u64::from(log.config.segment_bytes));
    let is_thin = |segment: &&mut Segment| {
        segment.phase == Phase::Sealed
            && !segment.stem.id.is_of_run()
            && !segment.is_being_sorted
            && !segment.was_thin
            && segment.live_bytes > 0
            && segment.live_bytes * LIVE_SHARE_MAX < segment.file_bytes
            && now - segment.first_append >= AGE_MIN
    };
    let fits = |segment: &&mut Segment| {
        room = room.saturating_sub(segment.live_bytes);
        room > 0
    };
    let mut thin: Vec<_> = log.segments.values_mut().filter(is_thin).take_while(fits).collect();
    if thin.iter().map(|segment| segment.records).sum::<u64>() < records_min {
        return Vec::new();
    }
    thin.iter_mut().for_each(|segment| segment.was_thin = true);
    thin.iter().map(|segment| segment.stem.id).collect()
}
