//! Relays know an earlier end as soon as it is set.

use super::*;

/// Relays keep the editions that they have now, and hear of `change` only by its revocation. Then the leader stops.
fn ends_without_feed_or_leader(rig: &mut Rig, change: impl FnOnce(&mut Rig)) {
    let (mail, before) = (rig.mail("hq", "ana"), rig.relays.clone());
    change(rig);
    rig.stuck = true;
    rig.relays.iter_mut().zip(before).for_each(|(relay, old)| relay.grants = old.grants);
    assert!(rig.hands_over(mail));
    rig.run(seconds(4));
    assert!(!rig.hands_over(mail));
}

#[test]
fn a_missions_later_set_end_needs_no_leader() {
    let mut rig = ridge();
    rig.set(rule("ridge", Talk::All));
    ends_without_feed_or_leader(&mut rig, |rig| {
        rig.set(SetMissions { until: Some(rig.true_time() + seconds(5)), ..of("ridge") })
    });
}

#[test]
fn an_explicit_grant_that_outlives_its_rule_ends_without_a_leader() {
    let mut rig = ridge();
    rig.set(rule("ridge", Talk::All));
    ends_without_feed_or_leader(&mut rig, |rig| {
        rig.ask(Request::AddGrants(rows_for(&[("hq", "ana")], 5_000))).unwrap();
        rig.set(rule("ridge", Talk::None));
    });
}

#[test]
fn a_sync_brings_an_end_forward() {
    let mut rig = ridge();
    rig.sync_grants(rows_for(&[("hq", "ana")], 300 * DAY_MS));
    ends_without_feed_or_leader(&mut rig, |rig| rig.sync_grants(rows_for(&[("hq", "ana")], 5_000)));
}

#[test]
fn a_later_end_passes_an_earlier_one() {
    let mut rig = ridge();
    rig.set(rule("ridge", Talk::All));
    rig.set(SetMissions { until: Some(rig.true_time() + seconds(5)), ..of("ridge") });
    rig.set(SetMissions { open_ended: true, ..of("ridge") });
    rig.run(seconds(5));
    assert!(rig.is_open("hq", "ana"));
}

#[test]
fn an_end_outlasts_a_restore_that_loses_its_rule() {
    let mut rig = ridge();
    rig.set(rule("ridge", Talk::All));
    let (backup, before) = (rig.backup(), rig.relays.clone());
    rig.set(SetMissions { until: Some(rig.true_time() + seconds(20)), ..of("ridge") });
    for (relay, old) in rig.relays.iter_mut().zip(before) {
        (relay.cards, relay.grants, relay.cursors) = (old.cards, old.grants, old.cursors);
    }
    rig.take_over(Some(&backup));
    rig.run(seconds(25));
    assert!(!rig.is_open("hq", "ana"));
    rig.set(rule("ridge", Talk::All));
    assert!(rig.is_open("hq", "ana"));
}

#[test]
fn a_sync_withdraws_an_edge_whose_mission_is_over() {
    let mut rig = ridge();
    rig.set(SetMissions { until: Some(rig.true_time() + seconds(3)), ..rule("ridge", Talk::All) });
    rig.sync_grants(rows_for(&[("hq", "ana"), ("hq", "ben")], DAY_MS));
    rig.sync_grants(rows_for(&[("hq", "ben")], DAY_MS));
    assert!(!rig.is_open("hq", "ana") && rig.is_open("hq", "ben"));
}

#[test]
fn a_sync_ends_an_explicit_grant_behind_a_rule() {
    let mut rig = ridge();
    rig.set(rule("ridge", Talk::All));
    rig.sync_grants(rows_for(&[("hq", "ana"), ("hq", "ben")], 300 * DAY_MS));
    rig.sync_grants(rows_for(&[("hq", "ben")], 300 * DAY_MS));
    assert!(rig.is_open("hq", "ana"));
    rig.set(rule("ridge", Talk::None));
    assert!(!rig.is_open("hq", "ana") && rig.is_open("hq", "ben"));
}

#[test]
fn a_sync_ends_a_leavers_explicit_grant_and_spares_her_last_reports() {
    let mut rig = ridge();
    rig.sync_grants(rows_for(&[("hq", "ana"), ("ana", "hq"), ("hq", "ben")], DAY_MS));
    let report = rig.mail("ana", "hq");
    let stayers = [("hq", "ridge", false), ("ben", "ridge", false)];
    rig.obey(roster(&stayers));
    rig.sync_grants(rows_for(&[("hq", "ben")], DAY_MS));
    rig.release("ana");
    assert!(rig.hands_over(report));
    rig.obey(roster(&[stayers[0], stayers[1], ("ana", "depot", false)]));
    assert!(!rig.is_open("hq", "ana"));
}

#[test]
fn a_sync_withdraws_a_row_whose_end_has_passed() {
    let mut rig = ridge();
    let mut rows = rows_for(&[("hq", "ana"), ("hq", "ben")], DAY_MS);
    rig.sync_grants(rows.clone());
    rows.rows[0].validity = Validity::Until(Time(rig.true_time().0 - 1_000));
    rig.sync_grants(rows);
    assert!(!rig.is_open("hq", "ana") && rig.is_open("hq", "ben"));
}

#[test]
fn an_explicit_grant_that_outlives_its_rule_is_listed_and_renewed() {
    let mut rig = ridge();
    rig.set(rule("ridge", Talk::All));
    let end =
        ask!(rig, Request::AddGrants(rows_for(&[("hq", "ana")], 5_000)) => GrantsAdded).changes[0].expires_at;
    rig.set(rule("ridge", Talk::None));
    assert_eq!(rig.explain("hq", "ana").grant.unwrap().expires_at, end);
    rig.run(seconds(5));
    rig.obey(renewal());
    assert!(rig.is_open("hq", "ana"));
}

