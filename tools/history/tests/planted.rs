//! Each check must catch a planted violation, and must pass what the promises' limits allow.

use std::time::Duration;

use postern_history::{Event, Options, ReadError, Report, Writer, check_events, check_folder};
use serde_json::{Value, json};

const FAR: f64 = 100_000.0;

fn micros(seconds: f64) -> u64 {
    (seconds * 1e6) as u64
}

/// A history in which `a` may send to `b`. Times are in seconds.
struct Story(Vec<Event>);

impl Story {
    fn granted_until(end: f64) -> Self {
        Self(Vec::new()).grant(0.0, end).sent(1.0, "first", FAR).got(2.0, "first")
    }

    fn new() -> Self {
        Self::granted_until(FAR)
    }

    fn line(mut self, ev: &str, at: f64, mut fields: Value) -> Self {
        (fields["ev"], fields["at"]) = (ev.into(), micros(at).into());
        self.0.push(serde_json::from_value(fields).unwrap());
        self
    }

    fn grant(self, at: f64, end: f64) -> Self {
        self.line(
            "granted",
            at,
            json!({"asked_at": micros(at), "edges": [["a", "b"]], "expires_at": micros(end)}),
        )
    }

    fn queued(self, at: f64, id: &str, expires: f64) -> Self {
        let (n, expires_at) = (self.0.len(), micros(expires));
        let fields = json!({"due_at": 0, "id": id, "from": "a", "to": ["b"], "n": n, "expires_at": expires_at, "digest": id});
        self.line("sent", at, fields)
    }

    fn sent(self, at: f64, id: &str, expires: f64) -> Self {
        self.queued(at, id, expires).line("accepted", at + 0.1, json!({"id": id, "to": ["b"]}))
    }

    fn handed(self, at: f64, id: &str) -> Self {
        self.line(
            "handed",
            at,
            json!({"device": "b", "from": "a", "relay": "relay:north:0", "asked_at": 0, "id": id}),
        )
    }

    fn got(self, at: f64, id: &str) -> Self {
        self.handed(at, id).line("delivered", at, json!({"id": id, "device": "b", "from": "a", "digest": id}))
    }

    fn skipped(self, at: f64, count: u64, reason: &str) -> Self {
        self.line("skipped", at, json!({"device": "b", "from": "a", "count": count, "reason": reason}))
    }

    fn at_least(self, at: f64, count: u64) -> Self {
        let notice =
            json!({"device": "b", "from": "a", "count": count, "reason": "expired", "at_least": true});
        self.line("skipped", at, notice)
    }

    fn notice(self, at: f64) -> Self {
        self.skipped(at, 1, "expired")
    }

    fn reconnect(self, at: f64) -> Self {
        self.line("online", at, json!({"device": "b", "due_at": 0})).line(
            "caught_up",
            at + 1.0,
            json!({"device": "b"}),
        )
    }

    fn revoke(self, at: f64, mut subjects: Value) -> Self {
        subjects["number"] = 1.into();
        self.line("revoke_asked", at, subjects.clone()).line("revoke_committed", at + 1.0, subjects)
    }

    fn fault(self, at: f64, action: &str, target: &str) -> Self {
        self.line("fault", at, json!({"action": action, "target": target}))
    }

    fn told(self, at: f64, id: &str, state: &str) -> Self {
        self.line("told", at, json!({"id": id, "to": "b", "state": state}))
    }

    fn settled(self) -> Self {
        self.line("settled", 1000.0, json!({"timed_out": false}))
    }

    #[track_caller]
    fn breaks(self, checks: &[&str]) {
        expect(&check_events(&self.settled().0, &Options::default()), checks);
    }

    #[track_caller]
    fn passes(self) {
        self.breaks(&[]);
    }
}

#[track_caller]
fn expect(report: &Report, checks: &[&str]) {
    let broken: Vec<_> = report.broken().map(|finding| finding.check.split(' ').next().unwrap()).collect();
    assert_eq!(broken, checks, "\n{report}");
    assert_eq!(report.passed(), checks.is_empty());
}

#[test]
fn custody() {
    let waiting = || Story::new().sent(5.0, "x", FAR);
    waiting().breaks(&["P1"]);
    waiting().revoke(9.0, json!({"devices": ["b"]})).passes();
    waiting().revoke(9.0, json!({"devices": ["a"]})).passes();
    waiting().revoke(9.0, json!({"edges": [["a", "b"]]})).passes();
    Story::granted_until(50.0).sent(5.0, "x", FAR).passes();
    Story::granted_until(50.0).sent(5.0, "x", FAR).grant(60.0, FAR).breaks(&["P1"]);
    Story::new().sent(5.0, "x", 100.0).notice(20.0).breaks(&["P1"]);
    Story::new().sent(5.0, "x", 100.0).skipped(20.0, 1, "unknown").breaks(&["P1"]);
    Story::new().sent(5.0, "x", 10.0).skipped(20.0, 1, "lost").breaks(&["P1"]);
}

#[test]
fn cancellations() {
    let waiting = || Story::new().sent(5.0, "x", FAR);
    let asked = || waiting().line("cancel_asked", 6.0, json!({"id": "x", "to": "b"}));
    let notice = json!({"device": "b", "from": "a", "count": 1, "reason": "cancelled", "ids": ["x"]});
    let cancelled = || asked().told(7.0, "x", "cancelled");
    cancelled().line("skipped", 8.0, notice.clone()).reconnect(9.0).passes();
    asked().got(8.0, "x").passes();
    cancelled().reconnect(9.0).breaks(&["P1", "P5", "P7"]);
    asked().breaks(&["P1"]);
    asked().reconnect(7.0).got(9.0, "x").breaks(&["P7"]);
    asked().reconnect(7.0).line("skipped", 9.0, notice.clone()).breaks(&["P7"]);
    let of_another = json!({"device": "b", "from": "a", "count": 1, "reason": "unknown", "ids": []});
    asked().sent(6.5, "y", FAR).line("skipped", 7.0, of_another).got(8.0, "y").breaks(&["P1", "P5"]);
    let unnamed = json!({"device": "b", "from": "a", "count": 1, "reason": "cancelled", "ids": []});
    asked().line("skipped", 7.0, unnamed.clone()).reconnect(9.0).passes();
    let both = asked().sent(6.2, "y", FAR).line("cancel_asked", 6.5, json!({"id": "y", "to": "b"}));
    both.line("skipped", 7.0, unnamed).reconnect(9.0).breaks(&["P5"]);
    let too_late = || asked().got(7.0, "x").told(7.5, "x", "delivered");
    too_late().line("skipped", 8.0, notice.clone()).breaks(&["cancellations"]);
    cancelled().got(8.0, "x").breaks(&["cancellations"]);
    cancelled().handed(5.5, "x").breaks(&["P1", "cancellations"]);
    waiting().line("skipped", 8.0, notice).breaks(&["P1", "cancellations"]);
}

#[test]
fn custody_after_a_regrant() {
    let regranted = || Story::new().revoke(9.0, json!({"edges": [["a", "b"]]})).grant(11.0, FAR);
    regranted().sent(12.0, "x", FAR).breaks(&["P1"]);
    // Relays that were cut off may have accepted it under the old grant.
    for (action, undo) in [("cut_authority", "heal"), ("cut_direct", "heal"), ("throttle", "unthrottle")] {
        regranted().fault(8.0, action, "zone:north").sent(12.0, "x", FAR).passes();
        let is_over = Story::new().fault(2.0, action, "zone:north").fault(3.0, undo, "zone:north");
        is_over
            .revoke(19.0, json!({"edges": [["a", "b"]]}))
            .grant(21.0, FAR)
            .sent(22.0, "x", FAR)
            .breaks(&["P1"]);
    }
}

#[test]
fn revocation() {
    let revoked = |subjects| Story::new().sent(5.0, "x", FAR).revoke(9.0, subjects);
    for subjects in [json!({"devices": ["b"]}), json!({"devices": ["a"]}), json!({"edges": [["a", "b"]]})] {
        revoked(subjects.clone()).handed(10.001, "x").breaks(&["P2"]);
        revoked(subjects).handed(9.999, "x").passes();
    }
    let regranted = || revoked(json!({"edges": [["a", "b"]]})).grant(11.0, FAR);
    regranted().handed(12.0, "x").breaks(&["P2"]);
    regranted().sent(12.0, "y", FAR).got(13.0, "y").passes();
    let carried = |sent_at| {
        let story = Story::new().queued(sent_at, "y", FAR).revoke(9.0, json!({"edges": [["a", "b"]]}));
        story.grant(10.1, FAR).line("accepted", 11.0, json!({"id": "y", "to": ["b"]})).got(12.0, "y")
    };
    carried(8.999).breaks(&["P2"]);
    carried(9.001).passes();
    let release = |before| json!({"devices": ["a"], "before": micros(before)});
    revoked(json!({"devices": ["a"]})).line("release_asked", 11.0, release(6.0)).got(12.0, "x").passes();
    revoked(json!({"devices": ["a"]}))
        .line("release_asked", 11.0, release(4.0))
        .got(12.0, "x")
        .breaks(&["P2"]);
    revoked(json!({"devices": ["b"]})).revoke(20.0, json!({"devices": ["a"]})).breaks(&["P2"]);
}

