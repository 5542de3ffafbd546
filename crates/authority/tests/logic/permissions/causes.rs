//! A resumption, a release or a renewal lifts only the restriction that it is about.

use postern_wire::PublicKey;

use super::*;
use crate::requests::device;

impl Rig {
    pub(super) fn operator_named(&mut self, name: &str) -> PublicKey {
        self.operator_of(name, Vec::new())
    }

    pub(super) fn operator_of(&mut self, name: &str, missions: Vec<String>) -> PublicKey {
        let (key, name) = (self.new_key(), name.into());
        self.obey(Request::AddOperator(AddOperator {
            name,
            key,
            role: Role::Admin,
            valid_ms: DAY_MS,
            missions,
        }));
        key
    }

    pub(super) fn restriction_of_key(&mut self, action: Action, operator: &str) -> Request {
        let mut restrict = self.restriction(action, Vec::new());
        restrict.selection.issued_by = Some(operator.into());
        Request::Restrict(restrict)
    }

    fn restrict_key(&mut self, action: Action, operator: &str) {
        let restrict = self.restriction_of_key(action, operator);
        self.obey(restrict);
    }

    pub(super) fn restrict(&mut self, action: Action, target: Target) -> Restricted {
        let restrict = self.restriction(action, vec![target]);
        let Response::Restricted(restricted) = self.obey(Request::Restrict(restrict)) else { panic!() };
        restricted
    }
}

#[test]
fn resuming_a_mission_leaves_a_missing_phone_suspended() {
    let mut rig = ridge();
    rig.set(rule("ridge", Talk::All));
    let (backup, mission) = (rig.backup(), || Target::Mission { line: 0, name: "RIDGE".into() });
    rig.restrict(Action::Suspend, device("ana"));
    rig.restrict(Action::Suspend, mission());
    rig.take_over(Some(&backup));
    let resumed = rig.restrict(Action::Resume, mission());
    assert!(!rig.is_open("hq", "ana") && rig.is_open("hq", "ben"));
    assert_eq!(resumed.still_closed_names, ["ana (suspended by number 1)"]);
    rig.restrict(Action::Resume, device("ana"));
    assert!(rig.is_open("hq", "ana"));
}

#[test]
fn a_term_or_an_end_neither_resumes_a_rule_nor_hides_who_made_it() {
    let mut rig = ridge();
    let kim = rig.operator_named("kim");
    rig.ask_as(kim, Request::SetMissions(rule("ridge", Talk::All))).unwrap();
    rig.set(SetMissions { term_ms: Some(7 * DAY_MS), ..of("ridge") });
    rig.restrict_key(Action::Suspend, "kim");
    rig.set(SetMissions { until: Some(rig.true_time() + seconds(3_600)), ..of("ridge") });
    rig.set(SetMissions { open_ended: true, ..of("ridge") });
    assert!(ask!(rig, Request::ListMissions(SearchQuery::default()) => Missions).items[0].rule_suspended);
    rig.restrict_key(Action::Revoke, "kim");
    assert_eq!(ask!(rig, Request::ShowMission { name: "ridge".into() } => Mission).talk, Talk::None);
}

#[test]
fn a_suspended_members_orders_wait() {
    let mut rig = ridge();
    rig.set(rule("ridge", Talk::All));
    let kim = rig.operator_named("kim");
    rig.obey(regroup("hq", None, Some(("harbour", true))));
    rig.ask_as(kim, regroup("ana", None, Some(("harbour", false)))).unwrap();
    let tags = |rig: &Rig, mail: Mail| {
        Vec::from_iter(MissionTag::list(rig.relays[0].grants[&mail.grant].1.missions()))
    };
    let mail = [rig.mail("hq", "ana"), rig.mail("ana", "hq")];
    let named = mail.map(|it| tags(&rig, it));
    let orders = mail.map(|it| Mail { mission: named[0].last().copied(), ..it });
    rig.restrict_key(Action::Suspend, "kim");
    for order in orders {
        assert_eq!(rig.verdicts(order, |it| matches!(it, Verdict::Wait(_))), [true; 3]);
    }
    assert_eq!(mail.map(|it| tags(&rig, it)), named, "senders would give their orders up");
    rig.restrict_key(Action::Resume, "kim");
    assert!(orders.iter().all(|order| rig.hands_over(*order)));
}

#[test]
fn neither_a_renewal_nor_a_file_follows_a_mover() {
    let mut rig = ridge();
    rig.obey(Request::AddGrants(rows_for(&[("hq", "ana"), ("hq", "ben")], 10_000)));
    rig.obey(regroup("ana", Some("ridge"), Some(("harbour", false))));
    for _ in 0..2 {
        rig.obey(renewal());
        rig.obey(Request::AddGrants(grant_rows(&[("hq", "ana")])));
        rig.run(seconds(7));
        assert!(!rig.is_open("hq", "ana") && rig.is_open("hq", "ben"));
    }
    rig.obey(Request::AddGrants(AddGrants { is_by_hand: true, ..rows_for(&[("hq", "ana")], 5_000) }));
    rig.obey(renewal());
    rig.run(seconds(5));
    assert!(rig.is_open("hq", "ana"));
}

