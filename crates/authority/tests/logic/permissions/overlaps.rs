//! Two commands that overlap end as one of their two orders would.

use super::*;

/// Both are planned before either is applied, unless one waits for the other.
fn overlap(rig: &mut Rig, requests: [Request; 2]) -> [Response; 2] {
    rig.stuck = true;
    let links = requests.map(|request| {
        let link = rig.send(rig.operator, request);
        rig.run(seconds(1) / 2);
        link
    });
    rig.stuck = false;
    let answers = links.map(|link| match rig.answer(link, seconds(30)) {
        Some(Step::Finished(Ok(response))) => response,
        other => panic!("unexpected answer {other:?}"),
    });
    rig.run(seconds(2));
    answers
}

#[test]
fn a_new_term_undoes_no_narrowing() {
    let mut rig = ridge();
    rig.set(rule("ridge", Talk::All));
    let term = SetMissions { term_ms: Some(7 * DAY_MS), ..of("ridge") };
    overlap(&mut rig, [rule("ridge", Talk::None), term].map(Request::SetMissions));
    assert!(!rig.is_open("hq", "ana"));
}

#[test]
fn an_import_undoes_no_leaving() {
    let mut rig = ridge();
    rig.set(rule("ridge", Talk::All));
    let requests = [regroup("ana", Some("ridge"), None), Request::AddGrants(grant_rows(&[("hq", "ana")]))];
    let [_, Response::GrantsAdded(added)] = overlap(&mut rig, requests) else { panic!() };
    assert_eq!((added.renewed, added.skipped_count), (0, 1));
    assert!(!rig.is_open("hq", "ana"));
}

#[test]
fn a_renewal_undoes_no_leaving() {
    let mut rig = ridge();
    rig.obey(Request::AddGrants(rows_for(&[("hq", "ana")], 1_000)));
    overlap(&mut rig, [regroup("ana", Some("ridge"), None), renewal()]);
    assert!(!rig.is_open("hq", "ana"));
}

#[test]
fn a_leaving_tells_of_a_grant_that_is_just_ahead_of_it() {
    let mut rig = ridge();
    rig.set(rule("ridge", Talk::All));
    let requests = [Request::AddGrants(grant_rows(&[("hq", "ana")])), regroup("ana", Some("ridge"), None)];
    let [_, Response::MembersChanged(left)] = overlap(&mut rig, requests) else { panic!() };
    assert_eq!((left.edges.ended, left.edges.kept), (3, 1));
}

#[test]
fn a_sync_reopens_no_edge_of_someone_who_leaves_meanwhile() {
    let mut rig = ridge();
    rig.grant(&[("hq", "ana")]);
    rig.sync_grants(grant_rows(&[("hq", "ben")]));
    let sync = rig.sync_of(grant_rows(&[("hq", "ana"), ("hq", "ben")]));
    overlap(&mut rig, [regroup("ana", Some("ridge"), None), sync]);
    assert!(!rig.is_open("hq", "ana"));
}

#[test]
fn a_broken_phone_that_is_reported_stolen_meanwhile_is_not_said_to_deliver() {
    let mut rig = ridge();
    rig.grant(&[("ana", "hq")]);
    let stolen = Request::Restrict(rig.restriction(Action::Revoke, vec![crate::requests::device("ana")]));
    let requests = [stolen, rig.replacement("ana", true)];
    let [_, Response::DeviceReplaced(replaced)] = overlap(&mut rig, requests) else { panic!() };
    assert!(replaced.was_cut_off);
}

#[test]
fn a_new_phone_escapes_no_sync() {
    let mut rig = ridge();
    rig.grant(&[("hq", "ana"), ("hq", "ben")]);
    let requests = [rig.replacement("ana", false), rig.sync_of(grant_rows(&[("hq", "ben")]))];
    overlap(&mut rig, requests);
    assert!(!rig.is_open("hq", "ana"));
}

