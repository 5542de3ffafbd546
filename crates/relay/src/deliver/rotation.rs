//! Which of a mailbox's edges is read next.

use std::collections::VecDeque;

use postern_wire::GrantId;

use crate::work;

/// After so much of hurried edges another gets one turn, so that no short bundle waits for a whole lead.
const HURRIED_BYTES_IN_A_ROW: u32 = 64 << 10;
const EDGES_SEARCHED_A_STEP: usize = 64;

/// Edges take turns, the hurried ones first. Those and the prompt ones also get theirs while the mailbox waits in line.
/// Files get what the others leave.
#[derive(Default)]
pub(super) struct Rotation {
    hurried: VecDeque<GrantId>,
    hurried_bytes: u32,
    prompt: VecDeque<GrantId>,
    backlog: VecDeque<GrantId>,
    files: VecDeque<GrantId>,
    was_prompt: bool,
}

impl Rotation {
    pub(super) fn is_empty(&self) -> bool {
        !self.has_mail() && !self.has_files()
    }

    pub(super) fn has_mail(&self) -> bool {
        !(self.hurried.is_empty() && self.prompt.is_empty() && self.backlog.is_empty())
    }

    pub(super) fn has_files(&self) -> bool {
        !self.files.is_empty()
    }

    pub(super) fn has_backlog(&self) -> bool {
        !self.backlog.is_empty() || self.has_files()
    }

    pub(super) fn push(&mut self, grant: GrantId, is_prompt: bool) {
        if is_prompt { &mut self.prompt } else { &mut self.backlog }.push_back(grant);
    }

    pub(super) fn push_hurried(&mut self, grant: GrantId) {
        self.hurried.push_back(grant);
    }

    /// For an edge that waits for an ordinary turn.
    pub(super) fn hurry(&mut self, grant: GrantId) {
        work::count((self.prompt.len() + self.backlog.len()) / EDGES_SEARCHED_A_STEP);
        self.prompt.retain(|it| *it != grant);
        self.backlog.retain(|it| *it != grant);
        self.push_hurried(grant);
    }

    pub(super) fn count_hurried(&mut self, bytes: u32) {
        let passes_others = !(self.prompt.is_empty() && self.backlog.is_empty());
        self.hurried_bytes = if passes_others { self.hurried_bytes.saturating_add(bytes) } else { 0 };
    }

    pub(super) fn push_files(&mut self, lane: GrantId) {
        self.files.push_back(lane);
    }

    pub(super) fn pop(&mut self, may_drain: bool) -> Option<GrantId> {
        if !self.has_mail() {
            return self.files.pop_front_if(|_| may_drain);
        }
        let drains = may_drain && !self.backlog.is_empty() && (self.was_prompt || self.prompt.is_empty());
        let yields = self.hurried_bytes >= HURRIED_BYTES_IN_A_ROW && (drains || !self.prompt.is_empty());
        if let Some(grant) = self.hurried.pop_front_if(|_| !yields) {
            return Some(grant);
        }
        (self.was_prompt, self.hurried_bytes) = (!drains, 0);
        if drains { &mut self.backlog } else { &mut self.prompt }.pop_front()
    }
}
