//! Takes a whole roster: joiners, movers and leavers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use postern_admin::limits::{FRAME_ROWS_MAX, GRANT_VALIDITY_MAX, LISTED_MAX, ROWS_MAX};
use postern_admin::{DevicesAdded, Error, Housekeeping, RefusedRoster, Response, RosterRow, SyncRoster};
use postern_names::name_key;
use postern_wire::Hash;

use super::founding::{self, Founding};
use super::listed::ListedPeople;
use super::newcomers::{NewMissions, Newcomers};
use super::overdue::{self, Phones};
use super::refusal::{self, Settlement};
use super::servers::names_of;
use super::slips::Slips;
use super::unusual::{self, Allowance, Effects};
use super::{new_missions, people};
use crate::leader::admin::devices::{Zones, hand_out_invites, invite_expiry};
use crate::leader::admin::missions::members::{self, Regrouping, Wanted};
use crate::leader::admin::missions::parts::Parts;
use crate::leader::admin::missions::rearrange::Counting;
use crate::leader::admin::missions::rules;
use crate::leader::admin::restrict::names;
use crate::leader::admin::session::call::{Call, Outcome, Step, done, repeat};
use crate::leader::admin::session::check::{self, Faults};
use crate::leader::admin::session::scope::Scope;
use crate::leader::lanes::{Lane, Place};
use crate::state::{
    DeviceIndex, Doubt, Footing, Grounds, MissionIndex, NewDevice, Origin, Part, State, Verb,
};

/// A few milliseconds of look-ups.
const DEVICES_A_STEP: DeviceIndex = 4_096;
/// A device's rows.
struct Listed {
    name: Arc<str>,
    zone: Arc<str>,
    missions: Vec<(Arc<str>, Wanted)>,
}

/// The rows of one request, checked as their frames come.
#[derive(Default)]
pub(crate) struct RosterRows {
    count: usize,
    /// By their lines.
    known: BTreeMap<DeviceIndex, Listed>,
    /// By [`name_key`].
    joiners: BTreeMap<String, Listed>,
    newcomers: Newcomers,
    people: ListedPeople,
    missions: NewMissions,
    slips: Slips,
    /// The leavers who come back by their ids alone.
    returning: BTreeSet<DeviceIndex>,
    /// The leavers whose rows may be namesakes'. Their old phones are out of use, and they inherit no place as a lead.
    unproven: BTreeSet<DeviceIndex>,
    said_to_have_left: BTreeSet<DeviceIndex>,
    /// They lose their missions, but the roster still has them, so their phones are never overdue.
    unassigned: BTreeSet<DeviceIndex>,
    /// This and the next are as in [`Settlement`].
    read_after: Option<u64>,
    staying: BTreeSet<DeviceIndex>,
    last: Option<RosterRow>,
    faults: Faults,
}

impl RosterRows {
    pub(crate) fn extend(&mut self, call: &Call, rows: Vec<RosterRow>) {
        let (zones, scope) = (Zones::of(call.state()), Scope::of(call));
        self.read_after.get_or_insert(call.state().revocations.latest());
        for mut row in rows {
            self.count += 1;
            if self.count <= ROWS_MAX
                && let Err(error) = self
                    .people
                    .take(call, &scope, &mut row.device, true)
                    .and_then(|known| self.take(call, &zones, &row, known))
            {
                self.faults.add(row.device.line, error);
            }
            self.last = Some(row).filter(|row| !row.device.has_left);
        }
    }

