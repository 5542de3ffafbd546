use postern_sim::{Counters, Outcome, QUICK_SEEDS, Scene, too_vague, unreached};
use rayon::prelude::*;

#[test]
fn a_quick_batch_of_seeds_keeps_every_promise() {
    let outcomes = (0..QUICK_SEEDS).into_par_iter().map(|seed| {
        let Outcome { failures, counters, .. } = postern_sim::run(seed, false);
        (failures.iter().map(|it| format!("seed {seed}: {it}")).collect::<Vec<_>>(), counters)
    });
    let (failures, counters): (Vec<_>, Vec<_>) = outcomes.unzip();
    let failures = failures.concat();
    assert!(failures.is_empty(), "replay with `postern-sim --seed N`\n{}", failures.join("\n"));
    let mut happened = Counters::new();
    counters.into_iter().flatten().for_each(|(name, count)| *happened.entry(name).or_default() += count);
    assert_eq!(too_vague(&happened, QUICK_SEEDS), [""; 0]);
    assert_eq!(unreached(&happened, QUICK_SEEDS), [""; 0], "these paths never ran");
}

/// Nearly every other seed has a fault that justifies some doubt.
#[test]
fn no_answer_doubts_without_cause_where_only_operators_and_phones_act() {
    let faults =
        ["revocation", "phone stolen", "suspension", "grant or renewal", "orders while members move"];
    (0..QUICK_SEEDS / 5).into_par_iter().for_each(|seed| {
        assert_eq!(
            postern_sim::run_among(seed, |it| faults.contains(&it), false).failures,
            [""; 0],
            "seed {seed}"
        );
    });
}

#[test]
fn seeds_that_split_every_list_item_by_item_keep_every_promise() {
    (0..QUICK_SEEDS / 4).into_par_iter().map(|index| 10_003 + 4 * index).for_each(|seed| {
        assert_eq!(postern_sim::run(seed, false).failures, [""; 0], "seed {seed}");
    });
}

#[test]
fn a_delivery_takes_no_more_signature_checks_syncs_bytes_or_system_calls_than_it_did() {
    (0..4).into_par_iter().for_each(|seed| {
        for scene in [Scene::Costs, Scene::CrowdedCosts] {
            assert_eq!(
                postern_sim::run_scene(scene, seed, false).failures,
                [""; 0],
                "{scene:?}, seed {seed}"
            );
        }
    });
}

#[test]
fn a_backlog_comes_whole_after_its_runs_were_merged() {
    (0..4).into_par_iter().for_each(|seed| {
        let Outcome { failures, counters, .. } = postern_sim::run_scene(Scene::Trickle, seed, false);
        assert!(
            failures.is_empty() && counters.contains_key("store: merging runs"),
            "seed {seed}: {failures:?}"
        );
    });
}

#[test]
fn an_overloaded_relay_finishes_one_drain_after_another() {
    (0..4).into_par_iter().for_each(|seed| {
        assert_eq!(postern_sim::run_scene(Scene::Storm, seed, false).failures, [""; 0], "seed {seed}");
    });
}

#[test]
fn one_bad_relay_costs_the_phones_no_more_than_each_scene_allows() {
    use Scene::*;
    let scenes = [
        SilentHome,
        SilentZone,
        SilentAndStale,
        SilentAndMoved,
        SecondRestart,
        FrozenAbroad,
        Hang,
        SilentDeath,
        SlowMiddleDisk,
        SlowMiddleLink,
    ];
    scenes.into_par_iter().flat_map(|scene| (0..12).into_par_iter().map(move |seed| (scene, seed))).for_each(
        |(scene, seed)| {
            assert_eq!(postern_sim::run_scene(scene, seed, false).failures, [""; 0], "{scene:?}, seed {seed}")
        },
    );
}

#[test]
fn a_new_link_to_a_dead_custodian_in_the_same_zone_is_soon_suspected() {
    // These took that way when custody-45 was mended. A change to the random stream gives them other courses.
    [60, 396, 988].into_par_iter().for_each(|seed| {
        assert_eq!(postern_sim::run_scene(Scene::SilentDeath, seed, false).failures, [""; 0], "seed {seed}");
    });
}

fn play_twelve(scene: Scene) -> Vec<String> {
    (0..12).into_par_iter().flat_map(|seed| postern_sim::run_scene(scene, seed, false).failures).collect()
}

#[test]
fn relays_that_are_cut_from_the_authority_stay_fresh_through_a_peer() {
    assert_eq!(play_twelve(Scene::DetouredZones), [""; 0]);
}

#[test]
fn the_incident_on_six_relays_makes_no_phone_wait_if_the_cut_relay_has_a_detour() {
    assert_eq!(play_twelve(Scene::DetouredIncident), [""; 0]);
}

#[test]
fn phones_that_only_listen_leave_a_dead_relay_when_mail_comes() {
    assert_eq!(play_twelve(Scene::ListenersInADeadZone), [""; 0]);
}