#[test]
fn suspension() {
    let b = || json!({"devices": ["b"]});
    let suspended = || {
        Story::new().sent(5.0, "x", FAR).line("suspend_asked", 6.0, b()).line("suspend_committed", 7.0, b())
    };
    let resumed = || suspended().line("resume_asked", 20.0, b()).line("resume_committed", 21.0, b());
    suspended().passes();
    resumed().got(8.0, "x").breaks(&["P2"]);
    resumed().got(20.5, "x").passes();
    resumed().breaks(&["P1"]);
}

#[test]
fn a_restriction_that_is_kept() {
    let b = || json!({"devices": ["b"]});
    let asked = || Story::new().sent(5.0, "x", FAR).line("suspend_asked", 6.0, b());
    let resumed = |story: Story| {
        story.line("suspend_committed", 19.0, b()).line("resume_asked", 20.0, b()).line(
            "resume_committed",
            21.0,
            b(),
        )
    };
    resumed(asked()).got(8.0, "x").passes();
    resumed(asked().line("kept", 7.0, b())).got(8.0, "x").breaks(&["P2"]);
    resumed(asked().line("kept", 7.0, b())).got(20.5, "x").passes();
}

#[test]
fn clock_error_is_allowed_for_and_no_more() {
    let late = |at| {
        Story::new().sent(5.0, "x", FAR).revoke(9.0, json!({"devices": ["b"]})).handed(at, "x").settled()
    };
    let options = Options { clock_error: Duration::from_millis(50), ..Options::default() };
    expect(&check_events(&late(10.04).0, &options), &[]);
    expect(&check_events(&late(10.06).0, &options), &["P2"]);
}

#[test]
fn a_slow_link_is_allowed_for_while_it_lasts() {
    let slow = json!({"devices": ["b"], "kbit_s": 48, "rtt_ms": 500});
    let slowed = || Story::new().sent(5.0, "x", 10.0).line("link", 6.0, slow.clone());
    slowed().got(11.4, "x").passes();
    slowed().got(11.6, "x").breaks(&["P3"]);
    slowed().line("link", 7.0, json!({"devices": ["b"]})).got(10.1, "x").breaks(&["P3"]);
}

#[test]
fn expiry() {
    Story::new().sent(5.0, "x", 10.0).got(10.001, "x").breaks(&["P3"]);
    Story::new().sent(5.0, "x", 10.0).got(9.999, "x").passes();
    Story::granted_until(10.0).sent(5.0, "x", FAR).got(11.0, "x").breaks(&["P3"]);
    Story::granted_until(10.0).sent(5.0, "x", FAR).grant(10.5, FAR).got(11.0, "x").passes();
}

#[test]
fn a_bundle_that_was_dated_later_is_held_to_the_expiry_that_was_asked_for() {
    let dated = |expiry| {
        Story::new().sent(5.0, "x", 30.0).line(
            "dated",
            5.05,
            json!({"id": "x", "expires_at": micros(expiry)}),
        )
    };
    let notice = || json!({"device": "b", "from": "a", "count": 1, "reason": "expired", "ids": ["x"]});
    dated(23.0).line("skipped", 26.1, notice()).passes();
    dated(23.0).line("skipped", 25.9, notice()).breaks(&["P1"]);
    dated(23.0).got(29.9, "x").passes();
    dated(40.0).got(30.1, "x").breaks(&["P3"]);
}

#[test]
fn only_a_bundle_that_was_dated_twice_may_follow_its_own_notice() {
    let story = |expiries: &[f64]| {
        let date = |story: Story, expiry: &f64| {
            story.line("dated", 5.05, json!({"id": "x", "expires_at": micros(*expiry)}))
        };
        let notice = json!({"device": "b", "from": "a", "count": 1, "reason": "unknown", "ids": ["x"]});
        let late = json!({"id": "x", "device": "b", "from": "a", "digest": "x", "late": true});
        let story = expiries.iter().fold(Story::new().sent(5.0, "x", 30.0), date);
        let story = story.sent(6.0, "y", FAR).fault(7.0, "snapshot", "device:a");
        let story = story.line("skipped", 26.5, notice).got(26.6, "y").fault(27.0, "rollback", "device:a");
        story.handed(28.0, "x").line("delivered", 28.0, late)
    };
    story(&[23.0, 29.0]).passes();
    story(&[23.0]).breaks(&["P5"]);
}

#[test]
fn a_bundle_that_was_dated_twice_may_go_until_the_later_expiry() {
    let options = Options { latest_expiries: vec![("x".into(), micros(20.0))], ..Options::default() };
    let report = |id, at| {
        check_events(
            &Story::new()
                .sent(5.0, id, 10.0)
                .got(at, id)
                .line("settled", 60.0, json!({"timed_out": false}))
                .0,
            &options,
        )
    };
    expect(&report("x", 19.999), &[]);
    expect(&report("x", 20.001), &["P3"]);
    expect(&report("y", 10.001), &["P3"]);
}

#[test]
fn freshness() {
    let waiting = || Story::new().sent(5.0, "x", FAR);
    for (action, target) in
        [("cut_authority", "relay:north:0"), ("cut", "zone:north"), ("pause", "authority:all")]
    {
        waiting().fault(6.0, action, target).got(16.1, "x").breaks(&["P4"]);
        waiting().fault(6.0, action, target).got(15.9, "x").passes();
    }
    for (action, undo) in [("cut_direct", "heal"), ("throttle", "unthrottle")] {
        waiting().fault(6.0, action, "relay:north:0").got(30.0, "x").passes();
        let hindered = waiting().fault(5.5, action, "all").fault(5.6, undo, "all");
        hindered
            .fault(6.0, "cut_authority", "relay:north:0")
            .fault(7.0, action, "all")
            .got(16.1, "x")
            .breaks(&["P4"]);
    }
    let one_down = || waiting().fault(6.0, "kill", "authority:west");
    one_down().got(30.0, "x").passes();
    let relay = "relay:north:0";
    waiting()
        .fault(6.0, "kill", relay)
        .fault(7.0, "pause", relay)
        .fault(8.0, "start", relay)
        .got(30.0, "x")
        .passes();
    one_down().fault(7.0, "kill", "zone:south").got(30.0, "x").breaks(&["P4"]);
    one_down()
        .fault(7.0, "kill", "zone:south")
        .fault(29.0, "start", "authority:west")
        .got(30.0, "x")
        .passes();
}

#[test]
fn order() {
    let two = |expires| Story::new().sent(5.0, "x", expires).sent(6.0, "y", FAR);
    two(FAR).got(7.0, "y").got(8.0, "x").breaks(&["P5"]);
    two(FAR).got(7.0, "x").got(8.0, "x").got(9.0, "y").breaks(&["P5"]);
    two(10.0).got(20.0, "y").breaks(&["P5"]);
    two(10.0).notice(20.0).got(20.0, "y").passes();
    Story::new().sent(5.0, "x", 10.0).reconnect(20.0).breaks(&["P5"]);
}

#[test]
fn order_with_restored_devices() {
    let restored = |device| {
        Story::new().fault(3.0, "snapshot", device).fault(10.0, "rollback", device).sent(5.0, "x", FAR)
    };
    restored("device:a").sent(11.0, "y", FAR).got(12.0, "x").got(13.0, "y").passes();
    restored("device:a").sent(11.0, "y", FAR).got(12.0, "y").got(13.0, "x").breaks(&["P5"]);
    let apart = restored("device:a").fault(4.0, "cut", "relay:west:0").sent(11.0, "y", FAR);
    apart.got(12.0, "y").got(13.0, "x").breaks(&["P5"]);
    // Nobody can tell that closely which branch's bundle was sent first.
    let close = restored("device:a").sent(9.5, "y", FAR).sent(10.5, "z", FAR);
    close.got(12.0, "x").got(13.0, "z").got(14.0, "y").passes();
    restored("device:a").sent(6.0, "y", FAR).got(12.0, "y").got(13.0, "x").breaks(&["P5"]);
    restored("device:b").got(6.0, "x").got(12.0, "x").passes();
    restored("device:b").got(6.0, "x").got(12.0, "first").breaks(&["P5"]);
    restored("device:b").got(11.0, "x").got(12.0, "x").breaks(&["P5"]);
}

