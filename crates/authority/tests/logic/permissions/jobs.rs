//! No restriction waits for a long job, and no job undoes a restriction that has overtaken it.

use postern_wire::LinkId;
use postern_wire::pb::MeasureKind;

use super::huge_rule::{MEMBERS, count, huge_mission};
use super::*;

/// Returns once the first part is applied.
pub(super) fn begin(rig: &mut Rig, request: Request) -> LinkId {
    let before = rig.authority.metrics(rig.now).revocation;
    let link = rig.send(rig.operator, request);
    while rig.authority.metrics(rig.now).revocation == before {
        rig.step();
    }
    link
}

/// Its last revocation, once that is committed.
#[track_caller]
pub(super) fn finish(rig: &mut Rig, link: LinkId) -> u64 {
    let number = match rig.answer(link, seconds(120)) {
        Some(Step::Finished(Ok(Response::MissionsSet(it)))) => it.revocation,
        Some(Step::Finished(Ok(Response::MembersChanged(it)))) => it.revocation,
        Some(Step::Finished(Ok(Response::Restricted(it)))) => it.revocation.map(|it| it.number),
        other => panic!("unexpected answer {other:?}"),
    };
    rig.await_commit(number.unwrap());
    rig.run(seconds(2));
    number.unwrap()
}

pub(super) fn everyone(leave: Option<&str>, join: Option<(&str, bool)>) -> Request {
    let Request::ChangeMembers(one) = regroup("", leave, join) else { unreachable!() };
    Request::ChangeMembers(ChangeMembers { names: (0..MEMBERS).map(|at| format!("d{at}")).collect(), ..one })
}

fn has_job(rig: &mut Rig) -> bool {
    rig.status().notes.iter().any(|it| it.code == "job_running")
}

#[test]
fn restrictions_overtake_a_change_of_rules_or_of_members() {
    let jobs = [Request::SetMissions(rule("huge", Talk::None)), everyone(Some("huge"), Some(("dam", false)))];
    let restrictions = [regroup("ana", Some("ridge"), None), Request::SetMissions(rule("ridge", Talk::None))];
    for (job, restriction) in jobs.iter().flat_map(|job| restrictions.iter().map(move |it| (job, it))) {
        let mut rig = huge_mission();
        rig.set(rule("ridge", Talk::All));
        let long = begin(&mut rig, job.clone());
        let short = rig.send(rig.operator, restriction.clone());
        assert!(finish(&mut rig, short) < finish(&mut rig, long), "{restriction:?} has waited");
        assert!(!rig.is_open("hq", "ana") && !rig.is_open("d228", "d229"));
    }
}

#[test]
fn the_status_shows_a_job_while_it_runs() {
    let mut rig = huge_mission();
    assert!(!has_job(&mut rig));
    let long = begin(&mut rig, Request::SetMissions(rule("huge", Talk::None)));
    assert!(has_job(&mut rig));
    finish(&mut rig, long);
    assert!(!has_job(&mut rig));
}

#[test]
fn a_wider_rule_does_not_undo_a_narrower_one_that_overtakes_it() {
    let mut rig = huge_mission();
    rig.set(rule("huge", Talk::None));
    let wider = begin(&mut rig, Request::SetMissions(rule("huge", Talk::All)));
    let narrower = rig.send(rig.operator, Request::SetMissions(rule("huge", Talk::None)));
    [narrower, wider].into_iter().for_each(|link| _ = finish(&mut rig, link));
    assert!(!rig.is_open("d0", "d1") && !rig.is_open("d228", "d229"));
}

#[test]
fn a_long_change_of_members_does_not_bring_back_one_who_leaves_meanwhile() {
    let mut rig = huge_mission();
    rig.set(rule("huge", Talk::Leads));
    let long = begin(&mut rig, everyone(None, Some(("huge", true))));
    let short = rig.send(rig.operator, regroup("d229", Some("huge"), None));
    assert!(finish(&mut rig, short) < finish(&mut rig, long));
    assert!(rig.is_open("d0", "d228") && !rig.is_open("d0", "d229"));
}

#[test]
fn a_request_that_waits_for_its_turn_hears_from_the_leader() {
    let mut rig = ridge();
    rig.stuck = true;
    let links = ["ana", "ben"].map(|name| rig.send(rig.operator, regroup(name, None, Some(("dam", false)))));
    rig.run(seconds(2));
    let heard = rig.wires.frames.get(&links[1]).and_then(|it| it.front()).expect("silence");
    assert!(matches!(Exchange::default().take(heard).unwrap(), Step::Progress { .. }));
}

