//! What a job does once something has overtaken it, or its leader is lost.

use postern_wire::LinkId;

use postern_wire::pb::MeasureKind;

use super::huge_rule::count;
use super::huge_rule::{MEMBERS, huge_mission};
use super::jobs::{begin, by_key, count_closed, everyone, finish, opened_by_key};
use super::*;

fn mission(rig: &mut Rig, name: &str) -> MissionInfo {
    ask!(rig, Request::ShowMission { name: name.into() } => Mission)
}

/// Returns once its first part is proposed, for a job whose parts make no revocation.
fn begin_quiet(rig: &mut Rig, request: Request) -> LinkId {
    let link = rig.send(rig.operator, request);
    while rig.wires.frames.get(&link).is_none_or(|it| it.is_empty()) {
        rig.step();
    }
    link
}

/// So that a search by `--issued-by` ends before a job does.
fn slow_the_log(rig: &mut Rig) {
    for step in 0..100 {
        rig.stuck = step % 10 != 9;
        rig.step();
    }
}

#[test]
fn one_who_had_left_before_stays_out_if_a_leaving_names_her_again() {
    let mut rig = huge_mission();
    rig.obey(regroup("d229", Some("huge"), None));
    let long = begin_quiet(&mut rig, everyone(None, Some(("huge", true))));
    rig.ask(regroup("d229", Some("huge"), None)).unwrap();
    rig.answer(long, seconds(120)).unwrap();
    assert_eq!(mission(&mut rig, "huge").devices, MEMBERS - 1);
}

#[test]
fn a_rule_and_the_joiners_that_it_overtakes_do_not_pass_the_limit_together() {
    let mut rig = huge_mission();
    let more = Vec::from_iter((0..1_000).map(|at| format!("e{at}")));
    rig.add_devices("cave", &more);
    let Request::ChangeMembers(mut join) = everyone(None, Some(("ridge", false))) else { unreachable!() };
    join.names.extend(more);
    let long = begin_quiet(&mut rig, Request::ChangeMembers(join));
    let short = rig.send(rig.operator, Request::SetMissions(rule("ridge", Talk::All)));
    (0..20).for_each(|_| assert!(mission(&mut rig, "ridge").devices <= 1_000));
    assert!(matches!(rig.answer(long, seconds(60)), Some(Step::Finished(Err(_)))));
    assert!(matches!(rig.answer(short, seconds(60)), Some(Step::Finished(Ok(_)))));
}

#[test]
fn the_repeat_of_a_previewed_revocation_goes_on_and_names_the_first_part() {
    // In the longer pause, tending does all that is left.
    for (way, pause) in [("members", 0), ("rule", 30)] {
        let mut rig = opened_by_key(way);
        let Request::Restrict(restrict) = by_key(&mut rig, Action::Revoke) else { unreachable!() };
        let preview = Request::Restrict(Restrict { preview: true, ..restrict.clone() });
        let shown = Some(ask!(rig, preview => Restricted).fingerprint).filter(|_| pause == 0);
        let request = Request::Restrict(Restrict { shown, ..restrict });
        begin(&mut rig, request.clone());
        let first = rig.authority.metrics(rig.now).revocation;
        rig.elect();
        rig.run(seconds(pause));
        let done = ask!(rig, request => Restricted);
        assert!(done.earlier_parts.contains(&first), "{way}");
        rig.await_commit(done.revocation.unwrap().number);
        assert!(!rig.is_open("d228", "d229"), "{way}");
    }
}

#[test]
fn a_repeat_beside_its_first_attempt_names_no_revocation_that_leaves_edges_open() {
    let mut rig = opened_by_key("rule");
    let request = by_key(&mut rig, Action::Revoke);
    begin(&mut rig, request.clone());
    let repeat = rig.send(rig.operator, request);
    slow_the_log(&mut rig);
    let last = finish(&mut rig, repeat);
    assert_eq!((last, count_closed(&rig)), (rig.status().revocation, MEMBERS * (MEMBERS - 1)));
}

#[test]
fn a_resumption_lifts_no_suspension_that_overtook_it_before_its_first_part() {
    let mut rig = opened_by_key("members");
    let [first, resumption, Request::Restrict(mut second)] =
        [Action::Suspend, Action::Resume, Action::Suspend].map(|it| by_key(&mut rig, it))
    else {
        unreachable!()
    };
    let key = lost_key(&mut rig);
    rig.obey(first);
    second.selection.since = Some(rig.true_time());
    rig.obey_thief(key, Request::AddDevices(device_rows("cave", &["zed"])));
    let [long, short] = [resumption, Request::Restrict(second)].map(|it| rig.send(rig.operator, it));
    finish(&mut rig, short);
    rig.answer(long, seconds(60)).unwrap();
    assert_eq!(rig.show("zed").device.state, DeviceState::Suspended);
}

