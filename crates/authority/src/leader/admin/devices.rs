//! Adding and inviting devices.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use postern_admin::limits::{FRAME_ROWS_MAX, INVITE_VALIDITY_DEFAULT, INVITE_VALIDITY_MAX, ROWS_MAX};
use postern_admin::{AddDevices, DeviceInvite, DeviceRow, DevicesAdded, Error, Reply, Response, name_key};
use postern_wire::{Time, pb};

use super::call::{BACKLOG_MAX, Call, Outcome, Step, done, repeat};
use super::check::{self, Faults};
use super::import::import;
use super::names;
use crate::state::{Change, Device, LOST_MISSION, NewDevice, Rows, State};

/// More names would hold a checkpoint up, and touch nearly every partition anyway.
const LOOK_UPS_MAX: usize = 50_000;

/// The rows of one request, checked as their frames come.
#[derive(Default)]
pub(super) struct DeviceRows {
    count: usize,
    /// Each name once, in the order of the rows.
    names: Vec<Arc<str>>,
    listed: BTreeMap<Arc<str>, NewDevice>,
    new: Vec<NewDevice>,
    corrections: Vec<NewDevice>,
    faults: Faults,
}

impl DeviceRows {
    pub(super) fn extend(&mut self, state: &State, rows: Vec<DeviceRow>) {
        self.count += rows.len();
        let zones = zones(state);
        for row in rows {
            if self.names.len() < ROWS_MAX
                && let Err(error) = self.take(state, &row, &zones)
            {
                self.faults.add(row.line, error);
            }
        }
    }

    fn take(&mut self, state: &State, row: &DeviceRow, zones: &BTreeSet<&str>) -> Result<(), Error> {
        check::name("device's name", &row.name)?;
        check::optional_name("mission", &row.mission)?;
        check::optional_name("zone", &row.zone)?;
        let zone = spelled_zone(&row.zone, zones)?;
        let other_mission =
            |mission: &str| format!("device {:?} is in mission {mission:?} already", row.name);
        let is_its_mission = |mission: &str| name_key(mission) == name_key(&row.mission);
        match self.listed.get(&*name_key(&row.name)) {
            Some(first) if !is_its_mission(&first.mission) => {
                return Err(check::bad_input(other_mission(&first.mission)));
            }
            Some(first) if *first.zone != *zone => {
                return Err(check::bad_input(format!("device {:?} is listed with two zones", row.name)));
            }
            Some(_) => return Ok(()),
            None => {}
        }
        let new = NewDevice { name: (*row.name).into(), mission: (*row.mission).into(), zone: zone.into() };
        self.listed.insert(name_key(&new.name).into(), new.clone());
        self.names.push(new.name.clone());
        match holder(state, &row.name) {
            Some(known) if is_its_mission(&known.mission) && (zone.is_empty() || *known.zone == *zone) => {}
            Some(known) if !is_its_mission(&known.mission) && !known.has_lost_mission() => {
                return Err(check::refused(other_mission(&known.mission)));
            }
            Some(_) => self.corrections.push(new),
            None if is_its_mission(LOST_MISSION) => {
                return Err(check::bad_input(format!(
                    "the mission {LOST_MISSION:?} is kept for devices whose own a restore has lost"
                )));
            }
            None => self.new.push(new),
        }
        Ok(())
    }
}

/// Those of the relays. Until there are relays in three, those of the authority's nodes too.
fn zones(state: &State) -> BTreeSet<&str> {
    let relays = state.roster.relays.values().filter(|relay| !relay.is_gone()).map(|relay| &*relay.zone);
    let mut zones: BTreeSet<_> = relays.chain(state.roster.custodians(0).map(|card| &*card.zone)).collect();
    if zones.len() < state.roster.authorities.len() {
        zones.extend(state.roster.authorities.iter().map(|node| &*node.zone));
    }
    zones
}

