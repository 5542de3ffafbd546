//! What operators' keys reach.

use super::*;

#[test]
fn a_missions_key_mends_its_roster_and_ends_only_its_own_edges() {
    let mut rig = ridge();
    rig.add_devices("clinic", &["doc"]);
    rig.obey(regroup("ana", None, Some(("training", false))));
    rig.obey(regroup("ana", Some("training"), None));
    rig.set(rule("ridge", Talk::All));
    rig.grant(&[("doc", "ana"), ("ben", "ana")]);
    let rita = rig.operator_of("rita", vec!["ridge".into()]);
    let rows = [("hq", "ridge", false), ("ben", "ridge", false), ("ana", "ridge", false)];
    for (listed, is_open) in [(2, [true, false, false]), (3, [true; 3])] {
        rig.ask_as(rita, roster(&rows[..listed])).unwrap();
        rig.run(seconds(2));
        assert_eq!(["doc", "ben", "hq"].map(|sender| rig.is_open(sender, "ana")), is_open);
    }
}

#[test]
fn the_last_reports_of_one_whom_a_missions_key_leaves_out_can_be_released() {
    let mut rig = ridge();
    rig.add_devices("clinic", &["doc"]);
    rig.grant(&[("doc", "ana"), ("doc", "ben"), ("ana", "hq"), ("ana", "ben"), ("hq", "ana")]);
    let mail = [("ana", "hq"), ("ana", "ben"), ("hq", "ana")].map(|(from, to)| rig.mail(from, to));
    let rita = rig.operator_of("rita", vec!["ridge".into()]);
    rig.ask_as(rita, roster(&[("hq", "ridge", false)])).unwrap();
    rig.run(seconds(2));
    assert_eq!(mail.map(|it| rig.hands_over(it)), [false; 3]);
    let both = rig.release_of(&["ana", "hq"], rig.true_time());
    rig.obey(Request::ReleaseQuarantine(both));
    assert_eq!(mail.map(|it| rig.hands_over(it)), [true, false, false]);
    rig.obey(regroup("hq", Some("ridge"), None));
    assert!(!rig.hands_over(mail[0]));
}

#[test]
fn a_missions_key_that_brings_one_back_reopens_no_edge_to_one_whom_it_leaves_out() {
    let mut rig = ridge();
    rig.add_devices("clinic", &["doc"]);
    rig.grant(&[("doc", "ana"), ("ben", "ana")]);
    rig.obey(roster(&[("hq", "ridge", false), ("ana", "ridge", false), ("doc", "clinic", false)]));
    let rita = rig.operator_of("rita", vec!["ridge".into()]);
    let answer = rig.ask_as(rita, roster(&[("hq", "ridge", false), ("ben", "ridge", false)]));
    let Ok(Response::DevicesAdded(added)) = answer else { panic!("{answer:?}") };
    rig.run(seconds(2));
    let numbers = 1..=rig.authority.metrics(rig.now).revocation as usize;
    let mut measures = numbers.flat_map(|it| rig.relays[0].revocation(it).measures);
    assert!(measures.all(|it| it.kind() != postern_wire::pb::MeasureKind::ReopenGrant));
    assert_eq!(added.members.edges.reopened, 0);
}

#[test]
fn a_missions_key_takes_nobody_back_who_has_left_another_mission_since() {
    let mut rig = ridge();
    rig.obey(regroup("ana", Some("ridge"), Some(("harbour", false))));
    rig.obey(regroup("ana", Some("harbour"), None));
    let rita = rig.operator_of("rita", vec!["ridge".into()]);
    let refusal = rig.ask_as(rita, regroup("ana", None, Some(("ridge", false)))).unwrap_err();
    assert_eq!(refusal.kind, ErrorKind::Forbidden);
}

#[test]
fn no_spelling_revokes_the_root_key() {
    let mut rig = ridge();
    let refusal =
        rig.ask(Request::RevokeOperator { name: "(ROOT KEY)".into(), reason: String::new() }).unwrap_err();
    assert_eq!(refusal.kind, ErrorKind::Refused);
    rig.ask_as(rig.root.public(), Request::WhoAmI).unwrap();
}

#[test]
fn the_audit_finds_an_invite_that_was_made_by_id() {
    let mut rig = ridge();
    let name = rig.show("ana").device.id.to_string();
    rig.obey(Request::Reinvite { name, invite_valid_ms: None });
    let found =
        ask!(rig, Request::Audit(AuditQuery { search: Some("ana".into()), ..Default::default() }) => Audit);
    assert!(found.items.iter().any(|entry| entry.action == "device invite"), "{found:?}");
}
