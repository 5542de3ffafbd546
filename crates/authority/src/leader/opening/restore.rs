//! A log that is known to be old is *closed*: it gives no lease and feeds nobody, so no second history grows beside
//! the lost one. The leader then takes four steps, and a later leader takes them again.
//!
//! 1. It learns the keys and the newest placement. Half of the relays that the log knew must have had their say.
//!    If the log is empty, one of them must have kept its disk.
//! 2. It asks each relay for everything. With half of the answers it has every committed revocation, in its
//!    order, and knows the operators. From then on it can revoke by name. Relays that have restarted may be on old
//!    disks, so unless half have kept running, each later answer can still change the order.
//! 3. It takes the rest as it comes.
//! 4. It opens once every relay has answered, and the log has the newest key's secret. If the root key says to go on
//!    without some relays, it opens under a key that retires the older ones, so that what they hold is void.
//!    It never goes on without one that is *needed*: the others must show that they have all that was confirmed.
//!
//! `tests/restores` tries every order of events in a model of these rules.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use postern_wire::{BootTime, DeviceId, Hash, Message, Partition, RelayId, RequestId, Signable, Time, pb};

use super::RELAYS_EXPECTED;
use super::evidence::{self, checkpoint_in};
use super::hearing::{Hearing, believed_by_log};
use super::papers::Papers;
use crate::UNCOMMITTED_CHECKPOINTS_MAX;
use crate::leader::proposer::{Proposer, Ticket};
use crate::leader::tracker::settled_at;
use crate::leader::turn::{Turn, adoption, audit};
use crate::proto::Proto;
use crate::state::{Change, Duty, Revocation, State, closes, commit_card_id, describe, relay_id};

/// A log that knows no relay waits this long before it believes one, since others may know that its key is retired.
const PLACEMENT_DOUBT: Duration = Duration::from_secs(2);

/// How late a checkpoint is. The fields are in the order in which they count.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Lateness {
    signer: u32,
    rank: u64,
    number: u64,
}

/// One relay's revocations.
struct List {
    checkpoint: Lateness,
    by: String,
    hello: pb::RelayHello,
    revocations: Vec<pb::Signed>,
}

/// What is proven of a list.
struct Proven {
    checkpoint: Lateness,
    /// The early bound of that checkpoint's time.
    time: u64,
    by: String,
    revocations: Vec<(RequestId, pb::Signed)>,
}

pub(super) struct Restoring {
    /// When the leader began to wait for the present placement's relays.
    waits_since: BootTime,
    /// The known relays that have told of their keys and placement, and whether each is a witness.
    introduced: BTreeMap<RelayId, bool>,
    /// The newest placement that the log lacks, after its key's epoch and its own, and with who had it.
    offered: Option<((u32, u64), String, pb::Signed)>,
    doubt_ends: Option<BootTime>,
    /// The log or a relay has something of the network's past. Otherwise it would open with its first keys and no device.
    has_past: bool,
    has_keys: bool,
    lists: Vec<List>,
    /// Until when the first lists wait for one that vouches for a retired key's revocations.
    voucher_due: Option<BootTime>,
    /// Those of the lists' revocations that a card proves committed.
    committed: BTreeSet<RequestId>,
    has_lists: bool,
    /// Whether those lists were vouched for.
    is_vouched: bool,
    /// Whether they also had every committed revocation for certain. Until then the vouched ones are kept.
    is_order_settled: bool,
    adopted_lists: Vec<Proven>,
    papers: Papers,
    /// The relays that have answered in the present step, and whether each [is sure](is_sure).
    answered: BTreeMap<RelayId, bool>,
    /// The relays that have run since the log's end.
    unbroken: BTreeSet<RelayId>,
    adopted: Ticket,
    is_leaving: bool,
}

impl Restoring {
    pub(super) fn new(now: BootTime) -> Self {
        Self {
            waits_since: now,
            introduced: BTreeMap::new(),
            offered: None,
            doubt_ends: None,
            has_past: false,
            has_keys: false,
            lists: Vec::new(),
            voucher_due: None,
            committed: BTreeSet::new(),
            has_lists: false,
            is_vouched: false,
            is_order_settled: false,
            adopted_lists: Vec::new(),
            papers: Papers::default(),
            answered: BTreeMap::new(),
            unbroken: BTreeSet::new(),
            adopted: Ticket::default(),
            is_leaving: false,
        }
    }