/// A device finds its nearest relay by this exact text.
fn spelled_zone<'a>(given: &'a str, zones: &BTreeSet<&'a str>) -> Result<&'a str, Error> {
    if given.is_empty() || zones.contains(given) {
        return Ok(given);
    }
    zones.iter().copied().find(|zone| name_key(zone) == name_key(given)).ok_or_else(|| {
        let known = zones.iter().copied().collect::<Vec<_>>().join(", ");
        check::bad_input(format!("there is no zone named {given:?}; this network has {known}"))
    })
}

fn holder<'a>(state: &'a State, name: &str) -> Option<&'a Device> {
    state.directory.device_by_name(name).map(|index| &state.directory.devices()[index])
}

pub(super) fn invite_expiry(call: &Call, valid_ms: Option<u64>) -> Result<Time, Error> {
    let valid = valid_ms.map(|millis| check::validity(millis, INVITE_VALIDITY_MAX)).transpose()?;
    Ok(call.validity_start() + valid.unwrap_or(INVITE_VALIDITY_DEFAULT))
}

pub(super) fn invite(state: &State, device: &Device) -> DeviceInvite {
    let relays = state.roster.custodians(device.partition).map(|relay| &relay.address);
    let invite = pb::Invite {
        names_key: state.keys.names.as_bytes().to_vec().into(),
        addresses: relays.chain(state.roster.authorities.iter().map(|node| &node.address)).cloned().collect(),
        ..state.keys.invite(device.id.0, device.invite_expiry)
    };
    DeviceInvite {
        name: device.name.to_string(),
        id: device.id,
        invite: invite.to_text(),
        expires_at: device.invite_expiry,
    }
}

pub(super) fn add(call: &mut Call, mut rows: DeviceRows, add: AddDevices) -> Outcome {
    rows.extend(call.state(), add.rows);
    let DeviceRows { count, names, mut new, corrections, faults, .. } = rows;
    check::row_count(count)?;
    faults.into_result()?;
    if let Some(known) = corrections.first().filter(|_| add.corrects_nothing) {
        return Err(check::refused(format!(
            "device {:?} exists with another zone or mission; `postern device import` corrects it",
            known.name
        )));
    }
    let invite_expiry = invite_expiry(call, add.invite_valid_ms)?;
    let (corrected, unchanged) = (corrections.len(), count - new.len() - corrections.len());
    let mut added = DevicesAdded { added: new.len(), corrected, unchanged, ..Default::default() };
    new.iter().for_each(|device| check::push_listed(&mut added.names, || device.name.to_string()));
    new.extend(corrections);
    let audit = match &new[..] {
        _ if add.dry_run => return done(Response::DevicesAdded(added)),
        [] => Vec::new(),
        [only] if corrected == 0 => vec![call.audit("device add", only.name.to_string())],
        all => vec![call.audit(
            "device import",
            format!("{}: {}", check::count(all.len(), "device"), names::of_import(all)),
        )],
    };
    import(
        call,
        new,
        move |rows| Rows::Devices { invite_expiry, rows },
        audit,
        |call| hand_out_invites(call, names, added),
    )
}

/// Once the devices' cards are saved, also those of an earlier attempt.
pub(super) fn hand_out_invites(call: &mut Call, names: Vec<Arc<str>>, added: DevicesAdded) -> Outcome {
    let state = call.state();
    let partitions: Vec<_> = if names.len() > LOOK_UPS_MAX {
        (0..state.directory.partitions()).collect()
    } else {
        names.iter().filter_map(|name| Some(holder(state, name)?.partition)).collect()
    };
    call.spread(partitions, added.added + added.corrected, |_| send_invites(names, added))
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
            let is_open =
                device.keys.is_none() && now < device.invite_expiry && !device.restriction.is_revoked();
            is_open && device.issue.by == call.operator
        });
        let invites = awaited.map(|device| invite(state, device)).collect();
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
        call.audit("device invite", name.to_owned()),
    ];
    let partition = call.state().directory.devices()[index].partition;
    let answer = move |call: &mut Call| done(Response::Invite(invite(call.state(), &unjoined(call)?)));
    call.log(changes, move |call| call.spread([partition], 1, answer))
}
