//! Sets of positions on one edge.

use postern_wire::pb;

/// Sorted ranges that do not overlap. A position is its run above its sequence number.
pub(super) struct Positions(Vec<std::ops::Range<u128>>);

fn position(run: u64, seq: u64) -> u128 {
    u128::from(run) << 64 | u128::from(seq)
}

impl Positions {
    pub(super) fn of(stretches: impl Iterator<Item = pb::Stretch>) -> Self {
        let ranges = stretches.map(|it| position(it.run, it.from)..position(it.run, it.to).saturating_add(1));
        let mut ranges: Vec<_> = ranges.filter(|range| !range.is_empty()).collect();
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, earlier| {
            let overlaps = next.start <= earlier.end;
            if overlaps {
                earlier.end = earlier.end.max(next.end);
            }
            overlaps
        });
        Self(ranges)
    }

    fn stretches(&self) -> impl Iterator<Item = pb::Stretch> {
        self.0.iter().map(|range| pb::Stretch {
            run: (range.start >> 64) as u64,
            from: range.start as u64,
            to: (range.end - 1) as u64,
            ..Default::default()
        })
    }

    pub(super) fn with(&self, more: impl Iterator<Item = pb::Stretch>) -> Self {
        Self::of(self.stretches().chain(more))
    }

    /// The sequence numbers alone, under run 0.
    pub(super) fn on_any_run(&self) -> Self {
        Self::of(self.stretches().map(|it| pb::Stretch { run: 0, ..it }))
    }

    pub(super) fn count(&self) -> u64 {
        self.0.iter().map(|range| (range.end - range.start) as u64).fold(0, u64::saturating_add)
    }

    pub(super) fn contains(&self, run: u64, seq: u64) -> bool {
        let wanted = position(run, seq);
        self.0.get(self.0.partition_point(|range| range.end <= wanted)).is_some_and(|it| it.start <= wanted)
    }

    pub(super) fn without(&self, other: &Self) -> Self {
        let mut left = Vec::new();
        for range in &self.0 {
            let mut next = range.start;
            let later = &other.0[other.0.partition_point(|hole| hole.end <= range.start)..];
            for hole in later.iter().take_while(|hole| hole.start < range.end) {
                left.push(next..hole.start);
                next = hole.end;
            }
            left.push(next..range.end);
        }
        left.retain(|range| !range.is_empty());
        Self(left)
    }
}
