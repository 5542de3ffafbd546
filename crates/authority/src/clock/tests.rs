use postern_wire::PublicKey;

use super::*;

const NOON: u64 = 1_800_000_000_000;
const DAY: u64 = 86_400_000;

fn second(count: u64) -> BootTime {
    BootTime(Duration::from_secs(count))
}

fn between(early: u64, late: u64) -> TimeBounds {
    TimeBounds { early: Time(early), late: Time(late) }
}

fn around(time: u64) -> TimeBounds {
    between(time - 100, time + 100)
}

#[track_caller]
fn assert_holds(bounds: TimeBounds, time: u64, width_max: u64) {
    assert!((bounds.early.0..=bounds.late.0).contains(&time), "{bounds:?} misses {time}");
    assert!(bounds.late.0 - bounds.early.0 <= width_max, "{bounds:?} is too wide");
}

/// Slews once a second by wall clocks that showed `wall` at second 0.
fn run(clock: &mut Clock, wall: u64, seconds: std::ops::RangeInclusive<u64>) {
    seconds.for_each(|at| clock.slew(around(wall + at * 1_000), second(at)));
}

fn after_a_gap(wall: u64) -> Clock {
    Clock::resume(around(NOON), None, &[], (Some(around(wall)), Some(around(wall))), second(0)).unwrap()
}

fn walls(times: [u64; 3]) -> Readings {
    let mut readings = Readings::default();
    for (node, time) in times.into_iter().enumerate() {
        readings.record_wall(PublicKey([node as u8; 32]), Time(time), second(0), second(0));
    }
    readings
}

#[test]
fn one_wrong_wall_clock_is_outvoted() {
    let walls = walls([NOON + DAY, NOON, NOON + 3]);
    assert_holds(walls.wall(2, second(0)).unwrap(), NOON, 210);
    assert_eq!(walls.wall(2, second(60)), None);
}

#[test]
fn a_lone_middle_clock_does_not_draw_the_early_bound() {
    assert_holds(walls([NOON, NOON + 12_000, NOON + DAY]).wall(2, second(0)).unwrap(), NOON, 12_300);
}

#[test]
fn a_step_of_all_wall_clocks_moves_nothing() {
    for wall in [NOON + DAY, NOON - DAY] {
        let mut clock = Clock::set(around(NOON), second(0));
        run(&mut clock, wall, 0..=10);
        assert_holds(clock.at(second(10)), NOON + 10_000, 500);
        assert!(clock.doubt(second(10)).is_some());
    }
}

#[test]
fn wrong_wall_clocks_between_wide_bounds_move_neither_past_the_truth() {
    for (bounds, wall) in
        [(between(NOON - 200, NOON + DAY), NOON + 34_000), (between(NOON - DAY, NOON + 200), NOON - 34_000)]
    {
        let mut clock = Clock::set(bounds, second(0));
        run(&mut clock, wall, 0..=10);
        assert_holds(clock.at(second(10)), NOON + 10_000, DAY + 200);
    }
}

#[test]
fn steadily_wrong_wall_clocks_gain_no_more_than_the_drift_allowance() {
    for wall in [NOON + 3_000, NOON - 3_000, NOON + 600_000, NOON - 600_000] {
        let mut clock = Clock::set(between(NOON - 10_000, NOON + 10_000), second(0));
        // A long time of agreement earns them nothing.
        run(&mut clock, NOON, 0..=10_000);
        for wrong_for in 1..=100_000 {
            let (at, error_max) = (10_000 + wrong_for, wrong_for * 10);
            run(&mut clock, wall, at..=at);
            let (bounds, time) = (clock.at(second(at)), NOON + at * 1_000);
            assert!(bounds.early.0 <= time + error_max && bounds.late.0 >= time - error_max);
        }
        assert_holds(clock.at(second(110_000)), wall + 110_000_000, 210);
    }
}

#[test]
fn mended_wall_clocks_take_back_at_once_what_the_drift_allowance_added() {
    let mut clock = Clock::set(around(NOON), second(0));
    run(&mut clock, NOON + DAY, 0..=3_600);
    run(&mut clock, NOON, 3_601..=3_601);
    assert_holds(clock.at(second(3_601)), NOON + 3_601_000, 210);
    assert_eq!(clock.doubt(second(3601)), None);
}

#[test]
fn after_a_long_gap_only_the_late_bound_jumps_and_the_early_one_slews() {
    let wall = NOON + 4_000_000;
    let mut clock = after_a_gap(wall);
    let bounds = clock.at(second(0));
    assert!(bounds.early.0 <= NOON && bounds.late.0 >= wall);
    assert!(clock.doubt(second(0)).is_some());
    run(&mut clock, wall, 1..=404_000);
    assert_holds(clock.at(second(404_000)), wall + 404_000_000, 210);
    assert_eq!(clock.doubt(second(404_000)), None);
}

