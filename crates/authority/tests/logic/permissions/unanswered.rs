//! A change under a caller's id, whose first try has got no answer.

use postern_wire::{LinkId, Service};

use super::huge_rule::{MEMBERS, huge_mission};
use super::jobs::everyone;
use super::*;

fn send_once(rig: &mut Rig, id: u8, request: &Request) -> LinkId {
    let link = rig.open(Service::Admin, rig.operator);
    for frame in request.clone().into_frames_once(Some(RequestId([id; 16]))) {
        rig.deliver(link, frame);
    }
    link
}

pub(crate) fn ask_once(rig: &mut Rig, id: u8, request: &Request) -> Result<Response, Error> {
    let link = send_once(rig, id, request);
    let Some(Step::Finished(outcome)) = rig.answer(link, seconds(120)) else { panic!("no answer") };
    outcome
}

/// It is logged, and no relay saves it in time.
fn leave_pending(rig: &mut Rig, request: &Request) {
    rig.relays.iter_mut().for_each(|it| it.silent = true);
    assert_eq!(ask_once(rig, 1, request).unwrap_err().kind, ErrorKind::Unavailable);
    rig.relays.iter_mut().for_each(|it| it.silent = false);
    rig.await_ready();
    rig.run(seconds(2));
}

/// Its leader is lost once the first entry with these words is applied.
fn cut_short(rig: &mut Rig, request: &Request, words: &str) {
    let (first, words) = (rig.applied.len(), words.as_bytes());
    send_once(rig, 1, request);
    while !rig.applied[first..].iter().any(|it| it.0.windows(words.len()).any(|it| it == words)) {
        rig.step();
    }
    rig.elect();
    rig.await_ready();
    rig.run(seconds(15));
}

fn members(rig: &mut Rig, name: &str) -> usize {
    ask!(rig, Request::ShowMission { name: name.into() } => Mission).devices
}

#[test]
fn its_repeat_undoes_no_later_leaving() {
    for way in ["pending", "leader lost", "restored"] {
        let (mut rig, joining) = (ridge(), regroup("ana", None, Some(("dam", false))));
        rig.add_devices("dam", &["cy"]);
        match way {
            "leader lost" => cut_short(&mut rig, &joining, "ana joins dam"),
            _ => leave_pending(&mut rig, &joining),
        }
        rig.obey(regroup("ana", Some("dam"), None));
        if way == "restored" {
            rig.take_over(None);
            rig.run(seconds(15));
            rig.await_ready();
        }
        let outcome = ask_once(&mut rig, 1, &joining).map(drop).map_err(|it| it.kind);
        assert_eq!((outcome, members(&mut rig, "dam")), (Err(ErrorKind::Refused), 1), "http-694: {way}");
        ask_once(&mut rig, 2, &joining).unwrap();
        assert_eq!(members(&mut rig, "dam"), 2);
    }
}

#[test]
fn its_repeat_does_not_revoke_the_names_next_key() {
    let mut rig = ridge();
    rig.operator_named("kim");
    let revocation = Request::RevokeOperator { name: "kim".into(), reason: "lost".into() };
    cut_short(&mut rig, &revocation, "lost");
    let next = rig.operator_named("kim");
    _ = ask_once(&mut rig, 1, &revocation);
    assert!(rig.ask_as(next, Request::WhoAmI).is_ok(), "http-694");
}

#[test]
fn its_repeat_is_answered_after_other_changes_if_it_still_holds() {
    let mut rig = ridge();
    let key = rig.new_key();
    let (name, missions) = ("kim".into(), Vec::new());
    for request in [
        regroup("ana", None, Some(("dam", false))),
        Request::SetMissions(rule("dam", Talk::All)),
        Request::AddGrants(grant_rows(&[("hq", "ana")])),
        Request::AddDevices(device_rows("ridge", &["cy"])),
        Request::Reinvite { name: "ben".into(), invite_valid_ms: None },
        Request::AddOperator(AddOperator { name, key, role: Role::Admin, valid_ms: DAY_MS, missions }),
        roster(&[("hq", "ridge", true), ("ana", "ridge", false), ("dee", "ridge", false)]),
    ] {
        leave_pending(&mut rig, &request);
        let other = format!("other {}", rig.applied.len());
        rig.operator_named(&other);
        ask_once(&mut rig, 1, &request).unwrap_or_else(|error| panic!("{:?}: {error}", request.deed()));
    }
}