/// `hq` and `ben` lead `ana`, who has written to both.
fn two_leads() -> (Rig, [Mail; 2]) {
    let mut rig = ridge();
    rig.obey(roster(&[("hq", "ridge", true), ("ben", "ridge", true), ("ana", "ridge", false)]));
    rig.set(rule("ridge", Talk::Leads));
    let reports = [rig.mail("ana", "hq"), rig.mail("ana", "ben")];
    (rig, reports)
}

#[test]
fn last_reports_reach_no_lead_who_steps_down_at_any_point() {
    for place in 0..3 {
        let (mut rig, reports) = two_leads();
        for step in 0..3 {
            if step == place {
                rig.obey(regroup("ben", None, Some(("ridge", false))));
            }
            match step {
                0 => _ = rig.obey(regroup("ana", Some("ridge"), None)),
                1 => rig.release("ana"),
                _ => {}
            }
        }
        assert_eq!(reports.map(|it| rig.hands_over(it)), [true, false], "at {place}");
    }
}

#[test]
fn a_leads_last_reports_reach_plain_members_until_the_mission_ends() {
    let (mut rig, _) = two_leads();
    let report = rig.mail("hq", "ana");
    rig.obey(regroup("hq", Some("ridge"), None));
    rig.release("hq");
    rig.set(SetMissions { until: Some(rig.true_time() + seconds(5)), ..of("ridge") });
    assert!(rig.hands_over(report));
    rig.run(seconds(4));
    assert!(!rig.hands_over(report));
}

#[test]
fn a_release_outlasts_its_recipients_leaving_of_another_mission() {
    let (mut rig, [report, _]) = two_leads();
    ["ana", "hq"].into_iter().for_each(|name| _ = rig.obey(regroup(name, None, Some(("flood", false)))));
    ["flood", "ridge"].into_iter().for_each(|mission| _ = rig.obey(regroup("ana", Some(mission), None)));
    rig.release("ana");
    rig.obey(regroup("hq", Some("flood"), None));
    assert!(rig.hands_over(report));
}

#[test]
fn a_lists_release_leaves_out_a_phone_that_was_cut_off_earlier() {
    for action in [Action::Revoke, Action::Suspend] {
        let mut rig = ridge();
        rig.set(rule("ridge", Talk::All));
        let forged = rig.mail("ana", "hq");
        rig.restrict(action, device("ana"));
        let (report, lost) = (rig.mail("ben", "hq"), rig.true_time());
        ["ana", "ben"].into_iter().for_each(|name| _ = rig.restrict(Action::Revoke, device(name)));
        let release = rig.release_of(&["ana", "ben"], lost);
        rig.obey(Request::ReleaseQuarantine(release));
        assert!(rig.hands_over(report) && !rig.hands_over(forged));
        let alone = ReleaseQuarantine { is_list: true, ..rig.release_of(&["ana"], lost) };
        assert_eq!(rig.ask(Request::ReleaseQuarantine(alone)).unwrap_err().kind, ErrorKind::Refused);
    }
}

#[test]
fn what_names_no_mission_waits_for_a_leaver_until_its_sender_has_surely_heard() {
    let mut rig = ridge();
    rig.add_devices("harbour", &["cy"]);
    rig.set(rule("harbour", Talk::All));
    rig.grant(&[("hq", "ana"), ("ana", "hq")]);
    rig.obey(regroup("ana", Some("ridge"), Some(("harbour", false))));
    let untagged = |rig: &mut Rig, from, to| {
        rig.run(seconds(20));
        Mail { untagged_at: Some(rig.true_time()), ..rig.mail(from, to) }
    };
    let others = [("ana", "hq"), ("cy", "ana")].map(|(from, to)| untagged(&mut rig, from, to));
    assert_eq!(others.map(|it| rig.hands_over(it)), [true; 2]);
    // The second time, relays have a bundle that shows that `hq` has been online.
    for has_heard in [false, true] {
        let mail = untagged(&mut rig, "hq", "ana");
        assert!(!rig.hands_over(mail));
        let queued = if has_heard { mail.received_at.0 } else { 0 };
        rig.relays.iter_mut().for_each(|relay| relay.edge.untagged_queued_after = queued);
        let release = rig.release_of(&["hq"], rig.true_time());
        rig.obey(Request::ReleaseQuarantine(ReleaseQuarantine {
            untagged_to: vec!["ana".into()],
            ..release
        }));
        let straggler = Mail { received_at: rig.true_time(), ..mail };
        assert_eq!([mail, straggler].map(|it| rig.hands_over(it)), [true, false]);
    }
    let next = untagged(&mut rig, "hq", "ana");
    assert!(rig.hands_over(next));
}

