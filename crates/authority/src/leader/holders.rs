//! The commit rule: who may still release under an older checkpoint, and who has saved what.

use std::collections::{BTreeMap, VecDeque};

use postern_wire::limits::LEASE_WAIT_OUT;
use postern_wire::{BootId, BootTime, LinkId, Partition, RelayId, pb};

use super::rank::Rank;
use crate::state::{Roster, State, relay_id};

/// How far a relay or a checkpoint has come in the two things that commit.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Versions {
    pub revocation: u64,
    pub epoch: u64,
}

impl Versions {
    pub(super) fn logged(state: &State) -> Self {
        Self { revocation: state.revocations.latest(), epoch: state.roster.epoch() }
    }

    pub(super) fn committed(state: &State) -> Self {
        Self { revocation: state.revocations.committed(), epoch: state.roster.effective_epoch }
    }

    fn lower(self, other: Self) -> Self {
        Self { revocation: self.revocation.min(other.revocation), epoch: self.epoch.min(other.epoch) }
    }

    fn higher(self, other: Self) -> Self {
        Self { revocation: self.revocation.max(other.revocation), epoch: self.epoch.max(other.epoch) }
    }
}

/// One boot of one relay.
#[derive(Default)]
struct Holder {
    confirmed: Versions,
    /// The least that each of its checkpoints says, when that one is waited out, and its link. Oldest first.
    leases: VecDeque<(Versions, BootTime, LinkId)>,
}

pub(super) struct Holders {
    holders: BTreeMap<(RelayId, BootId), Holder>,
    saved: BTreeMap<RelayId, Versions>,
    pub rank: Rank,
    /// When the leases that earlier leaders gave, to holders unknown, are waited out.
    pub takeover_ends: BootTime,
}

impl Holders {
    pub(super) fn new(takeover_ends: BootTime) -> Self {
        Self { holders: BTreeMap::new(), saved: BTreeMap::new(), rank: Rank::default(), takeover_ends }
    }

    /// Called when a checkpoint is proposed, not when it is signed: a revocation that is logged in
    /// between must find the holder. `versions` may be lower than what the checkpoint will say.
    pub(super) fn record(
        &mut self,
        holder: (RelayId, BootId),
        link: LinkId,
        versions: Versions,
        now: BootTime,
    ) {
        let leases = &mut self.holders.entry(holder).or_default().leases;
        leases.pop_back_if(|(earlier, _, via)| (*earlier, *via) == (versions, link));
        leases.push_back((versions, now + LEASE_WAIT_OUT, link));
    }

    /// Only the leases of that link end. Those of another may be a twin's, even under the same boot.
    pub(super) fn hand_back(&mut self, holder: (RelayId, BootId), link: LinkId) {
        self.holders.entry(holder).and_modify(|holder| holder.leases.retain(|(.., via)| *via != link));
    }

    /// What a boot confirms says nothing about the relay's earlier boots, which may still be running.
    pub(super) fn confirm(&mut self, relay: RelayId, boot: BootId, versions: Versions) {
        let holder = self.holders.entry((relay, boot)).or_default();
        holder.confirmed = holder.confirmed.higher(versions);
    }

    pub(super) fn set_saved(&mut self, relay: RelayId, versions: Versions, checkpoint: u64) {
        self.saved.insert(relay, versions);
        self.rank.note_saved(relay, checkpoint);
    }

    pub(super) fn saved(&self, relay: RelayId) -> Versions {
        self.saved.get(&relay).copied().unwrap_or_default()
    }

    /// What the relay has saved, if a restore would go by its word.
    pub(super) fn witnessed(&self, relay: RelayId) -> Versions {
        if self.rank.is_saved_by(relay) { self.saved(relay) } else { Versions::default() }
    }

    /// Forgets the leases that are waited out, and returns when the next one will be.
    pub(super) fn wait_out(&mut self, now: BootTime) -> Option<BootTime> {
        self.holders.retain(|_, holder| {
            while holder.leases.pop_front_if(|(_, ends, _)| *ends <= now).is_some() {}
            !holder.leases.is_empty()
        });
        let ends = self.holders.values().map(|holder| holder.leases[0].1);
        ends.chain(Some(self.takeover_ends).filter(|ends| *ends > now)).min()
    }

    /// What may be committed now. It counts only once it has gone through the log, which shows that
    /// no other leader had taken over by then.
    pub(super) fn committable(&self, state: &State, now: BootTime) -> Versions {
        let committed = Versions::committed(state);
        let waited = if now < self.takeover_ends { committed } else { self.confirmed_or_waited_out(state) };
        let logged = Versions::logged(state);
        let is_early = waited.epoch < logged.epoch
            && self.saved_epoch(state, logged.revocation) >= logged.epoch
            && self.no_stale_pair_is_left(state, now);
        if is_early { Versions { epoch: logged.epoch, ..waited } } else { waited }
    }

