//! What any node does, leader or not, with a restriction that no leader has served.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use postern_wire::{BootTime, LinkId, Message, Network, PublicKey, RequestId, pb};
use serde::{Deserialize, Serialize};

use crate::Authority;
use crate::shelf::Shelved;
use crate::state::Marks;

/// A node that has applied a checkpoint this lately knows every operator, and keeps nothing for strangers.
const CURRENT_WITHIN: Duration = Duration::from_secs(2);

/// What a leader tells another node as it asks for the requests which that one keeps.
#[derive(Serialize, Deserialize)]
pub struct KeptSoFar {
    whole: BTreeSet<RequestId>,
    spent: BTreeSet<RequestId>,
}

impl Authority {
    pub(crate) fn keep(
        &mut self,
        net: &mut dyn Network,
        now: BootTime,
        (link, key): (LinkId, PublicKey),
        paper: pb::KeptRequest,
    ) {
        let (state, id) = (&self.state, paper.id.clone());
        let may_ask = state.operators.by_key(key).is_some()
            || self.checkpoint_at.is_none_or(|at| now - at > CURRENT_WITHIN);
        let paper = may_ask.then_some(pb::KeptRequest { kept_at: state.lead.time.late.0, ..paper });
        let new = paper.and_then(|it| Shelved::open(state, it)).filter(|it| it.operation.asker == key);
        if new.is_some_and(|new| self.shelf.add_if_there_is_room(state, new)) {
            self.unanswered.push((link, id));
        } else {
            self.answer_keeping(net, link, Bytes::new());
        }
    }

    /// Operators who wait to hear that the request with this id is on the disk. A shell saves [`Self::kept`], and
    /// then answers each with [`Self::answer_keeping`].
    pub fn take_keepings(&mut self) -> Vec<(LinkId, Bytes)> {
        std::mem::take(&mut self.unanswered)
    }

    /// With an empty id if it could not be saved.
    pub fn answer_keeping(&mut self, net: &mut dyn Network, link: LinkId, id: Bytes) {
        net.send(link, &pb::Kept { id }.encode_to_vec());
        net.close(link);
    }

    /// A shell saves these apart from the log, and gives them to [`Self::keep_too`] at the next start.
    pub fn kept(&self) -> Vec<pb::KeptRequest> {
        self.shelf.papers().cloned().collect()
    }

    /// Takes the requests that this node has saved, or that another keeps.
    pub fn keep_too(&mut self, papers: Vec<pb::KeptRequest>) {
        // A key that was known when they were kept may be missing from the snapshot, so no ration applies.
        papers.into_iter().filter_map(|it| Shelved::open(&self.state, it)).for_each(|it| self.shelf.add(it));
    }

    /// For a leader. A shell hands it to each other node's [`Self::kept_beyond`], and the answer to [`Self::keep_too`]:
    /// once before [`Self::leading`], and then at least every second.
    pub fn kept_so_far(&self) -> KeptSoFar {
        let ids = self.shelf.all().map(|it| it.operation.id);
        let spent = self.shelf.spent().filter(|_| self.leader.is_some()).collect();
        KeptSoFar { whole: ids.filter(|id| self.shelf.has_whole(*id)).collect(), spent }
    }

    /// Only the leader that this node follows is believed about what is spent.
    pub fn kept_beyond(&mut self, leaders: &KeptSoFar, is_followed: bool) -> Vec<pb::KeptRequest> {
        leaders.spent.iter().filter(|_| is_followed).for_each(|id| self.shelf.remove(*id));
        let lacked = self.shelf.all().filter(|it| !leaders.whole.contains(&it.operation.id));
        lacked.filter_map(|it| it.paper.clone()).collect()
    }

    /// Takes what release 0.6.0 has kept beside the log.
    pub fn inherit(&mut self, marks: Marks) {
        self.inherited_marks = marks;
    }
}