#[test]
fn a_notice_stands_only_for_what_had_expired() {
    let refused = json!({"id": "x", "to": ["b"], "reason": "unknown"});
    let spare = || Story::new().queued(5.0, "x", 10.0).line("refused", 11.0, refused.clone()).notice(12.0);
    spare().sent(20.0, "y", 30.0).sent(21.0, "z", FAR).got(40.0, "z").breaks(&["P5"]);
    spare().sent(20.0, "y", 30.0).sent(21.0, "z", FAR).notice(39.0).got(40.0, "z").passes();
    spare().sent(20.0, "y", 30.0).reconnect(40.0).breaks(&["P5"]);
    let gap = || Story::new().sent(5.0, "x", 10.0).sent(6.0, "y", FAR);
    gap().skipped(19.0, 1, "restored").got(20.0, "y").breaks(&["P5"]);
    gap().got(20.0, "y").notice(21.0).breaks(&["P5"]);
}

#[test]
fn only_a_restored_sender_brings_a_bundle_behind_a_later_one_and_it_is_marked() {
    let story = |restored_at: f64, late: bool| {
        let notice = json!({"device": "b", "from": "a", "count": 1, "reason": "cancelled", "ids": ["x"]});
        let x = json!({"id": "x", "device": "b", "from": "a", "digest": "x", "late": late});
        let story = Story::new().sent(5.0, "x", FAR).sent(5.5, "y", FAR);
        let story =
            story.fault(restored_at - 2.0, "snapshot", "device:a").fault(restored_at, "rollback", "device:a");
        let story =
            story.line("cancel_asked", 6.5, json!({"id": "x", "to": "b"})).line("skipped", 7.0, notice);
        let story = story.fault(6.0, "snapshot", "device:b").fault(8.0, "rollback", "device:b");
        check_events(
            &story.got(9.0, "y").handed(10.0, "x").line("delivered", 10.0, x).settled().0,
            &Options::default(),
        )
    };
    assert!(story(8.0, true).passed(), "{}", story(8.0, true));
    // A restore of the sender that has not brought the bundle back is no excuse.
    for report in [story(8.0, false), story(4.0, true)] {
        assert!(report.broken().any(|it| it.check.starts_with("P5")));
    }
}

#[test]
fn only_a_least_count_falls_short_and_by_no_more_than_a_restored_sender_forgot() {
    let restored = |snapshot| {
        let story = Story::new().sent(5.0, "lost", 15.0).fault(snapshot, "snapshot", "device:a");
        let story = story.fault(10.0, "rollback", "device:a").sent(11.0, "x", 15.0).sent(12.0, "y", 15.0);
        story.sent(13.0, "z", FAR)
    };
    let counted = |snapshot, count| restored(snapshot).at_least(20.0, count).got(21.0, "z").reconnect(30.0);
    restored(3.0).skipped(20.0, 2, "expired").got(21.0, "z").reconnect(30.0).breaks(&["P5"]);
    counted(3.0, 2).passes();
    counted(3.0, 1).breaks(&["P5"]);
    // This backup holds everything, so nothing branches.
    counted(6.0, 3).passes();
    counted(6.0, 2).breaks(&["P5"]);
    // A shortfall is no excuse for what expires after the last notice.
    counted(3.0, 3).sent(40.0, "late", 50.0).reconnect(60.0).breaks(&["P5"]);
}

#[test]
fn what_a_restored_sender_gave_up_needs_its_notice_but_not_before_later_bundles() {
    let given_up = |snapshot| {
        let story = Story::new().sent(5.0, "x", 8.0).fault(snapshot, "snapshot", "device:a");
        let story = story.fault(10.0, "rollback", "device:a").told(11.0, "x", "expired");
        story
            .sent(12.0, "y", FAR)
            .got(13.0, "y")
            .told(14.0, "y", "delivered")
            .told(3.0, "first", "delivered")
            .reconnect(20.0)
    };
    given_up(5.05).notice(15.0).passes();
    given_up(5.05).breaks(&["P5"]);
    given_up(6.0).notice(15.0).breaks(&["P5"]);
}

#[test]
fn a_bundle_on_two_branches_is_not_counted_twice_or_after_it_came() {
    let counted = |snapshot, count| {
        let story = Story::new().sent(5.0, "x", 15.0).fault(snapshot, "snapshot", "device:a");
        story.fault(10.0, "rollback", "device:a").skipped(20.0, count, "expired")
    };
    counted(5.05, 1).passes();
    counted(5.05, 2).breaks(&["P1"]);
    counted(5.05, 1).got(7.0, "x").breaks(&["P1"]);
    let named = json!({"device": "b", "from": "a", "count": 0, "reason": "expired", "ids": ["x"]});
    Story::new().sent(5.0, "x", 15.0).got(7.0, "x").line("skipped", 20.0, named).breaks(&["P1"]);
    counted(6.0, 2).breaks(&["P1"]);
}

#[test]
fn what_a_restored_sender_withheld_must_not_come() {
    let overtaken = |snapshot, state| {
        let story = Story::new().sent(5.0, "x", FAR).fault(snapshot, "snapshot", "device:a");
        let story = story.fault(10.0, "rollback", "device:a").told(11.0, "x", state).sent(12.0, "y", FAR);
        story.got(13.0, "y").got(14.0, "x").told(15.0, "y", "delivered").told(3.0, "first", "delivered")
    };
    overtaken(5.05, "withheld").breaks(&["senders"]);
    overtaken(5.05, "unknown").breaks(&["P5"]);
    overtaken(6.0, "withheld").breaks(&["P5", "senders"]);
}

#[test]
fn relays_may_give_a_bundle_up_four_seconds_early_and_no_sooner() {
    let waiting = || Story::new().sent(5.0, "x", 20.0);
    waiting().reconnect(14.9).notice(21.0).breaks(&["P7"]);
    waiting().reconnect(15.1).notice(21.0).passes();
    waiting().notice(15.9).breaks(&["P1"]);
    waiting().notice(16.1).passes();
}

#[test]
fn a_sender_that_is_stolen_may_have_given_up_unheard_only_what_was_too_old() {
    let thief = json!({"t": 0, "devices": ["a"], "mode": "greedy"});
    let gap = || Story::new().queued(40.0, "x", 30.0).sent(41.0, "later", FAR);
    let undatable = |story: Story| story.line("undatable", 40.5, json!({"id": "x"}));
    let stolen = |story: Story| story.line("hostile", 42.0, thief.clone());
    stolen(undatable(gap())).got(43.0, "later").passes();
    stolen(gap()).got(43.0, "later").breaks(&["P5"]);
    undatable(gap()).got(43.0, "later").breaks(&["P5", "progress"]);
}

#[test]
fn a_theft_may_leave_untold_an_order_that_a_leaving_has_stopped() {
    let order =
        || Story::new().queued(40.0, "x", FAR).line("ordered", 40.0, json!({"id": "x", "mission": "m"}));
    let left = |story: Story| story.line("leave_asked", 40.5, json!({"device": "b", "mission": "m"}));
    let thief = json!({"t": 0, "devices": ["a"], "mode": "greedy"});
    let end =
        |story: Story| story.sent(41.0, "later", FAR).line("hostile", 42.0, thief.clone()).got(43.0, "later");
    end(left(order())).passes();
    end(order()).breaks(&["P5"]);
}

#[test]
fn a_restore_may_take_unheard_what_was_too_old_and_never_accepted() {
    let queued = |expiry| Story::new().fault(39.0, "snapshot", "device:a").queued(40.0, "x", expiry);
    let undatable = |story: Story| story.line("undatable", 40.5, json!({"id": "x"}));
    let end =
        |story: Story| story.sent(41.0, "later", FAR).fault(42.0, "rollback", "device:a").got(43.0, "later");
    end(undatable(queued(30.0))).passes();
    end(queued(30.0)).breaks(&["P5"]);
    end(undatable(queued(90.0))).breaks(&["P5"]);
    end(undatable(queued(30.0)).line("accepted", 40.6, json!({"id": "x", "to": ["b"]}))).breaks(&["P5"]);
}

#[test]
fn only_a_backup_may_call_an_accepted_bundle_in_doubt_and_only_once_it_is_dead() {
    let accepted = json!({"id": "x", "to": ["b"]});
    let story = |expiry, snapshot| {
        let queued = Story::new().queued(5.0, "x", expiry).fault(snapshot, "snapshot", "device:a");
        queued.line("accepted", 7.0, accepted.clone()).fault(10.0, "rollback", "device:a")
    };
    story(20.0, 6.0).notice(21.0).told(30.0, "x", "in_doubt").passes();
    story(20.0, 8.0).notice(21.0).told(30.0, "x", "in_doubt").breaks(&["senders"]);
    story(20.0, 6.0).notice(21.0).told(30.0, "x", "withheld").breaks(&["senders"]);
    story(20.0, 6.0).notice(21.0).told(12.0, "x", "in_doubt").breaks(&["senders"]);
}

