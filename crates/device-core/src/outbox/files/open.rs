//! The copies of sent files that have not ended. Very many can wait for absent recipients, so each step of sending has
//! an index of those that concern it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Index;

use postern_wire::{BundleId, GrantId, Place, Time};

use crate::records::{CopyId, Course, FileCopy, FileCopyId, Passage};

#[derive(Default)]
pub(super) struct OpenCopies {
    all: BTreeMap<FileCopyId, Open>,
    uploading: BTreeSet<FileCopyId>,
    /// Those whose bundles have yet to leave, by their files' ids.
    unsent: BTreeSet<(BundleId, FileCopyId)>,
    /// The rest are of those whose bundles have left. This has them all, by edge and run.
    under_way: BTreeSet<(GrantId, u64, FileCopyId)>,
    stopping: BTreeSet<FileCopyId>,
    /// Those that are not stopping.
    by_expiry: BTreeSet<(Time, FileCopyId)>,
    /// Those whose receipts have to be asked for, numbered in the order in which they came to that.
    awaiting: BTreeMap<u64, FileCopyId>,
    last_place: u64,
}

struct Open {
    copy: FileCopy,
    /// Its pieces are refused since one end has left the mission, so no answer to a piece brings its receipt.
    is_left_behind: bool,
    /// In `awaiting`.
    place: Option<u64>,
}

/// What the indexes go by.
#[derive(Default, PartialEq)]
struct Standing {
    unsent_file: Option<BundleId>,
    is_uploading: bool,
    edge_and_run: Option<(GrantId, u64)>,
    is_stopping: bool,
    expires_at: Option<Time>,
    awaits_receipt: bool,
}

pub(super) fn run_of(copy: &FileCopy) -> u64 {
    Place::of_piece(copy.file, 1).run
}

impl Open {
    fn standing(&self) -> Standing {
        let Some(passage) = self.copy.passage else {
            return Standing { unsent_file: Some(self.copy.file), ..Standing::default() };
        };
        let (is_uploading, is_stopping) =
            (self.copy.is_uploading(), matches!(self.copy.course, Course::Stopping(_)));
        Standing {
            unsent_file: None,
            is_uploading,
            edge_and_run: Some((passage.grant, run_of(&self.copy))),
            is_stopping,
            expires_at: (!is_stopping).then_some(passage.expires_at),
            // The answer to a piece brings the receipt of a copy that is still uploading.
            awaits_receipt: (!is_uploading || self.is_left_behind) && !is_stopping,
        }
    }
}

fn replace<T: Ord>(set: &mut BTreeSet<T>, [old, new]: [Option<T>; 2]) {
    if old != new {
        old.into_iter().for_each(|old| _ = set.remove(&old));
        set.extend(new);
    }
}

impl OpenCopies {
    /// Those that stay keep their places among the awaiting.
    pub(super) fn reload(&mut self, copies: Vec<FileCopy>) {
        let stored = BTreeSet::from_iter(copies.iter().map(|copy| copy.id));
        for id in Vec::from_iter(self.all.keys().copied().filter(|id| !stored.contains(id))) {
            self.remove(id);
        }
        copies.into_iter().for_each(|copy| self.put(copy));
    }

    pub(super) fn put(&mut self, copy: FileCopy) {
        let id = copy.id;
        if self.contains(&id) {
            self.update(id, |open| open.copy = copy);
        } else {
            let open = Open { copy, is_left_behind: false, place: None };
            let standing = open.standing();
            self.all.insert(id, open);
            self.reindex(id, [&Standing::default(), &standing]);
        }
    }

    pub(super) fn remove(&mut self, id: FileCopyId) {
        if let Some(open) = self.all.remove(&id) {
            self.reindex(id, [&open.standing(), &Standing::default()]);
            open.place.into_iter().for_each(|place| _ = self.awaiting.remove(&place));
        }
    }

    pub(super) fn set_paused(&mut self, id: FileCopyId, is_paused: bool) {
        self.update(id, |open| open.copy.is_paused = is_paused);
    }

    pub(super) fn set_left_behind(&mut self, id: FileCopyId, is_left_behind: bool) {
        self.update(id, |open| open.is_left_behind = is_left_behind);
    }

    fn update(&mut self, id: FileCopyId, edit: impl FnOnce(&mut Open)) {
        let Some(open) = self.all.get_mut(&id) else { return };
        let before = open.standing();
        edit(open);
        let after = open.standing();
        if after != before {
            self.reindex(id, [&before, &after]);
        }
    }