#[test]
fn a_suspension_that_overtakes_a_demotion_does_not_save_the_lead() {
    let mut rig = huge_mission();
    let key = rig.lose_key();
    rig.set(rule("huge", Talk::Leads));
    rig.obey(everyone(None, Some(("huge", true))));
    rig.obey(regroup("d229", None, Some(("huge", false))));
    rig.obey_thief(key, regroup("d229", None, Some(("huge", true))));
    let long = begin_quiet(&mut rig, everyone(None, Some(("huge", false))));
    let request = by_key(&mut rig, Action::Suspend);
    let short = rig.send(rig.operator, request);
    slow_the_log(&mut rig);
    assert!(finish(&mut rig, short) < finish(&mut rig, long));
    assert_eq!(mission(&mut rig, "huge").leads, 0);
}

#[test]
fn a_suspension_closes_the_edges_of_a_phone_that_is_replaced_between_its_parts() {
    let mut rig = opened_by_key("members");
    rig.obey(regroup("hq", None, Some(("huge", false))));
    let request = by_key(&mut rig, Action::Suspend);
    let long = begin(&mut rig, request);
    let replacement = rig.replacement("d229", false);
    rig.send(rig.operator, replacement);
    let last = finish(&mut rig, long);
    assert_eq!(rig.status().revocation, last, "an edge was closed only after the commit");
    assert!(!rig.is_open("hq", "d229"));
}

#[test]
fn a_move_or_a_demotion_takes_away_ahead_of_a_job_that_changes_its_device() {
    let demotion = regroup("d229", None, Some(("ridge", false)));
    for (request, due) in [
        (regroup("d229", Some("ridge"), Some(("cave", false))), ["cave", "dam"]),
        (demotion, ["dam", "ridge"]),
    ] {
        let mut rig = huge_mission();
        rig.set(rule("ridge", Talk::Leads));
        rig.obey(regroup("d229", None, Some(("ridge", true))));
        let long = begin(&mut rig, everyone(Some("huge"), Some(("dam", false))));
        let short = rig.send(rig.operator, request);
        let (closed_by, last) = (number_that_closes(&mut rig, "d229", "ana"), finish(&mut rig, long));
        assert!(closed_by < last, "permit-140");
        let Some(Step::Finished(Ok(Response::MembersChanged(done)))) = rig.answer(short, seconds(60)) else {
            panic!()
        };
        assert_eq!((done.left + done.recast, done.edges.ended), (1, 6));
        assert_eq!(done.changes.len(), 1 + done.joined);
        assert!(done.revocation >= Some(closed_by));
        assert_eq!(missions_of(&mut rig, "d229"), due);
    }
}

fn missions_of(rig: &mut Rig, name: &str) -> Vec<String> {
    let mut all = Vec::from_iter(rig.show(name).device.missions.into_iter().map(|it| it.mission));
    all.sort();
    all
}

fn await_entry(rig: &mut Rig, words: &str) {
    let (deadline, words) = (rig.now + seconds(60), words.as_bytes());
    while !rig.applied.iter().rev().take(4).any(|it| it.0.windows(words.len()).any(|it| it == words)) {
        assert!(rig.now < deadline, "it is never logged");
        rig.step();
    }
}

#[test]
fn a_move_takes_away_what_a_job_gives_without_waiting_for_its_end() {
    let mut rig = huge_mission();
    rig.obey(regroup("ana", None, Some(("dam", false))));
    let (id, tag) = (rig.show("d100").device.id, rig.tag_of("dam"));
    let long = begin(&mut rig, everyone(Some("huge"), Some(("dam", false))));
    let short = rig.send(rig.operator, regroup("d100", Some("dam"), Some(("cave", false))));
    let last = finish(&mut rig, long);
    assert!(matches!(rig.answer(short, seconds(60)), Some(Step::Finished(Ok(_)))));
    let leaves = |it: &postern_wire::pb::Measure| it.mission == tag.to_bytes() && it.subjects == id.0[..];
    assert!((1..last as usize).any(|it| rig.relays[0].revocation(it).measures.iter().any(leaves)));
    assert_eq!(missions_of(&mut rig, "d100"), ["cave"]);
}