#[test]
fn withheld_is_a_falsehood_of_whatever_was_handed_over_or_where_nothing_was_revoked() {
    for state in ["withheld", "recipient_replaced", "no_grant", "in_doubt"] {
        let revoked = |story: Story, device| story.revoke(50.0, json!({"devices": [device]}));
        let restored = Story::new().fault(0.1, "snapshot", "device:a").fault(40.0, "rollback", "device:a");
        let troubled = Story::new().fault(30.0, "kill", "relay:north:0");
        for story in [revoked(Story::new(), "a"), revoked(restored, "b"), revoked(troubled, "b")] {
            story.told(60.0, "first", state).breaks(&["senders"]);
        }
        let mended = revoked(Story::new(), "b").told(60.0, "first", state).told(61.0, "first", "delivered");
        mended.breaks(&["senders"]);
        let waiting = || Story::new().sent(5.0, "x", FAR);
        revoked(waiting(), "b").told(60.0, "x", state).passes();
        revoked(waiting().handed(6.0, "x"), "b").told(60.0, "x", state).breaks(&["senders"]);
        Story::new().sent(5.0, "x", 20.0).notice(21.0).told(60.0, "x", state).breaks(&["senders"]);
    }
    for reason in ["withheld", "recipient_replaced"] {
        let read = Story::new().queued(5.0, "x", FAR).got(6.0, "x").revoke(50.0, json!({"devices": ["b"]}));
        read.line("refused", 60.0, json!({"id": "x", "to": ["b"], "reason": reason})).breaks(&["senders"]);
    }
}

#[test]
fn no_restore_lets_what_was_given_up_in_the_outbox_come() {
    let given_up = |rollback| {
        let story = Story::new().queued(5.0, "x", FAR).fault(5.5, "snapshot", "device:a");
        story.told(7.0, "x", "no_grant").fault(rollback, "rollback", "device:a").got(10.0, "x")
    };
    given_up(8.0).breaks(&["senders"]);
    given_up(6.0).breaks(&["senders"]);
    given_up(11.0).breaks(&["senders"]);
    let too_old = Story::new().fault(4.0, "snapshot", "device:a").queued(5.0, "x", FAR);
    too_old.told(7.0, "x", "no_grant").fault(8.0, "rollback", "device:a").got(10.0, "x").breaks(&["senders"]);
}

#[test]
fn a_forgotten_bundle_comes_behind_later_ones_only_if_a_backup_of_its_sender_brought_it_back() {
    let story = |snapshot, rollback| {
        let story = Story::new().sent(5.0, "x", FAR).sent(5.5, "y", FAR).fault(6.0, "snapshot", "device:b");
        let story = story.got(7.0, "x").fault(8.0, "rollback", "device:b").got(9.0, "y").handed(10.0, "x");
        let late = json!({"id": "x", "device": "b", "from": "a", "digest": "x", "late": true});
        story
            .line("delivered", 10.0, late)
            .fault(snapshot, "snapshot", "device:a")
            .fault(rollback, "rollback", "device:a")
    };
    story(6.0, 8.0).passes();
    story(6.0, 20.0).breaks(&["P5"]);
    story(3.0, 4.0).breaks(&["P5"]);
}

#[test]
fn a_false_delivery_is_not_mended_by_a_later_word() {
    let lost = || Story::new().sent(5.0, "x", 20.0).notice(21.0);
    lost().told(22.0, "x", "expired").passes();
    lost().told(6.0, "x", "delivered").told(22.0, "x", "expired").breaks(&["senders"]);
}

#[test]
fn secrecy() {
    Story::new().line("searched", 9.0, json!({"bytes": 9, "found": ["relay.log"]})).breaks(&["P6"]);
}

#[test]
fn caught_up() {
    Story::new().sent(5.0, "x", FAR).reconnect(6.0).got(8.0, "x").breaks(&["P7"]);
    Story::new().sent(5.0, "x", FAR).reconnect(5.05).got(8.0, "x").passes();
    Story::new().sent(5.0, "x", 50.0).reconnect(6.0).notice(60.0).breaks(&["P7"]);
    Story::granted_until(10.0).sent(5.0, "x", FAR).reconnect(20.0).passes();
}

#[test]
fn origin() {
    Story::new().got(5.0, "x").breaks(&["origin"]);
    let delivered = |digest| json!({"id": "x", "device": "b", "from": "a", "digest": digest});
    Story::new()
        .sent(5.0, "x", FAR)
        .handed(6.0, "x")
        .line("delivered", 6.0, delivered("y"))
        .breaks(&["origin"]);
    Story::new().sent(5.0, "x", FAR).line("delivered", 6.0, delivered("x")).breaks(&["origin"]);
}

#[test]
fn senders_told() {
    let expired =
        || Story::new().told(3.0, "first", "delivered").sent(5.0, "x", 10.0).notice(20.0).reconnect(20.0);
    expired().breaks(&["senders"]);
    expired().told(22.0, "x", "delivered").breaks(&["senders"]);
    expired().told(22.0, "x", "expired").passes();
    Story::new().told(3.0, "first", "expired").breaks(&["senders"]);
}

#[test]
fn only_the_recorder_can_excuse_senders_from_hearing() {
    let untold = |receipts: bool| {
        let story = Story::new().line("outcomes", 0.0, json!({"receipts": receipts}));
        story.sent(5.0, "x", 10.0).notice(20.0).reconnect(20.0)
    };
    untold(true).breaks(&["senders"]);
    untold(false).passes();
    untold(false).told(22.0, "x", "delivered").breaks(&["senders"]);
}

#[test]
fn senders_hear_of_a_revocation() {
    for subjects in [json!({"devices": ["b"]}), json!({"edges": [["a", "b"]]})] {
        let purged = |sender_asked_at| {
            let story = Story::new().told(3.0, "first", "delivered").sent(5.0, "x", FAR);
            let verdict = json!({"device": "a", "asked_at": micros(sender_asked_at)});
            story.revoke(9.0, subjects.clone()).line("caught_up", 30.0, verdict)
        };
        purged(29.0).breaks(&["senders"]);
        purged(29.0).told(30.0, "x", "withheld").passes();
        purged(8.0).passes();
    }
}

#[test]
fn progress() {
    Story::new().queued(5.0, "x", FAR).breaks(&["progress"]);
    Story::new().line("online", 5.0, json!({"device": "b", "due_at": 0})).breaks(&["progress"]);
    Story::new().line("revoke_asked", 5.0, json!({"devices": ["b"]})).breaks(&["progress"]);
    expect(&check_events(&Story::new().0, &Options::default()), &["progress"]);
}

#[test]
fn a_send_under_a_regrant_is_not_withheld() {
    let withheld = |sent_at| {
        let regranted = Story::new().revoke(9.0, json!({"edges": [["a", "b"]]})).grant(11.0, FAR);
        regranted.queued(sent_at, "x", FAR).line(
            "refused",
            13.0,
            json!({"id": "x", "to": ["b"], "reason": "withheld"}),
        )
    };
    withheld(11.1).breaks(&["progress"]);
    withheld(10.9).passes();
    // A restored sender gives the bundle up a second time, and now the edge is revoked.
    let refused = |reason| json!({"id": "x", "to": ["b"], "reason": reason});
    let expired = Story::new().queued(5.0, "x", 6.0).line("refused", 7.0, refused("expired"));
    expired.revoke(9.0, json!({"edges": [["a", "b"]]})).line("refused", 13.0, refused("withheld")).passes();
    withheld(11.1).fault(3.0, "skew", "device:a").passes();
}

#[test]
fn a_send_is_in_doubt_only_near_a_revocation_that_its_sender_had_missed() {
    let doubted = |story: Story| {
        story.queued(40.0, "x", FAR).line(
            "refused",
            41.0,
            json!({"id": "x", "to": ["b"], "reason": "in_doubt"}),
        )
    };
    let regranted = || Story::new().revoke(9.0, json!({"edges": [["a", "b"]]})).grant(11.0, FAR);
    doubted(Story::new()).breaks(&["progress"]);
    doubted(regranted()).passes();
    let addressed = |story: Story, id: &str, stale_at: Option<f64>| {
        story.line("addressed", 40.9, json!({"id": id, "to": "b", "stale_at": stale_at.map(micros)}))
    };
    let for_joiner = |stale_at| addressed(doubted(Story::new()), "x", stale_at);
    let overtaken = |stale_at| for_joiner(stale_at).sent(40.2, "later", FAR).got(42.0, "later");
    overtaken(Some(40.1)).passes();
    for_joiner(Some(40.1)).breaks(&["progress"]);
    overtaken(None).breaks(&["progress"]);
    overtaken(Some(39.0)).breaks(&["progress"]);
    addressed(overtaken(Some(40.1)), "later", None).breaks(&["progress"]);
    let verdict = json!({"device": "a", "asked_at": micros(29.0)});
    doubted(regranted().line("caught_up", 30.0, verdict)).breaks(&["progress"]);
}