    pub(super) fn has_past(&self) -> bool {
        self.has_past
    }

    /// Whether step 1 is done.
    pub(super) fn has_keys(&self) -> bool {
        self.has_keys
    }

    /// Whether step 2 is done.
    pub(super) fn has_operators(&self, log: &Proposer) -> bool {
        self.has_lists && self.papers.has_first_common_cards(log)
    }

    /// Whether the log has all that relays have told so far.
    pub(super) fn is_idle(&self, log: &Proposer) -> bool {
        self.has_lists && self.lists.is_empty() && log.is_applied(self.adopted) && self.papers.is_idle(log)
    }

    pub(super) fn is_leaving(&self) -> bool {
        self.is_leaving
    }

    /// By then, whoever is still unheard is out of reach.
    pub(super) fn expects_relays_until(&self) -> BootTime {
        self.waits_since + RELAYS_EXPECTED
    }

    pub(super) fn introduce(
        &mut self,
        state: &State,
        relay: RelayId,
        hello: &pb::RelayHello,
        has_checkpoint: bool,
    ) {
        self.has_past |= has_checkpoint || hello.placement_epoch > 0;
        *self.introduced.entry(relay).or_default() |= has_checkpoint && !hello.has_lost_data;
        if !self.has_keys {
            *self.answered.entry(relay).or_default() |= is_sure(state, hello);
        }
    }

    /// Takes a placement whose signature has been checked.
    pub(super) fn offer(&mut self, by: String, epoch: u64, signed: pb::Signed) {
        if self.offered.as_ref().is_none_or(|(rank, ..)| *rank < (signed.signer, epoch)) {
            self.offered = Some(((signed.signer, epoch), by, signed));
        }
    }

    pub(super) fn has_offer(&self) -> bool {
        self.offered.is_some()
    }

    /// Takes a known relay's whole answer.
    pub(super) fn take(
        &mut self,
        state: &State,
        relay: RelayId,
        hello: &pb::RelayHello,
        answer: pb::Recalled,
    ) {
        let ring = state.keys.ring();
        let mark = hello.mark.as_ref().and_then(|mark| ring.open::<pb::Mark>(mark).ok());
        let seen = checkpoint_in(hello, ring).unwrap_or_default();
        *self.answered.entry(relay).or_default() |= is_sure(state, hello);
        self.unbroken.extend((1..=state.lead.time.late.0).contains(&hello.booted_by).then_some(relay));
        let signer = hello.checkpoint.as_ref().filter(|_| seen.number > 0).map_or(0, |signed| signed.signer);
        let pb::Recalled { revocations, bulletin, directory, clearances, .. } = answer;
        self.note_commits(state, &revocations, directory.as_ref().map_or(&[], |it| &it.cards));
        let by = format!("relay {}", state.roster.name(relay));
        let checkpoint = Lateness { signer, rank: seen.rank, number: seen.number };
        self.lists.push(List { checkpoint, by, hello: hello.clone(), revocations });
        let highest = seen.directory.max(mark.map_or(0, |mark| mark.number));
        self.papers.take(state, highest, bulletin, directory.unwrap_or_default(), &clearances);
    }

    /// Looks for the cards that say of a relay's revocations that they were committed.
    fn note_commits(&mut self, state: &State, revocations: &[pb::Signed], cards: &[pb::Signed]) {
        let request = |signed| RequestId::parse(&pb::Revocation::unverified(signed).ok()?.request).ok();
        let open = revocations.iter().skip(state.revocations.committed() as usize).filter_map(request);
        let sought: BTreeMap<_, _> = open
            .filter(|request| !self.is_order_settled && !self.committed.contains(request))
            .map(|request| (DeviceId(commit_card_id(request)), request))
            .collect();
        let committed = |signed| {
            let id = DeviceId::parse(&pb::DeviceCard::unverified(signed).ok()?.device).ok()?;
            sought.get(&id).filter(|_| state.keys.ring().open::<pb::DeviceCard>(signed).is_ok())
        };
        self.committed.extend(cards.iter().take_while(|_| !sought.is_empty()).filter_map(committed));
    }