#[test]
fn its_repeat_does_the_rest_unless_another_change_has_followed() {
    for is_overtaken in [false, true] {
        let (mut rig, leaving) = (huge_mission(), everyone(Some("huge"), None));
        cut_short(&mut rig, &leaving, "d0 leaves huge");
        let left = members(&mut rig, "huge");
        assert!((1..MEMBERS).contains(&left));
        if is_overtaken {
            rig.obey(regroup("d0", None, Some(("huge", false))));
            assert!(ask_once(&mut rig, 1, &leaving).is_err(), "http-694");
            assert_eq!(members(&mut rig, "huge"), left + 1);
        } else {
            assert!(rig.ask(regroup("nobody", Some("huge"), None)).is_err());
            ask_once(&mut rig, 1, &leaving).unwrap();
            assert_eq!(rig.show("d229").device.missions, []);
        }
    }
}

#[test]
fn the_next_leader_says_how_far_a_job_has_got_until_its_repeat_has_done_the_rest() {
    for is_restored in [false, true] {
        let (mut rig, leaving) = (huge_mission(), everyone(Some("huge"), None));
        let interrupted =
            |rig: &mut Rig| rig.status().notes.into_iter().find(|it| it.code == "job_interrupted");
        cut_short(&mut rig, &leaving, "d0 leaves huge");
        if is_restored {
            rig.take_over(None);
            rig.run(seconds(15));
            rig.await_ready();
        }
        let percent = 100 * (MEMBERS - members(&mut rig, "huge")) / MEMBERS;
        let message = interrupted(&mut rig).unwrap().message;
        assert!(
            message.contains(&format!(" {percent}%")) && message.contains("mission leave huge"),
            "{message}"
        );
        ask_once(&mut rig, 1, &leaving).unwrap();
        assert_eq!(interrupted(&mut rig), None);
    }
}

/// Release 0.6.0 wrote both. `ana` and `ben` joined `dam` under the ids 1 and 2, of which only the second was answered,
/// and left again. The id 3 was refused, and 4 found `dee` revoked, who then got a new phone. `hq`'s leaving is pending.
#[test]
fn a_version_6_log_replays_and_its_requests_are_known_again() {
    let mut rig = Rig::without_relays(4);
    rig.add_relays(1);
    rig.await_ready();
    let (log, snapshot) =
        (include_str!("../../samples/log-v6-repeats"), include_bytes!("../../samples/snapshot-v6-repeats"));
    let replayed = crate::samples::replay_on_genesis(&mut rig, log, snapshot);
    rig.now = rig.now + seconds(20);
    rig.take_over(Some(&replayed));
    rig.await_ready();
    for (id, name, fate) in
        [(1, "ana", "a later change may have undone"), (2, "ben", "all that there was to do")]
    {
        let joining =
            ChangeMembers { names: vec![name.into()], join: Some("dam".into()), ..Default::default() };
        let refusal = ask_once(&mut rig, id, &Request::ChangeMembers(joining)).unwrap_err();
        assert!(refusal.message.contains(fate), "{refusal}");
    }
    let [refused, done] = [3, 4].map(|id| {
        let restrict = rig.restriction(Action::Revoke, vec![crate::requests::device("dee")]);
        rig.ask(Request::Restrict(Restrict { request: RequestId([id; 16]), ..restrict }))
    });
    assert!(refused.unwrap_err().message.contains("it was revoked"));
    assert!(Restricted::from_response(done.unwrap()).unwrap().is_outdated);
    let mut leaving = regroup("hq", Some("ridge"), None);
    leaving.ask_for_plan();
    assert_eq!(ask!(rig, leaving => MembersChanged).edges.ended, 4);
}

/// http-1261
#[test]
fn an_imports_appointments_go_on_after_another_change_and_their_repeat_undoes_none() {
    let mut rig = ridge();
    rig.add_devices("dam", &["cy"]);
    let appointment = |name: &str, mission| {
        let Request::ChangeMembers(change) = regroup(name, None, Some((mission, true))) else {
            unreachable!()
        };
        Request::ChangeMembers(ChangeMembers { is_from_import: true, ..change })
    };
    ask_once(&mut rig, 1, &appointment("hq", "ridge")).unwrap();
    rig.obey(regroup("hq", None, Some(("ridge", false))));
    ask_once(&mut rig, 1, &appointment("cy", "dam")).unwrap();
    ask_once(&mut rig, 1, &appointment("hq", "ridge")).unwrap();
    let leads =
        ["ridge", "dam"].map(|it| ask!(rig, Request::ShowMission { name: it.into() } => Mission).leads);
    assert_eq!(leads, [0, 1]);
}
