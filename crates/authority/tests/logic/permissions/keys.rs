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