    /// `has_time` says whether the reign has its numbers, which devices' cards and grants need.
    pub(super) fn poll(
        &mut self,
        turn: &mut Turn,
        log: &mut Proposer,
        hearing: &mut Hearing,
        has_time: bool,
    ) {
        self.has_past |= turn.state.lead.has_leased;
        if !hearing.is_settled(log) || self.adopt_placement(turn, log, hearing) {
            return;
        }
        let state = turn.state;
        // With no placement there is nobody to wait for, but the network may have had its first since.
        let is_early = state.roster.placed.is_none() && turn.now < self.expects_relays_until();
        if is_early {
            turn.wake_at(self.expects_relays_until());
        } else if !self.has_keys && !turn.has_lost_placement() && self.offered.is_none() {
            // The bulletin that completes a retirement may have reached only one relay.
            let is_retirement_open = state.keys.ring().outgoing_before(u32::MAX) > state.roster.oldest_signer;
            let has_all = state.roster.in_service().all(|relay| self.introduced.contains_key(&relay));
            self.has_keys = self.has_past
                && state.roster.short_of_hearing(&self.introduced) == 0
                && (!is_retirement_open || has_all || hearing.resumed_at_key(state).is_some());
            if self.has_keys {
                self.answered.clear();
                turn.wake_at(turn.now);
            }
        }
        if self.has_keys && (self.has_lists || hearing.witnesses_missing(state) == 0) {
            if !self.has_lists && self.lacks_voucher(state, hearing) {
                let due = *self.voucher_due.get_or_insert(turn.now + RELAYS_EXPECTED);
                if turn.now < due {
                    return turn.wake_at(due);
                }
            }
            self.adopt_revocations(turn, log, hearing);
            self.papers.adopt(turn, log, has_time);
        }
    }

    /// Whether a relay's Hello has put the key of the first lists out of use, and nothing ties them to that relay's checkpoint.
    ///
    /// Half of the relays have every committed revocation, but may be unable to prove it. Say that a key which retires
    /// the first has signed one checkpoint, for one relay. The other two answer sooner, and all that they hold bears the
    /// first key. The checkpoint vouches for their lists if those have the last revocation that it names. Otherwise the
    /// leader waits a moment for the third list. If that does not come, the leader takes from the two lists what closes,
    /// since a forged revocation costs less than a lost one. The third list can still settle the order until the log opens.
    fn lacks_voucher(&self, state: &State, hearing: &Hearing) -> bool {
        !self.is_vouched
            && hearing.believed(state).oldest_signer() > state.keys.outgoing_before().max(1)
            && !self.has_voucher(state, hearing)
    }

    fn has_voucher(&self, state: &State, hearing: &Hearing) -> bool {
        let (oldest, newest) = (hearing.believed(state).oldest_signer(), hearing.newest_believed(state));
        let Some(last) = newest.revocation.checked_sub(1) else { return true };
        let is_named = |signed: &pb::Signed| Hash::of(&[&signed.payload]).0 == newest.revocation_hash[..];
        self.lists.iter().any(|list| {
            list.checkpoint.signer >= oldest || list.revocations.get(last as usize).is_some_and(is_named)
        })
    }

    /// Returns whether it proposed anything. A placement says who is a witness, so the log's own have their say first.
    fn adopt_placement(&mut self, turn: &mut Turn, log: &mut Proposer, hearing: &mut Hearing) -> bool {
        let (roster, oldest) = (&turn.state.roster, hearing.believed(turn.state).oldest_signer());
        self.offered.take_if(|((signer, epoch), ..)| *signer < oldest || *epoch <= roster.epoch());
        let effective_epoch = hearing.newest().effective_epoch.min(roster.epoch());
        if self.offered.is_some() && roster.placed.is_none() {
            let doubt_ends = *self.doubt_ends.get_or_insert(turn.now + PLACEMENT_DOUBT);
            if turn.now < doubt_ends {
                turn.wake_at(doubt_ends);
                return false;
            }
        }
        let is_vouched = roster.short_of_hearing(&self.introduced) == 0;
        let changes = if let Some(changes) = self.take_offer_if(turn, is_vouched) {
            changes
        } else if effective_epoch > roster.effective_epoch && self.offered.is_none() {
            // This releases the leader from hearing relays that have been replaced.
            let audit =
                adoption(turn, "relays", "placement in effect", format!("epoch {effective_epoch}")).into();
            vec![Change::AdoptEffectiveEpoch(effective_epoch), audit]
        } else {
            return false;
        };
        // Whoever has been heard so far may be no witnesses at all.
        if self.has_keys && roster.placed.is_none() {
            hearing.start_afresh_after(turn, log, changes);
        } else {
            hearing.learn(turn, log, changes);
        }
        true
    }

