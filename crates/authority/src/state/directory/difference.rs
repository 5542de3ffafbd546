//! What a change to missions does, as one difference between the state before it and the state after it.
//!
//! A preview and the change itself both come from here, and both look only at those two states. So when a lead and
//! her members move together, no state exists in which only some of them have moved, and the edges that both
//! missions permit are not touched.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use postern_admin::Fill;
use postern_wire::pb::{LeavingKind, MeasureKind};
use postern_wire::{DeviceId, Hash, MissionTag, Time, pb};
use serde::{Deserialize, Serialize};

use super::acts::Acts;
use super::dropouts::Dropouts;
use super::holds::Hold;
use super::last_reports::LastReports;
use super::rules::{NEVER, Shift};
use super::*;
use crate::state::measures::measure;

/// What an operator or the passing of time changes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Rearrangement {
    /// By the names as they are stored, if the missions exist.
    pub rules: Vec<(Arc<str>, Rule)>,
    /// One device's moves come together.
    pub moves: Vec<Move>,
    /// The names that a roster has left out. Their explicit grants stop counting too.
    pub leavers: Vec<DeviceIndex>,
    /// Memberships and rules, each with whether it is to be suspended or resumed.
    pub suspensions: Vec<(Footing, bool)>,
    /// Grants that an operator has listed again, and whose hold is a withdrawal or has come back in a restore.
    pub relisted: Vec<GrantIndex>,
    /// More devices whose edges may be due to close or to reopen.
    pub reviewed: Vec<DeviceIndex>,
    /// In one part of a larger change: the lines of the names that later parts change. Their edges are left as they are,
    /// but for those that the whole change closes.
    pub undecided: BTreeSet<DeviceIndex>,
    /// Those, and any others that are to be held whatever permits them.
    pub closing: Vec<GrantIndex>,
    /// The rules change only their ends or terms. The log says that by the kind of change.
    #[serde(skip)]
    pub keeps_talk: bool,
    /// In one part of a change of rules: the members whose edges it decides. The log says that likewise.
    #[serde(skip)]
    pub only: Option<Vec<DeviceIndex>>,
    /// With `only`: the missions whose permits the first part has brought about, which later ones cannot see for themselves.
    #[serde(skip)]
    pub anew: Vec<Arc<str>>,
    /// With `keeps_talk`: the cards go on naming who said who may talk, as those of release 0.4.0 did not.
    #[serde(skip)]
    pub keeps_talk_issue: bool,
    /// With `only`: whom the rules' missions are to take in by themselves.
    #[serde(skip)]
    pub fill: Option<Fill>,
    #[serde(skip)]
    pub filling: Filling,
    /// Nobody is named for dropping out of a filled mission, as up to release 0.5.0. Their logs must replay as they did.
    #[serde(skip)]
    pub ignores_fills: bool,
    /// For a forecast: devices whose kept edges count, even if nothing changes for them.
    #[serde(skip)]
    pub named: Vec<DeviceIndex>,
    /// For the leavings of the `undecided`, by the phones that hold the names. They are worked out as it is applied.
    #[serde(skip)]
    pub bases: BTreeMap<(DeviceIndex, MissionIndex), Basis>,
}

/// A [`Rearrangement`], with the fields that it does not store itself, but for its [`Filling`].
#[derive(Serialize, Deserialize)]
pub(crate) struct RearrangementPart {
    change: Rearrangement,
    keeps_talk: bool,
    only: Option<Vec<DeviceIndex>>,
    anew: Vec<Arc<str>>,
    fill: Option<Fill>,
}

impl From<Rearrangement> for RearrangementPart {
    fn from(mut change: Rearrangement) -> Self {
        Self {
            keeps_talk: change.keeps_talk,
            only: change.only.take(),
            anew: std::mem::take(&mut change.anew),
            fill: change.fill.take(),
            change,
        }
    }
}

impl RearrangementPart {
    pub(crate) fn rearrangement(&self) -> Rearrangement {
        let (only, anew) = (self.only.clone(), self.anew.clone());
        Rearrangement {
            keeps_talk: self.keeps_talk,
            keeps_talk_issue: self.keeps_talk,
            only,
            anew,
            fill: self.fill.clone(),
            ..self.change.clone()
        }
    }

    pub(crate) fn with(&self, filling: &Filling) -> Rearrangement {
        Rearrangement { filling: filling.clone(), ..self.rearrangement() }
    }
}