    fn take(
        &mut self,
        call: &Call,
        zones: &Zones,
        RosterRow { device: row, leads }: &RosterRow,
        known: Option<DeviceIndex>,
    ) -> Result<(), Error> {
        if row.has_left {
            // An export may have a server's account, in no department. Only a status or a last day takes it out.
            let is_spared = |it: &DeviceIndex| row.columns.is_empty() && call.state().is_server(*it);
            self.said_to_have_left.extend(known.filter(|it| !is_spared(it)));
            self.unassigned.extend(known.filter(|_| row.is_unassigned));
            return Ok(());
        }
        let state = call.state();
        check::name("mission", &row.mission)?;
        let (mission, zone) =
            (self.missions.open(state, &row.mission)?, Arc::<str>::from(zones.spell(&row.zone)?));
        let name = Arc::<str>::from(&*row.name);
        let blank = || Listed { name: name.clone(), zone: zone.clone(), missions: Vec::new() };
        let listed = if let Some(known) = known {
            if !row.is_vouched_for && state.directory.leavings().is_leaver(known) {
                self.returning.insert(known);
            }
            self.unproven.extend(
                (!people::is_proven(row))
                    .then_some(known)
                    .filter(|it| state.directory.leavings().is_leaver(*it)),
            );
            self.staying.extend(state.hold_on(known, Doubt::HasLeft).map(|_| known));
            self.slips.take(state, row.line, known, &mission);
            self.known.entry(state.directory.devices()[known].line).or_insert_with(blank)
        } else {
            let key = name_key(&name).into_owned();
            if !self.joiners.contains_key(&key) {
                self.newcomers.admit(
                    state,
                    NewDevice { name: name.clone(), mission: mission.clone(), zone: zone.clone() },
                )?;
            }
            self.joiners.entry(key).or_insert_with(blank)
        };
        let conflict = |what| Err(check::bad_input(format!("device {name:?} is listed {what}")));
        match listed.missions.iter().find(|(other, _)| *other == mission) {
            _ if listed.zone != zone => return conflict("with two zones"),
            Some((_, wanted)) if *wanted != Wanted::In(*leads) => {
                return conflict("both as a lead and as none");
            }
            Some(_) => {}
            None => listed.missions.push((mission, Wanted::In(*leads))),
        }
        members::check_memberships(&name, listed.missions.len())
    }

    /// Rows may be read before the sync has its turn. If another request has added one of its joiners since, that is
    /// a known device like any other, and leaves the missions that the rows do not give it.
    fn recognize(&mut self, state: &State, scope: &Scope, index: DeviceIndex) -> Result<(), Error> {
        let (directory, device) = (&state.directory, &state.directory.devices()[index]);
        if !device.holds_name || self.known.contains_key(&device.line) {
            return Ok(());
        }
        let Some(listed) = self.joiners.remove(&*name_key(&device.name)) else { return Ok(()) };
        let is_new = |name| {
            directory.missions().by_name(name).is_none_or(|it| directory.part(index, it) == Part::Outsider)
        };
        let moves = listed.missions.iter().any(|(mission, _)| is_new(mission))
            || !(listed.zone.is_empty() || listed.zone == device.zone);
        // Nothing has checked that the rows mean this phone's person, or that the key may move it.
        let needs_check = scope.is_limited()
            || device.keys.is_some()
            || state.people.of(&device.name).is_some()
            || directory.leavings().is_in_no_mission(index);
        if moves && needs_check {
            return Err(check::refused(format!(
                "another request has just added {:?}, in another mission or zone; repeat this one",
                device.name
            )));
        }
        self.known.insert(device.line, listed);
        Ok(())
    }

    /// `ridge-12` that is cut to `ridge-1` would put a phone into the wrong mission.
    fn check_last_cell(&self, state: &State) -> Result<(), Error> {
        let (directory, Some(RosterRow { device: last, .. })) = (&state.directory, &self.last) else {
            return Ok(());
        };
        let known = directory.devices().by_name(&last.name).zip(directory.missions().by_name(&last.mission));
        let mut all = directory
            .missions()
            .in_use()
            .map(|it| &*directory.missions()[it].name)
            .chain(self.missions.names());
        let cell = name_key(&last.mission);
        let whole =
            all.find(|other| name_key(other).strip_prefix(&*cell).is_some_and(|rest| !rest.is_empty()));
        match whole.filter(|_| {
            known.is_none_or(|(device, mission)| directory.part(device, mission) == Part::Outsider)
        }) {
            Some(whole) => Err(check::bad_input(format!(
                "line {}: the file ends without a line break, and {:?} may be {whole:?} cut short; \
                 if the file is whole, end it with a line break",
                last.line, last.mission
            ))),
            None => Ok(()),
        }
    }
}

