//! The faults and the operator's interventions, and when they strike and end.

mod authority;
mod calls;
mod cancelling;
mod disks;
mod drills;
mod files;
mod forgeries;
mod held_up;
mod hindrances;
mod keys;
mod latest;
mod links;
mod missions;
mod permissions;
mod phones;
mod placement;
mod processes;
mod resending;
mod standby;
mod triples;

pub(crate) use authority::watch_openings;
pub(crate) use disks::lose_anyway;
pub(crate) use drills::{drill, restart_in_turn};
pub(crate) use held_up::revoke_during_election;
pub(crate) use links::{both_ways, cut, cut_from_authority};
pub(crate) use placement::add_relays;
pub(crate) use placement::drain_relay;

use crate::clock::{MS, Micros, NEVER, SECOND};
use crate::trace;
use crate::world::World;
use crate::world::hosts::{HostId, ZONES};
use crate::world::trouble::Fault;

pub(crate) const ALL: &[Fault] = &[
    Fault("kill", processes::kill),
    Fault("clean stop", processes::stop),
    Fault("power loss", processes::lose_power),
    Fault("pause", processes::pause),
    Fault("pause before a write", processes::pause_before_write),
    Fault("wall clock jump", processes::jump_wall_clock),
    Fault("most of the authority's wall clocks jump", processes::jump_most_wall_clocks),
    Fault("the relays' wall clocks jump", processes::jump_relays_wall_clocks),
    Fault("every machine reboots", processes::reboot_all),
    Fault("partition", links::partition),
    Fault("partial or one-way cut", links::cut_paths),
    Fault("cut from the authority", hindrances::cut_authority),
    Fault("direct path to the authority cut", hindrances::cut_direct),
    Fault("throttle", hindrances::throttle),
    Fault("a worker freezes alone", hindrances::freeze_worker),
    Fault("delay", links::delay),
    Fault("large bodies on thin links", links::thin),
    Fault("link reset", links::reset),
    Fault("link lost in silence", links::lose_silently),
    Fault("calls replayed", calls::replay),
    Fault("call replayed after a restart", calls::replay_after_restart),
    Fault("call held back", calls::hold_back),
    Fault("stuck disk", disks::stick),
    Fault("slow disks at the authority", disks::slow_authority),
    Fault("full disk", disks::fill),
    Fault("failing syncs", disks::fail_syncs),
    Fault("empty disk", disks::wipe),
    Fault("old disk", disks::roll_back),
    Fault("damaged disk", disks::damage),
    Fault("bits rot under a running relay", disks::rot),
    Fault("disk lost while a zone is away", disks::lose_one_of_two),
    Fault("disk lost beside a stale and an absent relay", triples::strike_beside_stale),
    Fault("death just after a lost disk", triples::strike_after_restart),
    Fault("second fault beside a slow reboot", triples::strike_beside_heir),
    Fault("needless election", authority::elect),
    Fault("leader deposed unawares", authority::depose),
    Fault("authority snapshot", authority::snapshot),
    Fault("whole authority restored", authority::restore),
    Fault("authority restored behind a revocation", authority::restore_behind_revocation),
    Fault("authority restored around a retirement", authority::restore_around_retirement),
    Fault("signing key rotated", authority::rotate_signer),
    Fault("phone killed", phones::kill),
    Fault("phone restored", phones::restore),
    Fault("phone's store damaged", phones::damage_store),
    Fault("sender restored again and again", phones::grow_branches),
    Fault("sender rolled back with its memory", phones::roll_back_memory),
    Fault("phone boots with a wrong clock", phones::boot_with_wrong_clock),
    Fault("phone's disk is nearly full", phones::fill_disk),
    Fault("phone stalls or slows", phones::stall),
    Fault("phone stolen", phones::steal),
    Fault("stolen phone gives false receipts", phones::steal_and_lie),
    Fault("seized relay forges receipts", forgeries::seize_relay),
    Fault("phone syncs on byte budgets", phones::meter),
    Fault("send repeated under its key", keys::repeat_send),
    Fault("unsent mail sent again", resending::expire_and_resend),
    Fault("values replace each other", latest::report_values),
    Fault("many bundles expire on a phone", latest::let_many_expire),
    Fault("standby takes over", standby::take_over),
    Fault("bundle cancelled", cancelling::cancel),
    Fault("earlier bundle or order cancelled", cancelling::cancel_any),
    Fault("revocation", permissions::revoke),
    Fault("revocation with bytes queued", permissions::revoke_with_bytes_queued),
    Fault("expiry with bytes queued", permissions::expire_with_bytes_queued),
    Fault("grant or renewal", permissions::grant),
    Fault("suspension", permissions::suspend),
    Fault("restriction while no leader serves", held_up::keep_through_outage),
    Fault("orders while members move", missions::reshuffle),
    Fault("leaving with bytes queued", missions::leave_with_bytes_queued),
    Fault("phone left off the roster", missions::spoil_roster),
    Fault("outsider's orders while a mission is filled", missions::fill_under_outsider),
    Fault("backup repeats an order after a leaving", missions::repeat_after_leaving),
    Fault("leaving before a file's order is answered", files::leave_before_answer),
    Fault("recipient forgets a file's bundle", files::forget_bundle),
    Fault("both ends forget a delivered file", files::forget_delivery),
    Fault("relay added", placement::add),
    Fault("relay drained", placement::drain),
    Fault("relay in maintenance", placement::maintain),
    Fault("relay destroyed", placement::destroy),
    Fault("relay away for over a minute", placement::long_outage),
];