#[test]
fn a_move_that_has_only_taken_away_keeps_the_fleets_orders_and_its_repeat_finishes_it() {
    let mut rig = huge_mission();
    rig.set(SetMissions { members: Some(Fill::All), ..rule("alerts", Talk::Announce) });
    rig.obey(regroup("hq", None, Some(("alerts", true))));
    rig.set(rule("huge", Talk::Leads));
    rig.obey(everyone(None, Some(("huge", true))));
    let (order, request) =
        (rig.admitted_order("hq", "d229", "alerts"), regroup("d229", Some("huge"), Some(("cave", false))));
    begin(&mut rig, everyone(None, Some(("huge", false))));
    rig.send(rig.operator, request.clone());
    await_entry(&mut rig, "d229 leaves huge");
    rig.elect();
    rig.run(seconds(5));
    assert_eq!(missions_of(&mut rig, "d229"), ["alerts"]);
    assert_eq!(rig.verdicts(order, |it| matches!(it, Verdict::Notice(_))), [false; 3]);
    rig.obey(request);
    assert_eq!(missions_of(&mut rig, "d229"), ["alerts", "cave"]);
    assert!(rig.hands_over(order));
    let slip = rig.ask(regroup("d229", Some("huge"), Some(("dam", false))));
    assert_eq!(slip.unwrap_err().kind, ErrorKind::Refused);
}

#[test]
fn a_move_is_refused_if_the_job_has_moved_its_device_elsewhere() {
    let mut rig = huge_mission();
    let long = begin(&mut rig, everyone(Some("huge"), Some(("dam", false))));
    let short = rig.send(rig.operator, regroup("d229", Some("huge"), Some(("cave", false))));
    finish(&mut rig, long);
    assert!(matches!(rig.answer(short, seconds(60)), Some(Step::Finished(Err(_)))));
    assert_eq!(missions_of(&mut rig, "d229"), ["dam"]);
}

#[test]
fn a_move_whose_other_device_the_job_takes_elsewhere_says_that_it_is_half_done_and_its_repeat_finishes_it() {
    let mut rig = huge_mission();
    rig.obey(regroup("ana", None, Some(("huge", false))));
    let Request::ChangeMembers(one) = regroup("ana", Some("huge"), Some(("cave", false))) else { panic!() };
    let both = ChangeMembers { names: vec!["ana".into(), "d229".into()], ..one.clone() };
    let long = begin(&mut rig, everyone(Some("huge"), Some(("dam", false))));
    let short = rig.send(rig.operator, Request::ChangeMembers(both));
    finish(&mut rig, long);
    let Some(Step::Finished(Err(error))) = rig.answer(short, seconds(60)) else { panic!() };
    assert!(error.message.contains("nobody has joined"), "{error}");
    assert_eq!(["ana", "d229"].map(|it| missions_of(&mut rig, it)), [["ridge"], ["dam"]]);
    rig.elect();
    rig.obey(Request::ChangeMembers(one));
    assert_eq!(missions_of(&mut rig, "ana"), ["cave", "ridge"]);
}

#[test]
fn a_refused_move_that_is_half_done_says_so_also_to_a_new_leader_and_has_given_nothing() {
    let mut rig = huge_mission();
    rig.set(SetMissions { members: Some(Fill::Zone("north".into())), ..rule("alerts", Talk::Announce) });
    rig.obey(Request::AddDevices(device_rows("alerts", &["cy", "dee"])));
    for name in ["ana", "cy"] {
        rig.obey(regroup(name, None, Some(("huge", false))));
    }
    let Request::ChangeMembers(one) = regroup("cy", Some("huge"), Some(("alerts", false))) else { panic!() };
    let names = ["ana", "cy", "d228", "d229"].map(Into::into).into();
    let request = Request::ChangeMembers(ChangeMembers { names, ..one });
    let long = begin(&mut rig, everyone(Some("huge"), Some(("dam", false))));
    let short = rig.send(rig.operator, request.clone());
    finish(&mut rig, long);
    let Some(Step::Finished(Err(first))) = rig.answer(short, seconds(60)) else { panic!() };
    rig.elect();
    for Error { message, .. } in [first, rig.ask(request).unwrap_err()] {
        assert!(
            message.contains("nobody has joined") && !message.contains("nothing was"),
            "permit-677: {message}"
        );
    }
    rig.obey(roster(&[("cy", "ridge", false)]));
    assert_eq!(missions_of(&mut rig, "cy"), ["ridge"], "permit-677");
}

