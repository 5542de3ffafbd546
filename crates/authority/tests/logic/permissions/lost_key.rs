//! After the runbook for a lost key, nothing is open that only that key had opened.

use postern_wire::PublicKey;

use super::*;
use crate::requests::{device, edge};

impl Rig {
    pub(super) fn lose_key(&mut self) -> PublicKey {
        self.operator_of("kim", Vec::new())
    }

    pub(super) fn obey_thief(&mut self, key: PublicKey, request: Request) {
        self.ask_as(key, request).unwrap();
        self.run(seconds(2));
    }

    pub(super) fn select_key(&mut self, action: Action) -> Result<Response, Error> {
        let mut restrict = self.restriction(action, Vec::new());
        restrict.selection.issued_by = Some("kim".into());
        let answer = self.ask(Request::Restrict(restrict));
        self.run(seconds(2));
        answer
    }

    fn undo_key(&mut self) {
        self.select_key(Action::Revoke).unwrap();
        self.select_key(Action::Resume).unwrap();
    }

    fn end_of(&mut self, from: &str, to: &str) -> Time {
        self.explain(from, to).grant.unwrap().expires_at
    }
}

fn grant_for(millis: u64) -> Request {
    Request::AddGrants(rows_for(&[("hq", "ana")], millis))
}

fn renewal_of_running(days: u64) -> Request {
    let Request::RenewGrants(all) = renewal() else { unreachable!() };
    let validity = Validity::ForMs(days * DAY_MS);
    let expiring_within_ms = days * DAY_MS;
    Request::RenewGrants(RenewGrants { skip_lapsed: true, expiring_within_ms, validity, ..all })
}

#[test]
fn a_good_edge_that_a_key_has_extended_is_closed_and_keeps_its_mail_for_the_next_grant() {
    for (times, mishap) in (1..5).flat_map(|times| ["none", "restore", "new phone"].map(|it| (times, it))) {
        let mut rig = ridge();
        let (key, backup) = (rig.lose_key(), rig.backup());
        rig.obey(grant_for(DAY_MS));
        let mail = rig.mail("hq", "ana");
        (0..times).for_each(|turn| rig.obey_thief(key, grant_for((90 + turn) * DAY_MS)));
        if mishap == "restore" {
            rig.take_over(Some(&backup));
            rig.ask(Request::WhoAmI).unwrap();
            rig.follow_advice();
            rig.await_ready();
        } else if mishap == "new phone" {
            let replacement = rig.replacement("hq", true);
            rig.obey(replacement);
        }
        rig.undo_key();
        assert!(!rig.hands_over(mail), "{times} times, {mishap}");
        rig.sync_grants(rows_for(&[("hq", "ana")], DAY_MS));
        assert!(rig.hands_over(mail), "{times} times, {mishap}");
        assert!(rig.end_of("hq", "ana") <= rig.true_time() + seconds(86_400), "{times} times, {mishap}");
    }
}

#[test]
fn no_renewal_brings_back_an_edge_that_a_key_had_revived() {
    let mut rig = ridge();
    let key = rig.lose_key();
    rig.obey(grant_for(1_000));
    rig.obey_thief(key, renewal());
    rig.undo_key();
    assert!(!rig.is_open("hq", "ana"));
    rig.obey(renewal());
    assert!(!rig.is_open("hq", "ana"));
}

#[test]
fn routine_renewals_do_not_hide_who_began_a_term_that_has_lapsed() {
    let mut rig = ridge();
    let key = rig.lose_key();
    rig.obey_thief(key, grant_for(1_000));
    rig.obey(renewal());
    rig.undo_key();
    rig.obey(renewal());
    assert!(!rig.is_open("hq", "ana"));
}

#[test]
fn a_sync_brings_a_lost_phones_edge_back_for_the_next_phone() {
    for (lost, is_begun) in ["hq", "ana"].into_iter().flat_map(|name| [(name, true), (name, false)]) {
        let mut rig = ridge();
        let key = rig.lose_key();
        if !is_begun {
            rig.obey(grant_for(1_000));
            rig.obey_thief(key, renewal());
        }
        rig.obey_thief(key, grant_for(40 * DAY_MS));
        rig.obey(grant_for(50 * DAY_MS));
        rig.revoke(device(lost));
        rig.select_key(Action::Revoke).unwrap();
        rig.sync_grants(grant_rows(&[("hq", "ana")]));
        rig.select_key(Action::Resume).unwrap();
        let replacement = rig.replacement(lost, false);
        rig.obey(replacement);
        assert!(rig.is_open("hq", "ana"), "{lost} is lost, and the key began the term: {is_begun}");
    }
}