#[test]
fn otherwise_only_past_the_expiry_of_an_undatable_bundle_or_for_an_order_that_was_passed_during_an_absence() {
    let doubted =
        |story: Story| story.line("refused", 41.0, json!({"id": "x", "to": ["b"], "reason": "in_doubt"}));
    let undatable = |story: Story| story.line("undatable", 40.5, json!({"id": "x"}));
    doubted(undatable(Story::new().queued(40.0, "x", 30.0))).passes();
    doubted(undatable(Story::new().queued(40.0, "x", 90.0))).breaks(&["progress"]);
    // Neither the sender's own mark in the milliseconds nor a restore is a cause.
    doubted(Story::new().queued(40.0, "x", 30.6135)).breaks(&["progress"]);
    let restored = Story::new().queued(20.0, "x", 30.0).fault(21.0, "snapshot", "device:a");
    doubted(restored.fault(35.0, "rollback", "device:a")).breaks(&["progress"]);

    let order = |story: Story| {
        doubted(story.queued(30.0, "x", FAR).line("ordered", 30.0, json!({"id": "x", "mission": "ridge"})))
    };
    let passed = |story: Story| order(story).sent(31.0, "later", FAR).got(42.0, "later");
    let returned = || Story::new().moves("leave", 10.0, "b").moves("return", 20.0, "b");
    passed(returned()).passes();
    order(returned()).breaks(&["progress"]);
    passed(Story::new()).breaks(&["progress"]);
    let long_back = Story::new().moves("leave", 1.0, "b").moves("return", 2.0, "b");
    let verdict = json!({"device": "a", "asked_at": micros(28.0)});
    passed(long_back.line("caught_up", 29.0, verdict)).breaks(&["progress"]);
    let repeat = json!({"id": "x", "to": "b"});
    doubted(Story::new().queued(20.0, "x", 30.0).line("repeated", 25.0, repeat)).breaks(&["progress"]);
}

#[test]
fn an_unanswered_order_leaves_no_gap_only_if_a_leaving_stopped_it_and_its_sender_forgot_it() {
    let passed = |story: Story| {
        let order = json!({"id": "x", "mission": "ridge"});
        story.queued(30.0, "x", FAR).line("ordered", 30.0, order).sent(31.0, "later", FAR).got(42.0, "later")
    };
    let forgetful = || Story::new().fault(5.0, "snapshot", "device:a");
    let forgotten = |story: Story| passed(story).fault(35.0, "rollback", "device:a");
    forgotten(forgetful().moves("leave", 30.5, "a")).passes();
    forgotten(forgetful()).breaks(&["P5"]);
    passed(forgetful().moves("leave", 30.5, "a")).breaks(&["P5", "progress"]);
}

#[test]
fn maybe_late_marks_only_a_bundle_that_its_sender_could_not_date() {
    let story = |is_undatable: bool, maybe_late: bool| {
        let story = Story::new().fault(3.0, "snapshot", "device:a").queued(4.0, "x", FAR);
        let story = story.fault(5.0, "snapshot", "device:a");
        let back_to = |at| json!({"action": "rollback", "target": "device:a", "to": micros(at)});
        let story = story.line("fault", 6.0, back_to(3.0)).sent(20.0, "y", FAR);
        let story = story.line("repeated", 20.0, json!({"id": "y", "to": "b"})).got(21.0, "y");
        let story = story.line("fault", 22.0, back_to(5.0));
        let story = if is_undatable { story.line("undatable", 23.0, json!({"id": "x"})) } else { story };
        let x = json!({"id": "x", "device": "b", "from": "a", "digest": "x", "maybe_late": maybe_late});
        story.line("accepted", 23.0, json!({"id": "x", "to": ["b"]})).handed(24.0, "x").line(
            "delivered",
            24.0,
            x,
        )
    };
    story(true, true).passes();
    story(true, false).breaks(&["P5"]);
    story(false, true).breaks(&["P5"]);
}

#[test]
fn a_superseded_bundle_leaves_no_gap_has_a_successor_and_never_comes() {
    let superseded = |story: Story| {
        let refusal = json!({"id": "x", "to": ["b"], "reason": "superseded"});
        story.line("refused", 16.0, refusal).told(16.0, "x", "superseded")
    };
    let queued = || Story::new().queued(10.0, "x", FAR);
    let replaced =
        |story: Story| story.sent(15.0, "y", FAR).line("replaced", 15.0, json!({"id": "x", "to": "b"}));
    superseded(replaced(queued())).got(17.0, "y").passes();
    superseded(queued().sent(15.0, "y", FAR)).got(17.0, "y").breaks(&["senders"]);
    superseded(replaced(queued())).got(17.0, "x").got(18.0, "y").breaks(&["senders"]);
    // Its sender is lost before it has told anything, and a backup sends it.
    let from_backup = |late: bool| {
        let story = replaced(queued().fault(10.5, "snapshot", "device:a")).got(20.0, "y");
        let story =
            story.fault(21.0, "rollback", "device:a").line("accepted", 22.0, json!({"id": "x", "to": ["b"]}));
        let x = json!({"id": "x", "device": "b", "from": "a", "digest": "x", "late": late});
        story.handed(23.0, "x").line("delivered", 23.0, x)
    };
    from_backup(true).passes();
    from_backup(false).breaks(&["P5"]);
}

#[test]
fn only_a_backup_may_send_anything_of_a_superseded_value_and_only_its_header() {
    let story = |backup_at: f64, offered_at: f64, shrunk: bool| {
        let story = Story::new().queued(10.0, "x", FAR).sent(15.0, "y", FAR);
        let story = story.line("replaced", 15.0, json!({"id": "x", "to": "b"}));
        let story = story.line("refused", 16.0, json!({"id": "x", "to": ["b"], "reason": "superseded"}));
        let story = story.told(16.0, "x", "superseded").got(17.0, "y");
        let story = story.fault(backup_at, "snapshot", "device:a").fault(21.0, "rollback", "device:a");
        story.line("offered", offered_at, json!({"id": "x", "to": "b", "shrunk": shrunk}))
    };
    story(15.5, 22.0, true).passes();
    story(15.5, 22.0, false).breaks(&["senders"]);
    // The copy that sends the header knows the answer, or is yet to give it.
    story(16.5, 22.0, true).breaks(&["senders"]);
    story(15.5, 20.0, true).breaks(&["senders"]);
    story(15.5, 15.7, true).breaks(&["senders"]);
}

#[test]
fn a_value_that_has_left_is_not_replaced() {
    let line = |story: Story, kind, at| story.line(kind, at, json!({"id": "x", "to": "b"}));
    let breaks_order = |story: Story| {
        let story = line(story.sent(11.0, "y", FAR), "replaced", 11.0).got(20.0, "y").settled();
        check_events(&story.0, &Options::default()).broken().any(|it| it.check.starts_with("P5"))
    };
    let queued = || Story::new().queued(10.0, "x", FAR);
    assert!(!breaks_order(queued()));
    assert!(breaks_order(line(queued(), "offered", 10.5)));
}

#[test]
fn a_history_with_nothing_to_check_fails() {
    assert!(!check_events(&Story(Vec::new()).grant(0.0, FAR).settled().0, &Options::default()).passed());
}

#[test]
fn files_in_any_order_with_unknown_lines_and_fields() {
    let folder = tempfile::tempdir().unwrap();
    let story =
        Story::new().sent(5.0, "quo\"te", FAR).got(6.0, "quo\"te").told(7.0, "first", "expired").settled();
    for (index, event) in story.0.iter().rev().enumerate() {
        Writer::create(&folder.path().join(format!("{}.jsonl", index % 3))).unwrap().write(event).unwrap();
    }
    let other = folder.path().join("other.jsonl");
    std::fs::write(&other, "{\"ev\":\"new\"}\n\n{\"ev\":\"offline\",\"at\":1,\"device\":\"b\",\"new\":[1]}")
        .unwrap();
    let report = check_folder(folder.path(), &Options::default()).unwrap();
    expect(&report, &["senders"]);
    assert_eq!(report.lines, story.0.len() as u64 + 2);

    std::fs::write(&other, "{\"ev\":\"sent\"}\n").unwrap();
    assert!(matches!(
        check_folder(folder.path(), &Options::default()),
        Err(ReadError::Line { offset: 0, .. })
    ));
}