/// Compares the roster with the state, one device after the other.
#[derive(Default)]
struct Comparison {
    rows: RosterRows,
    next: DeviceIndex,
    /// The devices that the key could have changed.
    population: usize,
    regroupings: Vec<Regrouping>,
    new_zones: usize,
    kept_in_doubt: Vec<String>,
    ahead: Option<Ahead>,
    spared: Vec<DeviceIndex>,
    phones: Phones,
    founding: Founding,
    /// The default leads that can send no order.
    leads_out_of_use: Vec<DeviceIndex>,
}

/// What a sync had set out to do when it overtook a job.
struct Ahead {
    lines: BTreeSet<DeviceIndex>,
    added: DevicesAdded,
}

impl Comparison {
    fn compare(&mut self, state: &State, scope: &Scope, index: DeviceIndex) -> Result<(), Error> {
        let (directory, device) = (&state.directory, &state.directory.devices()[index]);
        let listed = self.rows.known.get(&device.line);
        if !device.holds_name || (listed.is_none() && !scope.shares(index)) {
            return Ok(());
        }
        let is_server = state.is_server(index) && !self.rows.said_to_have_left.contains(&index);
        if is_server && listed.is_none() {
            self.spared.push(index);
            return Ok(());
        }
        let wanted = listed.map_or(&[][..], |listed| &listed.missions);
        let missions = directory.missions();
        let grounds = |mission| state.grounds(index, mission);
        let is_from_roster = |it| missions.membership(index, it).is_some() && grounds(it).named.is_none();
        let stated = listed.map(|it| &it.zone).filter(|it| !it.is_empty()).unwrap_or(&device.zone);
        let lent = missions.filled().filter(|it| listed.is_some() && is_from_roster(*it));
        let own =
            missions.ordinary(index).chain(lent).filter(|it| scope.has(*it)).map(|it| &missions[it].name);
        let dropped = own.filter(|name| !is_server && wanted.iter().all(|(other, _)| other != *name));
        let dropped = dropped.map(|name| (name.clone(), Wanted::Out));
        // A file that says nothing of leads gives a leaver back the part that a file took from her.
        let as_before = |(mission, wanted): &(Arc<str>, Wanted)| {
            let has_led =
                || directory.leavings().led_until_unlisted(index, directory.missions().tag_of_name(mission));
            (
                mission.clone(),
                if *wanted == Wanted::In(None) && !self.rows.unproven.contains(&index) && has_led() {
                    Wanted::In(Some(true))
                } else {
                    *wanted
                },
            )
        };
        // Where the file leaves a filled mission out, one who was named for it leads only if that was by name too.
        let mut doubted = Vec::new();
        let named_part = |mission: MissionIndex| {
            let name = &missions[mission].name;
            let is_left_out = listed?.missions.iter().all(|(other, _)| other != name) && scope.has(mission);
            let Grounds { named, appointed } = is_left_out.then(|| grounds(mission))?;
            let origin = state.origin((index, mission), named?);
            let part = missions.part(index, mission);
            let rests_on_record =
                part == Part::Lead || (part == Part::Member && !missions.fill(mission).covers(stated));
            if rests_on_record && origin == Origin::Either {
                let is_new = !directory.leavings().is_suspended(Footing::Membership(index, mission));
                doubted.extend(is_new.then_some((mission, true)));
                check::push_listed(&mut self.kept_in_doubt, || format!("{} in {name}", device.name));
            }
            let leads =
                (state.origin((index, mission), named.and(appointed)?) == Origin::Roster).then_some(false);
            Some(as_before(&(name.clone(), Wanted::In(leads))))
        };
        let led = missions.filled().filter(|_| !is_server).filter_map(named_part);
        let mut regrouping =
            Regrouping::of(state, index, dropped.chain(wanted.iter().map(as_before)).chain(led))?;
        let vouched = wanted.iter().filter_map(|(name, _)| missions.by_name(name));
        doubted.extend(vouched.filter(|it| state.is_held_for_origin(index, *it)).map(|it| (it, false)));
        regrouping.doubted = doubted;
        // An explicit edge that is held for its other end would reopen at that one's return.
        let has_edges = || {
            directory.edges().grants_of_name(index).any(|it| directory.edges().is_open(it))
                || (!directory.leavings().is_leaver(index) && scope.explicit_edges(index).next().is_some())
        };
        regrouping.is_leaver = listed.is_none()
            && regrouping.parts.len() == missions.ordinary(index).count()
            && (!missions.memberships(index).is_empty()
                || directory.leavings().is_between_missions(index)
                || has_edges());
        if regrouping.is_leaver
            && let Some(own) = scope.own_edges_if_others_remain(index)
        {
            (regrouping.is_leaver, regrouping.ended_grants) = (false, own);
        }
        // A filled mission keeps those who were named for it for as long as they are on the roster.
        if regrouping.is_leaver {
            for mission in missions.filled().filter(|it| missions.membership(index, *it).is_some()) {
                let name = &missions[mission].name;
                regrouping.parts.push((name.clone(), missions.part(index, mission), Part::Outsider));
                regrouping.by_name.extend((!is_from_roster(mission)).then(|| name.clone()));
            }
        }
        self.population += usize::from(listed.is_some() || !regrouping.parts.is_empty());
        if let Some(Listed { zone, .. }) = listed {
            let is_new = !zone.is_empty() && *zone != device.zone;
            // As after `revoke --issued-by`, or a restore that has lost why it dropped out.
            let is_kept_out = |it: MissionIndex| {
                scope.has(it)
                    && missions.fill(it).covers(zone)
                    && directory.leavings().may_be_readmitted(index, missions.tag(it))
            };
            let is_settled = !zone.is_empty() && !scope.is_limited() && directory.has_untraced_zone(index);
            regrouping.zone =
                (is_new || is_settled || missions.filled().any(is_kept_out)).then(|| stated.clone());
            self.new_zones += usize::from(is_new);
        }
        regrouping.is_from_roster = true;
        regrouping.carry_grounds_over(state, wanted);
        self.regroupings.extend((!regrouping.is_empty()).then_some(regrouping));
        Ok(())
    }