/// Only in logs of release 0.4.0, where each part set the whole rule.
#[derive(Serialize, Deserialize)]
pub(crate) struct RulePart {
    rules: Vec<(Arc<str>, Rule)>,
    keeps_talk: bool,
    members: Vec<DeviceIndex>,
    was_over: bool,
}

impl RulePart {
    pub(crate) fn rearrangement(&self) -> Rearrangement {
        let anew = self.rules.iter().filter(|_| self.was_over).map(|(name, _)| name.clone()).collect();
        let (rules, only) = (self.rules.clone(), Some(self.members.clone()));
        Rearrangement { rules, keeps_talk: self.keeps_talk, only, anew, ..Default::default() }
    }
}

impl Rearrangement {
    pub(crate) fn retiming(rules: &[(Arc<str>, Rule)]) -> Self {
        Self { rules: rules.to_vec(), keeps_talk: true, ..Self::default() }
    }

    pub(crate) fn ignoring_fills(self) -> Self {
        Self { ignores_fills: true, ..self }
    }

    /// What it says of one of its rules' missions.
    pub(crate) fn fill_of(&self, mission: &Arc<str>) -> Option<Fill> {
        if self.filling.unfilled.contains(mission) { Some(Fill::Named) } else { self.fill.clone() }
    }

    /// For a part of a change of rules.
    pub(crate) fn is_empty(&self) -> bool {
        self.rules.is_empty() && self.suspensions.is_empty() && self.only.as_ref().is_some_and(Vec::is_empty)
    }

    fn is_only_review(&self) -> bool {
        self.rules.is_empty()
            && self.only.is_none()
            && self.moves.is_empty()
            && self.leavers.is_empty()
            && self.suspensions.is_empty()
            && self.filling.zones.is_empty()
            && self.filling.inherited.is_empty()
            && self.filling.acts.is_empty()
    }

    /// Those whose own memberships or zones it names.
    pub(super) fn regrouped(&self) -> impl Iterator<Item = DeviceIndex> {
        let suspended = self.suspensions.iter().filter_map(|(footing, _)| match footing {
            Footing::Membership(device, _) => Some(device),
            Footing::Rule(_) => None,
        });
        let (moved, zoned) =
            (self.moves.iter().map(|it| &it.device), self.filling.zones.iter().map(|it| &it.0));
        moved.chain(zoned).chain(suspended).chain(&self.leavers).copied()
    }

    /// An end of every edge that it can change.
    pub(crate) fn devices(&self, directory: &Directory) -> BTreeSet<DeviceIndex> {
        let ruled = self.rules.iter().filter_map(|(name, _)| directory.missions().by_name(name));
        let suspended = self.suspensions.iter().filter_map(|(footing, _)| match *footing {
            Footing::Rule(mission) => Some(mission),
            Footing::Membership(..) => None,
        });
        let missions = Vec::from_iter(ruled.chain(suspended).chain(self.filling.inherited.iter().copied()));
        let spared = self.spared_hub(directory, &missions);
        let relisted = self.relisted.iter().map(|grant| directory.grants()[*grant].sender);
        let named = self.regrouped().chain(self.reviewed.iter().copied()).chain(relisted);
        let members = missions.iter().flat_map(|it| &directory.missions().members(*it).all).copied();
        let all = members.filter(|it| Some(*it) != spared).chain(named);
        all.map(|device| directory.devices().holder(device)).collect()
    }

    /// A hub that leads these missions, of which the other members have all the edges that their rules can change.
    fn spared_hub(&self, directory: &Directory, missions: &[MissionIndex]) -> Option<DeviceIndex> {
        let members = || missions.iter().map(|it| directory.missions().members(*it));
        let hub = members().flat_map(|it| &it.leads).copied().find(|it| directory.is_hub(*it))?;
        let is_all_on_record =
            self.fill.is_none() && !missions.iter().any(|it| directory.missions().is_filled(*it));
        (is_all_on_record
            && members().all(|it| it.leads.contains(&hub) || !it.all.contains(&hub))
            && members().flat_map(|it| &it.all).all(|it| *it == hub || !directory.is_hub(*it)))
        .then_some(hub)
    }
}

/// What one measure says of those who leave by it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Departure {
    mission: MissionTag,
    is_suspension: bool,
    were_leads: bool,
    is_half_of_move: bool,
    basis: Basis,
    kind: LeavingKind,
}