#[test]
fn a_slow_disk_costs_others_under_a_second_while_third_copies_are_held_back() {
    assert_eq!(play_twelve(Scene::BusySlowMiddleDisk), [""; 0]);
}

#[test]
fn large_bundles_on_thin_links_hold_up_no_others_and_cross_twice() {
    assert_eq!(play_twelve(Scene::ThinLinks), [""; 0]);
}

#[test]
fn a_slow_link_under_that_load_costs_others_under_a_second() {
    let play = |seed| postern_sim::run_scene(Scene::BusySlowMiddleLink, seed, false).failures;
    assert_eq!((0..96).into_par_iter().flat_map(play).collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn phones_and_forwarded_mail_leave_a_starved_relay_and_come_back() {
    assert_eq!(play_twelve(Scene::StarvedRelay), [""; 0]);
}

#[test]
fn phones_do_not_swing_between_relays_that_are_all_starved() {
    assert_eq!(play_twelve(Scene::AllStarved), [""; 0]);
}

#[test]
fn deliveries_go_on_with_a_zone_down_and_slow_disks_at_the_authority() {
    assert_eq!(play_twelve(Scene::SecondSlowAuthority), [""; 0]);
}

#[test]
fn a_dead_relay_of_three_is_made_up_for_with_a_zone_down() {
    assert_eq!(play_twelve(Scene::SecondDeadRelay), [""; 0]);
}

#[test]
fn a_revocation_commits_unaided_with_a_zone_and_one_more_relay_down() {
    assert_eq!(play_twelve(Scene::SecondDeathAndTheft), [""; 0]);
}

#[test]
fn a_slow_relay_holds_nothing_up_after_a_minute_with_a_zone_down() {
    assert_eq!(play_twelve(Scene::SecondSlowRelay), [""; 0]);
}

#[test]
fn nor_does_one_of_three_whose_every_operation_is_slow() {
    assert_eq!(play_twelve(Scene::SecondCrawlingRelayOfThree), [""; 0]);
}

/// For an open bug. Only a wait or a waste may fail these seeds.
fn assert_brisk(bug: &str, scene: Scene) {
    let failures = play_twelve(scene);
    assert!(failures.iter().all(|it| it.starts_with("slow:") || it.starts_with("wasteful:")), "{failures:?}");
    assert_eq!(failures, [""; 0], "{bug}");
}

#[test]
#[should_panic(expected = "custody-215")]
fn nor_does_one_whose_every_operation_is_slow() {
    assert_brisk("custody-215", Scene::SecondCrawlingRelay);
}

#[test]
#[should_panic(expected = "custody-216")]
fn relays_with_tiny_segments_waste_nothing_of_thin_links() {
    assert_brisk("custody-216", Scene::ThinLinksAndTinyStores);
}

#[test]
fn deliveries_go_on_through_an_election_beside_a_slow_disk() {
    assert_eq!(play_twelve(Scene::SlowElection), [""; 0]);
}

#[test]
fn a_revocation_does_not_lengthen_that_election() {
    assert_eq!(play_twelve(Scene::SlowElectionAndTheft), [""; 0]);
}

#[test]
fn relays_release_and_revoke_while_all_their_disks_stay_full() {
    assert_eq!(play_twelve(Scene::FullDisks), [""; 0]);
}

#[test]
fn reads_that_fail_at_every_relay_cost_only_time() {
    assert_eq!(play_twelve(Scene::ReadErrors), [""; 0]);
}

#[test]
fn a_batch_owes_every_fault_and_a_longer_one_owes_more() {
    let owed = |seeds| unreached(&Counters::new(), seeds);
    assert!(owed(1).is_empty());
    assert!(postern_sim::fault_names().all(|name| owed(QUICK_SEEDS).contains(&format!("sim: {name}"))));
    assert!(owed(100 * QUICK_SEEDS).len() > owed(QUICK_SEEDS).len());
}

#[test]
fn a_seed_replays_exactly() {
    (1_000..1_020u64).into_par_iter().for_each(|seed| {
        let [first, again] = [seed; 2].map(|seed| postern_sim::run(seed, false));
        assert_eq!(first.fingerprint, again.fingerprint, "seed {seed}");
        assert!(first.history == again.history && first.counters == again.counters, "seed {seed}");
        assert!(first.history.len() > 10, "seed {seed} did next to nothing");
    });
}

#[test]
fn the_operator_repeats_a_grant_that_a_leaving_has_overtaken() {
    let outcomes =
        Vec::from_iter((0..4).map(|seed| postern_sim::run_scene(Scene::OvertakenGrant, seed, false)));
    assert!(
        outcomes.iter().all(|it| it.failures.is_empty()),
        "{:?}",
        Vec::from_iter(outcomes.iter().map(|it| &it.failures))
    );
}

#[test]
fn orders_to_the_whole_fleet_keep_the_promises_while_revocations_race_them() {
    assert_eq!(play_twelve(Scene::WholeFleet), [""; 0]);
}