/// The lost key has given `d229` its only mission, and the first key has given `d227` the same. Returns their orders.
fn with_only_mission_by_key() -> (Rig, [Mail; 2]) {
    let mut rig = opened_by_key("members");
    let key = lost_key(&mut rig);
    rig.set(SetMissions { members: Some(Fill::All), ..rule("alerts", Talk::Announce) });
    rig.obey(regroup("hq", None, Some(("alerts", true))));
    rig.obey_thief(key, regroup("d229", Some("dam"), Some(("cave", false))));
    rig.obey(regroup("d227", Some("dam"), Some(("cave", false))));
    for (name, mission) in [("d229", "huge"), ("d227", "huge"), ("d228", "cave")] {
        rig.obey(regroup(name, Some(mission), None));
    }
    let orders = ["d229", "d227"].map(|it| rig.admitted_order("hq", it, "alerts"));
    (rig, orders)
}

/// Their move overtakes the job, and is then refused for `d228`.
fn strand(rig: &mut Rig, job: Request) {
    let Request::ChangeMembers(one) = regroup("", Some("cave"), Some(("ridge", false))) else { panic!() };
    let all = ChangeMembers { names: ["d227", "d228", "d229"].map(Into::into).into(), ..one };
    let long = begin(rig, job);
    let short = rig.send(rig.operator, Request::ChangeMembers(all));
    finish(rig, long);
    assert!(matches!(rig.answer(short, seconds(60)), Some(Step::Finished(Err(_)))));
    rig.run(seconds(2));
    assert_eq!(missions_of(rig, "d227"), ["alerts"]);
}

#[test]
fn a_refused_move_does_not_give_back_the_fleets_orders_that_issued_by_suspends() {
    for is_move_finished in [false, true] {
        let (mut rig, orders) = with_only_mission_by_key();
        let job = by_key(&mut rig, Action::Suspend);
        strand(&mut rig, job);
        assert_eq!(orders.map(|it| rig.hands_over(it)), [false, true], "permit-678");
        rig.take_over(None);
        rig.run(seconds(15));
        rig.await_ready();
        rig.set(SetMissions { members: Some(Fill::All), ..rule("alerts", Talk::Announce) });
        assert_eq!(orders.map(|it| rig.hands_over(it)), [false, true], "permit-678");
        let mending = match is_move_finished {
            true => regroup("d229", Some("cave"), Some(("ridge", false))),
            false => by_key(&mut rig, Action::Resume),
        };
        rig.obey(mending);
        assert_eq!(orders.map(|it| rig.hands_over(it)), [true; 2]);
    }
}

#[test]
fn issued_by_finds_the_last_mission_of_a_phone_that_is_between_missions() {
    for action in [Action::Suspend, Action::Revoke] {
        let (mut rig, orders) = with_only_mission_by_key();
        let Request::ChangeMembers(mut job) = everyone(Some("huge"), None) else { panic!() };
        job.names.push("eve".into());
        strand(&mut rig, Request::ChangeMembers(job));
        assert_eq!(orders.map(|it| rig.hands_over(it)), [true; 2]);
        let undoing = by_key(&mut rig, action);
        rig.obey(undoing);
        assert_eq!(orders.map(|it| rig.hands_over(it)), [false, true], "permit-678: {action:?}");
    }
}

fn lost_key(rig: &mut Rig) -> postern_wire::PublicKey {
    ask!(rig, Request::ListOperators => Operators).into_iter().find(|it| it.name == "kim").unwrap().key
}

/// The first so many are in `mission`. It says nothing of leads.
fn listing(count: usize, mission: &str) -> Request {
    let names = Vec::from_iter((0..count).map(|it| format!("d{it}")));
    let rows = names.iter().map(|it| (&**it, mission, false));
    let mut request =
        roster(&Vec::from_iter(rows.chain(["hq", "ana", "ben"].map(|it| (it, "ridge", false)))));
    let Request::SyncRoster(sync) = &mut request else { unreachable!() };
    sync.rows.iter_mut().for_each(|it| it.leads = None);
    request
}

#[test]
fn a_night_off_the_roster_that_overtakes_a_demotion_does_not_save_the_lead() {
    let mut rig = huge_mission();
    rig.set(rule("huge", Talk::Leads));
    rig.obey(everyone(None, Some(("huge", true))));
    let long = begin(&mut rig, everyone(None, Some(("huge", false))));
    let short = rig.send(rig.operator, listing(MEMBERS - 1, "huge"));
    finish(&mut rig, long);
    assert!(matches!(rig.answer(short, seconds(60)), Some(Step::Finished(Ok(_)))));
    rig.obey(listing(MEMBERS, "huge"));
    let huge = mission(&mut rig, "huge");
    assert_eq!((huge.devices, huge.leads), (MEMBERS, 0), "permit-676");
}

