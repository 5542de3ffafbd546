//! What an operator does after a restore: what `status` asks for, and again what was never confirmed.

use postern_admin::{AddRelay, Attested, RelayInfo, RelayState, Request, Response, WriteOff};

use crate::clock::SECOND;
use crate::trace;
use crate::world::World;
use crate::world::hosts::{HostId, Role, ZONES};

pub(super) fn keep_watch(world: &mut World) {
    world.after(3 * SECOND, |world| {
        world.demand(Request::Status, |world, response| {
            let Response::Status(status) = response else { unreachable!("{response:?} answered a status") };
            let has_problem = |code| status.problems.iter().any(|problem| problem.code == code);
            if has_problem("custodians_unheard") {
                trace::count("restored authority waits for custodians");
            }
            if status.problems.iter().any(|problem| problem.message.ends_with("restore it once more")) {
                trace::count("restored once more, having believed a retired key");
                super::restore_once_more(world);
            } else if has_problem("signer_retired") && !super::is_rotating(world) {
                trace::count("restored to a retired signing key");
                super::rotate(world, &status, false);
            }
            for host in 0..world.hosts.len() {
                let Role::Relay(relay) = &world.hosts[host].role else { continue };
                let listed = status.relays.iter().find(|it| it.id.0[..] == relay.invite.subject);
                match listed {
                    Some(listed) if relay.retired && world.trouble.is_over() => write_off(world, listed),
                    _ if relay.retired => {}
                    Some(listed) if listed.state != RelayState::Invited => {}
                    _ => invite_again(world, host, status.placement_epoch),
                }
            }
            keep_watch(world);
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
    if world.open_requests().any(|it| matches!(it, Request::WriteOff(it) if it.relays[0] == relay.name)) {
        return;
    }
    let is_gone = matches!(relay.state, RelayState::Removed | RelayState::WrittenOff);
    let order = WriteOff { relays: vec![relay.name.clone()], preview: true, ..WriteOff::default() };
    world.ask(Request::WriteOff(order.clone()), move |world, answer| {
        let Ok(Response::WrittenOff(preview)) = answer else { return };
        let root_order = preview.needs_root.then(|| Attested::by_root(&preview.order, &world.roster.root));
        if !is_gone || preview.needs_root {
            world.ask(Request::WriteOff(WriteOff { root_order, preview: false, ..order }), |_, _| {});
        }
    });
}