    fn confirmed_or_waited_out(&self, state: &State) -> Versions {
        let committed = Versions::committed(state);
        let allowed = self
            .holders
            .values()
            .filter_map(|holder| Some(holder.confirmed.higher(holder.leases.front()?.0)));
        let fenced = allowed.fold(Versions::logged(state), Versions::lower);
        let revocation = state.roster.majority_reached(|relay| self.witnessed(relay).revocation);
        let revocation = revocation.min(fenced.revocation).max(committed.revocation);
        let epoch = self.saved_epoch(state, revocation);
        Versions { revocation, epoch: epoch.min(fenced.epoch).max(committed.epoch) }
    }

    /// New witnesses take over only with all that the old ones were witnesses to.
    fn saved_epoch(&self, state: &State, revocation: u64) -> u64 {
        state.roster.majority_reached(|relay| {
            Some(self.witnessed(relay))
                .filter(|saved| saved.revocation >= revocation)
                .map_or(0, |saved| saved.epoch)
        })
    }

    /// A newcomer's copies must not count while earlier custodians can still compare theirs without it. They cannot
    /// once two of the three have confirmed, and the replaced one is fenced. So a dead relay holds up no epoch.
    fn no_stale_pair_is_left(&self, state: &State, now: BootTime) -> bool {
        let roster = &state.roster;
        let is_safe = |partition, zone, since| {
            let is_fenced = |relay| {
                let is_stale = |holder: &Holder| {
                    holder.confirmed.epoch < since && holder.leases.iter().any(|(it, ..)| it.epoch < since)
                };
                now >= self.takeover_ends && !self.boots(relay).any(is_stale)
            };
            let has_confirmed = |relay: &RelayId| {
                is_fenced(*relay) && self.boots(*relay).any(|it| it.confirmed.epoch >= since)
            };
            let Some(replaced) = predecessor(roster, partition, zone).map(relay_id) else { return false };
            let earlier = roster.custodians(partition).map(relay_id).enumerate();
            let earlier = earlier.map(|(at, relay)| if at == zone { replaced } else { relay });
            is_fenced(replaced) && earlier.filter(has_confirmed).count() >= 2
        };
        (0..).zip(roster.placement().iter().flat_map(|placed| &placed.partitions)).all(
            |(partition, custody)| {
                let mut newcomers =
                    custody.since.iter().enumerate().filter(|(_, it)| **it > roster.effective_epoch);
                newcomers.all(|(zone, since)| is_safe(partition, zone, *since))
            },
        )
    }

    /// Whether a lease from this leader or an earlier one may still let the relay release.
    pub(super) fn may_hold_lease(&self, relay: RelayId, now: BootTime) -> bool {
        now < self.takeover_ends
            || self.boots(relay).flat_map(|it| &it.leases).any(|(_, ends, _)| *ends > now)
    }

    fn boots(&self, relay: RelayId) -> impl Iterator<Item = &Holder> {
        self.holders
            .range((relay, BootId([0; 16]))..=(relay, BootId([u8::MAX; 16])))
            .map(|(_, holder)| holder)
    }

    /// Each relay that holds a lease, and until when it holds that revocation up, if it does.
    pub(super) fn blocking(&self, revocation: u64, now: BootTime) -> BTreeMap<RelayId, Option<BootTime>> {
        let mut relays = BTreeMap::<_, Option<BootTime>>::new();
        for ((relay, _), holder) in &self.holders {
            let older = holder
                .leases
                .iter()
                .rfind(|(versions, ends, _)| versions.revocation < revocation && *ends > now);
            let until = relays.entry(*relay).or_default();
            *until = older
                .filter(|_| holder.confirmed.revocation < revocation)
                .map(|(_, ends, _)| *ends)
                .max(*until);
        }
        relays
    }

    pub(super) fn confirmed(&self, relay: RelayId) -> u64 {
        self.boots(relay).map(|holder| holder.confirmed.revocation).max().unwrap_or(0)
    }
}

/// The relay that had the partition before its present custodian in that zone, unless it is written off.
fn predecessor(roster: &Roster, partition: Partition, zone: usize) -> Option<&pb::RelayCard> {
    roster.custody(partition)?.follows.get(zone).filter(|since| **since > 0)?;
    let successor = roster.custodians(partition).nth(zone)?;
    roster.formers(partition).filter(|former| former.zone == successor.zone).last()
}