/// Each edge is here by its latest grant.
pub(crate) struct Difference {
    pub held: BTreeSet<GrantIndex>,
    /// Those that are to be held, or to stay so, whatever permits them.
    closing: BTreeSet<GrantIndex>,
    /// As in the [`Filling`].
    reopening: BTreeSet<GrantIndex>,
    pub reopened: BTreeSet<GrantIndex>,
    /// How many of those reopen only so that a renewal can reach their lapsed grants.
    reopened_but_lapsed: usize,
    /// Those of them that a sync of grants has withdrawn, and that a rule now reopens.
    pub overruled: BTreeSet<GrantIndex>,
    /// Open edges of the devices that will be held when a mission or an explicit grant runs out.
    pub ending_later: BTreeSet<GrantIndex>,
    /// Grants and their new ends: those edges', and any that reopens or is released for longer than is permitted.
    limited: BTreeMap<GrantIndex, Time>,
    /// Open edges of the devices that no rule permits.
    pub kept: BTreeSet<GrantIndex>,
    /// Held grants whose release is taken back, since the edge would now be closed even if the sender had stayed.
    unreleased: BTreeSet<GrantIndex>,
    left: BTreeMap<Departure, BTreeSet<DeviceId>>,
    /// By the mission, and by whether it is about a suspension.
    returned: BTreeMap<(MissionTag, bool), BTreeSet<DeviceId>>,
    dropouts: Dropouts,
    acts: [pb::Measure; 2],
    /// Those of [`Filling::by_name`] that no move has had yet.
    by_name: BTreeSet<(DeviceIndex, MissionTag)>,
    ignores_fills: bool,
    outlook: Outlook,
    /// How many of the moves the outlook has, until it has all.
    moves_seen: Option<usize>,
    unseen: BTreeSet<DeviceIndex>,
    /// Of the last device that was taken from those. It may have a whole fleet's.
    unseen_grants: VecDeque<GrantIndex>,
    /// Those of [`Rearrangement::named`] that are not among the unseen, and the grants of the last that was taken.
    uncounted: (Vec<DeviceIndex>, Vec<GrantIndex>),
    /// Leavings whose releases are yet to be looked for.
    leaving: Vec<(DeviceIndex, MissionTag)>,
    pub is_only_review: bool,
    now: Time,
}

/// What one entry leaves undecided.
#[derive(Default)]
pub(crate) struct Postponed {
    /// By their lines.
    pub hubs: Vec<DeviceIndex>,
    pub grants: Vec<GrantIndex>,
}

impl Difference {
    /// It is complete once [`Self::advance`] says so.
    pub(crate) fn begin(directory: &Directory, change: &Rearrangement, now: Time) -> Self {
        // Either end may have had a new phone since.
        let latest = |named: &GrantIndex| {
            let Grant { sender, recipient, .. } = directory.grants()[*named];
            directory
                .edges()
                .latest_grant(sender, recipient)
                .filter(|_| !directory.is_replaying_release)
                .unwrap_or(*named)
        };
        let closing = BTreeSet::from_iter(change.closing.iter().map(latest));
        let only =
            change.only.as_ref().map(|it| it.iter().map(|it| directory.devices().holder(*it)).collect());
        let outlook = Outlook::after(directory, change);
        let by_name = change.filling.by_name.iter().map(|(device, mission)| {
            (directory.devices().holder(*device), directory.missions().tag_of_name(mission))
        });
        let unseen: BTreeSet<_> = only.unwrap_or_else(|| change.devices(directory));
        let uncounted = change.named.iter().copied().filter(|it| !unseen.contains(it)).collect();
        Self {
            held: closing.iter().copied().filter(|it| directory.edges().is_open(*it)).collect(),
            closing,
            reopening: change.filling.reopening.clone(),
            reopened: BTreeSet::new(),
            reopened_but_lapsed: 0,
            overruled: BTreeSet::new(),
            ending_later: BTreeSet::new(),
            limited: BTreeMap::new(),
            kept: BTreeSet::new(),
            unreleased: BTreeSet::new(),
            left: BTreeMap::new(),
            returned: BTreeMap::new(),
            dropouts: Dropouts::begin(directory, change, &outlook),
            acts: Acts::measures(&change.filling.acts),
            by_name: by_name.collect(),
            ignores_fills: change.ignores_fills,
            outlook,
            unseen,
            uncounted: (uncounted, Vec::new()),
            unseen_grants: VecDeque::new(),
            leaving: Vec::new(),
            moves_seen: Some(0),
            is_only_review: change.is_only_review() && !directory.is_replaying_release,
            now,
        }
    }