#[test]
fn a_restore_excuses_only_an_account_in_doubt_of_an_edge_that_was_in_use() {
    let reported = |faults: &[(f64, &str, &str)], in_doubt: bool| {
        let account = json!({
            "number": 1, "device": "b", "vouched": true, "all_named": false, "in_doubt": in_doubt,
            "edges": [{"from": "a", "acknowledged": 1}, {"from": "c", "unknown": 1}], "bundles": [],
        });
        let grant = json!({"asked_at": 0, "edges": [["c", "b"]], "expires_at": micros(FAR)});
        let sent = json!({"id": "y", "n": 0, "from": "c", "to": ["b"], "bytes": 1, "digest": "y",
            "due_at": micros(200.0), "expires_at": micros(FAR)});
        let story = Story::new().line("granted", 0.5, grant).line("offline", 5.0, json!({"device": "b"}));
        let story = faults.iter().fold(story, |story, (at, action, target)| story.fault(*at, action, target));
        let story = story.line("sent", 200.0, sent);
        let story = story.line("accepted", 200.1, json!({"id": "y", "to": ["b"]}));
        story.revoke(300.0, json!({"devices": ["b"]})).line("reported", 302.0, account)
    };
    let restore = |at| [(at, "restore", "authority")];
    reported(&restore(250.0), true).passes();
    reported(&restore(250.0), false).breaks(&["reports"]);
    reported(&restore(131.0), true).passes();
    reported(&restore(129.0), true).breaks(&["reports"]);
    let behind_an_old_one = |state| {
        let sent = json!({"id": "old", "n": 0, "from": "c", "to": ["b"], "digest": "old", "due_at": 0,
            "expires_at": micros(FAR)});
        let delivered = json!({"id": "old", "from": "c", "device": "b", "digest": "old"});
        let handed = json!({"id": "old", "from": "c", "device": "b", "relay": "relay:west:0", "asked_at": 0});
        let story = reported(&restore(10.0), true).line("sent", 2.0, sent).line("handed", 3.0, handed);
        story.line("delivered", 3.0, delivered).told(4.0, "old", state)
    };
    behind_an_old_one("unknown").passes();
    behind_an_old_one("delivered").breaks(&["reports"]);
    let wiped = |at| {
        [
            (250.0, "rollback", "authority:all"),
            (251.0, "start", "authority:all"),
            (at, "wipe", "relay:west:0"),
        ]
    };
    reported(&wiped(252.0), true).passes();
    reported(&wiped(270.0), true).breaks(&["reports"]);
    reported(&[(250.0, "wipe", "authority:west")], true).breaks(&["reports"]);
    reported(&[(100.0, "kill", "all"), (131.0, "start", "all")], true).breaks(&["reports"]);
    let [rollback, start, wipe] = wiped(100.0);
    reported(&[wipe, (240.0, "snapshot", "authority:all"), rollback, start], true).breaks(&["reports"]);
    let starts = ["authority:north", "authority:west"].map(|node| (251.0, "start", node));
    reported(&[rollback, starts[0], starts[1], (270.0, "wipe", "relay:west:0")], true).breaks(&["reports"]);
}

#[test]
fn reports() {
    let reported = |named: &[&str], counts: Value| {
        let mut edge = counts;
        edge["from"] = "a".into();
        let bundles: Vec<_> = named.iter().map(|id| [*id, "a"]).collect();
        let account = json!({
            "number": 1, "device": "b", "vouched": true, "all_named": true, "edges": [edge], "bundles": bundles,
        });
        let left =
            Story::new().sent(3.0, "x", FAR).handed(4.0, "x").line("offline", 5.0, json!({"device": "b"}));
        left.sent(200.0, "y", FAR).revoke(300.0, json!({"devices": ["b"]})).line("reported", 302.0, account)
    };
    let truth = || json!({"acknowledged": 1, "maybe_handed": 1, "never_handed": 1});
    reported(&["first", "x"], truth()).passes();
    reported(&["first", "x"], json!({"acknowledged": 1, "unknown": 1, "never_handed": 1})).passes();
    for (named, counts) in [
        (&["first"][..], json!({"acknowledged": 1, "never_handed": 2})),
        (&["first"], json!({"acknowledged": 1, "never_handed": 1})),
        (&["first"], truth()),
        (&["first", "x", "other"], truth()),
        (&["first", "x"], json!({"acknowledged": 3, "never_handed": 1})),
        (&["first", "x", "y"], json!({"acknowledged": 1, "maybe_handed": 1, "unknown": 1})),
    ] {
        reported(named, counts).breaks(&["reports"]);
    }
}

#[test]
fn a_report_may_leave_out_only_what_was_not_accepted_and_whose_relay_has_failed_since() {
    let story = |story: Story, faults: &[(f64, &str, &str)], in_doubt| {
        let account = json!({
            "number": 1, "device": "b", "vouched": true, "all_named": false, "in_doubt": in_doubt,
            "edges": [{"from": "a", "acknowledged": 1}], "bundles": [],
        });
        let story = story.line("hostile", 4.0, json!({"devices": ["b"], "mode": "lying"})).handed(10.0, "x");
        let story = faults.iter().fold(story, |story, (at, action, target)| story.fault(*at, action, target));
        story.revoke(20.0, json!({"devices": ["b"]})).line("reported", 22.0, account)
    };
    let (accepted, queued) = (|| Story::new().sent(3.0, "x", FAR), || Story::new().queued(3.0, "x", FAR));
    for fault in [(12.0, "wipe", "relay:north:0"), (12.0, "kill", "zone:north"), (12.0, "exit", "all")] {
        story(queued(), &[fault], true).passes();
        story(queued(), &[fault], false).breaks(&["reports"]);
        story(accepted(), &[fault], true).breaks(&["reports"]);
    }
    for faults in [
        &[][..],
        &[(12.0, "wipe", "relay:south:0")],
        &[(12.0, "cut", "all")],
        &[(6.0, "wipe", "relay:north:0"), (7.0, "start", "relay:north:0")],
        &[(23.0, "wipe", "relay:north:0")],
    ] {
        story(queued(), faults, true).breaks(&["reports"]);
    }
}

impl Story {
    fn order(self, at: f64, id: &str) -> Self {
        self.sent(at, id, FAR).line("ordered", at, json!({"id": id, "mission": "ridge"}))
    }

    fn moves(self, verb: &str, at: f64, device: &str) -> Self {
        let fields = json!({"device": device, "mission": "ridge"});
        self.line(&format!("{verb}_asked"), at, fields.clone()).line(
            &format!("{verb}_committed"),
            at + 1.0,
            fields,
        )
    }

    fn stopped(self, at: f64, id: &str) -> Self {
        self.line(
            "skipped",
            at,
            json!({"device": "b", "from": "a", "count": 1, "reason": "not_member", "ids": [id]}),
        )
    }
}

#[test]
fn an_order_passes_only_between_members() {
    for leaver in ["a", "b"] {
        let left = || Story::new().order(10.0, "order").sent(11.0, "plain", FAR).moves("leave", 20.0, leaver);
        left().got(30.0, "order").got(31.0, "plain").breaks(&["missions"]);
        left().stopped(30.0, "order").got(31.0, "plain").passes();
        left().moves("return", 25.0, leaver).got(30.0, "order").got(31.0, "plain").passes();
        left().got(31.0, "plain").breaks(&["P1", "P5"]);
    }
}

#[test]
fn a_stopped_order_needs_a_leaving_stays_stopped_and_is_told_truly() {
    let order = || Story::new().order(10.0, "order");
    order().stopped(30.0, "order").breaks(&["P1", "missions"]);
    order()
        .got(15.0, "order")
        .moves("leave", 20.0, "b")
        .told(40.0, "order", "not_member")
        .breaks(&["senders"]);

    let stopped = || order().moves("leave", 20.0, "b").stopped(30.0, "order");
    stopped().moves("return", 40.0, "b").got(50.0, "order").breaks(&["missions"]);
    stopped().told(3.0, "first", "delivered").reconnect(40.0).breaks(&["senders"]);
    stopped().told(3.0, "first", "delivered").reconnect(40.0).told(42.0, "order", "not_member").passes();
}