    /// The changes that adopt the offered placement.
    pub(super) fn take_offer_if(&mut self, turn: &Turn, is_vouched: bool) -> Option<Vec<Change>> {
        let ((_, epoch), by, signed) = self.offered.take_if(|_| is_vouched)?;
        self.waits_since = turn.now;
        let audit = adoption(turn, &by, "placement", format!("epoch {epoch}")).into();
        Some(vec![evidence::believe(turn, signed.signer), Change::Place(Proto(signed)), audit])
    }

    /// Puts the lists end to end, the one under the latest checkpoint first, and passes over repeats.
    ///
    /// That keeps the number of every committed revocation, as `rank.rs` explains. Say that A was number 2 on one relay
    /// only, a restore lost it, and B was then committed as 2: B's relays have the higher rank, and A becomes 3.
    /// The log's own list takes its place by the same rule, but what it has got since its last checkpoint goes last.
    ///
    /// A relay on an old disk has forgotten what it saved, and ranks can then mislead. So what the log has committed
    /// stays in place, and a list with more of what cards prove committed goes first, whatever its checkpoint.
    fn adopt_revocations(&mut self, turn: &Turn, log: &mut Proposer, hearing: &Hearing) {
        if !log.is_applied(self.adopted) || (self.has_lists && self.lists.is_empty()) {
            return;
        }
        let (state, is_unvouched) = (turn.state, self.lacks_voucher(turn.state, hearing));
        let ring = if is_unvouched { believed_by_log(state) } else { hearing.believed(state) };
        let newest = hearing.newest_believed(state);
        let is_in_order = self.is_order_settled || (self.has_lists && !self.has_voucher(state, hearing));
        let mut doubted = Vec::new();
        let proven = |list: List| {
            let leavings = evidence::leavings_behind_cards(state, &ring, &list.hello, &list.revocations);
            doubted.push((list.by.clone(), leavings));
            let checkpoint = checkpoint_in(&list.hello, &ring).unwrap_or_default();
            // Damage can cut a list short of its checkpoint. What it then lacks may well be committed.
            let is_whole = list.revocations.len() as u64 >= checkpoint.revocation;
            let revocations = evidence::proven_revocations(&ring, &[&checkpoint, &newest], list.revocations);
            let (checkpoint, time) =
                if is_whole { (list.checkpoint, checkpoint.time_early) } else { Default::default() };
            Proven { checkpoint, time, by: list.by, revocations }
        };
        let own: Vec<_> = (1..).map_while(|number| state.revocations.get(number)).collect();
        let (own_rank, own_time) = match is_in_order {
            true => (Lateness { signer: u32::MAX, rank: 0, number: 0 }, u64::MAX),
            false => (
                Lateness { signer: state.keys.epoch(), rank: state.rank, number: state.lead.checkpoint },
                state.lead.time.early.0,
            ),
        };
        let own_part = |part: &[&Revocation]| Proven {
            checkpoint: own_rank,
            time: own_time,
            by: "authority".to_owned(),
            revocations: part.iter().map(|it| (it.request, it.signed.0.clone())).collect(),
        };
        let ranked = own.iter().take_while(|it| is_in_order || it.issue.at < state.lead.time.late).count();
        let committed = own_part(&own[..state.revocations.committed() as usize]);
        let (ranked, unranked) = (own_part(&own[..ranked]), own_part(&own[ranked..]));
        let mut heard = std::mem::take(&mut self.adopted_lists);
        heard.extend(self.lists.drain(..).map(proven));
        let mut lists = Vec::from_iter([&ranked].into_iter().chain(&heard));
        lists.sort_by_cached_key(|list| {
            let committed = list.revocations.iter().filter(|(request, _)| self.committed.contains(request));
            Reverse((committed.count(), list.checkpoint))
        });

        let (mut seen, mut all) = (BTreeSet::new(), Vec::new());
        let (latest, latest_time) = (lists[0].checkpoint, lists[0].time);
        let lists = [&committed].into_iter().chain(lists).chain([&unranked]);
        for (place, Proven { checkpoint, by, revocations: list, .. }) in lists.enumerate() {
            let passed_before = match place {
                1.. if is_unvouched => u64::MAX,
                0 | 1 => 0,
                _ if checkpoint.rank < latest.rank => u64::MAX,
                _ => latest_time,
            };
            for (request, signed) in list.iter().filter(|(request, _)| seen.insert(*request)) {
                all.push((*request, by, without_lost_reopenings(signed, passed_before)));
            }
        }
        for (by, leavings) in &doubted {
            let lacked = leavings.iter().filter(|it| !seen.contains(&it.whole) && seen.insert(it.request));
            all.extend(lacked.map(|it| (it.request, by, it.unsigned.clone())));
        }
        let kept = own
            .iter()
            .zip(&all)
            .take_while(|(own, (.., signed))| own.signed.0.payload == signed.payload)
            .count();
        let requests: Vec<RequestId> = all[kept..].iter().map(|(request, ..)| *request).collect();
        let mut entries: Vec<Vec<Change>> = Vec::new();
        for (request, by, signed) in &all[kept..] {
            tracing::warn!(%request, "adopting a revocation that a relay has and the log lacks");
            let audit = adoption(turn, by, "revocation", describe(signed)).of_revocation(*request).into();
            // The hash chain may be all that has proven it.
            let signed = state.keys.sign_again::<pb::Revocation>(signed);
            entries.push(vec![Change::AdoptRevocation(Proto(signed)), audit]);
        }
        if kept < own.len() {
            entries.insert(0, vec![Change::KeepRevocations(kept as u64, requests)]);
            entries = vec![entries.into_iter().flatten().collect()];
        }
        entries
            .iter_mut()
            .take(1)
            .for_each(|first| first.push(evidence::believe(turn, ring.oldest_signer())));
        entries.into_iter().for_each(|changes| self.adopted = log.propose(turn.now, changes));
        (self.has_lists, self.is_vouched) = (true, !is_unvouched);
        self.is_order_settled |= self.is_vouched && hearing.stragglers(state).is_empty();
        if self.is_vouched && !self.is_order_settled {
            self.adopted_lists = heard;
        } else {
            self.committed.clear();
        }
    }