#[test]
fn a_keys_release_of_what_names_no_mission_is_taken_back() {
    for action in [Action::Suspend, Action::Revoke] {
        let mut rig = ridge();
        let key = rig.lose_key();
        rig.grant(&[("hq", "ana")]);
        let order = Mail { untagged_at: Some(rig.true_time()), ..rig.mail("hq", "ana") };
        rig.obey(regroup("ana", Some("ridge"), Some(("harbour", false))));
        let release = |rig: &mut Rig| {
            let all = rig.release_of(&["hq"], rig.true_time());
            Request::ReleaseQuarantine(ReleaseQuarantine { untagged_to: vec!["ana".into()], ..all })
        };
        let forged = release(&mut rig);
        rig.obey_thief(key, forged);
        assert!(rig.hands_over(order));
        rig.select_key(action).unwrap();
        assert!(!rig.hands_over(order));
        let good = release(&mut rig);
        rig.obey(good);
        assert_eq!(rig.select_key(action).unwrap_err().kind, ErrorKind::Refused);
        assert!(rig.hands_over(order));
    }
}

#[test]
fn a_release_of_a_grant_that_never_had_a_term_is_not_said_to_be_taken_back() {
    let mut rig = ridge();
    let key = rig.lose_key();
    rig.grant(&[("ana", "hq")]);
    let suspension = rig.restriction(Action::Suspend, vec![edge("ana", "hq")]);
    rig.obey(Request::Restrict(suspension));
    let [first, second] =
        [("hq", false), ("ana", true)].map(|(name, is_broken)| rig.replacement(name, is_broken));
    rig.obey(first);
    rig.obey_thief(key, second);
    let Ok(Response::Restricted(hit)) = rig.select_key(Action::Suspend) else { panic!() };
    assert_eq!(hit.undone_names, [""; 0]);
}

#[test]
fn what_a_key_has_closed_stays_closed_until_the_roster_and_the_rule_are_given_again() {
    let mut rig = ridge();
    let key = rig.lose_key();
    rig.set(rule("ridge", Talk::All));
    let mail = ["ana", "ben"].map(|name| rig.mail("hq", name));
    rig.obey_thief(key, regroup("ana", Some("ridge"), None));
    rig.obey_thief(key, Request::SetMissions(rule("ridge", Talk::Leads)));
    rig.select_key(Action::Revoke).unwrap();
    assert_eq!(mail.map(|it| rig.hands_over(it)), [false; 2]);
    rig.obey(roster(&["hq", "ana", "ben"].map(|name| (name, "ridge", false))));
    rig.set(rule("ridge", Talk::All));
    assert_eq!(mail.map(|it| rig.hands_over(it)), [true; 2]);
}

#[test]
fn a_renewal_does_not_make_it_wait_for_the_rules_renewals() {
    let mut rig = ridge();
    let key = rig.lose_key();
    rig.obey_thief(key, grant_for(DAY_MS));
    rig.add_devices("big", &Vec::from_iter((0..120).map(|at| format!("d{at}"))));
    rig.set(SetMissions { term_ms: Some(60_000), ..rule("big", Talk::All) });
    let due = Time(rig.end_of("d118", "d119").0 - 19_000);
    rig.run(due - rig.true_time());
    let unrenewed = rig.end_of("d118", "d119");
    rig.send(rig.operator, renewal());
    rig.run(seconds(1) / 10);
    rig.select_key(Action::Revoke).unwrap();
    assert_eq!(rig.end_of("d118", "d119"), unrenewed, "it has waited for the last of them");
}

#[test]
fn routine_renewals_do_not_hide_an_edge_that_a_key_has_revived() {
    let mut rig = ridge();
    let key = rig.lose_key();
    rig.obey(grant_for(1_000));
    rig.obey_thief(key, renewal());
    (0..4).for_each(|turn| _ = rig.obey(renewal_of_running(40 + turn)));
    rig.undo_key();
    assert!(!rig.is_open("hq", "ana"));
}

#[test]
fn the_extensions_of_others_do_not_hide_the_keys() {
    let mut rig = ridge();
    let key = rig.lose_key();
    (1..5).for_each(|days| _ = rig.obey(grant_for(days * DAY_MS)));
    rig.obey_thief(key, grant_for(5 * DAY_MS));
    (6..9).for_each(|days| _ = rig.obey(grant_for(days * DAY_MS)));
    rig.undo_key();
    assert!(!rig.is_open("hq", "ana"));
}

