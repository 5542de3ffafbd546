//! Operators' acts on either side of a step in the network's time.

use super::*;

impl Rig {
    fn shift_clocks(&mut self, skew_ms: i64) {
        self.wall_skew_ms = skew_ms;
        self.relays.iter_mut().for_each(|relay| relay.wall_skew_ms = skew_ms);
    }

    /// Sets the network's time that far from the true one.
    fn step_time(&mut self, skew_ms: i64) {
        self.shift_clocks(skew_ms);
        self.run(seconds(1));
        self.obey(Request::ConfirmClocks { now: Time(self.true_time().0.saturating_add_signed(skew_ms)) });
        self.run(seconds(12));
        self.await_ready();
    }

    /// The end of a grant for a day, from now on.
    fn grant_a_day(&mut self, to: &str) -> Time {
        let end = self.true_time() + seconds(86_400);
        self.obey(Request::AddGrants(rows_for(&[("hq", to)], DAY_MS)));
        end
    }

    #[track_caller]
    fn assert_ends_at(&mut self, to: &str, end: Time) {
        let found = self.explain("hq", to).grant.unwrap().expires_at;
        assert!(found.0.abs_diff(end.0) < 2_000, "{found:?} is not {end:?}");
    }
}

#[test]
fn a_correction_shortens_all_that_was_granted_while_the_time_was_ahead_and_nothing_else() {
    for is_by_reboot in [false, true] {
        let mut rig = ridge();
        let right = rig.grant_a_day("ben");
        if is_by_reboot {
            let backup = rig.backup();
            rig.shift_clocks(20_000);
            rig.relays.iter_mut().for_each(|relay| relay.restart());
            rig.take_over(Some(&backup));
            rig.await_ready();
        } else {
            rig.step_time(20_000);
        }
        let misdated = rig.grant_a_day("ana");
        rig.run(seconds(30));
        rig.elect();
        rig.await_ready();
        for _ in 0..2 {
            rig.step_time(0);
            rig.assert_ends_at("ben", right);
            rig.assert_ends_at("ana", misdated);
        }
    }
}