#[test]
fn a_night_off_the_roster_that_overtakes_issued_by_saves_no_place_that_the_key_gave() {
    for action in [Action::Revoke, Action::Suspend] {
        let mut rig = opened_by_key("members");
        let key = lost_key(&mut rig);
        rig.set(SetMissions { members: Some(Fill::Zone("north".into())), ..rule("alerts", Talk::Announce) });
        rig.obey(regroup("hq", None, Some(("alerts", true))));
        rig.obey_thief(key, regroup("d229", None, Some(("alerts", false))));
        let (order, job) = (rig.admitted_order("hq", "d229", "alerts"), by_key(&mut rig, action));
        let long = begin(&mut rig, job);
        let short = rig.send(rig.operator, listing(MEMBERS - 1, "dam"));
        finish(&mut rig, long);
        assert!(matches!(rig.answer(short, seconds(60)), Some(Step::Finished(Ok(_)))));
        rig.obey(listing(MEMBERS, "dam"));
        let places = rig.show("d229").device.missions;
        assert!(places.iter().all(|it| it.mission == "dam" || it.suspended), "permit-670: {places:?}");
        assert!(!rig.hands_over(order));
    }
}

#[test]
fn syncs_and_moves_take_away_ahead_of_a_long_issued_by() {
    let names = Vec::from_iter((0..MEMBERS).map(|it| format!("d{it}")));
    let rows = names.iter().map(|it| (&**it, "dam", false));
    let others = [("hq", "ridge", false), ("ben", "ridge", false), ("ana", "cave", false)];
    let without_ana = roster(&Vec::from_iter(rows.chain(others)));
    for (action, way) in [(Action::Revoke, 0), (Action::Revoke, 2), (Action::Suspend, 1), (Action::Resume, 0)]
    {
        let mut rig = opened_by_key("members");
        match way {
            0 => _ = rig.grant(&[("hq", "ana"), ("hq", "ben")]),
            _ => rig.set(rule("ridge", Talk::All)),
        }
        if action == Action::Resume {
            let suspension = by_key(&mut rig, Action::Suspend);
            let link = rig.send(rig.operator, suspension);
            finish(&mut rig, link);
        }
        let request = match way {
            0 => rig.sync_of(grant_rows(&[("hq", "ben")])),
            1 => without_ana.clone(),
            _ => regroup("ana", Some("ridge"), Some(("cave", false))),
        };
        let job = by_key(&mut rig, action);
        let long = begin(&mut rig, job);
        let short = rig.send(rig.operator, request);
        let (closed_by, last) = (number_that_closes(&mut rig, "hq", "ana"), finish(&mut rig, long));
        assert!(closed_by < last, "permit-140: {action:?}, {way}");
        assert!(matches!(rig.answer(short, seconds(60)), Some(Step::Finished(Ok(_)))), "{action:?}, {way}");
        assert!(!rig.is_open("hq", "ana") && rig.is_open("hq", "ben"), "{action:?}, {way}");
        assert_eq!(rig.is_open("d228", "d229"), action == Action::Resume && way != 1, "{action:?}, {way}");
    }
}

/// In either order the membership is the good operator's, and no resumption of the key would find it.
#[test]
fn a_suspension_by_issuer_passes_over_a_membership_that_is_set_anew_between_its_parts() {
    let mut rig = huge_mission();
    let key = rig.lose_key();
    rig.obey_thief(key, everyone(None, Some(("huge", true))));
    let job = by_key(&mut rig, Action::Suspend);
    let long = begin(&mut rig, job);
    let short = rig.send(rig.operator, regroup("d229", None, Some(("huge", false))));
    finish(&mut rig, long);
    assert!(matches!(rig.answer(short, seconds(60)), Some(Step::Finished(Ok(_)))));
    assert_eq!(["d228", "d229"].map(|it| rig.show(it).device.missions[0].suspended), [true, false]);
}

