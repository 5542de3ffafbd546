//! What an operator does after a restore or a blackout: what `status` asks for, and again what was never confirmed.

use postern_admin::{AddRelay, Attested, RelayInfo, RelayState, Request, Response, WriteOff};

use crate::clock::SECOND;
use crate::trace;
use crate::world::World;
use crate::world::hosts::{HostId, Role, ZONES};

pub(super) fn keep_watch(world: &mut World) {
    world.after(3 * SECOND, |world| {
        world.demand(Request::Status, |world, response| {
            let Response::Status(status) = response else { unreachable!("{response:?} answered a status") };
            let closed = status.problems.iter().find(|problem| problem.code == "restoring");
            closed.iter().for_each(|problem| tracing::info!("CLOSED {problem:?}"));
            let is_advised = |command| {
                closed.is_some_and(|it| it.mend.as_ref().is_some_and(|mend| mend.contains(command)))
            };
            if is_advised("authority restore") {
                trace::count("restored once more, having believed a retired key");
                super::restore_once_more(world);
            } else if is_advised("rotate-key") && !is_rotating(world) {
                trace::count("restored authority was given a new key");
                super::rotate(world, status.signer + 1, false);
            } else if is_advised("resume") && !world.trouble.is_resuming {
                resume(world, status.signer);
            }
            for host in 0..world.hosts.len() {
                let Role::Relay(relay) = &world.hosts[host].role else { continue };
                let listed = status.relays.iter().find(|it| it.id.0[..] == relay.invite.subject);
                if relay.retired && world.trouble.is_over() {
                    // An invite that crossed a restore has given the host a second id under its name.
                    let name = world.name(host);
                    let is_its =
                        |it: &&RelayInfo| it.name == name || listed.is_some_and(|own| own.id == it.id);
                    status.relays.iter().filter(is_its).for_each(|it| write_off(world, it));
                    continue;
                }
                match listed {
                    _ if relay.retired => {}
                    Some(listed) if listed.state != RelayState::Invited => {}
                    _ => invite_again(world, host, status.placement_epoch),
                }
            }
            keep_watch(world);
        });
    });
}

/// Writes off the relays that a blackout waits for in vain.
pub(crate) fn watch_openings(world: &mut World) {
    world.after(5 * SECOND, |world| {
        world.ask_as_root(Request::Status, |world, answer| {
            let Ok(Response::Status(status)) = answer else { unreachable!("{answer:?} answered a status") };
            let has = |code| status.problems.iter().any(|problem| problem.code == code);
            if has("blackout") {
                trace::count("a blackout waits for a relay");
                for host in 0..world.hosts.len() {
                    let Role::Relay(relay) = &world.hosts[host].role else { continue };
                    let listed = status.relays.iter().find(|it| it.id.0[..] == relay.invite.subject);
                    listed.filter(|_| relay.retired).into_iter().for_each(|it| write_off(world, it));
                }
            }
            watch_openings(world);
        });
    });
}

fn is_rotating(world: &mut World) -> bool {
    world.open_requests().any(|it| matches!(it, Request::RotateSigner { retire_older: false, .. }))
}

/// As the command does it. The operator says yes only to what loses no invite, and otherwise waits.
fn resume(world: &mut World, newest_key: u32) {
    world.trouble.is_resuming = true;
    world.ask_as_root(Request::ResumeAuthority { agreed: None }, move |world, answer| {
        let Ok(Response::Resumption(stands)) = answer else { return world.trouble.is_resuming = false };
        let is_harmless = super::may_void_invites(world);
        let is_needed = stands.is_resumed || !stands.unvouched.is_empty();
        if !stands.is_closed || !(is_needed || is_harmless && world.dice.percent(60)) {
            return world.trouble.is_resuming = false;
        }
        world.ask_as_root(Request::ResumeAuthority { agreed: Some(stands) }, move |world, answer| {
            if !matches!(answer, Ok(Response::Resumption(it)) if it.is_resumed && it.unvouched.is_empty()) {
                return world.trouble.is_resuming = false;
            }
            trace::count("restored authority resumed without a relay");
            super::retire_all(world, newest_key, |world| world.trouble.is_resuming = false);
        });
    });
}

/// An invite is lost with the signing key that it was made under.
fn invite_again(world: &mut World, host: HostId, epoch: u64) {
    // A relay that has a later placement needs no invite, as it will introduce itself.
    let is_idle =
        world.relay_report(host).is_some_and(|it| it.partitions.is_empty() && it.placement_epoch <= epoch);
    if !is_idle || world.open_requests().any(|it| matches!(it, Request::AddRelays(_))) {
        return;
    }
    let (name, zone) = (world.name(host), ZONES[world.hosts[host].zone].into());
    let row = AddRelay { name, zone, address: world.net.stations[host].address.clone() };
    world.ask(Request::AddRelays(vec![row]), move |world, answer| {
        if let Ok(Response::RelayInvites(invites)) = answer {
            world.reinvite_relay(host, &invites[0].invite);
        }
    });
}

fn write_off(world: &mut World, relay: &RelayInfo) {
    let name = format!("{}@{:?}", relay.name, relay.id);
    if world.open_requests().any(|it| matches!(it, Request::WriteOff(it) if it.relays[0] == name)) {
        return;
    }
    let is_gone = matches!(relay.state, RelayState::Removed | RelayState::WrittenOff);
    let order = WriteOff { relays: vec![name], preview: true, ..WriteOff::default() };
    world.ask(Request::WriteOff(order.clone()), move |world, answer| {
        let Ok(Response::WrittenOff(preview)) = answer else { return };
        let root_order = preview.needs_root.then(|| Attested::by_root(&preview.order, &world.roster.root));
        if !is_gone || preview.needs_root {
            world.ask(Request::WriteOff(WriteOff { root_order, preview: false, ..order }), |_, _| {});
        }
    });
}