    fn look_at_phone(
        &mut self,
        call: &Call,
        scope: &Scope,
        index: DeviceIndex,
        revoke_after: Option<Duration>,
    ) {
        let (state, phone) = (call.state(), &call.state().directory.devices()[index]);
        if !phone.holds_name || self.rows.people.kept_out.contains(&index) {
            return;
        }
        if self.rows.known.contains_key(&phone.line) {
            let is_back = state.is_revoked_as_leaver(index) && scope.may_invite(index);
            self.phones.to_replace.extend(is_back.then_some(index));
        } else if !self.rows.unassigned.contains(&index)
            && revoke_after.is_some_and(|it| overdue::is_overdue(state, index, it, call.time().early))
        {
            self.phones.overdue.extend(scope.may_revoke(index).then_some(index));
        }
    }

    fn plan_founding(&mut self, state: &State, sync: &SyncRoster) -> Result<(), Error> {
        let (mut leads, rows) = (founding::default_leads(state, &sync.policy)?, &self.rows);
        let has_left = |it: &DeviceIndex| {
            rows.said_to_have_left.contains(it) || state.directory.leavings().is_leaver(*it)
        };
        let is_out_of_use = |it: &DeviceIndex| {
            let restriction = state.directory.devices()[*it].restriction;
            has_left(it) || restriction.is_revoked() || restriction.is_suspended()
        };
        self.leads_out_of_use = leads.iter().copied().filter(is_out_of_use).collect();
        let Some(talk) = sync.policy.talk() else { return Ok(()) };
        // One that is revoked or suspended gets its place, and leads once it is replaced or resumed.
        leads.retain(|it| !has_left(it));
        let known = rows.known.iter().map(|(line, listed)| (Some(*line), listed));
        let all = known.chain(rows.joiners.values().map(|it| (None, it)));
        let places = all.flat_map(|(line, listed)| listed.missions.iter().map(move |it| (line, it)));
        self.founding = Founding::plan(state, (talk, &leads), places)?;
        Ok(())
    }

