mod aftermath;

pub(crate) use aftermath::watch_openings;
use postern_admin::{Action, Request, Response, SkippedSigner};
use postern_device::Mode;
use postern_history::Event;
use postern_wire::{Entropy, Hash, SigningKey};

use super::{
    any_relay, disks, fault_span, links, permissions, processes, strike_after, undo_after, undo_later,
};
use crate::clock::{MS, SECOND, unix};
use crate::trace;
use crate::world::World;
use crate::world::hosts::AUTHORITIES;
use crate::world::orders::{LONG, Subject};

pub(super) fn elect(world: &mut World) -> bool {
    world.elect();
    true
}

/// The leader is left alone with one relay.
pub(super) fn depose(world: &mut World) -> bool {
    let Some(leader) = world.consensus.leader else { return false };
    let (relay, span) = (any_relay(world), fault_span(world));
    let others: Vec<_> = AUTHORITIES.into_iter().filter(|&node| node != leader).collect();
    links::cut_detours(world, relay, span);
    links::cut(world, links::both_ways(&[leader, relay], &others), span);
    true
}

pub(super) fn snapshot(world: &mut World) -> bool {
    let host = world.dice.one_of(AUTHORITIES);
    world.snapshot_authority(host);
    if world.dice.percent(50) {
        world.kill(host);
        undo_later(world, move |world| world.start(host));
    }
    true
}

pub(super) fn restore(world: &mut World) -> bool {
    if world.dice.percent(30) && restore_behind_grant(world) {
        return true;
    }
    let length = world.consensus.len() as u64;
    let entries = match world.dice.within(0..10) {
        0 => 0,
        1..4 => length.saturating_sub(world.dice.spread(1..40)),
        _ => world.dice.within(0..length + 1),
    };
    restore_to(world, entries as usize);
    true
}

/// The witnesses' worst case. An edge with bundles waiting is revoked while a zone does not hear of it,
/// or while disks cannot save it. Straight after the commit the authority forgets it, and the relays
/// that know lose power, or cannot say so, or are down but for one that is rolled back too.
pub(super) fn restore_behind_revocation(world: &mut World) -> bool {
    let Some(index) = world.dice.pick(&world.roster.free_edges()) else { return false };
    let (edge, subject) = (world.roster.edges[index], Subject::Edge(index));
    if !permissions::is_restrictable(world, subject) {
        return false;
    }

    world.set_mode(edge.to, Mode::Offline);
    world.send(edge.from, &[edge.to], LONG);
    strike_after(world, SECOND, move |world| {
        if !permissions::is_restrictable(world, subject) {
            return;
        }
        let (entries, near) = (world.consensus.len(), permissions::near_relays(world, edge.to));
        let far: Vec<_> = world.relays().into_iter().filter(|relay| !near.contains(relay)).collect();
        let disks_stick = world.dice.percent(40);
        let rolled_back = world.dice.pick(&far).filter(|_| !disks_stick && world.dice.percent(40));
        let old_disk = rolled_back.map(|relay| (relay, world.relay(relay).disk.snapshot()));
        if disks_stick {
            world.relays().into_iter().for_each(|relay| disks::stick_for(world, relay, 3 * SECOND));
        } else if old_disk.is_some() {
            links::isolate(world, &near, 12 * SECOND);
        } else {
            links::cut_from_authority(world, &near, 12 * SECOND);
        }
        world.restrict(Action::Revoke, subject, move |world| {
            if world.trouble.is_over() {
                return;
            }
            restore_to(world, entries.min(world.consensus.len()));
            trace::count("authority restored to just before a committed revocation");
            if disks_stick {
                world.relays().into_iter().for_each(|relay| processes::cut_power(world, relay));
            } else if let Some((saver, old)) = old_disk {
                for relay in far.into_iter().filter(|relay| *relay != saver) {
                    world.kill(relay);
                    undo_after(world, 35 * SECOND, move |world| world.start(relay));
                }
                disks::roll_back_with_host(world, saver, &old);
            } else {
                links::cut_from_authority(world, &far, 20 * SECOND);
            }
            world.set_mode(edge.to, Mode::Collect);
        });
    });
    true
}

/// The same for a grant, which only its custodians hold. The authority forgets it as soon as it is
/// confirmed, or while it is still pending, and then hears first the zone that has missed it.
fn restore_behind_grant(world: &mut World) -> bool {
    let Some(index) = world.dice.pick(&world.roster.free_edges()) else { return false };
    let (edge, entries) = (world.roster.edges[index], world.consensus.len());
    let near = permissions::near_relays(world, edge.to);
    let far: Vec<_> = world.relays().into_iter().filter(|relay| !near.contains(relay)).collect();
    let disks_stick = world.dice.percent(40);
    if disks_stick {
        world.relays().into_iter().for_each(|relay| disks::stick_for(world, relay, 3 * SECOND));
    } else {
        links::cut_from_authority(world, &near, 2 * SECOND);
    }
    world.grant(index, LONG);
    let delay = world.dice.within(0..3 * SECOND);
    strike_after(world, delay, move |world| {
        world.send(edge.from, &[edge.to], LONG);
        restore_to(world, entries.min(world.consensus.len()));
        trace::count("authority restored to just before a grant");
        if disks_stick {
            world.relays().into_iter().for_each(|relay| processes::cut_power(world, relay));
        } else {
            let unheard: Vec<_> = far.into_iter().filter(|_| world.dice.percent(60)).collect();
            links::cut_from_authority(world, &unheard, 25 * SECOND);
        }
    });
    true
}

/// Any order may be at any stage.
fn restore_to(world: &mut World, entries: usize) {
    world.consensus.noted_retirement = 0;
    roll_back(world, entries);
}