#[test]
fn a_lead_of_many_missions_has_its_edges_looked_at_once() {
    const MISSIONS: usize = 100;
    let mut rig = ridge();
    let missions = Vec::from_iter((0..MISSIONS).map(|at| format!("m{at}")));
    let names = Vec::from_iter((0..17_000).map(|at| format!("d{at}")));
    let members = names.iter().zip(missions.iter().cycle()).map(|(name, it)| (&name[..], &it[..], false));
    rig.obey(roster(&Vec::from_iter(members.chain(missions.iter().map(|it| ("hq", &it[..], true))))));
    let set = |talk| Request::SetMissions(SetMissions { missions: missions.clone(), ..rule("", talk) });
    rig.obey(set(Talk::Leads));
    let (before, link) = (rig.status().revocation, rig.send(rig.operator, set(Talk::None)));
    let parts = finish(&mut rig, link) - before;
    assert!(parts < MISSIONS as u64 / 10, "{parts} parts");
    assert!(!rig.is_open("hq", "d16999"));
}

/// The lost key has added `eve`, and opened all edges of a huge mission: by its rule, by memberships, or explicitly.
pub(super) fn opened_by_key(way: &str) -> Rig {
    let mut rig = ridge();
    let key = rig.lose_key();
    rig.add_devices(
        if way == "members" { "dam" } else { "huge" },
        &Vec::from_iter((0..MEMBERS).map(|at| format!("d{at}"))),
    );
    rig.obey_thief(key, Request::AddDevices(device_rows("cave", &["eve"])));
    let mission = Some(MissionGrant { mission: "huge".into(), validity: Validity::ForMs(DAY_MS) });
    let opening = match way {
        "rule" => Request::SetMissions(rule("huge", Talk::All)),
        "members" => {
            rig.set(rule("huge", Talk::All));
            everyone(None, Some(("huge", false)))
        }
        _ => Request::AddGrants(AddGrants { mission, ..Default::default() }),
    };
    rig.obey_thief(key, opening);
    rig
}

pub(super) fn by_key(rig: &mut Rig, action: Action) -> Request {
    let mut restrict = rig.restriction(action, Vec::new());
    restrict.selection.issued_by = Some("kim".into());
    Request::Restrict(restrict)
}

pub(super) fn count_closed(rig: &Rig) -> usize {
    count(rig, MeasureKind::HoldGrant) + count(rig, MeasureKind::SuspendGrant)
}

const WAYS: [&str; 3] = ["rule", "members", "grants"];

#[test]
fn what_a_key_has_opened_closes_in_parts_with_its_devices_first() {
    for (way, action) in WAYS.into_iter().flat_map(|it| [(it, Action::Revoke), (it, Action::Suspend)]) {
        let mut rig = opened_by_key(way);
        let request = by_key(&mut rig, action);
        let long = begin(&mut rig, request);
        let first_entry = rig.authority.metrics(rig.now).revocation as usize;
        finish(&mut rig, long);
        let kinds = rig.relays[0].revocation(first_entry).measures.into_iter().map(|it| it.kind());
        assert!(
            { kinds }.any(|it| matches!(it, MeasureKind::RevokeDevice | MeasureKind::SuspendDevice)),
            "{way}"
        );
        assert_eq!(count_closed(&rig), MEMBERS * (MEMBERS - 1), "{way}, {action:?}");
        let sizes = (1..=rig.status().revocation as usize).map(|it| rig.relays[0].revocation(it).measures);
        let largest =
            sizes.map(|all| all.iter().map(|it| it.subjects.len() / 16).sum::<usize>()).max().unwrap();
        assert!(largest < 34_000, "{way}, {action:?}: one part names {largest}");
        if action == Action::Suspend {
            let request = by_key(&mut rig, Action::Resume);
            let link = rig.send(rig.operator, request);
            finish(&mut rig, link);
            assert!(rig.is_open("d0", "d1") && rig.is_open("d228", "d229"), "{way}");
        }
    }
}

#[test]
fn a_repeat_closes_what_a_lost_leader_has_left_open_before_it_answers() {
    for way in WAYS {
        let mut rig = opened_by_key(way);
        let request = by_key(&mut rig, Action::Revoke);
        begin(&mut rig, request.clone());
        let first = rig.authority.metrics(rig.now).revocation;
        rig.elect();
        let done = ask!(rig, request => Restricted);
        assert!(done.earlier_parts.contains(&first), "{way}: the report of its devices is not named");
        rig.await_commit(done.revocation.unwrap().number);
        assert_eq!(count_closed(&rig), MEMBERS * (MEMBERS - 1), "{way}");
    }
}