    fn doubtful_missions<'a>(
        &'a self,
        state: &State,
        regroupings: &'a [Regrouping],
        sync: &SyncRoster,
    ) -> BTreeSet<&'a str> {
        let (Some(meant), rows) = (&sync.meant_missions, &self.rows) else { return BTreeSet::new() };
        let listed = rows.known.values().chain(rows.joiners.values()).flat_map(|it| &it.missions);
        let movers = (regroupings, &rows.people.unproven_movers);
        let is_first_roster = rows.known.keys().all(|it| state.is_server(*it));
        let founded = self.founding.missions().filter(|_| !is_first_roster).map(|it| &**it);
        &new_missions::in_doubt(state, listed.map(|it| &*it.0), movers, meant)
            | &new_missions::unasked(state, founded, meant)
    }

    /// Those whom the rows put only into missions that may be units for leavers.
    fn parked(
        &self,
        state: &State,
        regroupings: &[Regrouping],
        doubtful: &BTreeSet<&str>,
    ) -> Vec<DeviceIndex> {
        let is_parked = |listed: &Listed| {
            listed.missions.iter().all(|(name, _)| new_missions::may_be_for_leavers(doubtful, name))
        };
        let listed = |it: DeviceIndex| self.rows.known.get(&state.directory.devices()[it].line);
        let all = regroupings.iter().map(|it| it.device);
        all.filter(|it| listed(*it).is_some_and(is_parked) && !state.is_server(*it)).collect()
    }

    fn housekeeping(&self, state: &State, regroupings: &[Regrouping]) -> Housekeeping {
        let first = |all: &[DeviceIndex]| names_of(state, all.iter().copied().take(LISTED_MAX));
        let is_in_no_row = |it: &DeviceIndex| {
            !self.rows.known.contains_key(&state.directory.devices()[*it].line)
                && !self.rows.said_to_have_left.contains(it)
        };
        let unlisted = regroupings.iter().map(|it| it.device).filter(is_in_no_row);
        let is_in_use = |it: &DeviceIndex| !state.directory.devices()[*it].restriction.is_revoked();
        Housekeeping {
            spared: first(&self.spared),
            never_listed: first(&Vec::from_iter(
                unlisted.filter(is_in_use).filter(|it| state.is_never_listed(*it)),
            )),
            founded: self.founding.missions().take(LISTED_MAX).map(ToString::to_string).collect(),
            leads_out_of_use: first(&self.leads_out_of_use),
            revoked: first(&self.phones.overdue),
            new_phones: first(&self.phones.to_replace),
        }
    }
}

