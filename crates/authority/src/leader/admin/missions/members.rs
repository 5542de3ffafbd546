//! Joining, leaving and changing missions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use postern_admin::limits::{LISTED_MAX, MEMBERSHIPS_MAX};
use postern_admin::{
    ChangeMembers, EdgesChanged, Error, MemberChange, MemberChangeKind, MembersChanged, Response,
};
use postern_wire::Hash;

use super::ahead::{Ahead, is_in_other_hands};
use super::parts::Parts;
use super::rearrange::{self, Counting, Forecast};
use super::rules;
use crate::leader::admin::roster::newcomers::NewMissions;
use crate::leader::admin::session::call::{Call, Outcome, done, in_steps};
use crate::leader::admin::session::check::{self, Faults};
use crate::leader::admin::session::scope::Scope;
use crate::state::{
    DeviceIndex, Filling, Footing, GrantIndex, Grounds, Issue, MissionIndex, Move, Origin, Part,
    Rearrangement, State, Verb,
};

/// A few milliseconds of work.
pub(crate) const REGROUPINGS_A_STEP: usize = 2_048;

/// What a request does to one name.
#[derive(Default)]
pub(crate) struct Regrouping {
    pub device: DeviceIndex,
    /// Each mission in which its part changes, with the part before and after.
    pub parts: Vec<(Arc<str>, Part, Part)>,
    /// Whether its explicit grants end too.
    pub is_leaver: bool,
    /// Or else, those of its edges whose explicit grants end.
    pub ended_grants: Vec<GrantIndex>,
    /// A mission that it is to leave, though the log knows neither that it is in, nor that it has left. A restore may
    /// have lost its joining, and only a leaving stops the orders that relays took meanwhile.
    kept_out_of: Option<Arc<str>>,
    /// By mission. Without a change of part, it joins by name where a roster had put it.
    pub carried: BTreeMap<Arc<str>, Carried>,
    /// Its places that nobody is known to have given, each with whether it is to be held or is settled.
    pub doubted: Vec<(MissionIndex, bool)>,
    /// This and the next two are as in [`Filling`].
    pub zone: Option<Arc<str>>,
    pub by_name: Vec<Arc<str>>,
    pub is_from_roster: bool,
}

/// What a membership goes on resting on.
pub(crate) struct Carried {
    mission: MissionIndex,
    grounds: Grounds,
    /// For the sake of those.
    is_suspended: bool,
}

impl Regrouping {
    /// Leaves out what is so already. `Err` if the device would be in too many missions.
    pub(crate) fn of(
        state: &State,
        device: DeviceIndex,
        wanted: impl IntoIterator<Item = (Arc<str>, Wanted)>,
    ) -> Result<Self, Error> {
        let (directory, missions, mut wanted) =
            (&state.directory, state.directory.missions(), Vec::from_iter(wanted));
        // A roster need not list a filled mission, so one that a leaver was named for comes back with any other.
        let joins = wanted.iter().any(|(_, it)| *it != Wanted::Out);
        for mission in missions.filled().filter(|_| joins) {
            let name = &missions[mission].name;
            if directory.leavings().has_reservation(device, missions.tag(mission))
                && state.earlier_grounds(device, mission).named.is_some()
                && wanted.iter().all(|(other, _)| other != name)
            {
                wanted.push((name.clone(), Wanted::In(None)));
            }
        }
        let parts = wanted.into_iter().map(|(name, wanted)| {
            // Whoever is named for a filled mission goes on record, and stays whatever becomes of its other missions.
            let before = missions.by_name(&name).map_or(Part::Outsider, |it| match wanted {
                Wanted::Out => directory.part(device, it),
                Wanted::In(_) => missions.part(directory.devices().holder(device), it),
            });
            (name, before, wanted.part(before))
        });
        let this = Self {
            device,
            parts: parts.filter(|(_, before, after)| before != after).collect(),
            ..Self::default()
        };
        let missions = directory.missions().memberships(device).len() + this.count(MemberChangeKind::Joins)
            - this.count(MemberChangeKind::Leaves);
        check_memberships(&directory.devices()[device].name, missions)?;
        Ok(this)
    }