    /// The relays that the present step waits for.
    pub(super) fn unheard(&self, state: &State) -> Vec<RelayId> {
        let mut unheard = self.needed(state);
        unheard.extend(state.roster.in_service().filter(|relay| !self.answered.contains_key(relay)));
        unheard.into_iter().collect()
    }

    /// The unheard relays that may be the last to have something that was confirmed.
    ///
    /// Most witnesses have saved a revocation, so half of them must be sure. Any two of a partition's keepers may be
    /// the ones that have saved a card or a grant, so all but one must be.
    pub(super) fn needed(&self, state: &State) -> BTreeSet<RelayId> {
        let (roster, mut needed) = (&state.roster, BTreeSet::new());
        if roster.short_of_hearing(&self.answered) > 0 {
            needed = roster.witnesses();
        }
        // Not by its revocation, which takes no root key.
        let is_given_up = |relay: &RelayId| {
            roster.refusal(*relay).is_some()
                && roster
                    .relays
                    .get(relay)
                    .is_none_or(|it| matches!(it.duty, Duty::WrittenOff | Duty::Removed))
        };
        for partition in 0..state.directory.partitions() {
            let keepers = || roster.keepers(partition).map(relay_id);
            if keepers().filter(|relay| self.answered.get(relay) != Some(&true)).count() > 1 {
                needed.extend(keepers());
            }
        }
        needed.retain(|relay| !self.answered.contains_key(relay) && !is_given_up(relay));
        needed
    }

    /// The relays of an offered placement that too few known ones are left to vouch for.
    pub(super) fn unvouched(&self, state: &State) -> Vec<pb::RelayCard> {
        let offered = self.offered.as_ref().filter(|_| state.roster.short_of_hearing(&self.introduced) > 0);
        offered.and_then(|(.., signed)| pb::Placement::unverified(signed).ok()).unwrap_or_default().relays
    }