pub(crate) fn sync(call: &mut Call, mut rows: RosterRows, mut sync: SyncRoster) -> Outcome {
    rows.extend(call, std::mem::take(&mut sync.rows));
    check::reason(&sync.reason)?;
    for millis in [sync.policy.revoke_after_ms, sync.policy.next_within_ms].into_iter().flatten() {
        check::validity(millis, GRANT_VALIDITY_MAX)
            .map_err(|_| check::bad_input("a time to wait must be over zero, and ten years at most"))?;
    }
    check::row_count(rows.count)?;
    std::mem::take(&mut rows.faults).into_result()?;
    if rows.count == 0 {
        return Err(check::bad_input("no device is listed, so everyone would leave"));
    } else if sync.ends_abruptly {
        rows.check_last_cell(call.state())?;
    }
    compare_all(Comparison { rows, ..Default::default() }, sync)
}

pub(crate) fn hold_leavers(call: &mut Call, mut rows: RosterRows, mut refused: RefusedRoster) -> Outcome {
    // A row with a fault names no phone, and must not keep the others from being held.
    rows.extend(call, std::mem::take(&mut refused.rows));
    let devices = call.state().directory.devices();
    rows.said_to_have_left.extend(refused.leavers.iter().filter_map(|it| devices.by_id(*it)));
    refusal::hold(call, rows.said_to_have_left, rows.people.notes, refused)
}

fn compare_all(mut comparison: Comparison, mut sync: SyncRoster) -> Outcome {
    repeat(move |call| {
        let (state, scope) = (call.state(), Scope::of(call));
        let end = (state.directory.devices().len() as DeviceIndex).min(comparison.next + DEVICES_A_STEP);
        let devices = std::mem::replace(&mut comparison.next, end)..end;
        if devices.is_empty() {
            return review(call, std::mem::take(&mut comparison), std::mem::take(&mut sync));
        }
        for device in devices {
            comparison.rows.recognize(state, &scope, device)?;
            comparison.compare(state, &scope, device)?;
            comparison.look_at_phone(
                call,
                &scope,
                device,
                sync.policy.revoke_after_ms.map(Duration::from_millis),
            );
        }
        call.go_on();
        Ok(Step::Wait)
    })
}

