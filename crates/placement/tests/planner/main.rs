//! Every placement that these tests provoke also passes the safety rules in `World::check`.

mod world;

use std::collections::BTreeSet;

use postern_placement::{Duty, PEERS_MAX};
use postern_wire::Entropy;
use world::World;

fn assert_even(world: &World, percent: usize) {
    let active = world.relays.iter().zip(world.counts()).filter(|(relay, _)| relay.duty == Duty::Active);
    let counts: Vec<_> = active.filter(|(relay, _)| relay.alive).map(|(_, count)| count).collect();
    let mean = counts.iter().sum::<usize>() / counts.len();
    assert!(counts.iter().all(|count| count.abs_diff(mean) <= 1 + mean * percent / 100), "{counts:?}");
}

#[test]
fn the_first_placement_is_even_and_has_few_peers_at_any_size() {
    for (per_zone, partitions) in [(1, 16), (2, 256), (7, 256), (20, 1024), (100, 1024), (333, 4096)] {
        let mut world = World::new(per_zone, partitions);
        world.settle();
        assert_eq!(world.placement().epoch, 1);
        assert_even(&world, 0);
        assert!(world.most_peers() <= PEERS_MAX, "{} peers at {per_zone} a zone", world.most_peers());
    }
}

#[test]
fn a_relay_that_stays_behind_sheds_partitions_until_it_keeps_up_and_gets_them_back_much_later() {
    for (keeps_up_with, kept) in [(40, 30..=40), (0, 16..=20)] {
        let mut world = World::new(4, 256);
        world.relays[0].keeps_up_with = keeps_up_with;
        world.run(115);
        assert_eq!(world.moves, 0);
        world.run(600);
        assert!(kept.contains(&world.held_by(0).len()), "{:?}", world.counts());
        assert_eq!(world.moves, 64 - world.held_by(0).len());
        world.relays[0].keeps_up_with = usize::MAX;
        world.run(1_000);
        assert_even(&world, 10);
    }
}

#[test]
fn nothing_moves_in_a_zone_that_is_mostly_behind() {
    let mut world = World::new(3, 256);
    [0, 3].into_iter().for_each(|relay| world.relays[relay].keeps_up_with = 0);
    world.run(600);
    assert_eq!(world.moves, 0);
}

#[test]
fn nothing_is_placed_until_three_zones_have_a_relay() {
    let mut world = World::new(0, 16);
    [0, 0, 1].into_iter().for_each(|zone| world.add(zone));
    world.run(30);
    assert!(world.placement.is_none());
    world.add(2);
    world.run(1);
    assert_eq!(world.counts(), [8, 8, 16, 16]);
}

#[test]
fn a_dead_relay_is_replaced_after_a_minute_by_many_peers() {
    for (per_zone, partitions, takers_min) in [(20, 1024, 6), (333, 4096, 4)] {
        let mut world = World::new(per_zone, partitions);
        let orphans = world.held_by(0);
        world.relays[0].alive = false;
        world.run(59);
        assert_eq!(world.moves, 0);
        world.run(1);
        assert!(world.held_by(0).is_empty());
        let custodians = world.custodians();
        let takers: BTreeSet<_> = orphans.iter().map(|partition| custodians[*partition][0]).collect();
        assert!(takers.len() >= takers_min, "{takers:?}");
        world.settle();
        println!(
            "{} orphans, {} takers, {} moves, {} peers",
            orphans.len(),
            takers.len(),
            world.moves,
            world.most_peers()
        );
        assert!(!world.has_formers());
        assert!(world.moves <= orphans.len() * 3 / 2);
        assert!(world.most_peers() <= PEERS_MAX);
    }
}

#[test]
fn no_repair_starts_that_would_wait_out_the_lease_of_a_second_dead_relay() {
    let mut world = World::new(3, 96);
    let (first, second) = (world.held_by(0), world.held_by(1));
    let shared: Vec<_> = first.into_iter().filter(|partition| second.contains(partition)).collect();
    assert!(!shared.is_empty());
    world.relays[0].alive = false;
    world.run(55);
    world.relays[1].alive = false;
    world.run(10);
    assert_eq!(world.held_by(0), shared);
    world.run(1);
    assert!(world.held_by(0).is_empty());
}