#[test]
fn a_regrant_brings_back_none_of_the_withdrawn_term() {
    let mut rig = ridge();
    rig.sync_grants(rows_for(&[("hq", "ana")], 300 * DAY_MS));
    rig.sync_grants(rows_for(&[("hq", "ben")], DAY_MS));
    rig.obey(Request::AddGrants(AddGrants { regrant: true, ..rows_for(&[("hq", "ana")], 6_000) }));
    assert!(rig.is_open("hq", "ana"));
    rig.run(seconds(4));
    assert!(!rig.is_open("hq", "ana"));
}

#[test]
fn a_sync_makes_no_mail_releasable_whose_grant_had_lapsed() {
    let mut rig = ridge();
    rig.sync_grants(rows_for(&[("ana", "hq")], 1_000));
    rig.obey(roster(&[("hq", "ridge", false), ("ben", "ridge", false)]));
    rig.sync_grants(rows_for(&[("hq", "ben")], DAY_MS));
    let release = rig.release_of(&["ana"], rig.true_time());
    assert_eq!(rig.ask(Request::ReleaseQuarantine(release)).unwrap_err().kind, ErrorKind::Refused);
}

#[test]
fn last_reports_can_be_released_once_a_kept_edge_has_run_out() {
    let mut rig = ridge();
    rig.set(rule("ridge", Talk::All));
    rig.obey(Request::AddGrants(rows_for(&[("ana", "hq")], 8_000)));
    let report = rig.mail("ana", "hq");
    rig.obey(regroup("ana", Some("ridge"), None));
    rig.run(seconds(5));
    rig.release("ana");
    assert!(rig.hands_over(report));
}

#[test]
fn a_release_takes_nothing_from_an_explicit_grant() {
    let mut rig = ridge();
    let stayers = [("hq", "ridge", false), ("ben", "ridge", false)];
    ["ana", "hq"].into_iter().for_each(|name| _ = rig.obey(regroup(name, None, Some(("drill", false)))));
    rig.set(SetMissions { until: Some(rig.true_time() + seconds(15)), ..rule("ridge", Talk::All) });
    rig.grant(&[("ana", "hq")]);
    rig.obey(roster(&stayers));
    rig.release("ana");
    rig.obey(roster(&[stayers[0], stayers[1], ("ana", "ridge", false)]));
    rig.run(seconds(10));
    assert!(rig.is_open("ana", "hq"));
}

#[test]
fn a_release_makes_no_explicit_grant_longer_and_a_renewal_does() {
    for is_lapsed_first in [false, true] {
        let mut rig = ridge();
        rig.obey(Request::AddGrants(rows_for(&[("ana", "hq"), ("hq", "ana")], 20_000)));
        let [report, order] = [("ana", "hq"), ("hq", "ana")].map(|(from, to)| rig.mail(from, to));
        rig.obey(roster(&[("hq", "ridge", false), ("ben", "ridge", false)]));
        rig.run(seconds(if is_lapsed_first { 20 } else { 0 }));
        let release = Request::ReleaseQuarantine(rig.release_of(&["ana"], rig.true_time()));
        let Response::Restricted(released) = rig.obey(release) else { panic!() };
        assert_eq!(
            (released.still_closed, rig.hands_over(report)),
            (is_lapsed_first.into(), !is_lapsed_first)
        );
        rig.run(seconds(20));
        assert!(!rig.hands_over(report));
        rig.obey(renewal());
        assert!(rig.hands_over(report) && !rig.hands_over(order));
    }
}

#[test]
fn a_sync_brings_the_end_of_released_reports_forward() {
    let mut rig = ridge();
    rig.grant(&[("ana", "hq")]);
    let report = rig.mail("ana", "hq");
    rig.obey(roster(&[("hq", "ridge", false), ("ben", "ridge", false)]));
    rig.release("ana");
    rig.sync_grants(rows_for(&[("ana", "hq")], 10_000));
    assert!(rig.hands_over(report));
    rig.run(seconds(10));
    assert!(!rig.hands_over(report));
}

#[test]
fn a_sync_counts_an_edge_once_that_it_grants_again_for_less_long() {
    let mut rig = ridge();
    rig.obey(Request::AddGrants(rows_for(&[("hq", "ana")], 30 * DAY_MS)));
    rig.sync_grants(grant_rows(&[("hq", "ben")]));
    for dry_run in [true, false] {
        let sync = rig.sync_of(AddGrants { dry_run, ..grant_rows(&[("hq", "ana")]) });
        let Response::GrantsAdded(added) = rig.obey(sync) else { panic!() };
        assert_eq!((added.regranted, added.shortened, added.withdrawn, added.changes.len()), (1, 0, 1, 2));
    }
    assert!(rig.explain("hq", "ana").grant.unwrap().expires_at < rig.true_time() + seconds(86_400));
}

#[test]
fn why_advises_no_grant_for_a_leaver() {
    for is_revoked in [false, true] {
        let mut rig = ridge();
        rig.sync_grants(rows_for(&[("hq", "ana")], DAY_MS));
        if is_revoked {
            let number = rig.revoke(crate::requests::edge("hq", "ana"));
            rig.await_commit(number);
        } else {
            rig.sync_grants(rows_for(&[("hq", "ben")], DAY_MS));
        }
        let told = |rig: &mut Rig| format!("{:?}", rig.explain("hq", "ana").obstacles);
        assert!(told(&mut rig).contains("--regrant"));
        rig.obey(roster(&[("hq", "ridge", false), ("ben", "ridge", false)]));
        let told = told(&mut rig);
        assert!(!told.contains("grant add") && told.contains("roster no longer lists"), "{told}");
    }
}
