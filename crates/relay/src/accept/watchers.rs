//! Which receipts a sender is sent, of those that are here and of those that come later.
//!
//! Each run has a receipt, so a recipient that returns can sign hundreds at once. A sender on a byte budget gets only
//! those that it has allowed for: what it has asked for of the stored ones, and one for each position that it names.

use std::collections::VecDeque;

use postern_wire::{GrantId, Place};

use super::Accepting;
use super::answers::Senders;
use crate::custody::Wanted;
use crate::route::Route;

/// On one edge. The sender's next Watch brings the receipts for earlier ones.
const POSITIONS_MAX: usize = 64;

/// Which of an edge's later receipts a frame asks for.
#[derive(Clone, Copy)]
pub(super) enum Later {
    All,
    /// The first that covers this position, as a run and a sequence number.
    Only(Option<(u64, u64)>),
}

impl Later {
    pub(super) fn at(run: u64, seq: u64, is_budgeted: bool) -> Self {
        if is_budgeted { Self::Only(Some((run, seq))) } else { Self::All }
    }
}

/// Where an edge's sender waits for receipts.
pub(super) struct Watcher {
    pub(super) route: Route,
    /// It has been told of the files that the recipient waits for.
    pub(super) knows_of_files: bool,
    /// Under a budget, the positions that still await one. Few edges have any.
    #[expect(clippy::box_collection, reason = "every busy edge has a watcher")]
    positions: Option<Box<VecDeque<(u64, u64)>>>,
}

impl Watcher {
    pub(super) fn route_without_budget(&self) -> Option<Route> {
        self.positions.is_none().then_some(self.route)
    }

    pub(super) fn offer(&mut self, senders: &mut Senders, grant: GrantId, place: Place, wanted: Wanted) {
        let Some(positions) = &mut self.positions else {
            return senders.owe_receipt(self.route, grant, wanted);
        };
        let before = positions.len();
        positions.retain(|(run, seq)| *run != place.run || *seq > place.seq);
        if positions.len() < before {
            senders.owe_receipt(self.route, grant, Wanted { is_single: true, ..wanted });
        }
    }
}

impl Accepting<'_> {
    /// Sends receipts along `route`: of those that are here the `stored`, and then the `later`.
    pub(super) fn watch_for(&mut self, route: Route, grant: GrantId, stored: Option<Wanted>, later: Later) {
        let (watcher, senders) =
            (&mut self.accepts.ends.entry(grant).or_default().watcher, &mut self.accepts.senders);
        let earlier = watcher.take().filter(|it| it.route == route);
        let knows_of_files = earlier.as_ref().is_some_and(|it| it.knows_of_files);
        let Later::Only(position) = later else {
            *watcher = Some(Watcher { route, knows_of_files, positions: None });
            return stored.into_iter().for_each(|wanted| senders.owe_receipt(route, grant, wanted));
        };
        let mut positions = earlier.and_then(|it| it.positions).unwrap_or_default();
        positions.extend(position);
        if positions.len() > POSITIONS_MAX {
            positions.pop_front();
        }
        *watcher = Some(Watcher { route, knows_of_files, positions: Some(positions) });
        // They are picked now, since more may come within the same bounds before they are sent.
        if let Some((wanted, queue)) = stored.zip(self.custody.directory().queue(grant)) {
            match wanted.pick(&queue.receipts, self.accepts.choosing) {
                Some(runs) => {
                    runs.into_iter().for_each(|run| senders.owe_receipt(route, grant, Wanted::of_run(run)))
                }
                None => senders.owe_receipt(route, grant, wanted),
            }
        }
    }

    /// Only a receipt that is here is owed, or made-up runs would fill the memory.
    pub(super) fn watch_file(&mut self, route: Route, lane: GrantId, run: u64, later: Later) {
        let held = self.custody.directory().queue(lane).and_then(|queue| queue.receipts.get((1, run)));
        self.watch_for(route, lane, held.map(|_| Wanted::of_run((1, run))), later);
    }
}