#[test]
fn a_partition_that_is_down_to_one_gets_a_second_custodian_when_the_lease_lapses() {
    let mut world = World::new(3, 256);
    [2, 5, 8].into_iter().for_each(|west| world.relays[west].alive = false);
    world.run(120);
    assert_eq!(world.moves, 0);
    world.relays[0].alive = false;
    world.run(10);
    assert_eq!(world.moves, 0);
    world.run(1);
    assert!(world.held_by(0).is_empty());
    world.run(120);
    assert!(world.has_formers(), "the dead relay's copies are still needed");
    world.relays[0].duty = Duty::WrittenOff;
    world.run(1);
    assert!(!world.has_formers());
    assert_eq!(world.placement().relays.len(), 8);
}

#[test]
fn maintenance_a_cut_from_the_authority_and_its_outage_move_nothing() {
    let mut world = World::new(3, 256);
    (world.relays[0].duty, world.relays[0].alive) = (Duty::Maintenance, false);
    world.relays[1].reaches_authority = false;
    world.run(300);
    world.relays.iter_mut().for_each(|relay| relay.reaches_authority = false);
    world.new_leader();
    world.run(300);
    for relay in 1..9 {
        world.relays[relay].reaches_authority = true;
        world.run(1);
    }
    (world.relays[0].duty, world.relays[0].alive) = (Duty::Active, true);
    world.settle();
    assert_eq!(world.moves, 0);
}

#[test]
fn a_relay_that_is_only_cut_from_the_authority_does_not_hasten_a_dead_peers_replacement() {
    let mut world = World::new(3, 256);
    world.relays[1].alive = false;
    [2, 5].into_iter().for_each(|west| world.relays[west].reaches_authority = false);
    world.run(59);
    assert_eq!(world.moves, 0);
}

#[test]
fn of_two_dead_custodians_the_one_that_went_first_is_replaced() {
    let mut world = World::new(3, 256);
    let shared = world.custodians().iter().position(|custodians| custodians[0] == 0).unwrap();
    let west = world.custodians()[shared][2];
    world.relays[west].alive = false;
    world.run(20);
    world.relays[0].alive = false;
    world.run(12);
    assert_eq!(world.custodians()[shared][0], 0);
    assert_ne!(world.custodians()[shared][2], west);
}

#[test]
fn a_zone_that_returns_one_relay_at_a_time_keeps_its_partitions() {
    for lag in [5, 55] {
        let mut world = World::new(3, 256);
        [2, 5, 8].into_iter().for_each(|west| world.relays[west].alive = false);
        world.run(75);
        world.relays[2].alive = true;
        world.run(lag);
        [5, 8].into_iter().for_each(|west| world.relays[west].alive = true);
        world.run(120);
        assert_eq!(world.moves, 0);
    }
}

#[test]
fn a_relay_that_stays_away_is_replaced_a_minute_after_its_zone_has_returned_or_at_once_by_a_new_one() {
    for is_new in [false, true] {
        let mut world = World::new(2, 64);
        [2, 5].into_iter().for_each(|west| world.relays[west].alive = false);
        world.run(75);
        if is_new {
            world.add(2)
        } else {
            world.relays[2].alive = true
        }
        world.run(if is_new { 2 } else { 62 });
        assert!(world.held_by(5).is_empty());
    }
}

#[test]
fn a_revoked_relay_is_replaced_at_once() {
    let mut world = World::new(2, 64);
    world.relays[0].duty = Duty::Gone;
    world.run(1);
    assert!(world.held_by(0).is_empty());
    world.settle();
    assert_eq!(world.placement().relays.len(), 5);
}

#[test]
fn a_new_relay_takes_its_share_and_nothing_else_moves() {
    for (per_zone, partitions) in [(1, 64), (4, 256), (20, 1024), (333, 4096)] {
        let mut world = World::new(per_zone, partitions);
        world.add(1);
        world.settle();
        let (taken, share) = (world.counts()[3 * per_zone], partitions / (per_zone + 1));
        println!("share {share}, took {taken}, {} peers", world.most_peers());
        assert_eq!(world.moves, taken);
        assert!(taken <= share + 1 && taken >= share * 9 / 10, "{taken} of {share}");
        assert!(world.most_peers() <= PEERS_MAX);
    }
}

