//! Keeps this boot's testimonies, and cuts each into frames for the feed link. One can run to hundreds of megabytes.

use std::collections::VecDeque;

use postern_wire::FrameBudget;
use postern_wire::pb::{self, feed_request::Kind as Request};

const TESTIMONIES_MAX: usize = 256;

#[derive(Default)]
pub(crate) struct Giving {
    /// Those that the present link has had, and then the others.
    sent: VecDeque<pb::Testimony>,
    unsent: VecDeque<pb::Testimony>,
    next: Position,
}

/// How far the first unsent testimony has gone.
#[derive(Default)]
struct Position {
    part: u32,
    mailbox: usize,
    edge: usize,
}

impl Giving {
    pub(super) fn has_room(&self) -> bool {
        self.unsent.len() < TESTIMONIES_MAX
    }

    pub(super) fn is_to_give(&self, revocation: u64) -> bool {
        self.unsent.iter().any(|testimony| testimony.revocation == revocation)
    }

    pub(super) fn add(&mut self, testimony: pb::Testimony) {
        self.unsent.push_back(testimony);
        if self.sent.len() + self.unsent.len() > TESTIMONIES_MAX {
            self.sent.pop_front();
        }
    }

    pub(super) fn forget_after(&mut self, kept: u64) {
        if self.sent.iter().chain(&self.unsent).any(|testimony| testimony.revocation > kept) {
            self.start_over();
            self.unsent.retain(|testimony| testimony.revocation <= kept);
        }
    }

    /// For a new link, whose leader may have logged none of them.
    pub(crate) fn start_over(&mut self) {
        self.unsent.extend(self.sent.drain(..));
        self.next = Position::default();
    }

    pub(crate) fn next_frame(&mut self, bytes_max: usize) -> Option<Request> {
        let (pb::Testimony { revocation, evidence, .. }, index) = (self.unsent.front()?, self.next.part);
        let (evidence, more) = self.next.take_part(evidence.as_ref()?, FrameBudget::new(bytes_max));
        let testimony =
            pb::Testimony { revocation: *revocation, evidence: Some(evidence), ..Default::default() };
        if !more {
            self.sent.extend(self.unsent.pop_front());
            self.next = Position::default();
        }
        Some(match (index, more) {
            (0, false) => Request::Testimony(testimony),
            _ => Request::TestimonyPart(pb::TestimonyPart { testimony: Some(testimony), index, more }),
        })
    }
}

impl Position {
    /// Also returns whether more is left.
    fn take_part(&mut self, all: &pb::Evidence, mut budget: FrameBudget) -> (pb::Evidence, bool) {
        let pb::Evidence { seats, mailboxes, prompt, booted_by, counts_files } = all;
        let seats = if self.part == 0 { seats.clone() } else { Vec::new() };
        let mut part = pb::Evidence {
            seats,
            mailboxes: Vec::new(),
            prompt: *prompt,
            booted_by: *booted_by,
            counts_files: *counts_files,
        };
        self.part += 1;
        while let Some(pb::MailboxEvidence { device, clearances, edges }) = mailboxes.get(self.mailbox) {
            let clearances = if self.edge == 0 { clearances.clone() } else { Vec::new() };
            let first = Vec::from_iter(edges.get(self.edge).cloned());
            let mut mailbox = pb::MailboxEvidence { device: device.clone(), clearances, edges: first };
            if !budget.take(&mailbox) {
                break;
            }
            let further = edges.iter().skip(self.edge + 1).take_while(|edge| budget.take(*edge));
            mailbox.edges.extend(further.cloned());
            self.edge += mailbox.edges.len();
            part.mailboxes.push(mailbox);
            if self.edge < edges.len() {
                break;
            }
            (self.mailbox, self.edge) = (self.mailbox + 1, 0);
        }
        (part, self.mailbox < mailboxes.len())
    }
}
