//! Which of a mailbox's edges is read next.

use std::collections::VecDeque;

use postern_wire::GrantId;

/// Edges take turns. Prompt ones also get theirs while the mailbox waits in line. Files get what the others leave.
#[derive(Default)]
pub(super) struct Rotation {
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
        !(self.prompt.is_empty() && self.backlog.is_empty())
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

    pub(super) fn push_files(&mut self, lane: GrantId) {
        self.files.push_back(lane);
    }

    pub(super) fn pop(&mut self, may_drain: bool) -> Option<GrantId> {
        if !self.has_mail() {
            return self.files.pop_front_if(|_| may_drain);
        }
        let drains = may_drain && !self.backlog.is_empty() && (self.was_prompt || self.prompt.is_empty());
        self.was_prompt = !drains;
        if drains { &mut self.backlog } else { &mut self.prompt }.pop_front()
    }
}