#[test]
fn a_leaving_that_overtakes_a_suspension_by_issuer_outlasts_the_resumption() {
    let mut rig = opened_by_key("members");
    let request = by_key(&mut rig, Action::Suspend);
    let long = begin(&mut rig, request);
    let short = rig.send(rig.operator, regroup("d229", Some("huge"), None));
    assert!(finish(&mut rig, short) < finish(&mut rig, long));
    let returns = |rig: &Rig| count(rig, MeasureKind::ReturnToMission);
    let (before, request) = (returns(&rig), by_key(&mut rig, Action::Resume));
    rig.obey(request);
    let (members, commands) = (MEMBERS - 1, 1);
    assert_eq!(returns(&rig) - before, members + commands);
    assert!(rig.is_open("d0", "d228") && !rig.is_open("d0", "d229"));
}

#[test]
fn a_resumption_by_issuer_stops_when_a_suspension_overtakes_it() {
    let mut rig = opened_by_key("members");
    let [first, resumption, second] =
        [Action::Suspend, Action::Resume, Action::Suspend].map(|it| by_key(&mut rig, it));
    rig.obey(first);
    let long = begin(&mut rig, resumption);
    rig.obey(second);
    assert!(matches!(rig.answer(long, seconds(60)), Some(Step::Finished(_))));
    rig.run(seconds(5));
    assert!(!rig.is_open("d0", "d1") && !rig.is_open("d228", "d229"));
}

#[test]
fn a_hold_lasts_until_the_last_part_of_a_repeat_also_through_an_election() {
    for (way, action) in [("rule", Action::Revoke), ("grants", Action::Suspend)] {
        let mut rig = opened_by_key(way);
        let request = by_key(&mut rig, action);
        let is_closed = |rig: &mut Rig| !rig.is_open("d0", "d1") && !rig.is_open("d228", "d229");
        rig.keep(rig.operator, &request);
        rig.run(seconds(2));
        assert!(is_closed(&mut rig), "{way}");
        begin(&mut rig, request.clone());
        rig.elect();
        for _ in 0..25 {
            rig.run(std::time::Duration::from_millis(200));
            assert!(is_closed(&mut rig), "{way}");
        }
        let link = rig.send(rig.operator, request);
        finish(&mut rig, link);
        rig.run(seconds(5));
        assert!(is_closed(&mut rig) && !rig.has_problem("mail_held"), "{way}");
    }
}

/// permit-1360
#[test]
fn a_leader_that_takes_long_to_plan_says_so_before_its_operator_would_have_the_request_kept() {
    let mut rig = huge_mission();
    let link = rig.send(rig.operator, Request::SetMissions(rule("huge", Talk::None)));
    // Each step of the forecast then takes a third of a second, and the log keeps up.
    for _ in 0..5 {
        rig.now = rig.now + std::time::Duration::from_millis(330);
        rig.step();
    }
    let frames = rig.wires.frames.remove(&link).unwrap_or_default();
    let first = frames.front().map(|it| Exchange::default().take(it).unwrap());
    assert!(matches!(first, Some(Step::Progress { done: 0, total: 1 })), "{first:?}");
}

/// permit-1360
#[test]
fn a_roster_is_not_called_pending_while_relays_are_still_taking_its_cards() {
    let (mut rig, names) = (ridge(), Vec::from_iter((0..40_000).map(|at| format!("d{at}"))));
    let known = ["hq", "ana", "ben"].into_iter();
    let rows = Vec::from_iter(known.chain(names.iter().map(|it| &**it)).map(|it| (it, "ridge", false)));
    let link = rig.send(rig.operator, roster(&rows));
    let began = rig.now;
    // Each relay reads what has come once in two seconds.
    let answer = (0..100).find_map(|_| {
        rig.relays.iter_mut().for_each(|it| it.is_feed_slow = false);
        rig.step();
        rig.relays.iter_mut().for_each(|it| it.is_feed_slow = true);
        rig.answer(link, seconds(2))
    });
    assert!(rig.now - began > seconds(6), "the relays were too quick to show anything");
    assert!(matches!(answer, Some(Step::Finished(Ok(_)))), "{answer:?}");
}