#[test]
fn a_long_renewal_passes_over_the_terms_that_are_cut_in_its_middle() {
    let mut rig = ridge();
    let key = rig.lose_key();
    rig.obey(grant_for(1_000));
    rig.obey_thief(key, renewal());
    let names = Vec::from_iter((0..200).map(|it| format!("d{it}")));
    rig.add_devices("ridge", &names);
    rig.grant(&Vec::from_iter(names.iter().map(|name| ("hq", name.as_str()))));
    let mut undoing = rig.restriction(Action::Revoke, Vec::new());
    undoing.selection.issued_by = Some("kim".into());
    rig.stuck = true;
    let links = [renewal_of_running(40), Request::Restrict(undoing)].map(|request| {
        let link = rig.send(rig.operator, request);
        rig.run(seconds(1) / 2);
        link
    });
    rig.stuck = false;
    let [renewed, undone] = links.map(|link| rig.answer(link, seconds(30)));
    assert!(matches!(undone, Some(Step::Finished(Ok(_)))), "{undone:?}");
    rig.select_key(Action::Resume).unwrap();
    assert!(!rig.is_open("hq", "ana"));
    let Some(Step::Finished(Ok(Response::GrantsRenewed(done)))) = renewed else { panic!("{renewed:?}") };
    assert_eq!(done.renewed, names.len());
    assert!(names.iter().all(|name| rig.end_of("hq", name) == done.expires_at));
}

#[test]
fn an_edge_that_a_key_has_reopened_closes_again_and_keeps_its_mail() {
    for is_leaver in [false, true] {
        let mut rig = ridge();
        let key = rig.lose_key();
        let (file, all) = (
            grant_rows(&[("hq", "ana"), ("hq", "ben")]),
            ["hq", "ben", "ana"].map(|it| (it, "ridge", false)),
        );
        rig.sync_grants(file.clone());
        let mail = rig.mail("hq", "ana");
        let closing = if is_leaver { roster(&all[..2]) } else { rig.sync_of(grant_rows(&[("hq", "ben")])) };
        rig.obey(closing);
        let reopening = if is_leaver {
            roster(&all)
        } else {
            Request::AddGrants(AddGrants { regrant: true, ..rows_for(&[("hq", "ana")], DAY_MS) })
        };
        rig.obey_thief(key, reopening);
        assert!(rig.hands_over(mail));
        rig.undo_key();
        assert!(!rig.hands_over(mail), "she is a leaver: {is_leaver}");
        rig.obey(roster(&all));
        rig.sync_grants(file);
        assert!(rig.hands_over(mail), "she is a leaver: {is_leaver}");
    }
}

#[test]
fn no_file_or_renewal_brings_back_a_movers_edge_that_a_key_had_granted_again() {
    for (is_granted_since, is_renewed_meanwhile) in [(false, false), (false, true), (true, true)] {
        let mut rig = ridge();
        let key = rig.lose_key();
        rig.obey(grant_for(DAY_MS));
        rig.obey(regroup("ana", Some("ridge"), Some(("harbour", false))));
        let by_hand = |days| {
            Request::AddGrants(AddGrants { is_by_hand: true, ..rows_for(&[("hq", "ana")], days * DAY_MS) })
        };
        if is_granted_since {
            rig.obey(by_hand(2));
        }
        rig.obey_thief(key, by_hand(3));
        if is_renewed_meanwhile {
            rig.obey(renewal());
        }
        rig.undo_key();
        rig.obey(renewal());
        rig.sync_grants(rows_for(&[("hq", "ana")], 40 * DAY_MS));
        assert!(!rig.is_open("hq", "ana"));
    }
}

#[test]
fn a_mission_to_which_a_key_gave_its_end_is_over_until_a_good_key_gives_another() {
    for meanwhile in ["nothing", "talk", "restore", "end"] {
        let mut rig = ridge();
        let (key, start) = (rig.lose_key(), rig.true_time());
        let until = |hours: u64| SetMissions { until: Some(start + seconds(hours * 3_600)), ..of("ridge") };
        rig.set(SetMissions { talk: Some(Talk::All), ..until(1) });
        let backup = rig.backup();
        (3..30).for_each(|hours| rig.obey_thief(key, Request::SetMissions(until(hours))));
        rig.obey_thief(key, Request::SetMissions(SetMissions { open_ended: true, ..of("ridge") }));
        match meanwhile {
            "talk" => rig.set(rule("ridge", Talk::All)),
            "end" => rig.set(until(2)),
            "restore" => {
                rig.take_over(Some(&backup));
                rig.await_ready();
            }
            _ => {}
        }
        rig.undo_key();
        rig.set(rule("ridge", Talk::All));
        assert_eq!(rig.is_open("hq", "ana"), meanwhile == "end", "{meanwhile}");
        rig.set(until(2));
        assert_eq!(Some(rig.end_of("hq", "ana")), until(2).until, "{meanwhile}");
        assert!(rig.is_open("hq", "ana"), "{meanwhile}");
    }
}