#[test]
fn growing_and_draining_back() {
    for (from, to, partitions) in [(2, 10, 256), (2, 10, 1024), (1, 20, 1024), (20, 100, 1024)] {
        let mut world = World::new(from, partitions);
        world.grow(to - from);
        world.settle();
        let least = 3 * partitions * (to - from) / to;
        println!(
            "{from} to {to}: {} moves for {least}, {} epochs, {} peers",
            world.moves,
            world.placement().epoch,
            world.most_peers()
        );
        assert_even(&world, 25);
        assert!(world.moves <= least * 11 / 10);
        assert!(world.most_peers() <= PEERS_MAX, "{} peers", world.most_peers());
        world.relays[3 * from..].iter_mut().for_each(|relay| relay.duty = Duty::Draining);
        world.settle();
        assert!(world.counts()[3 * from..].iter().all(|count| *count == 0) && !world.has_formers());
        assert_even(&world, 25);
    }
}

#[test]
fn heavy_partitions_are_spread_but_a_burst_or_a_small_skew_moves_nothing() {
    let mut world = World::new(4, 256);
    let heavy = &world.held_by(0)[..4];
    heavy.iter().for_each(|partition| world.bytes[*partition] = 100 << 20);
    world.settle();
    heavy.iter().for_each(|partition| world.rates[*partition] = 1_000);
    world.run(50);
    world.rates.fill(0);
    world.run(300);
    assert_eq!(world.moves, 0);
    heavy.iter().for_each(|partition| world.rates[*partition] = 1_000);
    world.run(300);
    world.settle();
    let weight = |partition: usize| 16 + world.rates[partition] + (world.bytes[partition] >> 22);
    let mean = (0..256).map(weight).sum::<u64>() / 4;
    for relay in 0..12 {
        let held: u64 = world.held_by(relay).into_iter().map(weight).sum();
        assert!(held.abs_diff(mean) <= mean / 4, "relay {relay} has {held} of {mean}");
    }
}

#[test]
fn any_mix_of_events_ends_with_three_live_custodians() {
    for seed in 0..150 {
        println!("seed {seed}");
        let mut random = Entropy::from_seed(seed);
        let mut world = World::new(1 + random.below(5) as usize, 1 + random.below(64) as usize);
        world.effective_after = random.below(3) * 6;
        for _ in 0..40 {
            let relay = random.below(world.relays.len() as u64) as usize;
            let partition = random.below(world.bytes.len() as u64) as usize;
            let duties = [Duty::Active, Duty::Maintenance, Duty::Draining, Duty::Gone, Duty::WrittenOff];
            match random.below(8) {
                0 | 1 => world.relays[relay].alive ^= true,
                2 => world.relays[relay].reaches_authority ^= true,
                3 | 4 => world.relays[relay].duty = duties[random.below(5) as usize],
                5 => world.add(relay % 3),
                6 => world.bytes[partition] = random.below(8 << 30),
                _ => world.new_leader(),
            }
            world.run(random.below(30));
        }
        world.grow(1);
        for relay in &mut world.relays {
            relay.reaches_authority = true;
            relay.alive |= relay.duty == Duty::Maintenance || random.below(2) == 0;
            relay.duty = if relay.alive { relay.duty } else { Duty::WrittenOff };
        }
        world.run(70);
        world.settle();
        assert!(!world.has_formers());
        for relay in world.custodians().into_iter().flatten().map(|relay| &world.relays[relay]) {
            assert!(relay.alive && matches!(relay.duty, Duty::Active | Duty::Maintenance));
        }
    }
}

#[test]
fn peers_stay_few_through_years_of_replacements() {
    let mut world = World::new(20, 1024);
    let mut random = Entropy::from_seed(1);
    let mut most = 0;
    for _ in 0..120 {
        let active: Vec<_> =
            (0..world.relays.len()).filter(|at| world.relays[*at].duty == Duty::Active).collect();
        let victim = active[random.below(60) as usize];
        world.relays[victim].duty = Duty::WrittenOff;
        world.settle();
        world.add(world::ZONES.iter().position(|zone| *zone == world.relays[victim].card.zone).unwrap());
        world.settle();
        most = most.max(world.most_peers());
    }
    println!("{most} peers at most, {} moves", world.moves);
    assert!(most <= PEERS_MAX);
    assert_even(&world, 25);
}