/// As an operator does it: with an empty log, and into folders that keep their note of the retirement.
fn restore_once_more(world: &mut World) {
    world.consensus.noted_retirement = world.oldest_signer().max(world.consensus.noted_retirement);
    roll_back(world, 0);
}

fn roll_back(world: &mut World, entries: usize) {
    tracing::info!("RESTORE the authority to {entries} of {} entries", world.consensus.len());
    trace::count("whole authority restored, and did go back");
    if entries == 0 {
        trace::count("whole authority wiped");
    }
    if world.open_requests().any(|it| matches!(it, Request::AddGrants(_))) {
        trace::count("authority restored while a grant was pending");
    }
    if !have_all_joined(world) {
        trace::count("authority restored while an invite was open");
    }
    AUTHORITIES.into_iter().for_each(|host| world.kill(host));
    world.consensus.roll_back(entries);
    world.note_undone_joinings();
    for host in AUTHORITIES {
        let span = world.dice.spread(100 * MS..15 * SECOND);
        undo_after(world, span, move |world| world.start(host));
    }
    let (at, action, target) = (unix(world.now()), "restore".into(), "authority".into());
    world.observer.record(Event::Fault { at, t: 0.0, action, target, ms: None, cpu: None, to: None });
    if !std::mem::replace(&mut world.trouble.has_restored_authority, true) {
        aftermath::keep_watch(world);
    }
}

fn have_all_joined(world: &mut World) -> bool {
    world.phones().into_iter().all(|host| world.phone(host).is_some_and(|phone| phone.joined))
}

pub(super) fn rotate_signer(world: &mut World) -> bool {
    if is_rotating(world) || world.open_requests().any(|it| matches!(it, Request::Status)) {
        return false;
    }
    world.demand(Request::Status, |world, response| {
        let Response::Status(status) = response else { unreachable!("{response:?} answered a status") };
        let retire_older = world.dice.percent(60) && may_void_invites(world);
        rotate(world, status.signer + 1, retire_older);
    });
    true
}

/// A retirement is under way, or done, when some relays stop hearing of it. The authority goes back to a moment
/// before it or within it, hears only the others at first, and may go back again.
pub(super) fn restore_around_retirement(world: &mut World) -> bool {
    if is_rotating(world) || !may_void_invites(world) {
        return false;
    }
    let before = world.consensus.len();
    world.demand(Request::Status, move |world, response| {
        let Response::Status(status) = response else { unreachable!("{response:?} answered a status") };
        if is_rotating(world) || !may_void_invites(world) {
            return;
        }
        rotate(world, status.signer + 1, true);
        let (told, delay) = (any_relay(world), world.dice.spread(MS..3 * SECOND));
        strike_after(world, delay, move |world| {
            let others: Vec<_> = world.relays().into_iter().filter(|relay| *relay != told).collect();
            let span = world.dice.spread(10 * MS..2 * SECOND);
            links::cut_from_authority(world, &others, span);
            let again = world.dice.percent(50).then(|| span + world.dice.spread(SECOND..25 * SECOND));
            for delay in [span].into_iter().chain(again) {
                strike_after(world, delay, move |world| {
                    let length = world.consensus.len();
                    let entries = world.dice.within(before.min(length) as u64..length as u64 + 1) as usize;
                    let entries = if world.dice.percent(40) { before.min(length) } else { entries };
                    restore_to(world, entries);
                    if delay == span {
                        let away = fault_span(world);
                        links::cut_from_authority(world, &[told], away);
                    }
                });
            }
        });
    });
    true
}

/// Retiring a key voids the invites that are open.
fn may_void_invites(world: &mut World) -> bool {
    have_all_joined(world)
        && world.relays().iter().all(|relay| world.observer.followed.contains_key(relay))
        && !world.open_requests().any(|it| matches!(it, Request::AddRelays(_)))
}

fn is_rotating(world: &mut World) -> bool {
    world.trouble.is_resuming || world.open_requests().any(|it| matches!(it, Request::RotateSigner { .. }))
}

fn rotate(world: &mut World, epoch: u32, retire_older: bool) {
    let (key, nodes) = certify(world, epoch);
    world.ask(Request::rotate_signer(&world.roster.root, epoch, &key, retire_older, nodes), |_, _| {});
}

/// As the commands do it: one key retires all that the authority or the `.epoch` file knows of, and a second follows.
/// `then` runs once the first is answered.
fn retire_all(world: &mut World, newest_key: u32, then: impl FnOnce(&mut World) + 'static) {
    let (epoch, mut entropy) = (
        newest_key.max(world.roster.certified) + 1,
        Entropy::from_seed(u64::from_le_bytes(world.dice.bytes())),
    );
    let skipped =
        (newest_key + 1..epoch).map(|it| SkippedSigner::certify(&world.roster.root, it, &mut entropy));
    let (skipped, (key, nodes)) = (skipped.collect(), certify(world, epoch));
    let request = Request::begin_retirement(&world.roster.root, epoch, &key, skipped, nodes);
    world.ask(request, move |world, answer| {
        if answer.is_ok() {
            rotate(world, epoch + 1, true);
        }
        then(world);
    });
}

/// A new key of that epoch, and the nodes that its card names. Every third does, as with `--vouch-for`.
fn certify(world: &mut World, epoch: u32) -> (SigningKey, Option<Hash>) {
    world.roster.certified = world.roster.certified.max(epoch);
    let nodes =
        world.consensus.genesis.as_ref().map(|it| postern_authority::Contact::digest(&it.authorities));
    (SigningKey::from_seed(world.dice.bytes()), nodes.filter(|_| epoch.is_multiple_of(3)))
}
