//! Keeps the marks of what a device has given up, and tells a backup of it whether one is kept. The slips of its files are
//! kept and found in the same way.
//!
//! The custodian that is asked polls the others, and answers once two have spoken. So a mark that was kept is on two
//! zones' disks, and whoever seeks it hears one of those, which must be whole. While the third custodian is away
//! a restarted one cannot become so, and it is enough that its disk seems intact. Otherwise no new edge could be used.
//! Nothing of a poll is stored, and the device asks again.
//!
//! The library of release 0.6.0 signs for a bundle when one custodian has its slips. So its search waits a moment for
//! all custodians. If one stays silent, the answer has a slip that seems withheld, which has it search again later.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use postern_wire::limits::{GIVE_UPS_A_FRAME_MAX, GIVE_UPS_MAX, SLIPS_A_FRAME_MAX, VALIDITY_MAX};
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
use crate::view::View;

const POLLS_MAX: usize = 4_096;
const POLLS: Paces = Paces {
    each: Pace { interval: Duration::from_millis(50), burst: 32 },
    all: Pace { interval: Duration::from_micros(500), burst: 2_048 },
};
/// A poll that is answered holds no more memory.
const REFUND: Duration = Duration::from_millis(48);
const PATIENCE: Duration = Duration::from_secs(5);
/// How long a device that signs early waits for one more vote.
const VOTE_PATIENCE: Duration = Duration::from_millis(200);
/// As a lane and as a file, it follows all others.
const LAST_ID: Bytes = Bytes::from_static(&[u8::MAX; 16]);

struct Poll {
    session: LinkId,
    device: DeviceId,
    partition: Partition,
    epoch: u64,
    began: BootTime,
    asked: pb::GiveUps,
    votes: BTreeMap<RelayId, pb::PeerGiveUps>,
}

#[derive(Default)]
pub(super) struct Polls {
    open: BTreeMap<u64, Poll>,
    count: u64,
    ration: Ration,
    /// This relay's votes, until their marks are on the disk, each with the link of the peer that asked.
    unsynced: Unsynced<(Option<ServerLink>, pb::PeerGiveUps)>,
    /// The polls of devices that sign early, each with when to tell what is known by then.
    overdue_at: VecDeque<(BootTime, u64)>,
}

impl Poll {
    /// What a device that signs early has asked about slips.
    fn of_early_signer(&self) -> Option<&pb::Slips> {
        self.asked.slips.as_ref().filter(|it| !it.holds_receipts)
    }

    fn may_miss_slips(&self, view: View) -> bool {
        self.of_early_signer().is_some_and(|it| it.wanted > 0)
            && self.votes.len() <= view.co_custodians(self.partition).count()
    }
}