    /// Whether enough relays are in reach to take a new key.
    pub(super) fn has_majority(&self, state: &State, is_up: impl Fn(RelayId) -> bool) -> bool {
        self.has_past
            && state.roster.short_of_majority(|relay| self.introduced.contains_key(&relay) && is_up(relay))
                == 0
            && state.roster.short_of_hearing(&self.introduced) == 0
    }

    /// Whether only work that the leader does by itself is left.
    pub(super) fn needs_nobody(&self, state: &State, hearing: &Hearing) -> bool {
        let (keys, restore) = (&state.keys, &state.restore);
        let has_heard = match hearing.resumed_at_key(state) {
            Some(key) => keys.outgoing_before() > key && self.needed(state).is_empty(),
            None => self.unheard(state).is_empty(),
        };
        self.has_past && has_heard && !lacks_key(state) && !restore.is_misled
    }

    /// Whether the log may open, given the time.
    pub(super) fn is_done(&self, state: &State, log: &Proposer, hearing: &Hearing) -> bool {
        self.is_idle(log)
            && hearing.is_settled(log)
            && hearing.witnesses_missing(state) == 0
            && self.offered.is_none()
            && !state.keys.is_announcing()
            && self.needs_nobody(state, hearing)
    }

    /// `time` is the likeliest present time.
    pub(super) fn leave_if_done(
        &mut self,
        turn: &Turn,
        log: &mut Proposer,
        hearing: &mut Hearing,
        time: Time,
    ) {
        let state = turn.state;
        if !self.is_done(state, log, hearing) || std::mem::replace(&mut self.is_leaving, true) {
            return;
        }
        tracing::info!("the relays have given back what the log had lost");
        let (checkpoint, directory) = hearing.fresh_numbers(state, time);
        // A node with the lost log must see that this one is later, however soon it began, and on whatever clock.
        let checkpoint = checkpoint.saturating_add(2 * UNCOMMITTED_CHECKPOINTS_MAX);
        let mut changes =
            Vec::from_iter(state.steps.lost_before(&hearing.newest_believed(state)).map(Change::NoteGap));
        changes.extend([
            Change::SkipNumbers { checkpoint, directory },
            Change::Rank(hearing.highest_rank(state)),
            Change::Reopen { until: time, spared: self.spared(state) },
            audit(turn, "authority", "recovery ends", String::new(), None),
        ]);
        hearing.learn(turn, log, changes);
    }

    /// The partitions whose every lost clearance is back: since the log's end, the same three boots have kept them.
    fn spared(&self, state: &State) -> Vec<Partition> {
        let is_spared = |partition: &Partition| {
            let was_settled = |since: &u64| settled_at(*since) <= state.lead.time.early;
            state.roster.custody(*partition).is_some_and(|it| it.since.iter().all(was_settled))
                && state.roster.custodians(*partition).all(|card| self.unbroken.contains(&relay_id(card)))
        };
        (0..state.directory.partitions()).filter(is_spared).collect()
    }
}

/// Whether the relay has all that it ever saved. It cannot tell whether it has booted on an old disk, so this boot
/// must have had the revocations and the directory from an open log, under a key in force.
fn is_sure(state: &State, hello: &pb::RelayHello) -> bool {
    hello.booted_by > 0
        && hello.followed > 0
        && !hello.is_unfed
        && checkpoint_in(hello, state.keys.ring()).is_ok()
}

/// For a revocation that the latest list lacks. If it was made under a lower rank, or before that list's checkpoint, then it was never
/// committed, and operators have since gone by a state without it: they see a phone as suspended, and leave it at
/// that when the phone is stolen. So only what closes is kept, even if its number is still free. The result is unsigned.
fn without_lost_reopenings(signed: &pb::Signed, passed_before: u64) -> pb::Signed {
    let mut revocation = pb::Revocation::unverified(signed).unwrap_or_default();
    if revocation.issued_at >= passed_before || revocation.measures.iter().all(closes) {
        return signed.clone();
    }
    revocation.measures.retain(closes);
    pb::Signed { payload: revocation.encode_to_vec().into(), ..Default::default() }
}

/// Whether the root key has certified a later key than the log has the secret of, or the log's is retired.
pub(in crate::leader) fn lacks_key(state: &State) -> bool {
    state.keys.epoch() < state.keys.newest().max(state.roster.oldest_signer) && !state.keys.is_announcing()
}