#[test]
fn a_move_waits_for_a_change_of_members_only_if_that_changes_its_device() {
    for (name, from, overtakes) in [("ana", "ridge", true), ("d229", "dam", false)] {
        let mut rig = huge_mission();
        rig.set(rule("ridge", Talk::All));
        let long = begin(&mut rig, everyone(Some("huge"), Some(("dam", false))));
        let short = rig.send(rig.operator, regroup(name, Some(from), Some(("cave", false))));
        assert_eq!(finish(&mut rig, short) < finish(&mut rig, long), overtakes, "{name}");
        assert_eq!(mission(&mut rig, "dam").devices, MEMBERS - usize::from(!overtakes), "{name}");
        assert_eq!(rig.is_open("hq", "ana"), !overtakes);
    }
}

#[test]
fn a_sync_of_grants_overtakes_a_change_of_members() {
    let mut rig = huge_mission();
    rig.grant(&[("hq", "ana"), ("hq", "ben")]);
    let long = begin(&mut rig, everyone(Some("huge"), Some(("dam", false))));
    let sync = rig.sync_of(grant_rows(&[("hq", "ben")]));
    let short = rig.send(rig.operator, sync);
    let (closed_by, last) = (number_that_closes(&mut rig, "hq", "ana"), finish(&mut rig, long));
    assert!(closed_by < last, "permit-140");
    let Some(Step::Finished(Ok(Response::GrantsAdded(done)))) = rig.answer(short, seconds(60)) else {
        panic!()
    };
    assert!(done.withdrawn == 1 && done.revocation.is_some());
    assert!(!rig.is_open("hq", "ana") && rig.is_open("hq", "ben"));
}

fn number_that_closes(rig: &mut Rig, from: &str, to: &str) -> u64 {
    let grant = rig.explain(from, to).grant.unwrap().id;
    let holds = |it: &postern_wire::pb::Measure| {
        it.kind() == MeasureKind::HoldGrant && it.subjects.chunks(16).any(|it| it == grant.0)
    };
    for number in 1.. {
        let deadline = rig.now + seconds(60);
        while rig.relays[0].revocations.len() < number {
            assert!(rig.now < deadline, "the edge stays open");
            rig.step();
        }
        if rig.relays[0].revocation(number).measures.iter().any(holds) {
            return number as u64;
        }
    }
    unreachable!()
}

#[test]
fn a_roster_takes_away_ahead_of_a_change_of_members_and_has_the_last_word() {
    let mut rig = huge_mission();
    rig.set(rule("ridge", Talk::All));
    rig.grant(&[("hq", "d229")]);
    let long = begin(&mut rig, everyone(Some("huge"), Some(("dam", false))));
    let names = Vec::from_iter((0..MEMBERS - 1).map(|it| format!("d{it}")));
    let rows = names.iter().map(|it| (&**it, if it == "d0" { "cave" } else { "dam" }, false));
    let short = rig.send(
        rig.operator,
        roster(&Vec::from_iter(rows.chain([("hq", "ridge", false), ("ben", "cave", false)]))),
    );
    let closed_by = ["ana", "ben"].map(|it| number_that_closes(&mut rig, "hq", it));
    let last = finish(&mut rig, long);
    assert!(closed_by.iter().all(|it| *it < last), "{closed_by:?} and {last}");
    let Some(Step::Finished(Ok(_))) = rig.answer(short, seconds(60)) else { panic!() };
    assert_eq!(["dam", "cave", "ridge"].map(|it| mission(&mut rig, it).devices), [MEMBERS - 2, 2, 1]);
    assert!(!rig.is_open("hq", "d229") && count(&rig, MeasureKind::ReopenGrant) == 0);
}

#[test]
fn a_roster_in_parts_reopens_the_edges_of_one_whose_leaving_a_restore_has_brought_back() {
    [false, true].into_iter().for_each(list_again_after_restore);
}

fn list_again_after_restore(is_leader_lost: bool) {
    let mut rig = huge_mission();
    let backup = rig.backup();
    rig.obey(regroup("d0", Some("huge"), Some(("dam", false))));
    rig.take_over(Some(&backup));
    rig.run(seconds(15));
    rig.await_ready();
    assert!(!rig.is_open("d229", "d0"));
    let [Request::SyncRoster(mut sync), Request::SyncRoster(more)] =
        ["huge", "dam"].map(|it| listing(MEMBERS, it))
    else {
        unreachable!()
    };
    sync.rows.extend(more.rows.into_iter().take(MEMBERS));
    if is_leader_lost {
        begin(&mut rig, Request::SyncRoster(sync.clone()));
        rig.elect();
        rig.await_ready();
    }
    rig.obey(Request::SyncRoster(sync));
    assert!(rig.is_open("d229", "d0") && rig.is_open("d0", "d229"), "permit-754");
}