impl Recording<'_> {
    pub(crate) fn poll_custodians(
        &mut self,
        net: &mut Sockets,
        session: LinkId,
        device: DeviceId,
        pb::GiveUps { give_ups, slips }: pb::GiveUps,
    ) -> Option<()> {
        let partition = self.custody.directory().card(device)?.partition;
        let (view, polls) = (self.view, &mut self.evidence.polls);
        if give_ups.len() > GIVE_UPS_A_FRAME_MAX
            || give_ups.iter().any(|it| BundleId::parse(&it.mark).is_err())
            || slips.as_ref().is_some_and(|it| it.slips.len().max(it.wanted as usize) > SLIPS_A_FRAME_MAX)
            || view.gate.revocations.is_device_revoked(device)
            || polls.open.len() >= POLLS_MAX
            || !polls.ration.spend(device, POLLS, view.now)
        {
            return None;
        }
        let (epoch, votes) = (view.layout.version(partition), BTreeMap::new());
        polls.count += 1;
        let question =
            slips.as_ref().map(|it| pb::Slips { slips: Vec::new(), after: it.after.clone(), ..*it });
        let asked = pb::GiveUps { give_ups: give_ups.clone(), slips: question };
        polls
            .open
            .insert(polls.count, Poll { session, device, partition, epoch, began: view.now, asked, votes });
        let asked =
            pb::PeerGiveUps { request: polls.count, device: device.to_bytes(), epoch, give_ups, slips };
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
        let only_keeps =
            asked.give_ups.iter().all(|it| it.until > 0) && asked.slips.iter().all(|it| it.wanted == 0);
        let (coverage, _) = self.replicas.get(partition).and(self.replicas.coverage(view, partition))?;
        let is_whole = coverage.whole;
        let is_third_away = view.co_custodians(partition).any(|it| self.peers.is_given_up(view, it));
        let mut can_vote = (is_whole || only_keeps || coverage.seems_intact() && is_third_away)
            && asked.epoch == view.layout.version(partition)
            && view.counts(partition, view.own)
            && asker.is_none_or(|asker| view.takes_from(partition, asker.relay))
            && self.evidence.polls.unsynced.len() < POLLS_MAX;
        let latest = view.gate.time(view.now)?.late + 2 * VALIDITY_MAX;
        for give_up in &mut asked.give_ups {
            let known = self.custody.notes().give_up(device, BundleId::parse(&give_up.mark).ok()?);
            let has_room = self.custody.notes().count_give_ups(device, give_up.is_for_value) < GIVE_UPS_MAX;
            give_up.is_kept = known.is_some() || give_up.until > 0 && has_room;
            if give_up.is_kept && give_up.until > 0 {
                let note = pb::Note {
                    device: device.to_bytes(),
                    partition,
                    until: known.unwrap_or(Time(give_up.until).min(latest)).0,
                    grant: NO_GRANT.to_bytes(),
                    bundle: give_up.mark.clone(),
                    is_for_value: give_up.is_for_value,
                    ..Default::default()
                };
                can_vote &= self.custody.keep_note(&note).ok()?;
            }
        }
        if let Some(slips) = &mut asked.slips {
            slips.are_kept = self.custody.keep_slips(device, partition, slips, latest);
            let left = std::mem::take(&mut slips.slips);
            slips.slips = self.custody.find_slips(view.gate, device, slips);
            for slip in &mut slips.slips {
                let hole = is_whole.then(|| self.custody.lasting_hole(view.gate, slip));
                slip.lasting_hole = hole.flatten().unwrap_or(0);
            }
            self.effects.extend((!left.is_empty()).then_some(Effect::FilesAwaited(device, left)));
        }
        // A short call cannot stay for a slow disk, and leaves the same slips as the last.
        let is_saved = only_keeps && asked.give_ups.is_empty() && !self.custody.has_unsynced_slips(device);
        let (unsynced, vote) = (&mut self.evidence.polls.unsynced, (asker.map(|it| it.link), asked));
        match can_vote {
            true if is_saved => unsynced.push_durable(vote),
            true => unsynced.push(self.custody.sync_point(), vote),
            false => {}
        }
        Some(())
    }

    pub(crate) fn take_vote(&mut self, custodian: RelayId, vote: pb::PeerGiveUps) -> Option<()> {
        let Polls { open, overdue_at, .. } = &mut self.evidence.polls;
        let (request, poll) = (vote.request, open.get_mut(&vote.request)?);
        let is_first_to_keep = poll.of_early_signer().is_some_and(|it| it.wanted == 0)
            && poll.votes.is_empty()
            && custodian == self.view.own
            && vote.slips.as_ref().is_some_and(|it| it.are_kept);
        poll.votes.insert(custodian, vote);
        let has_enough = poll.votes.len() >= ZONES_NEEDED;
        if is_first_to_keep || has_enough && poll.may_miss_slips(self.view) {
            overdue_at.push_back((self.view.now + VOTE_PATIENCE, request));
            return None;
        }
        has_enough.then(|| self.answer_poll(request))?
    }

    fn answer_poll(&mut self, request: u64) -> Option<()> {
        let poll = self.evidence.polls.open.remove(&request)?;
        (poll.epoch == self.view.layout.version(poll.partition)).then_some(())?;
        let may_miss_slips = poll.may_miss_slips(self.view);
        let Poll { session, device, asked, votes, .. } = poll;
        self.evidence.polls.ration.refund(device, REFUND);
        let mut answer = asked;
        for (index, give_up) in answer.give_ups.iter_mut().enumerate() {
            let keepers =
                votes.values().filter(|vote| vote.give_ups.get(index).is_some_and(|it| it.is_kept)).count();
            give_up.is_kept = if give_up.until > 0 { keepers == votes.len() } else { keepers > 0 };
        }
        if let Some(slips) = &mut answer.slips {
            self.unite_slips(device, slips, votes.into_values().map(|it| it.slips.unwrap_or_default()))?;
            if may_miss_slips && !slips.after.starts_with(&LAST_ID) {
                slips.slips.insert(0, pb::Slip { lane: LAST_ID, file: LAST_ID, ..Default::default() });
            }
        }
        self.effects.push_back(Effect::GiveUpsAnswered(session, Box::new(answer)));
        Some(())
    }

    /// `None` if the device may not have them. They name files, so they go to no phone that mail would not go to.
    fn unite_slips(
        &self,
        device: DeviceId,
        answer: &mut pb::Slips,
        votes: impl Iterator<Item = pb::Slips>,
    ) -> Option<()> {
        let gate = self.view.gate;
        (answer.slips, answer.are_kept) = (self.custody.find_slips(gate, device, answer), true);
        let mut holes = BTreeMap::<_, usize>::new();
        for vote in votes {
            answer.are_kept &= vote.are_kept;
            for slip in vote.slips.iter().filter(|it| it.lasting_hole > 0) {
                *holes.entry((slip.lane.clone(), slip.file.clone(), slip.lasting_hole)).or_default() += 1;
            }
            answer.slips.extend(vote.slips);
        }
        answer.slips.sort_by(|a, b| (&a.lane, &a.file).cmp(&(&b.lane, &b.file)));
        answer.slips.dedup_by(|a, b| (&a.lane, &a.file) == (&b.lane, &b.file));
        answer.slips.truncate(answer.wanted as usize);
        // Any two whole custodians have each accepted piece between them.
        let proven = holes.into_iter().filter(|(_, votes)| *votes >= ZONES_NEEDED);
        let proven = BTreeMap::from_iter(proven.map(|((lane, file, hole), _)| ((lane, file), hole)));
        for slip in &mut answer.slips {
            slip.lasting_hole = proven.get(&(slip.lane.clone(), slip.file.clone())).copied().unwrap_or(0);
            self.custody.screen_slip(self.view.now, gate, slip);
        }
        let is_stopped =
            gate.revocations.is_device_revoked(device) || gate.revocations.is_device_suspended(device);
        (answer.wanted == 0 || gate.open(self.view.now).is_ok() && !is_stopped).then_some(())
    }

    pub(super) fn tick_polls(&mut self, net: &mut Sockets) {
        while let Some((asker, vote)) = self.evidence.polls.unsynced.pop(self.custody.store().durable()) {
            match asker {
                Some(link) => reply(net, link, pb::peer_reply::Kind::GiveUps(vote)),
                None => _ = self.take_vote(self.view.own, vote),
            }
        }
        let now = self.view.now;
        while let Some((_, request)) = self.evidence.polls.overdue_at.pop_front_if(|(at, _)| *at <= now) {
            let Some(poll) = self.evidence.polls.open.get(&request) else { continue };
            if poll.votes.len() >= ZONES_NEEDED {
                self.answer_poll(request);
                continue;
            }
            let slips =
                poll.asked.slips.clone().map(|it| pb::Slips { are_kept: false, are_kept_here: true, ..it });
            let answer = pb::GiveUps { give_ups: Vec::new(), slips };
            self.effects.push_back(Effect::GiveUpsAnswered(poll.session, Box::new(answer)));
        }
        let open = &mut self.evidence.polls.open;
        while open.first_key_value().is_some_and(|(_, oldest)| self.view.now - oldest.began >= PATIENCE) {
            open.pop_first();
        }
    }
}