#[test]
fn a_good_keys_later_end_does_not_adopt_the_keys_rule() {
    for is_restored in [false, true] {
        let mut rig = ridge();
        let (key, start) = (rig.lose_key(), rig.true_time());
        let until = |hours: u64| SetMissions { until: Some(start + seconds(hours * 3_600)), ..of("ridge") };
        rig.set(SetMissions { talk: Some(Talk::Leads), ..until(1) });
        let backup = rig.backup();
        rig.obey_thief(key, Request::SetMissions(rule("ridge", Talk::All)));
        (2..4).for_each(|hours| rig.set(until(hours)));
        if is_restored {
            rig.take_over(Some(&backup));
            rig.await_ready();
        }
        rig.undo_key();
        assert!(!rig.is_open("ana", "ben"), "restored: {is_restored}");
    }
}

#[test]
fn the_ids_that_a_key_has_given_are_taken_away() {
    let mut rig = ridge();
    let key = rig.lose_key();
    let identify = |name: &str, id: &str| Request::IdentifyDevice { name: name.into(), id: id.into() };
    let backup = rig.backup();
    [("ana", "X1"), ("ben", "X2")].into_iter().for_each(|(name, id)| rig.obey_thief(key, identify(name, id)));
    rig.obey(identify("ben", "E2"));
    rig.take_over(Some(&backup));
    rig.await_ready();
    let Ok(Response::Restricted(hit)) = rig.select_key(Action::Revoke) else { panic!() };
    assert_eq!(hit.undone_names, ["ana has no id"]);
    let devices = ask!(rig, Request::ListDevices(DeviceQuery::default()) => Devices).items;
    assert_eq!(Vec::from_iter(devices.into_iter().filter_map(|it| it.person)), ["E2"]);
}

#[test]
fn a_second_lost_key_does_not_hide_the_first_ones_acts() {
    for order in [["kim", "lee"], ["lee", "kim"]] {
        let mut rig = ridge();
        let (keys, retired) =
            (order.map(|it| rig.operator_of(it, Vec::new())), rig.operator_of("old", Vec::new()));
        let start = rig.true_time();
        let until = |hours: u64| SetMissions { until: Some(start + seconds(hours * 3_600)), ..of("ridge") };
        rig.set(SetMissions { talk: Some(Talk::All), ..until(1) });
        let mail = ["ana", "ben"].map(|to| rig.mail("hq", to));
        ["ana", "ben"].into_iter().for_each(|it| _ = rig.restrict(Action::Suspend, device(it)));
        let mut act = |key, names: &[&str], hours| {
            let resumption = rig.restriction(Action::Resume, names.iter().map(|it| device(it)).collect());
            rig.obey_thief(key, Request::Restrict(resumption));
            rig.obey_thief(key, Request::SetMissions(until(hours)));
            let done = rig.true_time();
            rig.run(seconds(3));
            done
        };
        let since = Some(act(retired, &["ben"], 2));
        act(keys[0], &["ana", "ben"], 3);
        act(keys[1], &["ana", "ben"], 4);
        let revoke = |name: &str| Request::RevokeOperator { name: name.into(), reason: String::new() };
        rig.obey(revoke("old"));
        for name in ["kim", "lee"] {
            rig.obey(revoke(name));
            for action in [Action::Revoke, Action::Resume] {
                let mut restrict = rig.restriction(action, Vec::new());
                (restrict.selection.issued_by, restrict.selection.since) = (Some(name.into()), since);
                _ = rig.ask(Request::Restrict(restrict));
                rig.run(seconds(2));
            }
        }
        rig.set(rule("ridge", Talk::All));
        assert_eq!(mail.map(|it| rig.hands_over(it)), [false; 2], "{order:?}");
        rig.set(until(2));
        assert_eq!(mail.map(|it| rig.hands_over(it)), [false, true], "{order:?}");
    }
}
