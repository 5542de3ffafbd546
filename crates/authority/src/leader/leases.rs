//! Checkpoints, and what relays must have before them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use postern_wire::limits::{CHECKPOINT_INTERVAL, LEASE_AGE_MAX};
use postern_wire::merkle::{self, Tree};
use postern_wire::pb::lease_reply::Kind;
use postern_wire::{
    BootId, BootTime, LinkId, Message, Network, Nonce, PublicKey, RelayId, Service, Signable, Statement,
    TimeBounds, pb,
};

use super::countersignatures::Countersignatures;
use super::farewells;
use super::holders::{Holders, Versions};
use super::placements::{Held, Placements};
use super::proposer::Proposer;
use super::turn::Turn;
use crate::state::{Change, State};

/// A lease whose nonce is this old when the next one comes is renewed ahead of the interval.
const AGEING: Duration = Duration::from_millis(1_500);
/// Extra checkpoints keep this far apart, and further after one that has answered many relays.
const EXTRA_SPACING: Duration = Duration::from_millis(20);
const EXTRA_SPACING_A_RELAY: Duration = Duration::from_micros(100);

pub(super) fn send(net: &mut dyn Network, link: LinkId, kind: Kind) {
    net.send(link, &frame(kind));
}

pub(super) fn frame(kind: Kind) -> Vec<u8> {
    pb::LeaseReply { kind: Some(kind) }.encode_to_vec()
}

/// What a checkpoint says that relays should not wait for.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
struct News {
    versions: Versions,
    effective_epoch: u64,
    rank: u64,
}

impl News {
    fn of(state: &State) -> Self {
        Self {
            versions: Versions::logged(state),
            effective_epoch: state.roster.effective_epoch,
            rank: state.rank,
        }
    }
}

pub(super) struct LeaseLink {
    relay: RelayId,
    boot: BootId,
    key: PublicKey,
    saved: Versions,
    checkpoint_saved: u64,
    /// The number of the one in its Hello.
    checkpoint_shown: u64,
    nonce: Option<(Nonce, BootTime)>,
    /// A nonce has come since its last lease.
    is_waiting: bool,
    /// A device waits for its next lease.
    is_hurried: bool,
    /// What its last lease said, and when that one's nonce came.
    leased: Option<(News, BootTime)>,
    /// How many keys the ring had when they were last sent.
    sent_signers: usize,
    sent_revocation: u64,
    placement: Held,
    sent_bulletin: u64,
    /// The bulletin and the invite key that the pass key was last sent for.
    sent_pass_key: Option<(u64, u32)>,
}

impl LeaseLink {
    pub(super) fn new(
        state: &State,
        relay: RelayId,
        boot: BootId,
        key: PublicKey,
        hello: &pb::RelayHello,
        nonce: Option<(Nonce, BootTime)>,
    ) -> Self {
        let has_forked = !state.revocations.starts_with(hello.revocation, &hello.revocation_hash);
        let shown = hello.checkpoint.as_ref().and_then(|signed| pb::Checkpoint::unverified(signed).ok());
        Self {
            relay,
            boot,
            key,
            saved: Versions::default(),
            checkpoint_saved: 0,
            checkpoint_shown: shown.map_or(0, |checkpoint| checkpoint.number),
            nonce,
            is_waiting: nonce.is_some(),
            is_hurried: false,
            leased: None,
            sent_signers: 0,
            sent_revocation: if has_forked { 0 } else { hello.revocation },
            placement: Held::from_hello(hello),
            sent_bulletin: 0,
            sent_pass_key: None,
        }
    }

    fn is_urgent(&self, news: News) -> bool {
        self.nonce.is_some_and(|(_, came)| {
            self.is_hurried || self.leased.is_none_or(|(had, last)| had != news || came - last >= AGEING)
        })
    }