#[test]
fn only_a_restore_lets_an_order_for_a_late_joiner_follow_what_was_sent_after_it() {
    let queued = || {
        let order = Story::new().queued(10.0, "order", FAR);
        let order = order.line("ordered", 10.0, json!({"id": "order", "mission": "ridge"}));
        order.fault(10.5, "snapshot", "device:a").sent(11.0, "plain", FAR)
    };
    let addressed = |story: Story, at| story.line("addressed", at, json!({"id": "order", "to": "b"}));
    let restored = |story: Story| story.fault(20.0, "rollback", "device:a");
    let overtaken = |story: Story| {
        story
            .line("accepted", 22.0, json!({"id": "order", "to": ["b"]}))
            .got(30.0, "plain")
            .got(31.0, "order")
    };
    overtaken(addressed(restored(queued()), 21.0)).passes();
    let long_after = |late: bool| {
        let order = json!({"id": "order", "device": "b", "from": "a", "digest": "order", "late": late});
        let story = queued().sent(15.0, "later", FAR).got(16.0, "plain").got(16.5, "later");
        let story =
            addressed(restored(story), 21.0).line("accepted", 22.0, json!({"id": "order", "to": ["b"]}));
        story.handed(31.0, "order").line("delivered", 31.0, order)
    };
    long_after(true).passes();
    long_after(false).breaks(&["P5"]);
    overtaken(restored(addressed(queued(), 10.2))).breaks(&["P5"]);
    restored(addressed(queued(), 12.0)).got(30.0, "plain").passes();
    addressed(queued(), 12.0).got(30.0, "plain").breaks(&["P5", "progress"]);
    overtaken(addressed(queued(), 21.0)).breaks(&["P5"]);
    overtaken(restored(queued())).breaks(&["P5"]);
}

#[test]
fn a_notice_without_a_name_stands_for_an_order_that_comes_only_after_a_restore() {
    let passed = || {
        let sent = Story::new().order(10.0, "order").sent(11.0, "plain", FAR).moves("leave", 20.0, "b");
        let told = sent.fault(25.0, "snapshot", "device:b").skipped(30.0, 1, "not_member");
        told.got(31.0, "plain").moves("return", 35.0, "b")
    };
    passed().fault(40.0, "rollback", "device:b").got(50.0, "order").got(51.0, "plain").passes();
    passed().got(50.0, "order").breaks(&["P5"]);
}

#[test]
fn an_order_that_was_called_stopped_does_not_come_even_to_a_recipient_that_has_forgotten_its_notice() {
    let told = || {
        let sent =
            Story::new().order(10.0, "order").told(3.0, "first", "delivered").moves("leave", 20.0, "b");
        let stopped = sent.fault(25.0, "snapshot", "device:b").stopped(30.0, "order");
        stopped.told(31.0, "order", "not_member").moves("return", 35.0, "b")
    };
    told().fault(40.0, "rollback", "device:b").got(50.0, "order").breaks(&["senders"]);
    told().got(50.0, "order").breaks(&["senders", "missions"]);
}

#[test]
fn no_restore_of_its_recipient_excuses_calling_a_read_bundle_expired() {
    let read =
        Story::new().told(3.0, "first", "delivered").sent(5.0, "x", 15.0).fault(5.5, "snapshot", "device:b");
    let restored = read.got(6.0, "x").fault(7.0, "rollback", "device:b").notice(20.0);
    restored.told(22.0, "x", "expired").breaks(&["senders"]);
}

#[test]
fn a_sender_hears_of_a_late_joiners_leaving_unless_it_has_forgotten_her() {
    let stopped = |restores| {
        let story = Story::new().told(3.0, "first", "delivered").order(10.0, "order");
        let story = story.fault(10.01, "snapshot", "device:a");
        let story = story.line("addressed", 10.05, json!({"id": "order", "to": "b"}));
        let story = if restores { story.fault(15.0, "rollback", "device:a") } else { story };
        story.moves("leave", 20.0, "b").stopped(30.0, "order").reconnect(40.0)
    };
    stopped(true).passes();
    stopped(false).breaks(&["senders"]);
    let story = Story::new().told(3.0, "first", "delivered").order(10.0, "order");
    let story = story.fault(10.11, "snapshot", "device:a").fault(12.0, "rollback", "device:a");
    let story = story.line("addressed", 13.0, json!({"id": "order", "to": "b"}));
    story.moves("leave", 20.0, "b").stopped(30.0, "order").reconnect(40.0).breaks(&["senders"]);
}

#[test]
fn a_mark_does_not_excuse_a_restored_senders_bundle_whose_notice_the_recipient_remembers() {
    let notice = json!({"device": "b", "from": "a", "count": 1, "reason": "cancelled", "ids": ["x"]});
    let x = json!({"id": "x", "device": "b", "from": "a", "digest": "x", "late": true});
    let story = Story::new().sent(5.0, "x", FAR).sent(5.5, "y", FAR).fault(6.0, "snapshot", "device:a");
    let story = story.line("cancel_asked", 6.5, json!({"id": "x", "to": "b"})).line("skipped", 7.0, notice);
    let story =
        story.fault(8.0, "rollback", "device:a").got(9.0, "y").handed(10.0, "x").line("delivered", 10.0, x);
    let report = check_events(&story.settled().0, &Options::default());
    assert!(report.broken().any(|it| it.check.starts_with("P5")));
}

#[test]
fn a_report_goes_unvouched_only_after_a_fault() {
    let account = json!({
        "number": 1, "device": "b", "vouched": false, "all_named": false, "in_doubt": false, "edges": [], "bundles": [],
    });
    let reported =
        || Story::new().revoke(300.0, json!({"devices": ["b"]})).line("reported", 302.0, account.clone());
    reported().breaks(&["reports"]);
    reported().fault(299.0, "kill", "relay:north:0").fault(301.0, "start", "relay:north:0").passes();
}

#[test]
fn only_a_backup_can_give_a_refused_bundle_its_position_behind_a_later_one() {
    let refused = json!({"id": "x", "to": ["b"], "reason": "cancelled"});
    let overtaken = || {
        let story = Story::new().queued(5.0, "x", FAR).fault(5.5, "snapshot", "device:a");
        let story = story.line("cancel_asked", 6.0, json!({"id": "x", "to": "b"}));
        story.line("refused", 6.5, refused.clone()).sent(7.0, "y", FAR).got(8.0, "y")
    };
    let is_in_order = |story: Story| {
        let story =
            story.line("accepted", 12.0, json!({"id": "x", "to": ["b"]})).skipped(13.0, 1, "cancelled");
        !check_events(&story.settled().0, &Options::default()).broken().any(|it| it.check.starts_with("P5"))
    };
    assert!(is_in_order(overtaken().fault(10.0, "rollback", "device:a")));
    assert!(!is_in_order(overtaken()));
}

/// Its recipient had dealt with `x` in its place, by a delivery or a notice, and has forgotten that.
fn repeat_behind_a_restore(deal_with: impl FnOnce(Story) -> Story) -> Story {
    let story = Story::new().fault(3.0, "snapshot", "device:a").fault(3.0, "snapshot", "device:b");
    let story = story.sent(4.0, "x", FAR).line("cancel_asked", 4.5, json!({"id": "x", "to": "b"}));
    let late = json!({"id": "x", "device": "b", "from": "a", "digest": "x", "late": true});
    deal_with(story)
        .fault(6.0, "rollback", "device:b")
        .fault(7.0, "rollback", "device:a")
        .sent(10.0, "y", FAR)
        .got(11.0, "y")
        .fault(12.0, "rollback", "device:a")
        .line("repeated", 13.0, json!({"id": "x", "to": "b"}))
        .line("accepted", 13.1, json!({"id": "x", "to": ["b"]}))
        .handed(14.0, "x")
        .line("delivered", 14.0, late)
}

#[test]
fn a_repeat_may_come_late_after_a_forgotten_delivery() {
    repeat_behind_a_restore(|story| story.got(5.0, "x")).passes();
}

#[test]
fn a_repeat_may_come_late_after_a_forgotten_notice() {
    repeat_behind_a_restore(|story| story).breaks(&["P5"]);
    let notice = json!({"device": "b", "from": "a", "count": 1, "reason": "cancelled", "ids": ["x"]});
    repeat_behind_a_restore(|story| story.line("skipped", 5.0, notice)).passes();
}

#[test]
fn a_stopped_order_may_come_late_only_after_a_forgotten_notice() {
    let story = |has_notice: bool, is_forgotten: bool, late: bool| {
        let story = Story::new().fault(3.0, "snapshot", "device:a").fault(3.0, "snapshot", "device:b");
        let story = story.order(4.0, "x").moves("leave", 5.0, "a");
        let story = if has_notice { story.stopped(7.0, "x") } else { story };
        let story = if is_forgotten { story.fault(8.0, "rollback", "device:b") } else { story };
        story
            .moves("return", 9.0, "a")
            .fault(11.0, "rollback", "device:a")
            .sent(12.0, "y", FAR)
            .got(13.0, "y")
            .line("repeated", 14.0, json!({"id": "x", "to": "b"}))
            .line("accepted", 14.1, json!({"id": "x", "to": ["b"]}))
            .handed(15.0, "x")
            .line(
                "delivered",
                15.0,
                json!({"id": "x", "device": "b", "from": "a", "digest": "x", "late": late}),
            )
    };
    story(true, true, true).passes();
    story(false, true, true).breaks(&["P5"]);
    story(true, false, true).breaks(&["P5", "missions"]);
    story(true, true, false).breaks(&["P5"]);
}

