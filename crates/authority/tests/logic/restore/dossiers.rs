//! What relays witness about devices, operators and themselves.

use postern_admin::*;
use postern_wire::*;

use super::{known_signer, network};
use crate::requests::{DAY_MS, ask, device, device_rows, enrolment, grant_rows};
use crate::rig::{Rig, seconds};

/// Runs the test with a restore of an early backup, and again with a wipe.
pub(super) fn with_each_loss(test: impl Fn(&mut Rig, &dyn Fn(&mut Rig))) {
    for is_wiped in [false, true] {
        let mut rig = network();
        let backup = (!is_wiped).then(|| rig.backup());
        test(&mut rig, &|rig| {
            rig.take_over(backup.as_deref());
            rig.authority.note_use();
            rig.ask(Request::WhoAmI).unwrap();
            rig.follow_advice();
            rig.await_ready();
        });
    }
}

pub(super) fn add_operator(rig: &mut Rig, key: PublicKey, role: Role) -> Result<Response, Error> {
    rig.ask(Request::AddOperator(AddOperator {
        name: "olga".into(),
        key,
        role,
        valid_ms: DAY_MS,
        missions: Vec::new(),
    }))
}

fn preview(rig: &mut Rig, selection: Selection) -> Result<Restricted, Error> {
    let restrict = Restrict { selection, preview: true, ..rig.restriction(Action::Revoke, Vec::new()) };
    rig.ask(Request::Restrict(restrict)).map(|response| match response {
        Response::Restricted(restricted) => restricted,
        other => panic!("unexpected answer {other:?}"),
    })
}

fn mission(name: &str) -> Selection {
    Selection { targets: vec![Target::Mission { line: 0, name: name.into() }], ..Default::default() }
}

fn issued_by(name: &str, since: Option<Time>) -> Selection {
    Selection { issued_by: Some(name.into()), since, ..Default::default() }
}

#[test]
fn a_mission_keeps_its_devices() {
    with_each_loss(|rig, lose| {
        rig.add_devices("m", &["late"]);
        rig.add_devices("other", &["outsider"]);
        lose(rig);
        let mut names = preview(rig, mission("m")).unwrap().device_names;
        names.sort();
        assert_eq!(names, ["a", "b", "c", "late"]);
        let mut seen = rig.relays.iter().flat_map(|relay| relay.cards.values());
        assert!(seen.all(|(card, _)| !card.payload.windows(5).any(|bytes| bytes == b"other")));
    });
}

#[test]
fn an_operator_keeps_what_they_issued_and_when() {
    with_each_loss(|rig, lose| {
        let key = rig.new_key();
        add_operator(rig, key, Role::Issuer).unwrap();
        rig.ask_as(key, Request::AddDevices(device_rows("m", &["early"]))).unwrap();
        rig.run(seconds(5));
        let since = rig.true_time();
        rig.ask_as(key, Request::AddDevices(device_rows("m", &["planted"]))).unwrap();
        let renewal = rig.ask_as(key, Request::AddGrants(grant_rows(&[("a", "b")])));
        assert!(matches!(renewal, Ok(Response::GrantsAdded(added)) if added.renewed == 1));
        lose(rig);
        let hit = preview(rig, issued_by("olga", Some(since))).unwrap();
        assert_eq!(
            (hit.device_names, hit.withdrawn, hit.edge_names),
            (vec!["planted".into()], 1, vec![("a".into(), "b".into())])
        );
    });
}

#[test]
fn a_voided_invite_stays_void_and_its_successor_works() {
    with_each_loss(|rig, lose| {
        let void = rig.add_devices("m", &["a"]).remove(0).invite;
        let valid = ask!(rig, Request::Reinvite { name: "a".into(), invite_valid_ms: None } => Invite).invite;
        rig.run(seconds(1));
        lose(rig);
        let key = rig.new_key();
        assert_eq!(rig.join(enrolment(&void, key)), Err(pb::Reason::InviteRefused));
        rig.join(enrolment(&valid, key)).unwrap();
    });
}

#[test]
fn an_operator_gets_back_no_role_and_no_revoked_key() {
    let mut rig = network();
    let (early, key) = (rig.backup(), rig.new_key());
    add_operator(&mut rig, key, Role::Admin).unwrap();
    let backup = rig.backup();
    add_operator(&mut rig, key, Role::Viewer).unwrap();
    rig.run(seconds(1));
    rig.take_over(Some(&backup));
    let refusal = rig.ask_as(key, Request::AddDevices(device_rows("m", &["x"]))).unwrap_err();
    assert_eq!(refusal.kind, ErrorKind::Forbidden);

    let revoked =
        ask!(rig, Request::RevokeOperator { name: "olga".into(), reason: String::new() } => Revocation);
    rig.await_commit(revoked.number);
    rig.take_over(Some(&early));
    assert_eq!(add_operator(&mut rig, key, Role::Admin).unwrap_err().kind, ErrorKind::Refused);
    assert_eq!(rig.ask_as(key, Request::WhoAmI).unwrap_err().kind, ErrorKind::Forbidden);
}