    fn take_moves(&mut self, directory: &Directory, moves: &[Move]) {
        self.outlook.enter(directory, moves);
        for Move { device, mission, part } in moves {
            let tag = directory.missions().tag_of_name(mission);
            let holder = directory.devices().holder(*device);
            let stays = |it| !self.outlook.leavings.contains(&(holder, it));
            let stays_suspended = |it| {
                let footing = Footing::Membership(holder, it);
                directory.leavings().is_suspended(footing) && self.outlook.is_suspended(directory, footing)
            };
            match part {
                Part::Outsider if directory.missions().by_name(mission).is_some_and(stays) => {}
                Part::Outsider => self.leave(directory, *device, (tag, false)),
                _ if directory.missions().by_name(mission).is_some_and(stays_suspended) => {}
                _ => [tag, ROSTER].into_iter().for_each(|tag| self.come_back(directory, *device, tag)),
            }
        }
    }

    fn take_leavers_and_suspensions(&mut self, directory: &Directory, change: &Rearrangement) {
        change.leavers.iter().for_each(|leaver| self.leave(directory, *leaver, (ROSTER, false)));
        for (device, mission) in std::mem::take(&mut self.by_name) {
            let departure = Departure { mission, kind: LeavingKind::Confirmation, ..Default::default() };
            self.left.entry(departure).or_default().extend(directory.leavings().phones(device));
        }
        let tag = |mission| directory.missions().tag(mission);
        for (footing, is_suspended) in self.outlook.suspensions(directory).collect::<Vec<_>>() {
            match (footing, is_suspended) {
                (Footing::Rule(mission), true) => {
                    let departure =
                        Departure { mission: tag(mission), is_suspension: true, ..Default::default() };
                    self.left.entry(departure).or_default().insert(RULE);
                }
                (Footing::Rule(mission), false) => {
                    _ = self.returned.entry((tag(mission), true)).or_default().insert(RULE)
                }
                (Footing::Membership(device, mission), true) => {
                    self.leave(directory, device, (tag(mission), true))
                }
                // A roster has taken it off a filled mission's record. That is no resumption for `--issued-by` to take back.
                (Footing::Membership(device, mission), false)
                    if self.outlook.ends_record(directory, device, mission) => {}
                (Footing::Membership(device, mission), false) => {
                    self.come_back(directory, device, tag(mission))
                }
            }
        }
    }

    /// As much of it as one entry does.
    pub(crate) fn of(directory: &Directory, change: &Rearrangement, now: Time) -> (Self, Postponed) {
        let mut this = Self::begin(directory, change, now);
        let hubs = Vec::from_iter(this.unseen.extract_if(.., |it| directory.is_hub(*it)));
        this.advance(directory, change, usize::MAX);
        let mut postponed = Postponed::default();
        for hub in hubs {
            postponed.hubs.push(directory.devices()[hub].line);
            for index in directory.edges().grants_of_name(hub) {
                match this.can_wait(directory, index) {
                    true => postponed.grants.push(index),
                    false => this.look_at(directory, index),
                }
            }
        }
        // Only the part that changes the rule can tell which releases that takes back.
        if change.only.is_some()
            && !(change.rules.is_empty() && change.suspensions.is_empty() && change.filling.acts.is_empty())
        {
            let released = directory.holds().released().filter_map(|id| directory.grants().by_id(id));
            released.for_each(|index| this.review_release(directory, index));
        }
        (this, postponed)
    }

    /// Whether the state after the change is all that it takes to judge the grant's edge.
    ///
    /// A release or a recovered hold is judged by the state before it too. And whoever reopens an explicit grant must
    /// be known to `--issued-by`, though any later change to the same edge could do what a remainder has yet to.
    fn can_wait(&self, directory: &Directory, index: GrantIndex) -> bool {
        let is_plain = |hold: Hold| {
            let is_special = hold.is_recovered || hold.is_withdrawal || hold.released_before.is_some();
            !is_special && !directory.grants().has_explicit_term(index, self.now)
        };
        directory.holds().on(directory.grants()[index].id).is_none_or(is_plain)
            && !self.closing.contains(&index)
            && !self.is_undecided(directory, index)
    }

