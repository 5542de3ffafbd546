//! A link can ask for only so many files at a time, and one that does not come keeps its place. So they take turns.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use postern_wire::limits::{FETCHED_FILES_MAX, FILES_MAX};
use postern_wire::{BootTime, GrantId};

/// A turn costs a request for all that have a place. It is short while some file has never had one.
const TURN_TIME: Duration = Duration::from_secs(10);
const SHORT_TURN_TIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Turns {
    began_at: BootTime,
    count: u64,
    /// By the file's number: the last turn in which it had a place.
    last: BTreeMap<u64, u64>,
    /// Those that leave their places to others in this turn.
    resting: BTreeSet<u64>,
    /// Some file has found no place, and whether one of those has never had any.
    has_placeless: bool,
    has_unasked: bool,
}

/// No sender takes every place.
pub(super) fn has_place(taken: usize, on_lane: usize) -> bool {
    taken < FETCHED_FILES_MAX && on_lane < FILES_MAX
}

impl Turns {
    pub(super) fn ends_at(&self) -> Option<BootTime> {
        self.has_placeless.then(|| self.began_at + if self.has_unasked { SHORT_TURN_TIME } else { TURN_TIME })
    }

    /// Takes the wanted files' numbers and lanes. Those that have waited longest get the places.
    pub(super) fn begin_next(&mut self, now: BootTime, wanted: impl Iterator<Item = (u64, GrantId)>) {
        let mut line =
            Vec::from_iter(wanted.map(|(number, lane)| (self.last.get(&number).copied(), number, lane)));
        line.sort_unstable();
        let last = line.iter().filter_map(|(turn, number, _)| Some((*number, (*turn)?))).collect();
        *self = Self { began_at: now, count: self.count + 1, last, ..Self::default() };
        let (mut taken, mut on_lanes) = (0, BTreeMap::new());
        for (_, number, lane) in line {
            let on_lane = on_lanes.entry(lane).or_insert(0);
            if has_place(taken, *on_lane) {
                (taken, *on_lane) = (taken + 1, *on_lane + 1);
            } else {
                self.resting.insert(number);
            }
        }
    }

    pub(super) fn is_resting(&self, number: u64) -> bool {
        self.resting.contains(&number)
    }

    pub(super) fn note_asked(&mut self, number: u64) {
        self.last.insert(number, self.count);
    }

    pub(super) fn note_placeless(&mut self, number: u64) {
        self.has_placeless = true;
        self.has_unasked |= !self.last.contains_key(&number);
    }

    /// For before all files are looked at again.
    pub(super) fn forget_placeless(&mut self) {
        (self.has_placeless, self.has_unasked) = (false, false);
    }

    /// A file that needs no more pieces has left a place, which any other may take.
    pub(super) fn note_done(&mut self, number: u64) {
        self.last.remove(&number);
        self.end_rests();
    }

    pub(super) fn end_rests(&mut self) {
        self.resting.clear();
    }

    pub(super) fn has_unasked(&self) -> bool {
        self.has_unasked
    }
}