#[test]
fn relays_keep_their_names_duties_and_invites() {
    with_each_loss(|rig, lose| {
        rig.add_relays(1);
        rig.relays[5].silent = true;
        rig.run(seconds(2));
        rig.drain("r0");
        rig.run(seconds(1));
        lose(rig);
        rig.relays[5].silent = false;
        rig.run(seconds(2));
        let relays = rig.status().relays;
        let state = |name| relays.iter().find(|relay| relay.name == name).map(|relay| relay.state);
        assert!(matches!(state("r0"), Some(RelayState::Draining | RelayState::Drained)), "{relays:?}");
        assert_eq!([state("r3"), state("r5")], [Some(RelayState::Active); 2]);
    });
}

#[test]
fn a_name_stays_with_its_last_phone() {
    with_each_loss(|rig, lose| {
        let replace = Request::ReplaceDevice {
            request: RequestId([1; 16]),
            name: "b".into(),
            reason: String::new(),
            shown: None,
            is_broken: false,
        };
        let second = ask!(rig, replace => DeviceReplaced).invite.id;
        let number = rig.revoke(device("b"));
        rig.await_commit(number);
        lose(rig);
        assert_eq!(rig.show("b").device.id, second);
    });
}

#[test]
fn a_card_without_a_dossier_is_named_until_a_roster_repairs_it() {
    let mut rig = network();
    let (network, key) = (rig.root.public().network(), known_signer(&mut rig));
    let backup = rig.backup();
    let id = rig.add_devices("m", &["late"])[0].id;
    for (signed, card) in rig.relays.iter_mut().filter_map(|relay| relay.cards.get_mut(&id)) {
        *card = pb::DeviceCard { sealed_dossier: Default::default(), revision: 0, ..card.clone() };
        *signed = card.sign(network, 2, &key);
    }
    rig.take_over(Some(&backup));
    for selection in [mission("m"), issued_by("first", None)] {
        let refusal = preview(&mut rig, selection).unwrap_err();
        assert!(refusal.kind == ErrorKind::Refused && refusal.message.contains("\"late\""), "{refusal}");
    }
    assert!(rig.has_problem("mission_lost"));

    let repaired = ask!(rig, Request::AddDevices(device_rows("m", &["a", "late"])) => DevicesAdded);
    assert_eq!((repaired.added, repaired.corrected, repaired.unchanged), (0, 1, 1));
    for _ in 0..2 {
        assert_eq!(preview(&mut rig, mission("m")).unwrap().devices, 4);
        assert!(!rig.has_problem("mission_lost"));
        rig.take_over(Some(&backup));
    }
}

#[test]
fn the_last_members_leaving_can_be_repeated() {
    with_each_loss(|rig, lose| {
        rig.add_devices("brief", &["d"]);
        let leave =
            ChangeMembers { names: vec!["d".into()], leave: Some("brief".into()), ..Default::default() };
        let left = ask!(rig, Request::ChangeMembers(leave.clone()) => MembersChanged).revocation;
        lose(rig);
        assert_eq!(ask!(rig, Request::ChangeMembers(leave) => MembersChanged).revocation, left);
    });
}

#[test]
fn a_leaving_that_no_relay_had_saved_is_ordered_again_by_its_repeat() {
    with_each_loss(|rig, lose| {
        rig.add_devices("brief", &["d"]);
        rig.relays.iter_mut().for_each(|relay| relay.disk_stuck = true);
        let leave =
            ChangeMembers { names: vec!["d".into()], leave: Some("brief".into()), ..Default::default() };
        let checkpoints: Vec<_> = rig.relays.iter().map(|relay| relay.checkpoint.clone()).collect();
        rig.send(rig.operator, Request::ChangeMembers(leave.clone()));
        rig.run(seconds(1));
        for (relay, checkpoint) in rig.relays.iter_mut().zip(checkpoints) {
            relay.restart();
            (relay.revocations, relay.checkpoint, relay.disk_stuck) = (Vec::new(), checkpoint, false);
        }
        lose(rig);
        let repeat = ask!(rig, Request::ChangeMembers(leave) => MembersChanged);
        assert_eq!((repeat.left, repeat.revocation), (1, Some(1)));
    });
}