#[test]
fn a_new_phone_gets_what_its_name_is_granted() {
    let mut rig = ridge();
    let requests = [rig.replacement("ana", false), Request::AddGrants(grant_rows(&[("hq", "ana")]))];
    overlap(&mut rig, requests);
    assert!(rig.is_open("hq", "ana"));
}

#[test]
fn a_release_reaches_nobody_who_leaves_meanwhile() {
    let mut rig = ridge();
    rig.set(rule("ridge", Talk::All));
    let report = rig.mail("ana", "hq");
    rig.obey(regroup("ana", Some("ridge"), None));
    let release = Request::ReleaseQuarantine(rig.release_of(&["ana"], rig.true_time()));
    overlap(&mut rig, [regroup("hq", Some("ridge"), None), release]);
    assert!(!rig.hands_over(report));
}

#[test]
fn a_roster_undoes_no_leaving_of_its_own_joiner() {
    let mut rig = ridge();
    rig.set(rule("ridge", Talk::All));
    let rows = ["hq", "ana", "ben", "cem"].map(|name| (name, "ridge", name == "cem"));
    overlap(&mut rig, [roster(&rows), regroup("cem", Some("ridge"), None)]);
    assert_eq!(rig.show("cem").device.missions, []);
}

/// A regrant waits for senders between its plan and its entry.
fn regrant_after_revocation(rig: &mut Rig, add: AddGrants) -> Request {
    rig.set(rule("ridge", Talk::All));
    let revocation = rig.restriction(Action::Revoke, vec![crate::requests::edge("ana", "ben")]);
    rig.ask(Request::Restrict(revocation)).unwrap();
    Request::AddGrants(AddGrants { regrant: true, ..add })
}

#[test]
fn a_missions_grant_gives_nothing_to_one_who_has_just_left() {
    let mut rig = ridge();
    let mission = Some(MissionGrant { mission: "ridge".into(), validity: Validity::ForMs(DAY_MS) });
    let grant =
        regrant_after_revocation(&mut rig, AddGrants { mission, is_by_hand: true, ..Default::default() });
    overlap(&mut rig, [regroup("ana", Some("ridge"), None), grant]);
    assert_eq!(rig.explain("ana", "ben").grant.unwrap().state, GrantState::Revoked);
    assert!(!rig.is_open("ana", "hq"));
}

#[test]
fn an_import_opens_an_edge_that_is_held_after_its_plan() {
    let mut rig = ridge();
    let import = regrant_after_revocation(&mut rig, grant_rows(&[("ana", "ben"), ("ana", "hq")]));
    overlap(&mut rig, [import, Request::SetMissions(rule("ridge", Talk::None))]);
    assert!(rig.is_open("ana", "hq"));
}

#[test]
fn a_roster_undoes_no_demotion_of_its_own_joiner() {
    let mut rig = ridge();
    rig.set(rule("ridge", Talk::Leads));
    let rows = ["hq", "ana", "ben", "cem"].map(|name| (name, "ridge", name == "cem"));
    overlap(&mut rig, [roster(&rows), regroup("cem", None, Some(("ridge", false)))]);
    assert!(!rig.show("cem").device.missions[0].leads);
    assert!(!rig.is_open("ana", "cem"));
}

#[test]
fn a_long_renewal_passes_no_sync_that_comes_in_its_middle() {
    let mut rig = ridge();
    let names = Vec::from_iter((0..200).map(|it| format!("d{it}")));
    rig.add_devices("ridge", &names);
    let edges = Vec::from_iter(names.iter().map(|name| ("hq", name.as_str())));
    rig.grant(&edges);
    let (sync, end) = (rig.sync_of(rows_for(&edges, 10 * DAY_MS)), rig.true_time() + seconds(11 * 86_400));
    rig.stuck = true;
    let links = [renewal(), sync].map(|request| {
        let link = rig.send(rig.operator, request);
        rig.run(seconds(1) / 2);
        link
    });
    rig.stuck = false;
    let [renewed, synced] = links.map(|link| rig.answer(link, seconds(30)));
    assert!(matches!(synced, Some(Step::Finished(Ok(_)))), "{synced:?}");
    assert!(names.iter().all(|name| rig.explain("hq", name).grant.unwrap().expires_at < end));
    let Some(Step::Finished(Err(refusal))) = renewed else { panic!("{renewed:?}") };
    assert!(refusal.message.contains("stopped after 32 of 200 edges"), "{refusal}");
    assert!(matches!(rig.obey(renewal()), Response::GrantsRenewed(it) if it.renewed == 0));
}