fn review(call: &mut Call, mut comparison: Comparison, sync: SyncRoster) -> Outcome {
    let RosterRows { joiners, newcomers, .. } = &mut comparison.rows;
    if newcomers.devices.len() > joiners.len() {
        newcomers.devices.retain(|it| joiners.contains_key(&*name_key(&it.name)));
    }
    let regroupings = std::mem::take(&mut comparison.regroupings);
    let joining = comparison.rows.joiners.values().flat_map(|joiner| &joiner.missions);
    let joining = joining.map(|(mission, wanted)| (mission, Part::Outsider, wanted.part(Part::Outsider)));
    rules::check_sizes(call.state(), members::sizes(&regroupings).chain(joining))?;
    comparison.plan_founding(call.state(), &sync)?;
    let founded = comparison.founding.rearrangement(call);
    members::summarize_with(
        call,
        (regroupings, founded),
        Counting::ForRoster,
        move |call, regroupings, mut summary, forecast| {
            summary.kept_in_doubt = std::mem::take(&mut comparison.kept_in_doubt);
            let Comparison { rows, population, new_zones, .. } = &comparison;
            let devices = call.state().directory.devices();
            let unlisted =
                || regroupings.iter().filter(|it| !rows.known.contains_key(&devices[it.device].line));
            let leavers = || unlisted().filter(|it| it.is_leaver || !it.parts.is_empty());
            summary.leavers = leavers().count();
            let doubtful_missions = comparison.doubtful_missions(call.state(), &regroupings, &sync);
            let effects = Effects {
                population: *population,
                leavers: summary.leavers,
                unproven_movers: leavers()
                    .filter(|it| rows.people.unproven_movers.contains_key(&it.device))
                    .count(),
                doubtful_missions: doubtful_missions.clone(),
                regroupings: &regroupings,
                edges: &summary.edges,
                ended_announcements: forecast.ended_announcements,
                returning: rows.returning.len(),
                slip: rows.slips.objection(),
            };
            let allowance = Allowance { leavers: sync.leavers_max, ended: sync.ended_max };
            summary.objection = unusual::objection(call, &effects, allowance);
            // The dry run of a kept sync needs the refusal too, for its leavers.
            let is_refused = !sync.dry_run || call.so_far.losses.is_some();
            if let Some(objection) = summary.objection.as_ref().filter(|_| is_refused) {
                let is_whole = unusual::objection(call, &effects.if_vouched_for(), allowance).is_none();
                let sure =
                    leavers().filter(|it| is_whole && !rows.people.unproven_movers.contains_key(&it.device));
                let mut parked = comparison.parked(call.state(), &regroupings, &doubtful_missions);
                parked.retain(|_| is_whole);
                let held =
                    refusal::to_hold(call, (sure.map(|it| it.device).collect(), parked), allowance.leavers);
                let leavers = held.into_iter().take(FRAME_ROWS_MAX).map(|it| devices[it].id).collect();
                return Err(Error { leavers, ..unusual::refusal(objection) });
            }
            let joiners: Vec<_> = rows.joiners.keys().map(String::as_str).collect();
            summary.fingerprint = Hash::of(&[&summary.fingerprint.0, joiners.join("\n").as_bytes()]);
            let Comparison { founding, phones: Phones { overdue, to_replace }, .. } = &comparison;
            let mut besides = founding.describe(call.state());
            besides.extend(overdue.iter().chain(to_replace).map(|it| devices[*it].id.to_string()));
            if !besides.is_empty() {
                summary.fingerprint = Hash::of(&[&summary.fingerprint.0, besides.join("\n").as_bytes()]);
            }
            summary.revoked = overdue.len();
            summary.new_missions.retain(|_| sync.policy.talk().is_none());
            let mut added = DevicesAdded {
                housekeeping: comparison.housekeeping(call.state(), &regroupings),
                added: joiners.len(),
                corrected: *new_zones,
                unchanged: rows.known.len() + unlisted().count() - regroupings.len(),
                members: summary,
                ..rows.people.summary()
            };
            rows.newcomers
                .devices
                .iter()
                .for_each(|new| check::push_listed(&mut added.names, || new.name.to_string()));
            for device in &rows.staying {
                check::push_listed(&mut added.people.resumed, || devices[*device].name.to_string());
            }
            if sync.dry_run {
                return done(Response::DevicesAdded(added));
            }
            // A repeat finds nothing left to do, so it does nothing unseen.
            let has_work = !regroupings.is_empty() || added.added > 0 || !besides.is_empty();
            let lines = BTreeSet::from_iter(regroupings.iter().map(|it| devices[it.device].line));
            let lines = &lines | &overdue.iter().map(|it| devices[*it].line).collect();
            match &comparison.ahead {
                None => call.check_preview(sync.shown.filter(|_| has_work), added.members.fingerprint)?,
                Some(ahead) if sync.shown.is_some() && !lines.is_subset(&ahead.lines) => {
                    return Err(check::refused(
                        "the leavings are done, but another change has since moved devices that the preview did not show; preview it again",
                    ));
                }
                Some(_) => {}
            }
            call.tell_plan(|| Response::DevicesAdded(added.clone()));
            if call.is_ahead() {
                return take_away_ahead(call, comparison.rows, regroupings, sync, Ahead { lines, added });
            }
            std::mem::take(&mut comparison.founding)
                .log(call, sync.reason.clone(), |call| carry_out(call, comparison, regroupings, sync, added))
        },
    )
}

/// While a job changes members, a sync logs only what it takes away. It then waits for its turn, and begins again.
fn take_away_ahead(
    call: &mut Call,
    rows: RosterRows,
    regroupings: Vec<Regrouping>,
    sync: SyncRoster,
    mut ahead: Ahead,
) -> Outcome {
    Parts::of_losses(call, regroupings, Verb::DeviceSync, &sync.reason).log(call, move |call, revocation| {
        call.leave_lane();
        ahead.added.members.revocation = revocation;
        Call::enter_lane(Lane::Roster, |_| {
            compare_all(Comparison { rows, ahead: Some(ahead), ..Default::default() }, sync)
        })
    })
}