    /// Only a command that names the device and the mission starts a membership afresh. Any other change keeps the
    /// joining by name, and the appointment of a lead who stays one. `stated` is what the request itself says.
    pub(crate) fn carry_grounds_over(&mut self, state: &State, stated: &[(Arc<str>, Wanted)]) {
        let (missions, stated) = (state.directory.missions(), BTreeMap::from_iter(stated.iter().cloned()));
        for (name, _, after) in &self.parts {
            let (stated, leaves) = (stated.get(name), *after == Part::Outsider);
            let keeps_any = if leaves { self.is_leaver } else { self.is_from_roster || stated.is_none() };
            let Some(mission) = missions.by_name(name).filter(|_| keeps_any) else { continue };
            let Grounds { named, appointed } = state.grounds(self.device, mission);
            let named = named.filter(|_| missions.is_filled(mission));
            let is_appointed_anew = named.is_none() && stated == Some(&Wanted::In(Some(true)));
            let grounds = Grounds {
                named,
                appointed: appointed.filter(|_| *after != Part::Member && !is_appointed_anew),
            };
            if grounds != Grounds::default() {
                let is_suspended = !leaves && grounds.issues().any(|it| state.is_suspended(it));
                self.carried.insert(name.clone(), Carried { mission, grounds, is_suspended });
            }
        }
    }

    /// Makes a joining that changes no part the ground of what a roster had given, so that no roster ends that.
    fn confirm(&mut self, state: &State, (name, wanted): &(Arc<str>, Wanted), issue: Issue) {
        let Some(mission) = state.directory.missions().by_name(name) else { return };
        let old = state.grounds(self.device, mission);
        self.doubted.extend(state.is_held_for_origin(self.device, mission).then_some((mission, false)));
        // `resume --issued-by` must still find what it has suspended.
        let confirmed = |it| {
            let is_by_name = state.origin((self.device, mission), it) == Origin::Name;
            if is_by_name || state.is_suspended(it) { it } else { issue }
        };
        let appointed =
            old.appointed.map(|it| if *wanted == Wanted::In(Some(true)) { confirmed(it) } else { it });
        let grounds = Grounds { named: Some(old.named.map_or(issue, confirmed)), appointed };
        if grounds != old {
            self.carried.insert(name.clone(), Carried { mission, grounds, is_suspended: false });
        }
    }

    pub(crate) fn to_zone(device: DeviceIndex, zone: &str) -> Self {
        Self { device, zone: Some(zone.into()), ..Self::default() }
    }

    pub(crate) fn is_empty(&self) -> bool {
        !self.is_leaver
            && self.zone.is_none()
            && self.by_name.is_empty()
            && self.carried.is_empty()
            && self.doubted.is_empty()
            && self.moves().next().is_none()
    }

    /// Keeps what the name loses, and returns what it gains.
    pub(crate) fn split_off_gains(&mut self) -> Option<Self> {
        let gains =
            self.parts.extract_if(.., |(_, before, after)| *before == Part::Outsider || *after == Part::Lead);
        let (device, parts) = (self.device, Vec::from_iter(gains));
        let carried = parts.iter().filter_map(|(mission, ..)| self.carried.remove_entry(mission)).collect();
        (!parts.is_empty()).then(|| Self { device, parts, carried, ..Self::default() })
    }

    fn changes(&self) -> impl Iterator<Item = (&Arc<str>, MemberChangeKind)> {
        self.parts.iter().map(|(mission, before, after)| match (before, after) {
            (_, Part::Outsider) => (mission, MemberChangeKind::Leaves),
            (Part::Outsider, _) => (mission, MemberChangeKind::Joins),
            (_, Part::Lead) => (mission, MemberChangeKind::Leads),
            (_, Part::Member) => (mission, MemberChangeKind::StopsLeading),
        })
    }

