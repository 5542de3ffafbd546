//! Which of a mailbox's edges is read next.

use std::collections::VecDeque;

use postern_wire::GrantId;

use crate::custody::{TURN_BYTES, TURN_RECORDS};
use crate::work;

/// After so much of hurried edges another gets one turn, so that no short bundle waits for a whole lead.
const HURRIED_BYTES_IN_A_ROW: u32 = 64 << 10;
/// With more edges than this, one bundle a turn would bring each edge's bundles too far apart to share a receipt.
const FEW_EDGES: usize = 64;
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
    turn: Turn,
}

/// What the edge at the front of the backlog has had since it came there.
#[derive(Default)]
struct Turn {
    grant: GrantId,
    records: u32,
    bytes: u32,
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

    /// For an edge of the backlog that has just read `bytes`, and has more. Returns whether it is next again.
    pub(super) fn prolong_turn(&mut self, grant: GrantId, bytes: u32) -> bool {
        let had = Some(std::mem::take(&mut self.turn)).filter(|it| it.grant == grant).unwrap_or_default();
        let turn = Turn { grant, records: had.records + 1, bytes: had.bytes.saturating_add(bytes) };
        let goes_on =
            self.backlog.len() > FEW_EDGES && turn.records < TURN_RECORDS && turn.bytes < TURN_BYTES;
        if goes_on {
            self.turn = turn;
            self.backlog.push_front(grant);
        }
        goes_on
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

    /// For while the device takes no ordinary mail.
    pub(super) fn pop_past_ordinary(&mut self, may_drain: bool) -> Option<GrantId> {
        self.hurried.pop_front().or_else(|| self.files.pop_front_if(|_| may_drain))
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