#[test]
fn a_row_that_a_joining_has_overtaken_is_not_called_renewed() {
    for joining_place in 0..2 {
        let mut rig = ridge();
        rig.add_devices("dam", &["eve"]);
        rig.obey(regroup("ana", None, Some(("harbour", false))));
        rig.obey(Request::AddGrants(rows_for(&[("eve", "ana")], 1_000)));
        rig.obey(regroup("ana", Some("ridge"), None));
        rig.run(seconds(5));
        let mut requests = vec![Request::AddGrants(grant_rows(&[("eve", "ana")]))];
        requests.insert(joining_place, regroup("eve", None, Some(("ridge", false))));
        let links = Vec::from_iter(requests.into_iter().map(|request| rig.send(rig.operator, request)));
        let answer = rig.answer(links[1 - joining_place], seconds(30));
        let Some(Step::Finished(Ok(Response::GrantsAdded(added)))) = answer else { panic!("{answer:?}") };
        rig.run(seconds(2));
        let expected = if rig.is_open("eve", "ana") { (1, 0) } else { (0, 1) };
        assert_eq!((added.renewed, added.skipped_count), expected);
    }
}

/// Its rows are read before `dee` is added to `ridge`, and list her in `harbour`.
fn sync_that_is_read_early(rig: &mut Rig, meanwhile: impl FnOnce(&mut Rig)) -> Result<Response, Error> {
    let rows = ["hq", "ana", "ben"].map(|name| (name, "ridge", false));
    let Request::SyncRoster(mut sync) = roster(&[&rows[..], &[("dee", "harbour", false)]].concat()) else {
        unreachable!()
    };
    let link = rig.send(rig.operator, Request::RosterRows(std::mem::take(&mut sync.rows)));
    rig.run(seconds(1));
    meanwhile(rig);
    Request::SyncRoster(sync).into_frames().into_iter().for_each(|frame| rig.deliver(link, frame));
    let Some(Step::Finished(answer)) = rig.answer(link, seconds(30)) else { panic!("no answer") };
    rig.run(seconds(2));
    answer
}

/// roster-1540
#[test]
fn a_sync_moves_a_joiner_whom_another_request_has_added_since_its_rows_were_read() {
    let mut rig = ridge();
    rig.set(rule("ridge", Talk::All));
    let answer = sync_that_is_read_early(&mut rig, |rig| _ = rig.add_devices("ridge", &["dee"]));
    assert!(!rig.is_open("hq", "dee"));
    let Ok(Response::DevicesAdded(added)) = answer else { panic!("{answer:?}") };
    assert_eq!((added.added, added.members.left, added.members.joined), (0, 1, 1));
}

/// roster-1540
#[test]
fn a_sync_moves_no_joined_phone_that_its_rows_were_not_checked_against() {
    let mut rig = ridge();
    let answer = sync_that_is_read_early(&mut rig, |rig| {
        let added = ask!(rig, Request::AddDevices(device_rows("ridge", &["dee"])) => DevicesAdded);
        let key = rig.new_key();
        _ = rig.join(crate::requests::enrolment(&added.invites[0].invite, key));
    });
    assert!(answer.is_err_and(|it| it.kind == ErrorKind::Refused && it.message.contains("repeat")));
}