    pub(super) fn count(&self, kind: MemberChangeKind) -> usize {
        self.changes().filter(|(_, change)| *change == kind).count()
    }

    pub(crate) fn moves(&self) -> impl Iterator<Item = Move> {
        let kept_out = self.kept_out_of.iter().map(|mission| (mission, Part::Outsider));
        let parts = kept_out.chain(self.parts.iter().map(|(mission, _, part)| (mission, *part)));
        parts.map(|(mission, part)| Move { device: self.device, mission: mission.clone(), part })
    }

    pub(crate) fn describe(&self, state: &State) -> String {
        let deed = |(mission, before, after): &(Arc<str>, Part, Part)| match (before, after) {
            (_, Part::Outsider) => format!("leaves {mission}"),
            (_, Part::Lead) => format!("leads {mission}"),
            (Part::Lead, _) => format!("stops leading {mission}"),
            _ => format!("joins {mission}"),
        };
        let deeds = self.parts.iter().map(deed).chain(self.is_leaver.then(|| "is off the roster".into()));
        let confirmed =
            self.carried.keys().filter(|it| self.parts.iter().all(|(mission, ..)| mission != *it));
        let deeds = deeds.chain(confirmed.map(|mission| format!("stays in {mission}")));
        let deeds = deeds.chain(self.doubted.iter().map(|(mission, is_held)| {
            let fate = if *is_held { "has its mail held" } else { "gets its mail again" };
            format!("{fate} in {}", state.directory.missions()[*mission].name)
        }));
        let kept_out_of =
            self.kept_out_of.as_ref().or(self.by_name.first().filter(|_| self.parts.is_empty()));
        let zone = self.zone.as_deref().map(|zone| match zone {
            "" => "is listed".to_owned(),
            zone => format!("is in zone {zone}"),
        });
        let deeds = deeds.chain(kept_out_of.map(|mission| format!("stays out of {mission}"))).chain(zone);
        format!("{} {}", state.directory.devices()[self.device].name, deeds.collect::<Vec<_>>().join(" and "))
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Wanted {
    Out,
    /// With whether it leads, if that is said.
    In(Option<bool>),
}

impl Wanted {
    pub(crate) fn part(self, before: Part) -> Part {
        match self {
            Self::Out => Part::Outsider,
            Self::In(leads) if leads.unwrap_or(before == Part::Lead) => Part::Lead,
            Self::In(_) => Part::Member,
        }
    }
}

pub(crate) fn check_memberships(name: &str, missions: usize) -> Result<(), Error> {
    if missions > MEMBERSHIPS_MAX {
        return Err(check::refused(format!(
            "device {name:?} would be in more than {MEMBERSHIPS_MAX} missions"
        )));
    }
    Ok(())
}

pub(crate) fn change(call: &mut Call, change: ChangeMembers) -> Outcome {
    let mut named = change.names.iter().filter_map(|name| check::device(call.state(), name).ok());
    // A leaving waits for nothing: jobs pass over the missions which their devices have left meanwhile.
    if change.dry_run || change.join.is_none() || !named.any(|it| is_in_other_hands(call, it)) {
        return change_members(call, change, Ahead::default());
    }
    Ahead::default().await_turn(call, change)
}

/// A file may be old, so it changes only a part that nothing has touched since the device was added.
fn may_import_appoint(state: &State, device: DeviceIndex, mission: &str) -> bool {
    let (missions, added) = (state.directory.missions(), state.directory.devices()[device].issue);
    let membership =
        missions.memberships(device).iter().find(|it| Some(it.mission) == missions.by_name(mission));
    membership.is_some_and(|it| it.leads || it.issue == added)
}

pub(super) fn change_members(call: &mut Call, change: ChangeMembers, ahead: Ahead) -> Outcome {
    let again = call.is_ahead().then(|| change.clone());
    let ChangeMembers { names, join, leads, leave, reason, dry_run, shown, is_from_import, .. } = change;
    check::reason(&reason)?;
    let (state, mut wanted) = (call.state(), Vec::new());
    if let Some(name) = &leave {
        // Even one that is empty now, since this may be the repeat of its last member's leaving.
        let mission =
            state.directory.missions().by_name(name).ok_or_else(|| check::not_found("mission", name))?;
        wanted.push((state.directory.missions()[mission].name.clone(), Wanted::Out));
    }
    if let Some(name) = &join {
        check::name("mission", name)?;
        wanted.push((NewMissions::default().open(state, name)?, Wanted::In(leads)));
    }
    let action = match &wanted[..] {
        _ if names.is_empty() => return Err(check::bad_input("no device is named")),
        [(_, Wanted::Out)] => Verb::MissionLeave,
        [_] if is_from_import => Verb::DeviceImport,
        [_] => Verb::MissionJoin,
        [(from, _), (to, _)] if from != to => Verb::MissionMove,
        _ => return Err(check::bad_input("name a mission to join, or another to leave")),
    };
    let is_leaving = join.is_none();
    let (mut devices, mut regroupings, mut faults) = (BTreeSet::new(), Vec::new(), Faults::default());
    let scope = Scope::of(call);
    let mut passed_over = Vec::new();
    for name in &names {
        let mut take = || {
            let device = check::device(state, name)?;
            if is_from_import
                && !join.as_ref().is_some_and(|mission| may_import_appoint(state, device, mission))
            {
                passed_over.push(name.clone());
                return Ok(());
            }
            let mut regrouping = Regrouping::of(state, device, wanted.clone())?;
            if let (mission, Wanted::Out) = &wanted[0]
                && regrouping.parts.is_empty()
                && scope.shares(device)
                && !state
                    .directory
                    .leavings()
                    .has_left(device, state.directory.missions().tag_of_name(mission))
            {
                regrouping.kept_out_of = Some(mission.clone());
            }
            if let (mission, Wanted::Out) = &wanted[0] {
                let missions = state.directory.missions();
                let is_filled = missions.by_name(mission).is_some_and(|it| missions.is_filled(it));
                let leaves = regrouping.moves().any(|it| it.part == Part::Outsider);
                let may_return =
                    state.directory.leavings().may_be_readmitted(device, missions.tag_of_name(mission));
                let is_exception = match is_leaving {
                    true => leaves || (may_return && scope.shares(device)),
                    false => leaves && is_filled,
                };
                regrouping.by_name.extend(is_exception.then(|| mission.clone()));
            }
            regrouping.is_from_roster = is_from_import && leave.is_none();
            regrouping.carry_grounds_over(state, &wanted);
            if let Some(joining @ (name, Wanted::In(_))) = wanted.last()
                && !regrouping.is_from_roster
                && regrouping.moves().all(|it| it.mission != *name)
            {
                regrouping.confirm(state, joining, call.issue());
            }
            if !devices.insert(device) || regrouping.is_empty() {
                return Ok(());
            }
            // The device would stay where it really is, and the operator would think it moved.
            if wanted.len() == 2
                && !regrouping.parts.is_empty()
                && regrouping.kept_out_of.is_none()
                && regrouping.count(MemberChangeKind::Leaves) == 0
                && !ahead.has_half_moved(state, device, &wanted[0].0)
            {
                if again.is_some() && is_in_other_hands(call, device) {
                    return Ok(());
                }
                return Err(check::refused(format!("device {name:?} is not in mission {:?}", wanted[0].0)));
            }
            regroupings.push(regrouping);
            Ok(())
        };
        take().unwrap_or_else(|error| faults.add(0, error));
    }
    let qualify = |error| ahead.qualify(state, (&devices, leave.as_deref().filter(|_| !is_leaving)), error);
    faults.into_result().map_err(qualify)?;
    rules::check_sizes(state, sizes(&regroupings)).map_err(qualify)?;
    summarize_with(
        call,
        (regroupings, Rearrangement { named: devices.iter().copied().collect(), ..Default::default() }),
        Counting::of_request(dry_run),
        move |call, regroupings, mut summary, forecast| {
            summary.passed_over = passed_over;
            if dry_run {
                return done(Response::MembersChanged(summary));
            }
            // A repeat finds nothing left to do, so it does nothing unseen.
            let shown = shown.filter(|_| !regroupings.is_empty() && !ahead.has_begun());
            call.check_preview(shown, summary.fingerprint)?;
            call.tell_plan(|| Response::MembersChanged(ahead.complete(summary.clone())));
            if let Some(change) = again {
                return ahead.take_away(call, (change, action), regroupings, (summary, forecast));
            }
            let left = leave.map(|name| call.state().directory.missions().tag_of_name(&name));
            call.keep_out(devices.iter().filter_map(|device| Some((*device, left?))));
            // Those have cards in partitions of their own.
            let has_grounds = regroupings.iter().any(|it| !it.carried.is_empty());
            Parts::new(regroupings, action, &reason).naming(call.state(), &devices).log(
                call,
                move |call, revocation| {
                    call.give_way();
                    let foreseen = std::mem::take(&mut summary.edges);
                    let directory = &call.state().directory;
                    let partitions: Vec<_> = match has_grounds {
                        true => (0..directory.partitions()).collect(),
                        false => devices.iter().map(|it| directory.devices()[*it].partition).collect(),
                    };
                    let devices = Vec::from_iter(devices);
                    rearrange::count_kept(call, devices.clone(), move |call, kept| {
                        let answer = move |edges: EdgesChanged| {
                            let round =
                                MembersChanged { edges: edges.with_kept(kept), revocation, ..summary };
                            done(Response::MembersChanged(ahead.complete(round)))
                        };
                        let rows = foreseen.ended;
                        let finish = |call: &mut Call| match forecast.count {
                            Some(count) => count.finish(call, move |_, edges| answer(edges)),
                            None => answer(foreseen),
                        };
                        // A leaving grants nothing, and must not wait while a job keeps its devices from being tended.
                        rules::await_grants(
                            call,
                            if is_leaving { Vec::new() } else { devices },
                            move |call| match revocation {
                                Some(_) if is_leaving => {
                                    call.spread_if_there_is_room(partitions, rows, finish)
                                }
                                _ => call.spread(partitions, rows, finish),
                            },
                        )
                    })
                },
            )
        },
    )
}

pub(crate) fn sizes(regroupings: &[Regrouping]) -> impl Iterator<Item = (&Arc<str>, Part, Part)> {
    regroupings.iter().flat_map(|it| &it.parts).map(|(mission, before, after)| (mission, *before, *after))
}

/// Works out what the changes would do, and hands them back with that.
pub(crate) fn summarize(
    call: &mut Call,
    regroupings: Vec<Regrouping>,
    counting: Counting,
    then: impl FnOnce(&mut Call, Vec<Regrouping>, MembersChanged, Forecast) -> Outcome + Send + 'static,
) -> Outcome {
    summarize_with(call, (regroupings, Rearrangement::default()), counting, then)
}

/// With what else the request changes.
pub(crate) fn summarize_with(
    call: &mut Call,
    (regroupings, change): (Vec<Regrouping>, Rearrangement),
    counting: Counting,
    then: impl FnOnce(&mut Call, Vec<Regrouping>, MembersChanged, Forecast) -> Outcome + Send + 'static,
) -> Outcome {
    in_steps(
        call,
        (regroupings, REGROUPINGS_A_STEP),
        Sums { change, ..Default::default() },
        Sums::add,
        move |call, regroupings, sums| {
            let Sums { mut summary, first, new_missions, change } = sums;
            let listed = first.into_iter().map(|(change, device, mission)| MemberChange {
                device: call.state().directory.devices()[device].name.to_string(),
                mission: mission.to_string(),
                change,
            });
            summary.changes = listed.collect();
            summary.new_missions =
                new_missions.iter().take(LISTED_MAX).map(|name| name.to_string()).collect();
            rearrange::forecast(call, change, counting, move |call, forecast| {
                let fingerprint = Hash::of(&[&summary.fingerprint.0, &forecast.fingerprint.0]);
                then(
                    call,
                    regroupings,
                    MembersChanged { edges: forecast.edges.clone(), fingerprint, ..summary },
                    forecast,
                )
            })
        },
    )
}

#[derive(Default)]
struct Sums {
    summary: MembersChanged,
    /// The changes that are listed.
    first: BTreeSet<(MemberChangeKind, DeviceIndex, Arc<str>)>,
    new_missions: BTreeSet<Arc<str>>,
    change: Rearrangement,
}

impl Sums {
    fn add(
        state: &State,
        Self { summary, first, new_missions, change }: &mut Self,
        regroupings: &[Regrouping],
    ) {
        use MemberChangeKind::*;
        for it in regroupings {
            summary.joined += it.count(Joins);
            summary.left += it.count(Leaves);
            summary.kept_out += usize::from(it.kept_out_of.is_some());
            summary.recast += it.count(Leads) + it.count(StopsLeading);
            summary.leavers += usize::from(it.is_leaver || it.count(Leaves) > it.count(Joins));
            summary.fingerprint = Hash::of(&[&summary.fingerprint.0, it.describe(state).as_bytes()]);
            for (mission, kind) in it.changes() {
                new_missions.extend(check::mission(state, mission).is_err().then(|| mission.clone()));
                first.insert((kind, it.device, mission.clone()));
                if first.len() > LISTED_MAX {
                    first.pop_last();
                }
            }
        }
        let Rearrangement { moves, leavers, closing, suspensions, filling, .. } = rearrangement(regroupings);
        change.moves.extend(moves);
        change.leavers.extend(leavers);
        change.closing.extend(closing);
        change.suspensions.extend(suspensions);
        change.filling.zones.extend(filling.zones);
        change.filling.by_name.extend(filling.by_name);
        change.filling.is_roster |= filling.is_roster;
    }
}

/// `then` gets the revocation to wait for.
pub(crate) fn log(
    call: &mut Call,
    regroupings: Vec<Regrouping>,
    (action, reason): (Verb, &str),
    then: impl FnOnce(&mut Call, Option<u64>) -> Outcome + Send + 'static,
) -> Outcome {
    Parts::new(regroupings, action, reason).log(call, then)
}

pub(crate) fn rearrangement(regroupings: &[Regrouping]) -> Rearrangement {
    Rearrangement {
        moves: regroupings.iter().flat_map(Regrouping::moves).collect(),
        ..without_moves(regroupings)
    }
}

pub(crate) fn without_moves(regroupings: &[Regrouping]) -> Rearrangement {
    let by_name =
        regroupings.iter().flat_map(|it| it.by_name.iter().map(|mission| (it.device, mission.clone())));
    let carried =
        || regroupings.iter().flat_map(|it| it.carried.iter().map(|(name, own)| (it.device, name, own)));
    let suspended = carried().filter(|(.., it)| it.is_suspended);
    let doubted = regroupings.iter().flat_map(|it| {
        it.doubted.iter().map(|(mission, is_held)| (Footing::Membership(it.device, *mission), *is_held))
    });
    Rearrangement {
        suspensions: suspended
            .map(|(device, _, it)| (Footing::Membership(device, it.mission), true))
            .chain(doubted)
            .collect(),
        filling: Filling {
            grounds: carried().map(|(device, name, it)| ((device, name.clone()), it.grounds)).collect(),
            zones: regroupings.iter().filter_map(|it| Some((it.device, it.zone.clone()?))).collect(),
            by_name: by_name.collect(),
            is_roster: regroupings.iter().any(|it| it.is_from_roster),
            ..Default::default()
        },
        leavers: regroupings.iter().filter(|it| it.is_leaver).map(|it| it.device).collect(),
        closing: regroupings.iter().flat_map(|it| it.ended_grants.iter().copied()).collect(),
        ..Default::default()
    }
}
