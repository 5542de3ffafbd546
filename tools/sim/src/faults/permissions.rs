use postern_admin::Action;
use postern_device::Mode;

use super::{fault_span, links, processes, strike_after};
use crate::clock::{MS, Micros, SECOND};
use crate::world::World;
use crate::world::hosts::{AUTHORITIES, HostId};
use crate::world::orders::{Edge, LONG, Subject};

pub(super) fn revoke(world: &mut World) -> bool {
    let Some(subject) = any_subject(world) else { return false };
    world.restrict(Action::Revoke, subject, move |world| follow_up(world, subject));
    true
}

/// An edge is often granted again, and a sender's quarantine released up to some time.
fn follow_up(world: &mut World, subject: Subject) {
    let delay = if world.dice.percent(70) { fault_span(world) } else { return };
    strike_after(world, delay, move |world| match subject {
        Subject::Edge(edge) if world.roster.is_free(subject) => world.grant(edge, LONG),
        Subject::Edge(_) => {}
        Subject::Device(device) => {
            let before = world.dice.within(0..world.now());
            world.release_quarantine(device, before);
        }
    });
}

pub(super) fn grant(world: &mut World) -> bool {
    let Some(edge) = world.dice.pick(&world.roster.free_edges()) else { return false };
    let span = world.grant_span();
    world.grant(edge, span);
    true
}

pub(super) fn suspend(world: &mut World) -> bool {
    let Some(subject) = any_subject(world) else { return false };
    world.restrict(Action::Suspend, subject, move |world| undo_later(world, Action::Suspend, subject));
    true
}

pub(super) fn undo_later(world: &mut World, action: Action, subject: Subject) {
    if action == Action::Revoke {
        return follow_up(world, subject);
    }
    let span = fault_span(world);
    strike_after(world, span, move |world| {
        if world.roster.is_free(subject) {
            world.restrict(Action::Resume, subject, |_| {});
        }
    });
}

/// The fence's worst case. A recipient stops reading with bundles in a relay's kernel, relays are
/// frozen or kept from the news, and the recipient reads on as soon as its revocation is committed.
pub(super) fn revoke_with_bytes_queued(world: &mut World) -> bool {
    let Some((index, edge)) = queue_bytes(world, LONG) else { return false };
    let delay = SECOND + world.dice.spread(100 * MS..2 * SECOND);
    strike_after(world, delay, move |world| {
        let whole_device = world.dice.percent(30) && revocable_phones(world).contains(&edge.to);
        let subject = if whole_device { Subject::Device(edge.to) } else { Subject::Edge(index) };
        if !is_restrictable(world, subject) {
            return;
        }
        let relays = near_relays(world, edge.to);
        let span = world.dice.within(8 * SECOND..25 * SECOND);
        match world.dice.within(0..5) {
            0 => relays.into_iter().for_each(|relay| processes::pause_for(world, relay, span)),
            1 => links::cut_from_authority(world, &relays, span),
            2 => {
                let extra = world.dice.within(SECOND..7 * SECOND);
                links::slow(world, links::both_ways(&relays, &AUTHORITIES), extra, span);
            }
            3 => relays.into_iter().for_each(|relay| processes::stop_cleanly(world, relay)),
            _ => {}
        }
        world.restrict(Action::Revoke, subject, move |world| {
            world.resume(edge.to);
            follow_up(world, subject);
        });
    });
    true
}

/// The same for bundles that expire in the kernel's queue, with the relay frozen or running.
pub(super) fn expire_with_bytes_queued(world: &mut World) -> bool {
    let validity = world.dice.within(2 * SECOND..8 * SECOND);
    let Some((_, edge)) = queue_bytes(world, validity) else { return false };
    if world.dice.percent(50) {
        let delay = SECOND + world.dice.within(0..validity);
        strike_after(world, delay, move |world| {
            near_relays(world, edge.to)
                .into_iter()
                .for_each(|relay| processes::pause_for(world, relay, validity));
        });
    }
    let delay = SECOND + validity - 300 * MS + world.dice.spread(MS..SECOND);
    strike_after(world, delay, move |world| world.resume(edge.to));
    true
}

/// A second from now, an edge's recipient stops reading and its sender sends more than fits its window.
fn queue_bytes(world: &mut World, validity: Micros) -> Option<(usize, Edge)> {
    let index = world.dice.pick(&world.roster.free_edges())?;
    let edge = Some(world.roster.edges[index]).filter(|edge| edge.until > 0)?;
    world.set_mode(edge.to, Mode::Collect);
    world.net.stations[edge.to].receive_window = 300;
    strike_after(world, SECOND, move |world| {
        processes::pause_for(world, edge.to, 40 * SECOND);
        (0..4).for_each(|_| world.send(edge.from, &[edge.to], validity));
    });
    Some((index, edge))
}

pub(super) fn near_relays(world: &World, phone: HostId) -> Vec<HostId> {
    world.relays().into_iter().filter(|&relay| world.hosts[relay].zone == world.hosts[phone].zone).collect()
}

/// Two phones are always left in good standing.
pub(super) fn revocable_phones(world: &World) -> Vec<HostId> {
    let good: Vec<_> = world.phones().into_iter().filter(|&host| !world.roster.is_revoked(host)).collect();
    if good.len() > 2 { good } else { Vec::new() }
}

pub(super) fn any_subject(world: &mut World) -> Option<Subject> {
    let subjects: Vec<_> = match world.dice.percent(40) {
        true => revocable_phones(world).into_iter().map(Subject::Device).collect(),
        false => (0..world.roster.edges.len()).map(Subject::Edge).collect(),
    };
    world.dice.pick(&subjects).filter(|&subject| is_restrictable(world, subject))
}

pub(super) fn is_restrictable(world: &World, subject: Subject) -> bool {
    let roster = &world.roster;
    let granted = !matches!(subject, Subject::Edge(edge) if roster.edges[edge].until == 0);
    granted
        && roster.is_free(subject)
        && !roster.revoked.contains(&subject)
        && !roster.suspended.contains(&subject)
}