#[test]
fn no_move_begins_beside_a_custodian_that_has_just_fallen_silent() {
    let mut world = World::new(10, 256);
    world.settle();
    let before = world.custodians();
    let (draining, silent) = (before[0][0], before[0][2]);
    world.relays[silent].reaches_authority = false;
    world.run(1);
    world.relays[draining].duty = Duty::Draining;
    world.run(2);
    let moved: Vec<_> = before.iter().zip(world.custodians()).filter(|(old, new)| *old != new).collect();
    assert!(!moved.is_empty() && moved.iter().all(|(old, _)| !old.contains(&silent)), "{moved:?}");
}

#[test]
fn the_placement_records_a_pairing_and_a_write_off() {
    let mut world = World::new(1, 4);
    (world.has_survivors, world.relays[2].alive) = (true, false);
    world.settle();
    let vacancies = world.placement().partitions.iter().map(|custody| custody.vacancy.unwrap());
    assert!(vacancies.into_iter().all(|it| (it.from, it.paired) == (2, 3)) && world.placement().epoch == 3);
    world.relays[2].duty = Duty::WrittenOff;
    world.settle();
    assert_eq!(world.placement().written_off, [2]);
}

#[test]
fn survivors_pair_beside_a_custodian_that_answers_only_the_authority() {
    let mut world = World::new(1, 4);
    world.has_survivors = true;
    world.settle();
    world.relays[2].is_withdrawn = true;
    world.run(10);
    let vacancies = |world: &World| Vec::from_iter(world.placement().partitions.iter().map(|it| it.vacancy));
    assert!(vacancies(&world).iter().all(|it| it.is_some_and(|it| it.zone == 2 && it.paired > 0)));
    world.relays[2].is_withdrawn = false;
    world.run(10);
    assert!(vacancies(&world).iter().all(|it| it.is_some_and(|it| it.until.is_some())));
}

const MIB: u64 = 1 << 20;

#[test]
fn a_full_relay_holds_up_no_other_zones_drain_and_is_relieved_once_it_can_be() {
    let mut world = World::new(1, 16);
    (world.bytes, world.relays[0].disk_bytes) = (vec![12 * MIB; 16], Some(80 * MIB));
    world.add(1);
    world.relays[1].duty = Duty::Draining;
    world.settle();
    assert!(world.counts() == [16, 0, 16, 16] && !world.has_formers());
    world.add(0);
    world.settle();
    assert!(world.counts()[0] <= 6 && !world.has_formers(), "{:?}", world.counts());
}

#[test]
fn a_small_newcomer_is_given_no_more_than_fits() {
    let mut world = World::new(1, 16);
    world.bytes = vec![12 * MIB; 16];
    world.add(0);
    world.relays[3].disk_bytes = Some(80 * MIB);
    world.settle();
    assert_eq!(world.counts()[3], 3);
    world.relays[0].duty = Duty::Draining;
    world.settle();
    assert!(world.counts()[3] == 5 && !world.has_formers());
    assert_eq!(world.unplaced, 11);
    world.add(0);
    world.settle();
    assert_eq!((world.counts()[0], world.unplaced), (0, 0));
}

#[test]
fn a_relay_that_fills_while_it_is_whole_is_relieved() {
    let mut world = World::new(2, 16);
    world.relays[0].is_filled = true;
    world.settle();
    assert!(world.counts()[0] == 0 && !world.has_formers(), "{:?}", world.counts());
}

/// Each move takes a look at a thousand partitions, so their number in one plan shows the work.
#[test]
fn among_the_most_partitions_one_plan_does_little_and_later_ones_finish() {
    let mut world = World::new(8, 65_536);
    world.add(0);
    world.run(2);
    assert!((1..1_000).contains(&world.moves), "{}", world.moves);
    world.settle();
    assert!(world.counts()[24] > 65_536 / 9 * 9 / 10, "{:?}", world.counts());
}

#[test]
fn a_new_leader_keeps_what_traffic_has_evened_out() {
    let mut world = World::new(2, 16);
    world.rates[0] = 200;
    world.run(400);
    let moves = world.moves;
    assert!(moves > 0);
    world.new_leader();
    world.run(400);
    assert_eq!(world.moves, moves);
}

