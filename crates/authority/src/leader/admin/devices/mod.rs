//! Adding and inviting devices.

pub(super) mod listing;
pub(super) mod lookup;
pub(super) mod lost;
pub(super) mod replace;
mod rezoning;
pub(super) mod spelling;
pub(super) mod zones;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use postern_admin::limits::{
    FRAME_ROWS_MAX, INVITE_VALIDITY_DEFAULT, INVITE_VALIDITY_MAX, LISTED_MAX, ROWS_MAX,
};
use postern_admin::{AddDevices, DeviceInvite, DeviceRow, DevicesAdded, Error, LeftOut, Reply, Response};
use postern_names::name_key;
use postern_wire::{Time, pb};

use super::missions::members::Regrouping;
use super::missions::rules;
use super::restrict::names;
use super::roster::listed::ListedPeople;
use super::roster::new_missions;
use super::roster::newcomers::{NewMissions, Newcomers};
use super::session::call::{BACKLOG_MAX, Call, Outcome, Step, done, repeat};
use super::session::check::{self, Faults};
use super::session::scope::Scope;
use crate::state::{Change, Detail, Device, DeviceIndex, NewDevice, Part, State, Verb};
pub(super) use zones::Zones;

/// More names would hold a checkpoint up, and touch nearly every partition anyway.
const LOOK_UPS_MAX: usize = 50_000;

/// The rows of one request, checked as their frames come.
#[derive(Default)]
pub(super) struct DeviceRows {
    count: usize,
    /// Each name once, in the order of the rows.
    names: Vec<Arc<str>>,
    /// Each name's first row, by its holder or else by its key.
    listed: BTreeMap<Result<DeviceIndex, Box<str>>, NewDevice>,
    newcomers: Newcomers,
    people: ListedPeople,
    missions: NewMissions,
    /// Known devices whose missions a restore has lost, and those in new zones.
    repairs: Vec<NewDevice>,
    moved: Vec<Regrouping>,
    /// Each device of those once.
    corrected: Vec<Arc<str>>,
    states_known_zones: bool,
    faults: Faults,
}

impl DeviceRows {
    pub(super) fn extend(&mut self, call: &Call, rows: Vec<DeviceRow>) {
        self.count += rows.len();
        let (zones, scope) = (Zones::of(call.state()), Scope::of(call));
        for mut row in rows {
            if self.names.len() < ROWS_MAX
                && let Err(error) = self
                    .people
                    .take(call, &scope, &mut row, false)
                    .and_then(|known| self.take(call.state(), &zones, &row, known))
            {
                self.faults.add(row.line, error);
            }
        }
    }

    fn take(
        &mut self,
        state: &State,
        zones: &Zones,
        row: &DeviceRow,
        known: Option<DeviceIndex>,
    ) -> Result<(), Error> {
        let directory = &state.directory;
        if row.has_left {
            if known.is_none_or(|known| directory.leavings().is_in_no_mission(known)) {
                return Ok(());
            }
            return Err(check::refused(format!(
                "the file says that {:?} has left, but an import takes nobody out; use `postern device sync` or `postern mission leave`",
                row.name
            )));
        }
        let (mission, zone) = (self.missions.spell(state, &row.mission)?, zones.spell(&row.zone)?);
        let other_mission = |mission: &str| {
            format!(
                "device {:?} is in mission {mission:?} already; `postern mission join` adds another",
                row.name
            )
        };
        let key = known.ok_or_else(|| name_key(&row.name).into());
        match self.listed.get(&key) {
            Some(first) if first.mission != mission => {
                return Err(check::bad_input(other_mission(&first.mission)));
            }
            Some(first) if *first.zone != *zone => {
                return Err(check::bad_input(format!("device {:?} is listed with two zones", row.name)));
            }
            Some(_) => return Ok(()),
            None => {}
        }
        let new = NewDevice { name: (*row.name).into(), mission, zone: zone.into() };
        self.listed.insert(key, new.clone());
        self.names.push(new.name.clone());
        let Some(known) = known else {
            check::name("mission", &row.mission)?;
            self.missions.open(state, &row.mission)?;
            return self.newcomers.admit(state, new);
        };
        let is_member = directory.missions().names_of(known).any(|name| *name == *new.mission);
        if !is_member && !directory.has_lost_mission(known) {
            let has_left = || {
                format!("device {:?} has left its missions; `postern mission join` brings it back", row.name)
            };
            return Err(check::refused(
                directory.missions().names_of(known).next().map_or_else(has_left, other_mission),
            ));
        }
        let is_moved = !zone.is_empty() && *directory.devices()[known].zone != *zone;
        self.states_known_zones |= !zone.is_empty();
        self.corrected.extend((is_moved || !is_member).then(|| new.name.clone()));
        self.moved.extend(is_moved.then(|| Regrouping::to_zone(known, zone)));
        self.repairs.extend((!is_member).then_some(new));
        Ok(())
    }
}