    /// Of edges that an earlier entry has postponed. They may have had new grants since.
    pub(crate) fn of_postponed(
        directory: &Directory,
        grants: &[GrantIndex],
        is_only_review: bool,
        now: Time,
    ) -> Self {
        let mut this = Self { is_only_review, ..Self::begin(directory, &Rearrangement::default(), now) };
        for &Grant { sender, recipient, .. } in grants.iter().map(|it| &directory.grants()[*it]) {
            directory
                .edges()
                .with_dormant(sender, recipient)
                .for_each(|index| this.look_at(directory, index));
        }
        this
    }

    fn is_undecided(&self, directory: &Directory, index: GrantIndex) -> bool {
        let (undecided, grant) = (&self.outlook.undecided, &directory.grants()[index]);
        !undecided.is_empty()
            && <[_; 2]>::from(directory.edges().edge_key(grant.sender, grant.recipient))
                .iter()
                .any(|it| undecided.contains(it))
    }

    /// Looks at about so many edges, and returns whether none is left.
    pub(crate) fn advance(
        &mut self,
        directory: &Directory,
        change: &Rearrangement,
        edges_max: usize,
    ) -> bool {
        let mut cost = 0;
        while cost < edges_max
            && let Some(seen) = self.moves_seen
        {
            let own = change.moves[seen..].chunk_by(|one, other| one.device == other.device).next();
            match own {
                Some(own) => self.take_moves(directory, own),
                None => self.take_leavers_and_suspensions(directory, change),
            }
            (self.moves_seen, cost) = (own.map(|own| seen + own.len()), cost + own.map_or(0, <[_]>::len));
        }
        while cost < edges_max {
            if self.unseen_grants.is_empty() {
                let Some(device) = self.unseen.pop_first() else { break };
                self.unseen_grants.extend(directory.edges().grants_of_name(device));
            }
            let some = Vec::from_iter(self.unseen_grants.drain(..edges_max.min(self.unseen_grants.len())));
            cost += 1 + some.len();
            some.into_iter().for_each(|index| self.look_at(directory, index));
        }
        while cost < edges_max {
            if let Some(index) = self.uncounted.1.pop() {
                self.note_if_kept(directory, index);
            } else {
                let Some(device) = self.uncounted.0.pop() else { break };
                self.uncounted.1.extend(directory.edges().grants_of_name(device));
            }
            cost += 1;
        }
        while cost < edges_max
            && let Some((device, mission)) = self.leaving.pop()
        {
            cost += 1 + self.take_back_releases(directory, device, mission);
        }
        self.moves_seen.is_none()
            && self.dropouts.advance(directory, &self.outlook, edges_max.saturating_sub(cost))
            && self.unseen.is_empty()
            && self.unseen_grants.is_empty()
            && self.uncounted.0.is_empty()
            && self.uncounted.1.is_empty()
            && self.leaving.is_empty()
    }

    /// Once for each filled mission that no longer takes it in.
    pub(crate) fn dropped(&self) -> impl Iterator<Item = DeviceIndex> {
        self.dropouts.dropped()
    }

    /// The devices whose grants from leads must come to name other filled missions.
    pub(crate) fn relabelled(&self) -> impl Iterator<Item = DeviceIndex> {
        self.dropouts.relabelled.iter().copied()
    }

    /// About how many its revocation names, beside those that are moved.
    pub(crate) fn count_subjects(&self) -> usize {
        self.held.len() + self.reopened.len() + self.ending_later.len() + self.dropouts.len()
    }

    /// Whether one end of the edge is left in no mission, and the other goes on leading a filled one.
    pub(crate) fn ends_with_member(&self, directory: &Directory, edge: GrantIndex) -> bool {
        let Grant { sender, recipient, .. } = directory.grants()[edge];
        let [sender, recipient] = [sender, recipient].map(|end| directory.devices().holder(end));
        [(sender, recipient), (recipient, sender)].into_iter().any(|(lead, member)| {
            let leads = |mission| self.outlook.record(directory, lead, mission).is_some_and(|it| it.leads);
            !self.outlook.is_in_any_mission(directory, member) && directory.missions().filled().any(leads)
        })
    }

    /// Stands for all the edges that close.
    pub(crate) fn fingerprint(&self, directory: &Directory) -> Hash {
        Hash::of(&[&Vec::from_iter(self.held.iter().flat_map(|grant| directory.grants()[*grant].id.0))])
    }