    /// A relay refuses a checkpoint that has fewer revocations than itself, so they stop at `revocation`.
    fn update(
        &mut self,
        net: &mut dyn Network,
        link: LinkId,
        state: &State,
        placements: &mut Placements,
        bulletin: &pb::Signed,
        revocation: u64,
    ) {
        let ring = state.keys.ring();
        // The relay's own word does not show whether it has every key of an epoch.
        if self.sent_signers < ring.signer_count() {
            ring.signers_after(0).into_iter().for_each(|card| send(net, link, Kind::Signer(card)));
            self.sent_signers = ring.signer_count();
        }
        for card in farewells::ahead_of(state, self.relay, self.sent_revocation + 1..=revocation) {
            send(net, link, Kind::RevokedCard(card));
        }
        while self.sent_revocation < revocation
            && let Some(next) = state.revocations.get(self.sent_revocation + 1)
        {
            send(net, link, Kind::Revocation(state.keys.renewed::<pb::Revocation>(&next.signed.0)));
            self.sent_revocation += 1;
        }
        if let Some(placed) = &state.roster.placed {
            placements.update(net, link, &mut self.placement, &placed.signed.0, &state.keys);
        }
        if self.sent_bulletin != state.roster.bulletin_number {
            send(net, link, Kind::Bulletin(bulletin.clone()));
            self.sent_bulletin = state.roster.bulletin_number;
        }
        let version = (state.roster.bulletin_number, state.keys.outgoing_before());
        if self.sent_pass_key.replace(version) != Some(version) {
            let key = state.keys.pass_key(state.roster.bulletin().revoked_relay_keys.len());
            send(net, link, Kind::PassKey(key.to_bytes()));
        }
    }
}

/// The nonces under one proposed checkpoint.
struct Round {
    proposed_at: BootTime,
    tree: Tree,
    waiting: Vec<(LinkId, Nonce, BootTime)>,
    countersignatures: Countersignatures,
}

#[derive(Default)]
pub(super) struct Leases {
    links: BTreeMap<LinkId, LeaseLink>,
    served: BTreeSet<RelayId>,
    leased: BTreeSet<RelayId>,
    /// The first checkpoint that each has saved on its link, until that is proposed. One for each boot is enough to
    /// expose a disk on which that boot did not run.
    newly_saved: BTreeMap<RelayId, u64>,
    proposed: VecDeque<Round>,
    logged: Vec<(Round, pb::Checkpoint)>,
    /// When the latest logged checkpoint was proposed: this node still led then.
    pub led_at: BootTime,
    /// When the nonce of the newest lease came, or a relay was admitted to one.
    renewed_at: Option<BootTime>,
    next_regular: BootTime,
    next_extra: BootTime,
    /// Whether some link may be waiting for an extra checkpoint.
    hurry: bool,
    news: News,
    bulletin: (u64, pb::Signed),
    placements: Placements,
    signers: usize,
    /// Whether some link may lack what the state has.
    behind: bool,
}

impl Leases {
    pub(super) fn serves(&self, link: LinkId) -> bool {
        self.links.contains_key(&link)
    }

    /// Whether the relay has been heard out and admitted in this reign.
    pub(super) fn has_served(&self, relay: RelayId) -> bool {
        self.served.contains(&relay)
    }

    pub(super) fn has_leased(&self, relay: RelayId) -> bool {
        self.leased.contains(&relay)
    }

    /// False until this reign has served a relay.
    pub(super) fn have_all_lapsed(&self, now: BootTime) -> bool {
        self.renewed_at.is_some_and(|at| now >= at + LEASE_AGE_MAX)
    }

    pub(super) fn connected(&self) -> BTreeSet<RelayId> {
        self.links.values().map(|served| served.relay).collect()
    }

    pub(super) fn serve(&mut self, turn: &mut Turn, link: LinkId, served: LeaseLink) {
        // Links that died without a word would pile up. Those of another boot may be a live twin's.
        let same = |other: &LeaseLink| (other.relay, other.boot) == (served.relay, served.boot);
        if self.links.iter().any(|(other, known)| same(known) && *other > link) {
            return turn.end(link);
        }
        self.links.extract_if(.., |_, other| same(other)).for_each(|(old, _)| turn.end(old));
        if let Some(&saved) = turn.state.saved_checkpoints.get(&served.relay)
            && saved > served.checkpoint_shown
        {
            send(turn.net, link, Kind::LostCheckpoint(saved));
        }
        self.served.insert(served.relay);
        self.renewed_at = Some(turn.now);
        self.links.insert(link, served);
        (self.hurry, self.behind) = (true, true);
    }

