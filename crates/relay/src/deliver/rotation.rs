//! Which of a mailbox's edges is read next.

use std::collections::VecDeque;

use postern_wire::GrantId;

/// Edges take turns. Prompt ones also get theirs while the mailbox waits in line.
#[derive(Default)]
pub(super) struct Rotation {
    prompt: VecDeque<GrantId>,
    backlog: VecDeque<GrantId>,
    was_prompt: bool,
}

impl Rotation {
    pub(super) fn is_empty(&self) -> bool {
        self.prompt.is_empty() && self.backlog.is_empty()
    }

    pub(super) fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    pub(super) fn push(&mut self, grant: GrantId, is_prompt: bool) {
        if is_prompt { &mut self.prompt } else { &mut self.backlog }.push_back(grant);
    }

    pub(super) fn pop(&mut self, may_drain: bool) -> Option<GrantId> {
        let drains = may_drain && self.has_backlog() && (self.was_prompt || self.prompt.is_empty());
        self.was_prompt = !drains;
        if drains { &mut self.backlog } else { &mut self.prompt }.pop_front()
    }
}
