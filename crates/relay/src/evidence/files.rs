//! What a custodian can say of an edge's files. Each is one run on the edge's other lane.

use std::collections::VecDeque;

use postern_wire::limits::REPORT_FILES_AN_EDGE_MAX as LISTED_MAX;
use postern_wire::{SkipReason, pb};

use crate::custody::Queue;

/// The latest files of which this boot has handed over any piece. No receipt takes one away, since a recipient can sign
/// off what it has read.
#[derive(Default)]
pub(super) struct HandedFiles {
    runs: VecDeque<u64>,
    has_dropped_some: bool,
}

impl HandedFiles {
    pub(super) fn add(&mut self, run: u64) {
        if self.runs.iter().rev().any(|known| *known == run) {
            return;
        }
        self.runs.push_back(run);
        if self.runs.len() > LISTED_MAX {
            self.runs.pop_front();
            self.has_dropped_some = true;
        }
    }
}

/// `None` if the custodian knows of no file.
pub(super) fn describe(lane: &Queue, handed: Option<&HandedFiles>) -> Option<pb::FileEvidence> {
    let mut files = pb::FileEvidence {
        handed: handed.into_iter().flat_map(|it| &it.runs).copied().collect(),
        is_cut_short: handed.is_some_and(|it| it.has_dropped_some)
            || lane.receipts.len().max(lane.spans()) > LISTED_MAX,
        ..Default::default()
    };
    for (key @ (_, run), _) in lane.receipts.iter().take(LISTED_MAX) {
        // A file that did not open has still come.
        let is_declined = lane
            .receipts
            .own_skips(key)
            .iter()
            .any(|skip| skip.from <= 1 && skip.reason != SkipReason::Unopenable);
        if is_declined { &mut files.declined } else { &mut files.collected }.push(run);
    }
    for (place, entry) in lane.stretches().take(LISTED_MAX) {
        files.waiting.push(pb::Stretch {
            run: place.run,
            queued_after: entry.queued_after().0,
            ..Default::default()
        });
    }
    (files != pb::FileEvidence::default()).then_some(files)
}

pub(super) fn count_listed(files: &pb::FileEvidence) -> usize {
    files.collected.len() + files.declined.len() + files.handed.len() + files.waiting.len()
}