    /// What relays must be told, all in one revocation.
    pub(crate) fn measures(&self, directory: &Directory) -> Vec<pb::Measure> {
        let in_force = |edges: &BTreeSet<GrantIndex>| -> BTreeSet<_> {
            edges.iter().flat_map(|edge| directory.edges().grants_in_force(*edge)).collect()
        };
        let of_grants = |kind, grants: BTreeSet<GrantIndex>| {
            measure(kind, grants.into_iter().map(|grant| directory.grants()[grant].id.0))
        };
        let of_phones =
            |kind, (&(mission, is_suspension), phones): (&(MissionTag, bool), &BTreeSet<DeviceId>)| {
                pb::Measure {
                    mission: mission.to_bytes(),
                    is_suspension,
                    ..measure(kind, phones.iter().map(|phone| phone.0))
                }
            };
        let reopened = in_force(&self.reopened);
        let held = &in_force(&self.held) | &(&self.unreleased - &reopened);
        let withdrawn = in_force(&self.overruled);
        let edges = [
            pb::Measure { has_run_out: self.is_only_review, ..of_grants(MeasureKind::HoldGrant, held) },
            of_grants(MeasureKind::ReopenGrant, &reopened - &withdrawn),
            pb::Measure { is_withdrawal: true, ..of_grants(MeasureKind::ReopenGrant, withdrawn) },
        ];
        let left = self.left.iter().map(|(it, phones)| {
            let released = of_phones(MeasureKind::LeaveMission, (&(it.mission, it.is_suspension), phones));
            match directory.is_replaying_release {
                true => released,
                false => pb::Measure {
                    were_leads: Some(it.were_leads),
                    is_half_of_move: it.is_half_of_move,
                    cause: it.basis.encode(),
                    leaving: it.kind.into(),
                    holds_untagged: true,
                    before: self.now.0,
                    ..released
                },
            }
        });
        // Who returns to a suspended membership must be suspended after that.
        let (suspended, left): (Vec<_>, Vec<_>) =
            left.partition(|it| it.is_suspension && !self.ignores_fills);
        let returned = self.returned.iter().map(|it| of_phones(MeasureKind::ReturnToMission, it));
        let limits = directory.limit_measures(self.limited.clone());
        let all = edges
            .into_iter()
            .chain(limits)
            .chain(left)
            .chain(returned)
            .chain(suspended)
            .chain(self.dropouts.measures(directory))
            .chain(self.acts.clone());
        all.filter(|it| !it.subjects.is_empty()).collect()
    }

    /// Without those whose grants have lapsed.
    pub(crate) fn count_reopened(&self) -> usize {
        self.reopened.len() - self.reopened_but_lapsed
    }

    fn look_at(&mut self, directory: &Directory, index: GrantIndex) {
        if !directory.is_replaying_release {
            self.review_release(directory, index);
        }
        if self.is_undecided(directory, index)
            && !(self.reopening.contains(&index) && self.outlook.reopens(directory, index, self.now))
        {
            return;
        }
        match self.outlook.shift(directory, index, self.now) {
            Some(Shift::Hold) => _ = self.held.insert(index),
            Some(Shift::Reopen) if self.closing.contains(&index) => {}
            Some(Shift::Reopen) => {
                let end = self.outlook.permitted_until(directory, index);
                self.reopened_but_lapsed += usize::from(self.reopened.insert(index) && end <= self.now);
                self.overruled.extend(self.outlook.is_withdrawn(directory, index).then_some(index));
                self.limit(directory, index, end);
            }
            Some(Shift::Limit(end) | Shift::HoldAt(end)) => {
                self.ending_later.insert(index);
                self.limit(directory, index, end);
            }
            None => {}
        }
        self.note_if_kept(directory, index);
    }

    fn note_if_kept(&mut self, directory: &Directory, index: GrantIndex) {
        let is_kept = self.now < directory.grants().explicit_until(index)
            && !self.held.contains(&index)
            && directory.edges().is_open(index)
            && !self.outlook.permits(directory, &directory.grants()[index]);
        self.kept.extend(is_kept.then_some(index));
    }

    fn limit(&mut self, directory: &Directory, edge: GrantIndex, end: Time) {
        let grants = || directory.edges().grants_in_force(edge);
        if !directory.is_replaying_release && grants().any(|it| directory.grants()[it].not_after > end) {
            self.limited.extend(grants().map(|it| (it, end)));
        }
    }