#[test]
fn a_suspended_membership_holds_what_names_no_mission_for_each_of_its_phones() {
    let mut rig = ridge();
    rig.add_devices("depot", &["cy"]);
    rig.grant(&[("hq", "cy")]);
    let kim = rig.operator_of("kim", Vec::new());
    rig.ask_as(kim, regroup("cy", None, Some(("ridge", false)))).unwrap();
    let by_kim = |rig: &mut Rig, action| {
        let selection = Selection { issued_by: Some("kim".into()), ..Default::default() };
        let restrict = Restrict { selection, ..rig.restriction(action, Vec::new()) };
        rig.obey(Request::Restrict(restrict));
    };
    let untagged = |rig: &mut Rig| {
        rig.run(seconds(20));
        Mail { untagged_at: Some(rig.true_time()), ..rig.mail("hq", "cy") }
    };
    by_kim(&mut rig, Action::Suspend);
    let first = untagged(&mut rig);
    assert!(!rig.hands_over(first));
    let replacement = rig.replacement("cy", false);
    rig.obey(replacement);
    let second = untagged(&mut rig);
    assert!(!rig.hands_over(second));
    by_kim(&mut rig, Action::Resume);
    assert!(rig.hands_over(second));
}

#[test]
fn a_leaving_holds_what_names_no_mission_until_that_is_released() {
    let mut rig = ridge();
    rig.grant(&[("hq", "ana")]);
    let (tagged, queued) = (rig.mail("hq", "ana"), rig.true_time());
    let untagged = Mail { untagged_at: Some(queued), ..tagged };
    rig.obey(regroup("ana", Some("ridge"), Some(("harbour", false))));
    let later = Mail { untagged_at: Some(queued + seconds(60)), ..tagged };
    assert_eq!([tagged, untagged, later].map(|it| rig.hands_over(it)), [true, false, false]);
    let release = ReleaseQuarantine { untagged_to: vec!["ana".into()], ..rig.release_of(&["hq"], queued) };
    rig.obey(Request::ReleaseQuarantine(release));
    assert!(rig.hands_over(untagged));
    rig.obey(regroup("ana", Some("harbour"), None));
    assert!(!rig.hands_over(untagged));
    rig.obey(regroup("ana", None, Some(("harbour", false))));
    assert!(rig.hands_over(untagged));
}

#[test]
fn resuming_a_mission_resumes_those_who_have_moved_since_or_names_them() {
    let mut rig = ridge();
    rig.add_devices("clinic", &["doc"]);
    rig.grant(&[("doc", "ana"), ("doc", "ben")]);
    let rita = rig.operator_of("rita", vec!["ridge".into()]);
    let restrict = |rig: &mut Rig, action, target| Request::Restrict(rig.restriction(action, vec![target]));
    let mission = || Target::Mission { line: 0, name: "ridge".into() };
    for target in [mission(), crate::requests::device("ben")] {
        let suspension = restrict(&mut rig, Action::Suspend, target);
        rig.obey(suspension);
    }
    ["ana", "ben"]
        .into_iter()
        .for_each(|name| _ = rig.obey(regroup(name, Some("ridge"), Some(("dam", false)))));
    for (key, still_closed, is_open) in [(rita, 2, [false; 2]), (rig.operator, 1, [true, false])] {
        let resumption = restrict(&mut rig, Action::Resume, mission());
        let Ok(Response::Restricted(resumed)) = rig.ask_as(key, resumption) else { panic!() };
        rig.run(seconds(2));
        assert_eq!(
            (resumed.still_closed, ["ana", "ben"].map(|it| rig.is_open("doc", it))),
            (still_closed, is_open)
        );
    }
}

#[test]
fn a_mission_that_all_have_left_can_be_resumed() {
    let (mut rig, mission) = (ridge(), || Target::Mission { line: 0, name: "dam".into() });
    rig.add_devices("dam", &["eve"]);
    rig.restrict(Action::Suspend, mission());
    rig.obey(regroup("eve", Some("dam"), Some(("ridge", false))));
    rig.grant(&[("hq", "eve")]);
    assert!(!rig.is_open("hq", "eve"));
    rig.restrict(Action::Resume, mission());
    assert!(rig.is_open("hq", "eve"));
    // A repeat succeeds, and lifts no other cause.
    rig.restrict(Action::Suspend, device("eve"));
    assert_eq!(rig.restrict(Action::Resume, mission()).still_closed, 1);
    assert!(!rig.is_open("hq", "eve"));
    let mistyped = rig.restriction(Action::Resume, vec![Target::Mission { line: 0, name: "dma".into() }]);
    assert!(rig.ask(Request::Restrict(mistyped)).is_err());
}