    fn reindex(&mut self, id: FileCopyId, both @ [_, after]: [&Standing; 2]) {
        replace(&mut self.unsent, both.map(|it| it.unsent_file.map(|file| (file, id))));
        replace(&mut self.uploading, both.map(|it| it.is_uploading.then_some(id)));
        replace(&mut self.under_way, both.map(|it| it.edge_and_run.map(|(grant, run)| (grant, run, id))));
        replace(&mut self.stopping, both.map(|it| it.is_stopping.then_some(id)));
        replace(&mut self.by_expiry, both.map(|it| it.expires_at.map(|at| (at, id))));
        let Some(open) = self.all.get_mut(&id) else { return };
        if let Some(place) = open.place.take_if(|_| !after.awaits_receipt) {
            self.awaiting.remove(&place);
        } else if after.awaits_receipt && open.place.is_none() {
            self.last_place += 1;
            self.awaiting.insert(*open.place.insert(self.last_place), id);
        }
    }

    pub(super) fn get(&self, id: &FileCopyId) -> Option<&FileCopy> {
        self.all.get(id).map(|open| &open.copy)
    }

    pub(super) fn contains(&self, id: &FileCopyId) -> bool {
        self.all.contains_key(id)
    }

    fn with_passage(&self, id: &FileCopyId) -> (&FileCopy, Passage) {
        (&self[id], self[id].passage.expect("only copies whose bundles have left are indexed"))
    }

    pub(super) fn of_same_file(&self, id: FileCopyId) -> impl DoubleEndedIterator<Item = &FileCopy> {
        let last = CopyId { bundle: BundleId([u8::MAX; _]), index: u32::MAX };
        let copies = FileCopyId { copy: CopyId::default(), ..id }..=FileCopyId { copy: last, ..id };
        self.all.range(copies).map(|(_, open)| &open.copy)
    }

    /// In the order of uploading.
    pub(super) fn uploading(&self) -> impl Iterator<Item = &FileCopy> {
        self.uploading.iter().map(|id| &self[id])
    }

    pub(super) fn is_any_under_way(&self) -> bool {
        !self.under_way.is_empty()
    }

    /// All whose bundles have left. Not for each poll.
    pub(super) fn under_way(&self) -> impl Iterator<Item = (&FileCopy, Passage)> {
        self.all.values().filter_map(|open| Some((&open.copy, open.copy.passage?)))
    }

    fn on_edge_from(&self, grant: GrantId, run: u64) -> impl Iterator<Item = (&FileCopy, Passage)> {
        let later = self.under_way.range((grant, run, FileCopyId::default())..);
        later.take_while(move |(other, ..)| *other == grant).map(|(.., id)| self.with_passage(id))
    }

    pub(super) fn on_edge(&self, grant: GrantId) -> impl Iterator<Item = (&FileCopy, Passage)> {
        self.on_edge_from(grant, 0)
    }

    pub(super) fn find(&self, lane: GrantId, run: u64) -> Option<(&FileCopy, Passage)> {
        self.on_edge_from(lane.other_lane(), run).next().filter(|(copy, _)| run_of(copy) == run)
    }

    /// Whether a copy of the file is on that lane, or may yet take it.
    pub(super) fn may_have(&self, lane: GrantId, file: BundleId) -> bool {
        let unsent = self.unsent.range((file, FileCopyId::default())..).next();
        unsent.is_some_and(|(other, _)| *other == file)
            || self.find(lane, Place::of_piece(file, 1).run).is_some_and(|(copy, _)| copy.file == file)
    }

    pub(super) fn stopping(&self) -> impl Iterator<Item = (&FileCopy, Passage)> {
        self.stopping.iter().map(|id| self.with_passage(id))
    }

    /// Those that are not stopping, the first to expire first.
    pub(super) fn by_expiry(&self) -> impl Iterator<Item = (&FileCopy, Passage)> {
        self.by_expiry.iter().map(|(_, id)| self.with_passage(id))
    }

    /// Each with its place. One that comes to await its receipt gets a higher place than any before.
    pub(super) fn awaiting_after(&self, place: u64) -> impl Iterator<Item = (u64, (&FileCopy, Passage))> {
        self.awaiting.range(place + 1..).map(|(place, id)| (*place, self.with_passage(id)))
    }
}

impl Index<&FileCopyId> for OpenCopies {
    type Output = FileCopy;

    fn index(&self, id: &FileCopyId) -> &FileCopy {
        &self.all[id].copy
    }
}