    /// A release lasts only as long as the edge would, had its sender stayed.
    fn review_release(&mut self, directory: &Directory, index: GrantIndex) {
        let grant = &directory.grants()[index];
        if directory.holds().on(grant.id).is_none_or(|hold| hold.released_before.is_none()) {
            return;
        }
        let [before, after] = [Outlook::PRESENT, &self.outlook].map(|it| it.last_reports(directory, index));
        let reach = |reports: Option<LastReports>| reports.map(|it| (it.may_be_released(NEVER), it.end()));
        match after.filter(|it| it.may_be_released(self.now)).map(LastReports::end) {
            _ if reach(after) >= reach(before) => {}
            Some(end) if end < grant.not_after => _ = self.limited.entry(index).or_insert(end),
            Some(_) => {}
            None => _ = self.unreleased.insert(index),
        }
    }

    /// Earlier phones leave too, since what they sent may yet be released from quarantine.
    fn leave(
        &mut self,
        directory: &Directory,
        device: DeviceIndex,
        (mission, is_suspension): (MissionTag, bool),
    ) {
        let outlook = if is_suspension { &self.outlook } else { Outlook::PRESENT };
        let record = |it| outlook.record(directory, directory.devices().holder(device), it);
        let leads = directory.missions().by_tag(mission).and_then(record).is_some_and(|it| it.leads);
        let moves_on = self.outlook.undecided.contains(&directory.devices()[device].line);
        let [were_leads, is_half_of_move] = [leads, moves_on].map(|it| it && !directory.is_replaying_release);
        let kind = match is_suspension && !self.ignores_fills {
            true => LeavingKind::Plain,
            false => self.kind_of_leaving(directory, device, mission),
        };
        let place = directory.missions().by_tag(mission).map(|it| (directory.devices().holder(device), it));
        let basis = place.and_then(|it| self.outlook.bases.get(&it)).copied().unwrap_or_default();
        let departure = Departure { mission, is_suspension, were_leads, is_half_of_move, basis, kind };
        self.left.entry(departure).or_default().extend(directory.leavings().phones(device));
        self.leaving.push((device, mission));
    }

    fn kind_of_leaving(
        &mut self,
        directory: &Directory,
        device: DeviceIndex,
        mission: MissionTag,
    ) -> LeavingKind {
        let (leavings, is_by_name) =
            (directory.leavings(), self.by_name.remove(&(directory.devices().holder(device), mission)));
        // Tending repeats a leaving whose card a restore has lost.
        let is_suspended = || directory.holds().is_suspended(leavings.phones(device), mission);
        match leavings.standing(device, mission).filter(|_| !is_suspended()) {
            // Also one that has overtaken a roster.
            Some(standing) if standing.is_exception && !standing.is_reservation => LeavingKind::Exception,
            _ if is_by_name
                && self.outlook.leavers.get(&directory.devices().holder(device)) == Some(&true) =>
            {
                LeavingKind::Reservation
            }
            _ if is_by_name || self.ignores_fills => LeavingKind::Exception,
            Some(standing) if standing.is_reservation => LeavingKind::Reservation,
            _ => LeavingKind::Plain,
        }
    }

    /// For the releases that [`Self::review_release`] cannot judge, as when their sender has come back in another part.
    /// Returns how many grants it has looked at.
    fn take_back_releases(
        &mut self,
        directory: &Directory,
        device: DeviceIndex,
        mission: MissionTag,
    ) -> usize {
        let is_released = |index: &GrantIndex| {
            let grant = &directory.grants()[*index];
            directory.holds().on(grant.id).is_some_and(|hold| hold.released_before.is_some())
                && (mission == ROSTER || directory.leavings().has_left(grant.sender, mission))
                && (directory.is_replaying_release
                    || Outlook::PRESENT.last_reports(directory, *index).is_none())
        };
        let mut cost = 0;
        let incoming = directory.grants().to(directory.devices().holder(device)).inspect(|_| cost += 1);
        self.unreleased.extend(incoming.filter(is_released));
        cost
    }

    fn come_back(&mut self, directory: &Directory, device: DeviceIndex, mission: MissionTag) {
        if directory.leavings().has_left(device, mission)
            || directory.leavings().dropout(device, mission).is_some()
        {
            let phones = || directory.leavings().phones(device);
            self.returned
                .entry((mission, directory.holds().is_suspended(phones(), mission)))
                .or_default()
                .extend(phones());
        }
    }
}