fn holder<'a>(state: &'a State, name: &str) -> Option<&'a Device> {
    state.directory.devices().by_name(name).map(|index| &state.directory.devices()[index])
}

pub(super) fn invite_expiry(call: &Call, valid_ms: Option<u64>) -> Result<Time, Error> {
    let valid = valid_ms.map(|millis| check::validity(millis, INVITE_VALIDITY_MAX)).transpose()?;
    Ok(call.validity_start() + valid.unwrap_or(INVITE_VALIDITY_DEFAULT))
}

/// An invite is shown only to the operator who made it, whatever request leads here.
pub(super) fn invite(call: &Call, device: &Device) -> Option<DeviceInvite> {
    let state = Some(call.state()).filter(|_| device.issue.by == call.operator)?;
    // A phone dials them in order. Each zone is to take its share of a fleet's joins.
    let mut relays = Vec::from_iter(state.roster.custodians(device.partition));
    let first = usize::from(device.id.0[0]) % relays.len().max(1);
    relays.rotate_left(first);
    relays.sort_by_key(|relay| *relay.zone != *device.zone);
    let relays = relays.into_iter().map(|relay| &relay.address);
    let invite = pb::Invite {
        names_key: state.keys.names.as_bytes().to_vec().into(),
        addresses: relays.chain(state.roster.authorities.iter().map(|node| &node.address)).cloned().collect(),
        ..state.keys.invite(device.id.0, device.invite_expiry)
    };
    Some(DeviceInvite {
        name: device.name.to_string(),
        id: device.id,
        invite: invite.to_text(),
        expires_at: device.invite_expiry,
        person: state.people.of(&device.name).map(|it| it.id.clone()),
        email: None,
        link: None,
    })
}

pub(super) fn add(call: &mut Call, mut rows: DeviceRows, add: AddDevices) -> Outcome {
    rows.extend(call, add.rows);
    let DeviceRows {
        count,
        names,
        newcomers,
        mut people,
        repairs,
        moved,
        corrected,
        states_known_zones,
        faults,
        ..
    } = rows;
    check::row_count(count)?;
    faults.into_result()?;
    if let Some(known) = corrected.first().filter(|_| add.corrects_nothing) {
        return Err(check::refused(format!(
            "device {known:?} exists with another zone or mission; `postern device import` corrects it"
        )));
    }
    if let Some(meant) = &add.meant_missions {
        new_missions::check_of_joiners(call.state(), &newcomers.devices, meant)?;
    }
    if add.corrects_nothing {
        people.forget_known();
    }
    let invite_expiry = invite_expiry(call, add.invite_valid_ms)?;
    let (new, corrected) = (&newcomers.devices, corrected.len());
    rules::check_sizes(call.state(), new.iter().map(|it| (&it.mission, Part::Outsider, Part::Member)))?;
    let summary = people.summary();
    let unchanged = count - new.len() - corrected - summary.people.said_to_have_left;
    let mut added =
        DevicesAdded { added: new.len(), corrected, unchanged, is_repeat: call.is_answered(), ..summary };
    new.iter().for_each(|device| check::push_listed(&mut added.names, || device.name.to_string()));
    let audit = match &[&new[..], &repairs].concat()[..] {
        [] => Vec::new(),
        [only] if add.corrects_nothing => {
            vec![
                call.line(Verb::DeviceAdd, only.name.to_string())
                    .with(Detail::Added(only.name.to_string()))
                    .into(),
            ]
        }
        [only] if corrected == 0 => vec![call.audit(Verb::DeviceImport, only.name.to_string())],
        all => vec![call.audit(
            Verb::DeviceImport,
            format!("{}: {}", check::count(all.len(), "device"), names::of_import(all)),
        )],
    };
    rezoning::plan(call, moved, add.dry_run, move |call, moved, members| {
        let (added, devices) =
            (DevicesAdded { members, ..added }, Vec::from_iter(moved.iter().map(|it| it.device)));
        if add.dry_run {
            return done(Response::DevicesAdded(added));
        }
        call.tell_plan(|| Response::DevicesAdded(added.clone()));
        let finish = move |call: &mut Call| {
            rezoning::await_effect(call, devices, states_known_zones, |call| {
                hand_out_invites(call, names, added)
            })
        };
        rezoning::log(call, moved, move |call| {
            people.log(call, (Verb::DeviceImport, invite_expiry), move |_| {
                newcomers.issue(repairs, invite_expiry, audit, finish)
            })
        })
    })
}