pub(crate) const AROUND_READS: [Fault; 3] = [
    Fault("failing reads", disks::fail_reads),
    Fault("kill", processes::kill),
    Fault("revocation", permissions::revoke),
];

pub(crate) fn keep_striking(world: &mut World) {
    if world.trouble.over {
        return;
    }
    if let Some(Fault(name, strike)) = world.dice.weighted(&world.mix.faults) {
        tracing::info!("FAULT {name}");
        if strike(world) {
            trace::count(name);
        }
    }
    // Faults come in clusters, often right behind a send.
    let gap = match world.dice.percent(25) {
        true => world.dice.spread(100..SECOND),
        false => world.dice.within(0..2 * world.mix.fault_gap),
    };
    let lead = world.dice.spread(100..300 * MS);
    if world.dice.percent(30) {
        world.after(gap.saturating_sub(lead), |world| {
            if !world.trouble.over {
                world.send_some();
            }
        });
    }
    world.after(gap, keep_striking);
}

/// Undoes every fault that can be undone.
pub(crate) fn end_trouble(world: &mut World) {
    tracing::info!("HEAL");
    world.trouble.over = true;
    (0..world.trouble.undos.len()).for_each(|index| undo_now(world, index));
    for host in 0..world.hosts.len() {
        world.hosts[host].freeze_before_write = None;
        world.resume(host);
        world.start(host);
    }
}

/// Brief, or about as long as a lease, or well beyond.
fn fault_span(world: &mut World) -> Micros {
    let ranges = [(MS, SECOND), (SECOND, 6 * SECOND), (6 * SECOND, 13 * SECOND), (13 * SECOND, 35 * SECOND)];
    let (least, most) = world.dice.one_of(ranges);
    world.dice.spread(least..most)
}

/// Calls `undo` after that span, or when the trouble ends if that is sooner.
fn undo_after(world: &mut World, span: Micros, undo: impl FnOnce(&mut World) + 'static) {
    if world.trouble.over {
        return undo(world);
    }
    let index = world.trouble.undos.len();
    world.trouble.undos.push(Some(Box::new(undo)));
    if span < NEVER {
        world.after(span, move |world| undo_now(world, index));
    }
}

fn undo_later(world: &mut World, undo: impl FnOnce(&mut World) + 'static) {
    let span = fault_span(world);
    undo_after(world, span, undo);
}

/// Strikes after that delay, unless the trouble has ended.
fn strike_after(world: &mut World, delay: Micros, strike: impl FnOnce(&mut World) + 'static) {
    world.after(delay, |world| {
        if !world.trouble.over {
            strike(world);
        }
    });
}

fn undo_now(world: &mut World, index: usize) {
    if let Some(undo) = world.trouble.undos[index].take() {
        undo(world);
    }
}

fn any_relay(world: &mut World) -> HostId {
    world.dice.pick(&world.relays()).expect("some relay is always left")
}

/// One relay, the leader, any node, a zone, the authority, or everything.
fn any_nodes(world: &mut World) -> Vec<HostId> {
    let (nodes, zone) = (world.nodes(), world.dice.index(ZONES.len()));
    match world.dice.within(0..20) {
        0..10 => vec![any_relay(world)],
        10..13 => Vec::from_iter(world.consensus.leader),
        13..15 => Vec::from_iter(world.dice.pick(&nodes)),
        15..17 => nodes.into_iter().filter(|&node| world.hosts[node].zone == zone).collect(),
        17 => crate::world::hosts::AUTHORITIES.into(),
        18 => world.relays(),
        _ => nodes,
    }
}

/// Whether the promises still hold if that zone's copy is lost now. If so, counts it as lost.
fn may_lose(world: &mut World, zone: usize) -> bool {
    let now = world.now();
    if let Some((_, at)) = world.trouble.loss.filter(|(earlier, _)| *earlier != zone) {
        if world.trouble.loss_is_lasting || !is_repaired_since(world, at) {
            return false;
        }
        trace::count("loss after a repair");
    }
    world.trouble.loss = Some((zone, now));
    world.trouble.lost_at[zone] = Some(now);
    true
}

/// Every relay has a checkpoint from after that time, and every partition three whole custodians.
fn is_repaired_since(world: &mut World, at: Micros) -> bool {
    let epoch = world.observer.checkpoints.last().map_or(0, |(_, checkpoint)| checkpoint.placement_epoch);
    let waited = world.now() - at;
    let mut whole = 0;
    for relay in world.relays() {
        let Some(report) = world.relay_report(relay) else { return false };
        let fresh = report.checkpoint_age_ms.is_some_and(|age| age < 2_000 && (age + 2_000) * MS < waited);
        if !fresh || report.placement_epoch != epoch || world.relay(relay).disk_stuck {
            return false;
        }
        whole += report.partitions.iter().filter(|partition| partition.whole).count();
    }
    whole == ZONES.len() * world.mix.partitions as usize
}
