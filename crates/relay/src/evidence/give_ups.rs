//! Keeps the marks of what a device has given up, and tells a backup of it whether one is kept.
//!
//! The custodian that is asked polls the others, and answers once two have spoken. So a mark that was kept is on two
//! zones' disks, and whoever seeks it hears one of those, which must be whole. While the third custodian is away
//! a restarted one cannot become so, and it is enough that its disk seems intact. Otherwise no new edge could be used.
//! Nothing of a poll is stored, and the device asks again.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::limits::{GIVE_UPS_A_FRAME_MAX, GIVE_UPS_MAX, VALIDITY_MAX};
use postern_wire::pb::peer_request::Kind as ToPeer;
use postern_wire::{BootTime, BundleId, DeviceId, LinkId, Pace, Partition, RelayId, Time, pb};

use super::Recording;
use crate::custody::NO_GRANT;
use crate::effect::Effect;
use crate::fence::Sockets;
use crate::layout::ZONES_NEEDED;
use crate::links::{Caller, reply};
use crate::pacing::{Paces, Ration};
use crate::route::ServerLink;
use crate::unsynced::Unsynced;

const POLLS_MAX: usize = 4_096;
const POLLS: Paces = Paces {
    each: Pace { interval: Duration::from_millis(50), burst: 32 },
    all: Pace { interval: Duration::from_micros(500), burst: 2_048 },
};
/// A poll that is answered holds no more memory.
const REFUND: Duration = Duration::from_millis(48);
const PATIENCE: Duration = Duration::from_secs(5);

struct Poll {
    session: LinkId,
    device: DeviceId,
    partition: Partition,
    epoch: u64,
    began: BootTime,
    asked: Vec<pb::GiveUp>,
    votes: BTreeMap<RelayId, Vec<pb::GiveUp>>,
}

#[derive(Default)]
pub(super) struct Polls {
    open: BTreeMap<u64, Poll>,
    count: u64,
    ration: Ration,
    /// This relay's votes, until their marks are on the disk, each with the link of the peer that asked.
    unsynced: Unsynced<(Option<ServerLink>, pb::PeerGiveUps)>,
}

impl Recording<'_> {
    pub(crate) fn poll_custodians(
        &mut self,
        net: &mut Sockets,
        session: LinkId,
        device: DeviceId,
        give_ups: Vec<pb::GiveUp>,
    ) -> Option<()> {
        let partition = self.custody.directory().card(device)?.partition;
        let (view, polls) = (self.view, &mut self.evidence.polls);
        if give_ups.len() > GIVE_UPS_A_FRAME_MAX
            || give_ups.iter().any(|it| BundleId::parse(&it.mark).is_err())
            || view.gate.revocations.is_device_revoked(device)
            || polls.open.len() >= POLLS_MAX
            || !polls.ration.spend(device, POLLS, view.now)
        {
            return None;
        }
        let (epoch, votes) = (view.layout.version(partition), BTreeMap::new());
        polls.count += 1;
        polls.open.insert(
            polls.count,
            Poll { session, device, partition, epoch, began: view.now, asked: give_ups.clone(), votes },
        );
        let asked = pb::PeerGiveUps { request: polls.count, device: device.to_bytes(), epoch, give_ups };
        // Its own first: a peer that answers and then loses its disk gets the marks back from here.
        self.take_give_ups(None, asked.clone())?;
        for co_custodian in view.co_custodians(partition) {
            if let Some(link) = self.peers.link_for_copies(net, co_custodian) {
                link.ask(net, ToPeer::GiveUps(asked.clone()));
            }
        }
        Some(())
    }

    /// A relay that cannot vote keeps the marks all the same. `None` if the request is of no use.
    pub(crate) fn take_give_ups(&mut self, asker: Option<Caller>, mut asked: pb::PeerGiveUps) -> Option<()> {
        let (view, device) = (self.view, DeviceId::parse(&asked.device).ok()?);
        let partition = self.custody.directory().card(device)?.partition;
        // A peer on release 0.4.0 would take any vote on an attempt for "this is the first".
        if asked.give_ups.iter().any(|it| it.attempted_after > 0) {
            return None;
        }
        let only_keeps = asked.give_ups.iter().all(|it| it.until > 0);
        let (coverage, _) = self.replicas.get(partition).and(self.replicas.coverage(view, partition))?;
        let is_third_away = view.co_custodians(partition).any(|it| self.peers.is_given_up(view, it));
        let mut can_vote = (coverage.whole || only_keeps || coverage.seems_intact() && is_third_away)
            && asked.epoch == view.layout.version(partition)
            && view.counts(partition, view.own)
            && asker.is_none_or(|asker| view.takes_from(partition, asker.relay))
            && self.evidence.polls.unsynced.len() < POLLS_MAX;
        let latest = view.gate.time(view.now)?.late + 2 * VALIDITY_MAX;
        let mut room = GIVE_UPS_MAX.saturating_sub(self.custody.notes().count_give_ups(device));
        for give_up in &mut asked.give_ups {
            let known = self.custody.notes().give_up(device, BundleId::parse(&give_up.mark).ok()?);
            give_up.is_kept = known.is_some() || give_up.until > 0 && room > 0;
            if give_up.is_kept && give_up.until > 0 {
                room -= usize::from(known.is_none());
                let note = pb::Note {
                    device: device.to_bytes(),
                    partition,
                    until: known.unwrap_or(Time(give_up.until).min(latest)).0,
                    grant: NO_GRANT.to_bytes(),
                    bundle: give_up.mark.clone(),
                    ..Default::default()
                };
                can_vote &= self.custody.keep_note(&note).ok()?;
            }
        }
        if can_vote {
            self.evidence.polls.unsynced.push(self.custody.sync_point(), (asker.map(|it| it.link), asked));
        }
        Some(())
    }

    pub(crate) fn take_vote(&mut self, custodian: RelayId, vote: pb::PeerGiveUps) -> Option<()> {
        let open = &mut self.evidence.polls.open;
        let poll = open.get_mut(&vote.request)?;
        poll.votes.insert(custodian, vote.give_ups);
        if poll.votes.len() < ZONES_NEEDED || poll.epoch != self.view.layout.version(poll.partition) {
            return None;
        }
        let Poll { session, device, asked, votes, .. } = open.remove(&vote.request)?;
        self.evidence.polls.ration.refund(device, REFUND);
        let mut answer = asked;
        for (index, give_up) in answer.iter_mut().enumerate() {
            let keepers = votes.values().filter(|vote| vote.get(index).is_some_and(|it| it.is_kept)).count();
            give_up.is_kept = if give_up.until > 0 { keepers == votes.len() } else { keepers > 0 };
        }
        self.effects.push_back(Effect::GiveUpsAnswered(session, answer));
        Some(())
    }

    pub(super) fn tick_polls(&mut self, net: &mut Sockets) {
        while let Some((asker, vote)) = self.evidence.polls.unsynced.pop(self.custody.store().durable()) {
            match asker {
                Some(link) => reply(net, link, pb::peer_reply::Kind::GiveUps(vote)),
                None => _ = self.take_vote(self.view.own, vote),
            }
        }
        let open = &mut self.evidence.polls.open;
        while open.first_key_value().is_some_and(|(_, oldest)| self.view.now - oldest.began >= PATIENCE) {
            open.pop_first();
        }
    }
}