/// Once the devices' cards are saved, also those of an earlier attempt.
pub(super) fn hand_out_invites(call: &mut Call, names: Vec<Arc<str>>, added: DevicesAdded) -> Outcome {
    let state = call.state();
    // A person's card is in a partition of its own.
    let partitions: Vec<_> =
        if names.len() > LOOK_UPS_MAX || names.iter().any(|name| state.people.of(name).is_some()) {
            (0..state.directory.partitions()).collect()
        } else {
            names.iter().filter_map(|name| Some(holder(state, name)?.partition)).collect()
        };
    call.spread(
        partitions,
        added.added + added.corrected + added.renewed_invites + added.people.identified,
        |_| send_invites(names, added),
    )
}

pub(super) fn list_invites(call: &mut Call, mission: &str) -> Outcome {
    let (directory, devices) = (&call.state().directory, call.state().directory.devices());
    let mission =
        directory.missions().by_name(mission).ok_or_else(|| check::not_found("mission", mission))?;
    let members = devices.name_holders().filter(|it| directory.part(*it, mission) != Part::Outsider);
    let unjoined = members.map(|it| &devices[it]).filter(|device| device.keys.is_none());
    let unjoined = Vec::from_iter(unjoined.filter(|device| !device.restriction.is_revoked()));
    let has_none =
        |device: &&&Device| device.issue.by != call.operator || device.invite_expiry <= call.time().late;
    let left_out = unjoined.iter().filter(has_none);
    let left_out = LeftOut {
        count: left_out.clone().count(),
        names: left_out.take(LISTED_MAX).map(|device| device.name.to_string()).collect(),
    };
    let names = unjoined.iter().map(|device| device.name.clone()).collect();
    hand_out_invites(call, names, DevicesAdded { left_out: Some(left_out), ..Default::default() })
}

fn send_invites(names: Vec<Arc<str>>, mut added: DevicesAdded) -> Outcome {
    let mut names = names.into_iter();
    repeat(move |call| {
        if call.turn.net.backlog(call.link) > BACKLOG_MAX {
            return Ok(Step::Wait);
        }
        let (state, now) = (call.state(), call.time().late);
        let devices = names.by_ref().take(FRAME_ROWS_MAX / 2).filter_map(|name| holder(state, &name));
        let awaited = devices.filter(|device| {
            device.keys.is_none() && now < device.invite_expiry && !device.restriction.is_revoked()
        });
        let invites = awaited.filter_map(|device| invite(call, device)).collect();
        if names.len() == 0 {
            return done(Response::DevicesAdded(DevicesAdded { invites, ..std::mem::take(&mut added) }));
        }
        call.send(&Reply::Invites(invites));
        call.go_on();
        Ok(Step::Wait)
    })
}

pub(super) fn reinvite(call: &mut Call, name: &str, valid_ms: Option<u64>) -> Outcome {
    let index = check::device(call.state(), name)?;
    let unjoined = move |call: &Call| {
        let device = &call.state().directory.devices()[index];
        if device.keys.is_none() && !device.restriction.is_revoked() {
            return Ok(device.clone());
        }
        let fate = if device.restriction.is_revoked() { "is revoked" } else { "has joined" };
        Err(check::refused(format!(
            "device {:?} {fate}; `postern device replace` gives its name a new phone",
            device.name
        )))
    };
    let (old, mut expires_at) = (unjoined(call)?.invite_expiry, invite_expiry(call, valid_ms)?);
    if expires_at == old {
        expires_at = old + Duration::from_millis(1);
    }
    let changes = vec![
        Change::Reinvite { device: index, issue: call.issue(), expires_at },
        call.audit(Verb::DeviceInvite, call.state().directory.devices()[index].name.to_string()),
    ];
    let partition = call.state().directory.devices()[index].partition;
    let answer = move |call: &mut Call| {
        let overtaken = || check::refused("another operator has just invited this device");
        done(Response::Invite(invite(call, &unjoined(call)?).ok_or_else(overtaken)?))
    };
    call.log(changes, move |call| call.spread([partition], 1, answer))
}