#[test]
fn a_guess_by_wall_clocks_that_were_behind_is_raised_when_they_are_mended() {
    for wall in [NOON, NOON + 60_000, NOON + DAY / 2] {
        let mut clock = after_a_gap(wall);
        run(&mut clock, NOON + DAY, 1..=1);
        assert_holds(clock.at(second(1)), NOON + DAY + 1_000, DAY + 300);
    }
}

#[test]
fn after_a_gap_one_clock_that_is_ahead_counts_only_until_it_is_outvoted() {
    let (mut clock, two) = (after_a_gap(NOON), between(NOON, NOON + DAY));
    clock.slew(two, second(0));
    assert!(clock.at(second(0)).late >= two.late);
    run(&mut clock, NOON, 1..=1);
    assert_holds(clock.at(second(1)), NOON + 1_000, 1_200);
}

#[test]
fn an_hour_after_a_short_gap_a_step_of_the_wall_clocks_is_ignored_again() {
    let mut clock = after_a_gap(NOON);
    run(&mut clock, NOON, 1..=3_600);
    run(&mut clock, NOON + DAY, 3_601..=3_601);
    assert_holds(clock.at(second(3_601)), NOON + 3_601_000, 300);
}

#[test]
fn after_a_gap_two_wall_clocks_that_differ_name_no_time() {
    let (two, mut relays) = (between(NOON, NOON + DAY), RelayWalls::default());
    relays.record(Default::default(), Time(NOON), second(0));
    let witnessed = relays.agreed_with(two, |counts| counts(Default::default()), second(0));
    assert!(Clock::resume(around(NOON), None, &[], (Some(two), witnessed), second(0)).is_none());
}

#[test]
fn a_late_bound_that_is_far_ahead_of_the_wall_clocks_calls_for_an_operator() {
    for wall in [NOON, NOON - 2_000] {
        let mut clock = after_a_gap(NOON + DAY);
        run(&mut clock, wall, 1..=1);
        assert!(clock.at(second(1)).late.0 > NOON + DAY);
        assert!(clock.doubt(second(1)).is_some());
    }
}

#[test]
fn wide_bounds_call_for_an_operator_even_if_the_wall_clocks_are_as_far_apart() {
    let mut clock = Clock::set(between(NOON, NOON + DAY), second(0));
    assert!(clock.doubt(second(0)).is_some());
    clock.slew(between(NOON - DAY, NOON + DAY), second(0));
    assert!(clock.doubt(second(0)).is_some());
}

#[test]
fn running_relays_span_a_gap_of_any_length() {
    let relays = [Reading::from_relay(around(NOON + DAY), second(0), second(0))];
    for wall in [NOON, NOON + DAY, NOON + DAY + 2_000, NOON + 2 * DAY] {
        let mut clock = Clock::resume(around(NOON), None, &relays, (None, None), second(0)).unwrap();
        run(&mut clock, wall, 0..=0);
        assert_holds(clock.at(second(0)), NOON + DAY, 3_300);
    }
}

#[test]
fn an_old_hello_never_makes_the_late_bound_too_early() {
    // It waited for a frozen leader, or it was held up on its way.
    for listening in [second(0), second(16)] {
        let relays = [Reading::from_relay(around(NOON), listening, second(16))];
        let mut clock = Clock::resume(around(NOON), None, &relays, (None, None), second(16)).unwrap();
        run(&mut clock, NOON, 16..=16);
        assert_holds(clock.at(second(16)), NOON + 16_000, 19_500);
    }
}

#[test]
fn a_nodes_own_monotonic_clock_spans_its_freeze() {
    let mut readings = Readings::default();
    readings.keep(Clock::set(around(NOON), second(0)).to_keep(second(0)), second(0), second(0));
    let waited = [Reading::from_relay(around(NOON), second(0), second(90))];
    for relays in [&waited[..], &[]] {
        let clock =
            Clock::resume(around(NOON), readings.kept(second(90)), relays, (None, None), second(90)).unwrap();
        assert_holds(clock.at(second(90)), NOON + 90_000, 2_010);
    }
}

#[test]
fn a_hello_that_was_held_up_does_not_lower_a_kept_late_bound() {
    let relays = [Reading::from_relay(around(NOON - 14_000), second(0), second(0))];
    for bounds in [around(NOON), between(NOON - 20_000, NOON + 100)] {
        let kept = Clock::set(bounds, second(0)).to_keep(second(0));
        let clock =
            Clock::resume(around(NOON - 20_000), Some(kept), &relays, (None, None), second(0)).unwrap();
        assert_holds(clock.at(second(0)), NOON, 14_300);
    }
}

#[test]
fn a_kept_time_from_before_an_operators_step_is_dropped() {
    for time in [NOON + DAY, NOON - DAY] {
        let kept = Clock::set(around(NOON), second(0)).to_keep(second(0));
        let relays = [Reading::from_relay(around(time), second(0), second(0))];
        let clock = Clock::resume(around(time), Some(kept), &relays, (None, None), second(0)).unwrap();
        assert_holds(clock.at(second(0)), time, 3_300);
    }
}