#[test]
fn a_slow_disk_loses_its_partitions_within_a_minute_and_gets_none_back_for_a_while() {
    for is_zone_down in [false, true] {
        let mut world = World::new(2, 96);
        world.has_survivors = true;
        [2, 5].into_iter().for_each(|west| world.relays[west].alive = !is_zone_down);
        world.run(15);
        world.relays[0].sync_ms = 3_000;
        world.run(45);
        assert_eq!([0, 3].map(|north| world.held_by(north).len()), [0, 96]);
        world.relays.iter_mut().for_each(|relay| (relay.alive, relay.sync_ms) = (true, 1));
        world.run(600);
        assert!(world.held_by(0).is_empty());
        world.run(400);
        world.settle();
        assert_even(&world, 25);
    }
}

#[test]
fn a_hiccup_moves_nothing_and_nor_does_a_load_that_slows_the_whole_zone() {
    let mut world = World::new(2, 96);
    for (sync_ms, seconds) in [([3_000, 1], 15), ([1, 1], 30), ([600, 1], 120), ([3_000; 2], 120)] {
        [world.relays[0].sync_ms, world.relays[3].sync_ms] = sync_ms;
        world.run(seconds);
        assert_eq!(world.moves, 0, "{sync_ms:?}");
    }
    world.relays[3].alive = false;
    world.run(180);
    assert_eq!(world.held_by(0).len(), 96, "a slow disk is better than none");
}

#[test]
fn a_relay_whose_disk_is_stuck_is_replaced_after_a_minute_and_given_nothing() {
    let mut world = World::new(3, 96);
    (world.relays[0].stuck_at, world.relays[3].stuck_at) = (Some(world.now), Some(world.now));
    world.run(59);
    assert_eq!(world.moves, 0);
    world.run(120);
    assert_eq!([0, 3, 6].map(|north| world.held_by(north).len()), [0, 0, 96]);
    (world.relays[0].stuck_at, world.relays[3].stuck_at) = (None, None);
    world.run(1);
    world.settle();
    assert_even(&world, 25);
}

/// Relay 0 has been dead for 12 s. Returns the custodians from before.
fn with_heirs() -> (World, Vec<Vec<usize>>) {
    let mut world = World::new(3, 96);
    world.has_survivors = true;
    world.settle();
    let before = world.custodians();
    world.relays[0].alive = false;
    world.run(10);
    assert_eq!(world.moves, 0);
    world.run(2);
    assert!(world.held_by(0).is_empty());
    (world, before)
}

#[test]
fn a_relay_that_is_back_within_a_minute_gets_its_seats_back_and_nothing_else_moves() {
    for seconds in [0, 20, 45] {
        let (mut world, before) = with_heirs();
        let lent = world.moves;
        world.run(seconds);
        world.relays[0].alive = true;
        world.settle();
        assert_eq!((world.custodians(), world.moves, world.has_formers()), (before, 2 * lent, false));
    }
}

#[test]
fn heirs_keep_the_seats_of_a_relay_that_stays_away() {
    let (mut world, _) = with_heirs();
    world.run(40);
    assert!(world.has_formers());
    world.run(15);
    assert!(world.held_by(0).is_empty() && !world.has_formers());
}

#[test]
fn a_second_fault_leaves_heirs_their_seats() {
    let (mut world, _) = with_heirs();
    let shared = Vec::from_iter(
        world.held_by(1).into_iter().filter(|it| !world.placement().partitions[*it].former.is_empty()),
    );
    world.relays[1].alive = false;
    world.run(2);
    world.relays[0].alive = true;
    world.run(2);
    assert!(!shared.is_empty() && shared.iter().all(|it| !world.held_by(0).contains(it)));
}

#[test]
fn a_zone_that_reboots_gives_its_first_relay_no_seats_of_the_others() {
    let mut world = World::new(3, 96);
    world.has_survivors = true;
    world.settle();
    [0, 3, 6].into_iter().for_each(|north| world.relays[north].alive = false);
    for north in [0, 3, 6] {
        world.run(15);
        world.relays[north].alive = true;
    }
    world.settle();
    assert_eq!(world.moves, 0);
}
