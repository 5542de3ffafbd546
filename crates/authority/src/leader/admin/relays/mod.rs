//! Adding relays, and taking them out of service.

pub(super) mod disks;
pub(super) mod write_off;

use std::collections::BTreeSet;
use std::time::Duration;

use postern_admin::limits::INVITE_VALIDITY_DEFAULT;
use postern_admin::{AddRelay, Error, ErrorKind, RelayChange, RelayInvite, RelayState, Response};
use postern_names::{Looks, is_same_name, name_key};
use postern_wire::limits::LEASE_WAIT_OUT;
use postern_wire::pb::MeasureKind;
use postern_wire::{RelayId, pb};

use super::restrict::revocations;
use super::session::call::{Call, Outcome, done, when};
use super::session::check;
use super::status;
use crate::leader::diagnosis::survey::survey;
use crate::leader::wording::argument;
use crate::state::{Change, Duty, Relay, State, Verb, measure};

const ZONES: usize = 3;
const RELAYS_MAX: usize = 10_000;
const ADDRESS_BYTES_MAX: usize = 260;
const MAINTENANCE_MAX: Duration = Duration::from_secs(7 * 24 * 3600);

pub(super) fn find(state: &State, name: &str) -> Result<RelayId, Error> {
    state.roster.find(name).ok_or_else(|| check::not_found("relay", name))
}

fn check_address(address: &str) -> Result<(), Error> {
    let is_valid = address.rsplit_once(':').is_some_and(|(host, port)| {
        !host.is_empty()
            && host.chars().all(|letter| letter.is_ascii_graphic())
            && port.parse::<u16>().is_ok_and(|port| port != 0)
    });
    if is_valid && address.len() <= ADDRESS_BYTES_MAX {
        Ok(())
    } else {
        Err(check::bad_input("a relay's address must be HOST:PORT"))
    }
}

pub(super) fn add(call: &mut Call, relays: Vec<AddRelay>) -> Outcome {
    let (roster, now) = (&call.state().roster, call.time().late);
    let is_listed =
        |relay: &Relay| relay.key.is_none() && relays.iter().any(|new| is_same_name(&new.name, &relay.name));
    if roster.relays.values().filter(|relay| !relay.is_gone()).count() + relays.len() > RELAYS_MAX {
        return Err(check::bad_input(format!("a network is limited to {RELAYS_MAX} relays")));
    }
    let others = || roster.relays.values().filter(|relay| !relay.is_gone() && !is_listed(relay));
    let placed = roster.custodians(0).map(|card| &card.zone);
    let mut zones: BTreeSet<_> = others().map(|relay| &relay.zone).chain(placed).collect();
    let mut names: BTreeSet<_> = others().map(|relay| name_key(&relay.name)).collect();
    let mut looks = Looks::default();
    others().for_each(|relay| looks.insert(&relay.name.as_str().into()));
    let mut addresses: BTreeSet<_> = others().map(|relay| &relay.address).collect();
    let mut changes = Vec::new();
    for AddRelay { name, zone, address } in &relays {
        check::name("relay's name", name)?;
        check::name("zone", zone)?;
        check_address(address)?;
        check::new_name("relay's name", name, looks.alike(name))?;
        looks.insert(&name.as_str().into());
        if !names.insert(name_key(name)) {
            return Err(check::refused(format!("there is a relay named {name:?} already")));
        } else if !addresses.insert(address) {
            return Err(check::refused(format!("another relay has the address {address}")));
        } else if !zones.contains(zone)
            && let Some(known) = zones.iter().find(|known| is_same_name(known, zone))
        {
            return Err(check::refused(format!("the zone {zone:?} is spelled {known:?} here")));
        } else if !zones.contains(zone) && zones.len() >= ZONES {
            return Err(check::refused(format!("a network has three zones, and these are {zones:?}")));
        }
        zones.insert(zone);
        let invited = roster.by_name(name).filter(|id| !roster.relays[id].is_gone());
        let open_expiry = invited.map(|id| roster.relays[&id].invite_expiry).filter(|expiry| now < *expiry);
        let id = invited.unwrap_or_else(|| RelayId(call.turn.entropy.bytes()));
        let (name, zone, address) = (name.clone(), zone.clone(), address.clone());
        changes.push(call.audit(Verb::RelayAdd, name.clone()));
        let invite_expiry = open_expiry.unwrap_or(call.validity_start() + INVITE_VALIDITY_DEFAULT);
        changes.push(Change::InviteRelay(
            id,
            Relay { name, zone, address, key: None, invite_expiry, duty: Duty::Active, revoked: None },
        ));
    }
    call.log(changes, move |call| {
        let invites = relays.iter().map(|added| invite(call.state(), added)).collect::<Option<_>>();
        let invites =
            invites.ok_or_else(|| check::refused("another request has just taken one of the names"))?;
        done(Response::RelayInvites(invites))
    })
}

