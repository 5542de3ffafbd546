//! Tells a sender of the unfinished files that a recipient waits for. One that was restored may have forgotten them,
//! and only it can know that they will never be finished.

use postern_wire::{BundleId, DeviceId, GrantId, Header, pb};

use super::Accepting;
use super::watchers::Later;
use crate::route::Route;
use crate::work::counted;

/// In one turn. Those that the sender finishes or takes back make way for the others.
const TOLD_AT_ONCE: usize = 128;
const LOOKED_AT_MAX: usize = 1_024;

impl Accepting<'_> {
    /// Whether the bundle is the first of its run, or its link has yet to be told. A process that is rolled back goes on
    /// with its run.
    pub(super) fn turns_to_edge(&self, route: Route, &Header { grant, place, file, .. }: &Header) -> bool {
        let watcher = || self.accepts.ends.get(&grant)?.watcher.as_ref().filter(|it| it.route == route);
        file.is_none() && (place.seq == place.first || !watcher().is_some_and(|it| it.knows_of_files))
    }

    /// For a sender that turns to the edge, once it watches that.
    pub(super) fn tell_of_awaited_files(&mut self, route: Route, grant: GrantId, later: Later) {
        let watcher = self.accepts.ends.get_mut(&grant).and_then(|it| it.watcher.as_mut());
        watcher.filter(|it| it.route == route).into_iter().for_each(|it| it.knows_of_files = true);
        let Some(edge) = self.custody.directory().edge(grant) else { return };
        let count = if matches!(later, Later::All) { TOLD_AT_ONCE } else { 1 };
        let mut slips = self.custody.slips_on(edge).take(LOOKED_AT_MAX).peekable();
        if slips.peek().is_none() || !self.accepts.searched.insert(grant) {
            return;
        }
        let (notes, lane) = (self.custody.notes(), grant.other_lane());
        let is_fenced = |slip: &pb::Slip| {
            BundleId::parse(&slip.file).is_ok_and(|file| notes.is_cancelled(edge.terms.recipient, lane, file))
        };
        for slip in slips.filter(|it| self.custody.lacks_last_piece(it) && !is_fenced(it)).take(count) {
            self.accepts.senders.mention(route, slip, count);
        }
    }

    /// For the senders that turned to their edges before the recipient read of these files.
    pub(crate) fn tell_watchers_of_files(&mut self, recipient: DeviceId, slips: &[pb::Slip]) {
        for slip in counted(slips.iter()).filter(|it| self.custody.lacks_last_piece(it)) {
            if let Ok(grant) = GrantId::parse(&slip.lane).map(GrantId::other_lane)
                && self.custody.directory().edge(grant).is_some_and(|it| it.terms.recipient == recipient)
                && let Some(watcher) = self.accepts.ends.get(&grant).and_then(|it| it.watcher.as_ref())
                && let Some(route) = watcher.route_without_budget()
            {
                self.accepts.senders.mention(route, slip, TOLD_AT_ONCE);
            }
        }
    }
}
