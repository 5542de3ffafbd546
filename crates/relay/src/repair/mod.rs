//! Keeps a partition's copies together, with one exchange: `merge` asks, and `serve` answers. `schedule` decides
//! when to ask, by what the replicas may lack, and `hand_off` lets go of a partition that has moved.

mod bodies;
mod futility;
mod hand_off;
mod merge;
mod milestones;
mod papers;
mod renewal;
mod schedule;
mod serve;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use postern_wire::GrantId;
use postern_wire::{BootTime, DeviceId, Entropy, IdMap, Partition, RelayId, pb};

use self::futility::Futility;
use self::hand_off::HandOff;
use self::merge::{Line, Merge, Unsent};
use self::schedule::Schedule;
use self::serve::{Question, Serving};
use crate::custody::{BodyKey, Custody};
use crate::effect::{Effects, MailboxCheck};
use crate::fence::Sockets;
use crate::links::Peers;
use crate::proofs::Proofs;
use crate::replicas::Replicas;
use crate::route::ServerLink;
use crate::view::View;

#[derive(Default)]
pub(crate) struct Merges {
    next_id: u64,
    asked: BTreeMap<u64, Merge>,
    unsent: VecDeque<Unsent>,
    /// When each line of answers last brought a record.
    moved_at: BTreeMap<Line, BootTime>,
    /// Merges that are answered in full, but for bodies that come another way.
    awaiting_bodies: Vec<(Merge, pb::MergeEnd)>,
    /// The mailboxes that are being compared with each peer, and the latest check that waits for that to end.
    comparing: BTreeMap<(RelayId, DeviceId), Option<MailboxCheck>>,
    /// The receipts with false signatures that each peer holds, as each run's highest. Summaries to that peer list them,
    /// or it would send them in every answer, and enough of them would keep a merge from ending.
    forged: BTreeMap<RelayId, IdMap<GrantId, BTreeMap<u64, u64>>>,
    /// Who has receipts of each device whose key is not known here. To ask again is of no use until its card comes.
    unverified: IdMap<DeviceId, BTreeSet<(RelayId, Partition)>>,
    schedule: Schedule,
    /// Of the partitions' merges whose last answers said that there is more.
    unfinished: BTreeMap<(RelayId, Partition), Futility>,
    serving: IdMap<ServerLink, Serving>,
    /// Summaries whose answers take more than a slice to plan.
    questions: VecDeque<Question>,
    hand_off: HandOff,
    renewal: renewal::Renewal,
    bodies: bodies::MergedBodies,
    arriving: bodies::ArrivingBodies,
    /// Their last answers left out a body that was gone from here, so the next must bring every body.
    lacking_bodies: BTreeSet<Partition>,
    milestones: milestones::Milestones,
    /// Bundles, since the boot.
    repaired: u64,
}

pub(crate) struct Repairing<'a> {
    pub(crate) merges: &'a mut Merges,
    pub(crate) replicas: &'a mut Replicas,
    pub(crate) proofs: &'a mut Proofs,
    pub(crate) view: View<'a>,
    pub(crate) custody: &'a mut Custody,
    pub(crate) peers: &'a mut Peers,
    pub(crate) entropy: &'a mut Entropy,
    pub(crate) effects: &'a mut Effects,
}

impl Merges {
    /// Has the next turn look for partition merges to start.
    pub(crate) fn wake(&mut self) {
        self.schedule.is_outdated = true;
    }

    pub(crate) fn expect_body(&mut self, key: BodyKey, now: BootTime) {
        self.arriving.expect(key, now);
    }

    /// The peers whose answers keep bringing nothing.
    pub(crate) fn stuck_with(&self) -> impl Iterator<Item = RelayId> {
        let stuck = self.unfinished.iter().filter(|(_, futility)| futility.is_stuck());
        BTreeSet::from_iter(stuck.map(|((peer, _), _)| *peer)).into_iter()
    }

    pub(crate) fn repaired(&self) -> u64 {
        self.repaired
    }

    /// See [`crate::links::Window::rate_if_full`].
    pub(crate) fn rate_if_full(&self, link: ServerLink, now: BootTime) -> Option<u64> {
        self.serving.get(&link)?.window.rate_if_full(now)
    }

    pub(crate) fn caller_left(&mut self, link: ServerLink) {
        self.serving.remove(&link);
        self.questions.retain(|question| question.link != link);
    }
}

impl Repairing<'_> {
    pub(crate) fn tick(&mut self, net: &mut Sockets) {
        self.merges.wake();
        self.replicas.end_rests(self.view, |peer| self.peers.is_given_up(self.view, peer));
        self.leave_mute_peers(net);
        self.merges.arriving.forget_ended(self.custody, self.view.now);
        self.end_merges_that_await_bodies(net);
        self.ask_for_receipts_if_full(net);
        self.renew_what_is_unreadable(net);
        self.hand_off(net);
        self.note_milestone();
    }

    pub(crate) fn peer_lost(&mut self, peer: RelayId) {
        self.abandon_merges_from(peer);
        self.replicas.make_up_for(self.view, peer);
    }

    pub(crate) fn peer_ready(&mut self, peer: RelayId) {
        if let Some(boot) = self.peers.boot(peer) {
            self.replicas.cover_newcomer(self.view, peer, boot);
        }
        self.merges.wake();
    }

    pub(crate) fn peer_recovered(&mut self, peer: RelayId) {
        self.replicas.peer_recovered(self.view, peer);
        self.merges.wake();
    }

    pub(crate) fn peer_restarted(&mut self, peer: RelayId) {
        self.replicas.peer_restarted(self.view, peer);
        self.merges.wake();
    }

    pub(crate) fn take_call_to_pair(&mut self, peer: RelayId, pb::Pair { partition, vacancy }: pb::Pair) {
        self.replicas.take_call_to_pair(self.view, peer, partition, vacancy);
        self.line_up(partition);
    }

    pub(crate) fn take_up_replicas(&mut self) {
        if self.replicas.take_up(self.view) {
            self.merges.wake();
        }
        self.merges.unfinished.retain(|(peer, partition), _| {
            let replica = self.replicas.get(*partition);
            replica.is_some_and(|it| it.due.iter().chain(&it.running).any(|due| due.peer == *peer))
        });
        self.note_partitions_left();
        let sources = self.replicas.iter().flat_map(|(partition, _)| self.view.sources(partition));
        self.peers.set_co_custodians(&sources.collect());
        self.peers.set_wards(&self.view.layout.idle_wards(self.view.own).collect());
        self.merges.hand_off = HandOff::default();
    }

    pub(crate) fn lease_taken(&mut self) {
        if self.replicas.lease_taken(self.view) {
            self.merges.wake();
        }
        // A new relay may get its first partition before its next tick.
        self.note_milestone();
    }

    pub(crate) fn distrust_copy(&mut self, partition: Partition) {
        self.replicas.distrust_copy(self.view, partition);
        self.void_milestone();
        self.merges.wake();
    }
}