/// By name, since an earlier attempt at the same request may have got through the log first.
fn invite(state: &State, added: &AddRelay) -> Option<RelayInvite> {
    let id = state.roster.by_name(&added.name)?;
    let is_as_added =
        |relay: &&Relay| !relay.is_gone() && (&relay.zone, &relay.address) == (&added.zone, &added.address);
    let relay = state.roster.relays.get(&id).filter(is_as_added)?;
    let nodes = state.roster.known_nodes();
    let invite = pb::Invite {
        authorities: state.roster.authorities.iter().map(Into::into).collect(),
        own_address: relay.address.clone(),
        nodes: nodes.as_ref().map(|it| it.digest.to_bytes()).unwrap_or_default(),
        signer: nodes.map_or(0, |it| it.signer),
        ..state.keys.invite(id.0, relay.invite_expiry)
    };
    Some(RelayInvite {
        name: relay.name.clone(),
        id,
        invite: invite.to_text(),
        expires_at: relay.invite_expiry,
    })
}

pub(super) fn change(call: &mut Call, name: &str, change: RelayChange) -> Outcome {
    let (roster, id) = (&call.state().roster, find(call.state(), name)?);
    let relay = &roster.relays[&id];
    let share = survey(call.state(), call.reign, call.turn.now).share(id);
    let (action, duty) = match change {
        RelayChange::Remove if relay.is_gone() && share.partitions + share.former == 0 => {
            (Verb::RelayRemove, Duty::Removed)
        }
        _ if relay.is_gone() => {
            return Err(check::refused(format!("relay {name:?} is out of service for good")));
        }
        RelayChange::Address(address) => return set_address(call, id, address),
        RelayChange::Activate => (Verb::RelayActivate, Duty::Active),
        RelayChange::Maintenance { for_ms } => (
            Verb::RelayMaintenance,
            Duty::Maintenance { until: call.validity_start() + check::validity(for_ms, MAINTENANCE_MAX)? },
        ),
        RelayChange::Drain => {
            let can_receive =
                |other: &Relay| other.zone == relay.zone && !other.is_gone() && other.duty != Duty::Draining;
            if share.partitions > 0
                && !roster.relays.iter().any(|(other, known)| *other != id && can_receive(known))
            {
                return Err(check::refused(format!(
                    "zone {:?} has no other relay to take over; add one first",
                    relay.zone
                )));
            }
            (Verb::RelayDrain, Duty::Draining)
        }
        RelayChange::Remove => {
            let holds_bundles = call
                .reign
                .relays()
                .tracker
                .recent_report(id, call.turn.now)
                .is_some_and(|report| report.bundles > 0);
            if share.partitions + share.former > 0 || holds_bundles {
                let name = argument(name);
                return Err(check::refused(format!(
                    "the relay's copies are still needed: `postern relay drain {name}` moves them, and `postern relay write-off {name}` gives them up"
                )));
            }
            (Verb::RelayRemove, Duty::Removed)
        }
    };
    let changes = vec![Change::SetDuty(id, duty), call.audit(action, name.to_owned())];
    call.log(changes, move |call| await_change(call, id))
}

fn set_address(call: &mut Call, id: RelayId, address: String) -> Outcome {
    check_address(&address)?;
    let roster = &call.state().roster;
    let is_taken =
        |(other, relay): (&RelayId, &Relay)| *other != id && !relay.is_gone() && relay.address == address;
    if roster.relays.iter().any(is_taken) {
        return Err(check::refused(format!("another relay has the address {address}")));
    }
    let audit = call.audit(Verb::RelaySetAddress, format!("{} to {address}", roster.name(id)));
    call.log(vec![Change::SetAddress(id, address), audit], move |call| await_change(call, id))
}

/// A removed relay must keep running until the witnesses have changed, or it may cost them their majority.
fn await_change(call: &mut Call, id: RelayId) -> Outcome {
    let is_needed = move |call: &Call| {
        let roster = &call.state().roster;
        roster.relays[&id].duty == Duty::Removed && roster.is_witness(id)
    };
    let deadline = call.turn.now + 2 * LEASE_WAIT_OUT;
    when(
        move |call| !is_needed(call) || call.has_reached(deadline),
        move |call| {
            let info = status::relay(call, id);
            if info.state == RelayState::Removed && is_needed(call) {
                return Err(Error::new(
                    ErrorKind::Unavailable,
                    "the relay is still needed as a witness; leave it running and ask again",
                ));
            }
            done(Response::Relay(info))
        },
    )
}

pub(super) fn revoke(call: &mut Call, name: &str, reason: String) -> Outcome {
    check::reason(&reason)?;
    let id = find(call.state(), name)?;
    if let Some(number) = call.state().roster.relays[&id].revoked {
        return done(Response::Revocation(revocations::describe(call, number)?));
    }
    revocations::issue(
        call,
        measure(MeasureKind::RevokeRelay, [id.0].into_iter()),
        Verb::RelayRevoke,
        name,
        reason,
    )
}