#[test]
fn a_standbys_repeat() {
    let repeated = |story: Story, at| story.line("repeated", at, json!({"id": "x", "to": "b"}));
    let got_late = |story: Story, at, id: &str| {
        let delivered = json!({"id": id, "device": "b", "from": "a", "digest": id, "late": true});
        story.handed(at, id).line("delivered", at, delivered)
    };
    let accepted = |story: Story, at| story.line("accepted", at, json!({"id": "x", "to": ["b"]}));
    let primary = || Story::new().fault(3.0, "snapshot", "device:a");
    let lost = || primary().queued(4.0, "x", FAR).fault(6.0, "rollback", "device:a");

    // It is owed an answer again, and comes once.
    lost().passes();
    repeated(lost(), 8.0).breaks(&["progress"]);
    accepted(repeated(lost(), 8.0), 8.1).got(9.0, "x").passes();
    accepted(repeated(lost().got(7.0, "x"), 8.0), 8.1).got(9.0, "x").breaks(&["P5"]);

    // Behind something newer it is marked.
    let behind = || accepted(repeated(lost().sent(7.0, "y", FAR).got(7.5, "y"), 8.0), 8.1);
    behind().got(9.0, "x").breaks(&["P5"]);
    got_late(behind(), 9.0, "x").passes();

    // So is what it has passed, unless that was waiting already, and had to come first.
    let passed = |at| {
        let story = primary().sent(at, "w", FAR).queued(10.0, "x", FAR).fault(11.0, "rollback", "device:a");
        accepted(repeated(story, 12.0), 12.1).got(13.0, "x")
    };
    passed(9.0).got(14.0, "w").breaks(&["P5"]);
    got_late(passed(9.0), 14.0, "w").passes();
    got_late(passed(4.0), 14.0, "w").breaks(&["P5"]);
}

#[test]
fn a_joiners_copy_of_a_standbys_repeat_comes_once_and_is_marked_behind_something_newer() {
    let lost = || {
        let story = Story::new().fault(3.0, "snapshot", "device:a").queued(3.5, "only queued", FAR);
        let story = story.queued(4.0, "x", FAR).line("ordered", 4.0, json!({"id": "x", "mission": "ridge"}));
        story.fault(6.0, "rollback", "device:a")
    };
    let copy = || json!({"id": "x", "to": "b"});
    let got = |story: Story| {
        story
            .line("addressed", 8.0, copy())
            .line("accepted", 8.1, json!({"id": "x", "to": ["b"]}))
            .got(9.0, "x")
    };
    let repeated = |story: Story| got(story.line("repeated", 8.0, copy()));
    got(lost()).breaks(&["P5"]);
    repeated(lost()).passes();
    repeated(lost()).got(10.0, "x").breaks(&["P5"]);
    repeated(lost().sent(7.0, "y", FAR).got(7.5, "y")).breaks(&["P5"]);
}

#[test]
fn a_backup_may_show_what_it_held_after_a_later_bundle_that_it_never_had() {
    let story = |backed_up_at| {
        let story = Story::new().fault(3.0, "snapshot", "device:b").fault(4.0, "snapshot", "device:a");
        let story = story.sent(5.0, "x", 9.0).handed(5.5, "x").fault(6.0, "snapshot", "device:b");
        let restore = |story: Story, at, to| {
            story.line("fault", at, json!({"action": "rollback", "target": "device:b", "to": micros(to)}))
        };
        let story = restore(story.fault(7.0, "rollback", "device:a"), 8.0, 3.0).notice(10.0);
        let story = restore(story.sent(11.0, "y", FAR).got(12.0, "y"), 13.0, backed_up_at);
        story.line("delivered", 14.0, json!({"id": "x", "device": "b", "from": "a", "digest": "x"}))
    };
    story(6.0).passes();
    story(3.0).breaks(&["P5"]);
}

#[test]
fn a_backup_may_not_show_what_it_held_after_any_later_bundle_that_it_has_shown() {
    let story = |shown: [&str; 2]| {
        let story = Story::new().fault(3.0, "snapshot", "device:b").fault(4.0, "snapshot", "device:a");
        let story = story.sent(5.0, "x", 9.0).handed(5.5, "x").fault(6.0, "snapshot", "device:b");
        let restore = |story: Story, at, to| {
            story.line("fault", at, json!({"action": "rollback", "target": "device:b", "to": micros(to)}))
        };
        let show = |story: Story, at, id| {
            story.line("delivered", at, json!({"id": id, "device": "b", "from": "a", "digest": id}))
        };
        let story = restore(story.fault(7.0, "rollback", "device:a"), 8.0, 3.0).notice(10.0);
        let story = story.sent(11.0, "m", FAR).got(11.5, "m").sent(12.0, "y", FAR).got(12.5, "y");
        let story = restore(story, 13.0, 6.0).handed(13.5, "m");
        show(show(story, 14.0, shown[0]), 15.0, shown[1])
    };
    story(["x", "m"]).passes();
    story(["m", "x"]).breaks(&["P5"]);
}

#[test]
fn a_file_is_owed_and_gated_but_has_no_place_in_an_order_or_a_verdict() {
    let begun = || {
        let file = json!({"due_at": 0, "id": "map", "from": "a", "to": ["b"], "n": 9, "expires_at": micros(FAR), "digest": "map", "lane": "bulk"});
        let story =
            Story::new().line("sent", 3.0, file).line("accepted", 4.0, json!({"id": "map", "to": ["b"]}));
        story.handed(5.0, "map").sent(6.0, "later", FAR).got(7.0, "later").reconnect(20.0)
    };
    begun().got(40.0, "map").passes();
    begun().breaks(&["P1"]);
    begun().revoke(30.0, json!({"devices": ["b"]})).handed(40.0, "map").breaks(&["P2"]);

    begun().got(40.0, "map").told(41.0, "map", "delivered").passes();
    begun().got(40.0, "map").told(41.0, "map", "expired").breaks(&["senders"]);
    let restored = || begun().fault(2.5, "snapshot", "device:b").fault(25.0, "rollback", "device:b");
    let ended = |story: Story, reason| {
        let notice =
            json!({"device": "b", "from": "a", "count": 1, "ids": ["map"], "reason": reason, "lane": "bulk"});
        story.line("skipped", 30.0, notice)
    };
    ended(restored(), "restored").passes();
    for story in [restored(), ended(begun(), "restored"), ended(restored(), "damaged").got(40.0, "map")] {
        story.breaks(&["P1"]);
    }
}

#[test]
fn an_urgent_bundle_keeps_its_place_and_its_mark_and_is_gated() {
    let begun = || {
        let halt = json!({"due_at": 0, "id": "halt", "from": "a", "to": ["b"], "n": 9, "expires_at": micros(FAR), "digest": "halt", "lane": "urgent"});
        let story = Story::new().sent(2.0, "advance", FAR).line("sent", 3.0, halt);
        story.line("accepted", 4.0, json!({"id": "halt", "to": ["b"]}))
    };
    let got_urgent = |story: Story, at, id| {
        let line = json!({"id": id, "device": "b", "from": "a", "digest": id, "urgent": true});
        story.handed(at, id).line("delivered", at, line)
    };
    got_urgent(begun().got(5.0, "advance"), 6.0, "halt").passes();
    got_urgent(begun(), 5.0, "halt").got(6.0, "advance").breaks(&["P5"]);
    got_urgent(got_urgent(begun(), 5.0, "advance"), 6.0, "halt").breaks(&["origin"]);
    begun().revoke(30.0, json!({"devices": ["b"]})).handed(40.0, "halt").breaks(&["P2"]);
}

#[test]
fn an_alert_needs_no_grant_and_is_held_to_the_promises() {
    let queued = || {
        let fields = json!({"due_at": 0, "id": "x", "from": "desk", "to": ["b"], "n": 1, "expires_at": micros(FAR),
            "digest": "x", "lane": "alert", "audience": "all"});
        Story::new().line("sent", 5.0, fields)
    };
    let accepted = || queued().line("accepted", 5.1, json!({"id": "x", "to": ["b"]}));
    let came = |story: Story| {
        let fields = json!({"id": "x", "device": "b", "from": "desk", "digest": "x", "urgent": true,
            "relay": "relay:north:0", "asked_at": 0});
        story.line("handed", 20.0, fields.clone()).line("delivered", 20.0, fields)
    };
    let revoked = || accepted().revoke(9.0, json!({"devices": ["b"]}));
    came(accepted()).passes();
    revoked().passes();
    accepted().breaks(&["P1"]);
    came(revoked()).breaks(&["P2"]);
    queued()
        .line("refused", 5.0, json!({"id": "x", "to": ["b"], "reason": "no_grant"}))
        .breaks(&["progress"]);
}