    pub(super) fn forget(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    /// The link is served no more, so a checkpoint that is still on its way through the log never reaches it.
    pub(super) fn hand_back(&mut self, holders: &mut Holders, link: LinkId) {
        if let Some(served) = self.links.remove(&link) {
            holders.hand_back((served.relay, served.boot), link);
        }
    }

    pub(super) fn renew(&mut self, turn: &mut Turn, link: LinkId, nonce: Nonce) -> Option<RelayId> {
        let served = self.links.get_mut(&link)?;
        served.nonce = Some((nonce, turn.now));
        // Not this nonce's time: a leader that was frozen reads old ones from links that are dead.
        self.renewed_at = self.renewed_at.max(served.leased.map(|(_, came)| came));
        if std::mem::replace(&mut served.is_waiting, true) {
            send(turn.net, link, Kind::Logging(pb::Logging {}));
        }
        self.hurry |= served.is_urgent(News::of(turn.state));
        Some(served.relay)
    }

    pub(super) fn confirm(
        &mut self,
        state: &State,
        holders: &mut Holders,
        link: LinkId,
        confirm: &pb::Confirm,
    ) -> Option<RelayId> {
        let served = self.links.get_mut(&link)?;
        served.is_hurried |= confirm.is_hurried;
        self.hurry |= confirm.is_hurried;
        let is_this_list = state.revocations.starts_with(confirm.revocation, &confirm.revocation_hash);
        let revocation = if is_this_list { confirm.revocation } else { 0 };
        let epoch = if confirm.placement_epoch <= state.roster.epoch() { confirm.placement_epoch } else { 0 };
        holders.confirm(served.relay, served.boot, Versions { revocation, epoch });
        if holders.rank.is_of_reign(confirm.checkpoint_saved) {
            if std::mem::replace(&mut served.checkpoint_saved, confirm.checkpoint_saved)
                <= served.checkpoint_shown
            {
                self.newly_saved.insert(served.relay, served.checkpoint_saved);
            }
            served.saved = Versions {
                revocation: revocation.min(confirm.revocation_saved),
                epoch: epoch.min(confirm.placement_saved),
            };
            holders.set_saved(served.relay, served.saved, served.checkpoint_saved);
        }
        Some(served.relay)
    }

    pub(super) fn hear_countersignature(
        &mut self,
        state: &State,
        statement: Statement,
        by: &pb::Countersignature,
    ) {
        let rounds = self.proposed.iter_mut().chain(self.logged.iter_mut().map(|(round, _)| round));
        rounds.for_each(|round| round.countersignatures.hear(state, statement, by));
    }

    /// Called straight after this leader's next checkpoint was applied, while the state is still its own.
    pub(super) fn note_logged(&mut self, state: &State) {
        let Some(round) = self.proposed.pop_front() else { return };
        self.led_at = round.proposed_at;
        self.logged.push((round, state.checkpoint()));
    }

    /// Sends the checkpoints that are logged, and whatever else is new.
    pub(super) fn publish(&mut self, turn: &mut Turn, holders: &mut Holders) {
        let state = turn.state;
        if self.bulletin.0 != state.roster.bulletin_number {
            self.bulletin = (state.roster.bulletin_number, state.keys.sign(&state.roster.bulletin()));
            self.behind = true;
        }
        let signers = state.keys.ring().signer_count();
        self.behind |= std::mem::replace(&mut self.signers, signers) != signers;
        if self.news != News::of(state) {
            (self.news, self.hurry, self.behind) = (News::of(state), true, true);
        }
        if self.behind {
            self.dismiss_refused(turn);
        }
        for (round, checkpoint) in std::mem::take(&mut self.logged) {
            self.answer(turn, holders, round, &checkpoint);
        }
        if std::mem::take(&mut self.behind) {
            for (link, served) in &mut self.links {
                served.update(
                    turn.net,
                    *link,
                    state,
                    &mut self.placements,
                    &self.bulletin.1,
                    state.revocations.latest(),
                );
            }
        }
    }

    pub(super) fn is_regular_due(&self, now: BootTime) -> bool {
        now >= self.next_regular
    }

    /// A regular checkpoint answers every waiting nonce, and an extra one only those that cannot wait.
    pub(super) fn propose(
        &mut self,
        turn: &mut Turn,
        log: &mut Proposer,
        holders: &mut Holders,
        time: TimeBounds,
    ) {
        let (now, news) = (turn.now, self.news);
        let is_regular = self.is_regular_due(now);
        if is_regular || (self.hurry && now >= self.next_extra) {
            self.hurry = false;
            let (mut leaves, mut waiting) = (Vec::new(), Vec::new());
            for (link, served) in
                self.links.iter_mut().filter(|(_, served)| is_regular || served.is_urgent(news))
            {
                let Some((nonce, came)) = served.nonce.take() else { continue };
                served.is_hurried = false;
                holders.record((served.relay, served.boot), *link, news.versions, now);
                leaves.push(merkle::leaf(served.key, served.boot, nonce));
                waiting.push((*link, nonce, came));
            }
            let answered = waiting.len() as u32;
            if is_regular || !waiting.is_empty() {
                let (tree, has_holders) = (Tree::new(leaves), !waiting.is_empty());
                let saved = Vec::from_iter(std::mem::take(&mut self.newly_saved));
                let mut changes = Vec::from_iter((!saved.is_empty()).then_some(Change::NoteSaved(saved)));
                changes.push(Change::Checkpoint { time, nonce_root: tree.root(), has_holders });
                log.propose(now, changes);
                let countersignatures = Countersignatures::new(Statement::Nonces(tree.root()));
                if has_holders {
                    log.ask_nodes(countersignatures.statement());
                }
                self.proposed.push_back(Round { proposed_at: now, tree, waiting, countersignatures });
            }
            if is_regular {
                self.next_regular = now + CHECKPOINT_INTERVAL;
                self.dismiss_refused(turn);
            } else {
                self.next_extra = now + EXTRA_SPACING.max(EXTRA_SPACING_A_RELAY * answered);
            }
        }
        turn.wake_at(if self.hurry { self.next_extra.min(self.next_regular) } else { self.next_regular });
    }

    fn answer(&mut self, turn: &mut Turn, holders: &mut Holders, round: Round, checkpoint: &pb::Checkpoint) {
        let signed = turn.state.keys.sign(checkpoint);
        let versions = Versions { revocation: checkpoint.revocation, epoch: checkpoint.placement_epoch };
        let news = News { versions, effective_epoch: checkpoint.effective_epoch, rank: checkpoint.rank };
        holders.rank.note_signed(checkpoint);
        let roster = &turn.state.roster;
        let unplaced = || Vec::from_iter(roster.authorities.iter().map(Into::into));
        let nodes = roster.placement().map_or_else(unplaced, |placed| placed.authorities.clone());
        let countersignatures = round.countersignatures.of_most(&nodes);
        for (leaf, (link, nonce, came)) in round.waiting.into_iter().enumerate() {
            let Some(served) = self.links.get_mut(&link) else { continue };
            // An answer was lost, or the placement has yet to name a new node. The nonce waits for the next checkpoint.
            let Some(countersignatures) = countersignatures.clone() else {
                served.nonce.get_or_insert((nonce, came));
                continue;
            };
            served.update(
                turn.net,
                link,
                turn.state,
                &mut self.placements,
                &self.bulletin.1,
                checkpoint.revocation,
            );
            let lease = pb::Lease {
                checkpoint: Some(signed.clone()),
                boot: served.boot.to_bytes(),
                nonce: nonce.to_bytes(),
                leaf: leaf as u32,
                path: round.tree.path(leaf),
                countersignatures,
            };
            send(turn.net, link, Kind::Lease(lease));
            served.is_waiting = false;
            // Each time, since a late Hello from an earlier boot may have unsaid it.
            holders.set_saved(served.relay, served.saved, served.checkpoint_saved);
            if served.leased.replace((news, came)).is_none() {
                self.leased.insert(served.relay);
            }
        }
    }

    fn dismiss_refused(&mut self, turn: &mut Turn) {
        self.links.retain(|link, served| {
            let refusal = turn.state.roster.refusal(served.relay);
            refusal.inspect(|refusal| turn.refuse(*link, Service::Lease, refusal)).is_none()
        });
    }
}
