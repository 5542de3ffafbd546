//! The requests for receipts that one link has made, and whose end matters: the relays say when they have sent all.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::pb::from_device::Kind;
use postern_wire::{BootTime, GrantId, pb};

use super::Outbox;
use crate::Result;
use crate::directory::Directory;
use crate::transaction::Transaction;
use crate::uplink::Uplink;

/// Edges in one Watch.
pub(super) const RATION: usize = 512;
const OPEN_MAX: usize = 8;
/// An answer can be lost between relays without a Resubmit, and a slow link can take long over many receipts.
const PATIENCE: Duration = Duration::from_secs(20);

struct Inquiry {
    /// The edges that wait for it to end, each with whether the authority's word of that had come. Empty for others.
    endings: BTreeMap<GrantId, bool>,
    answers: u32,
}

#[derive(Default)]
pub(super) struct Inquiries {
    open: BTreeMap<u32, Inquiry>,
    last_request: u32,
    heard_at: BootTime,
}

impl Inquiries {
    pub(super) fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    pub(super) fn has_room(&self) -> bool {
        self.open.len() < OPEN_MAX
    }

    /// When the open ones count as lost.
    pub(super) fn lost_at(&self) -> Option<BootTime> {
        (!self.is_idle()).then(|| self.heard_at + PATIENCE)
    }

    pub(super) fn note_progress(&mut self, now: BootTime) {
        self.heard_at = now;
    }

    pub(super) fn start_over(&mut self) {
        self.open.clear();
    }

    pub(super) fn is_open(&self, request: u32) -> bool {
        self.open.contains_key(&request)
    }

    /// Returns the number for its Watch.
    pub(super) fn begin(&mut self, now: BootTime, endings: BTreeMap<GrantId, bool>) -> u32 {
        (self.last_request, self.heard_at) = (self.last_request + 1, now);
        self.open.insert(self.last_request, Inquiry { endings, answers: 0 });
        self.last_request
    }

    pub(super) fn ask_about_endings(
        &mut self,
        now: BootTime,
        directory: &Directory,
        outbox: &Outbox,
        uplink: &mut Uplink,
    ) {
        if outbox.endings.is_empty() || self.open.values().any(|inquiry| !inquiry.endings.is_empty()) {
            return;
        }
        let grants = Vec::from_iter(outbox.endings.iter().copied().take(RATION));
        let request =
            self.begin(now, grants.iter().map(|grant| (*grant, directory.has_ended(*grant))).collect());
        uplink.send(Kind::Watch(pb::Watch { request, everywhere: true, ..outbox.watch(&grants) }));
    }

    pub(super) fn take_answer(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        outbox: &mut Outbox,
        answer: &pb::Watched,
    ) -> Result<()> {
        let Some(mut inquiry) = self.open.remove(&answer.request) else { return Ok(()) };
        self.heard_at = tx.now;
        inquiry.answers += 1;
        if inquiry.answers < answer.answers {
            self.open.insert(answer.request, inquiry);
            return Ok(());
        }
        for (grant, had_ended) in inquiry.endings {
            if had_ended == directory.has_ended(grant) {
                outbox.finish_ending(tx, directory, grant)?;
            }
        }
        Ok(())
    }
}

impl Outbox {
    pub(super) fn watch(&self, grants: &[GrantId]) -> pb::Watch {
        pb::Watch {
            grants: grants.iter().map(|grant| grant.to_bytes()).collect(),
            after: grants.iter().map(|grant| self.sending.get(*grant).settled).collect(),
            ..Default::default()
        }
    }
}