/// Leavers and movers go first, so that no joiner gets an edge to one who is about to leave.
fn carry_out(
    call: &mut Call,
    comparison: Comparison,
    regroupings: Vec<Regrouping>,
    sync: SyncRoster,
    mut added: DevicesAdded,
) -> Outcome {
    let Comparison {
        rows: RosterRows { known, joiners, newcomers, people, read_after, staying, .. },
        ahead,
        phones,
        ..
    } = comparison;
    added = ahead.map_or(added, |it| it.added);
    let kept_out = added.people.kept_out.clone();
    let next_within = sync.policy.next_within_ms.map(Duration::from_millis);
    let settlement =
        Settlement { read_after: read_after.unwrap_or_default(), staying, kept_out, next_within };
    let invite_expiry = invite_expiry(call, sync.invite_valid_ms)?;
    let only_roster = call.so_far.lane.as_mut().and_then(Place::take_roster);
    let (mut changed, deed): (Vec<_>, _) =
        (regroupings.iter().map(|it| it.device).collect(), (Verb::DeviceSync, sync.reason));
    Parts::of_roster(regroupings, deed.0, &deed.1).log(call, move |call, revocation| {
        let audit = Vec::from_iter(Some(&newcomers.devices).filter(|it| !it.is_empty()).map(|rows| {
            let subject = format!("{}: {}", check::count(rows.len(), "joiner"), names::of_import(rows));
            call.line(deed.0, subject).because(&deed.1).into()
        }));
        let finish = move |call: &mut Call| {
            // A new device starts as a plain member of its first mission.
            let (state, mut rest) = (call.state(), Vec::new());
            let is_plain =
                |it: &&Listed| it.missions.len() == 1 && it.missions[0].1 != Wanted::In(Some(true));
            for joiner in joiners.values().filter(|it| !is_plain(it)) {
                let (device, leavings) = (check::device(state, &joiner.name)?, state.directory.leavings());
                // It is new, so another command has taken it out since it was added.
                let has_left = |mission: &str| {
                    leavings.is_leaver(device)
                        || leavings.has_left(device, state.directory.missions().tag_of_name(mission))
                };
                let wanted = joiner.missions.iter().filter(|(mission, _)| !has_left(mission));
                rest.push(Regrouping::of(state, device, wanted.cloned())?);
            }
            rest.retain(|it| !it.parts.is_empty());
            changed.extend(rest.iter().map(|it| it.device));
            let listed = known.into_values().chain(joiners.into_values()).map(|listed| listed.name).collect();
            changed.extend(&phones.to_replace);
            let conclude = move |call: &mut Call, last: Option<u64>| {
                drop(only_roster);
                added.members.revocation =
                    last.max(added.members.revocation).max(overdue::pending(call.state()));
                let directory = &call.state().directory;
                changed.iter_mut().for_each(|it| *it = directory.devices().holder(*it));
                // All of them: an earlier attempt may have changed devices that are no longer listed.
                let (partitions, rows) = (0..directory.partitions(), added.members.edges.ended);
                rules::await_grants(call, changed, move |call| {
                    call.spread(partitions, rows, |call| hand_out_invites(call, listed, added))
                })
            };
            members::log(call, rest, (deed.0, &deed.1), move |call, later| {
                settlement.log(call, move |call, last| {
                    phones.log(call, (invite_expiry, revocation.or(later).max(last)), conclude)
                })
            })
        };
        people.log(call, (Verb::DeviceSync, invite_expiry), move |_| {
            newcomers.issue(Vec::new(), invite_expiry, audit, |_| Call::enter_lane(Lane::Missions, finish))
        })
    })
}
