//! What the model of operators' commands leaves out: time, races, limits and names.

use std::collections::BTreeMap;

use postern_admin::*;
use postern_seal::NamesKey;
use postern_wire::pb::MeasureKind;
use postern_wire::{GrantId, PublicKey, RequestId, pb};

use crate::requests::{DAY_MS, ask, device, device_rows, edge, grant_rows};
use crate::rig::{Rig, seconds};

fn strings(names: &[&str]) -> Vec<String> {
    names.iter().map(|name| name.to_string()).collect()
}

fn rule(mission: &str, talk: Talk) -> SetMissions {
    SetMissions { missions: strings(&[mission]), talk: Some(talk), ..Default::default() }
}

fn leave(mission: &str, name: &str) -> Request {
    Request::ChangeMembers(ChangeMembers {
        names: strings(&[name]),
        leave: Some(mission.into()),
        ..Default::default()
    })
}

fn join(mission: &str, name: &str) -> Request {
    Request::ChangeMembers(ChangeMembers {
        names: strings(&[name]),
        join: Some(mission.into()),
        ..Default::default()
    })
}

fn roster(rows: &[(&str, &str)]) -> SyncRoster {
    let row = |(name, mission): &(&str, &str)| RosterRow {
        device: device_rows(mission, &[name]).rows.remove(0),
        leads: None,
    };
    SyncRoster { rows: rows.iter().map(row).collect(), ..Default::default() }
}

/// `a` and `b` are in `red`, whose rule makes grants of a minute.
fn talking_pair() -> Rig {
    let mut rig = Rig::new(1);
    rig.add_devices("red", &["a", "b"]);
    ask!(rig, Request::SetMissions(SetMissions { term_ms: Some(60_000), ..rule("red", Talk::All) }) => MissionsSet);
    rig
}

fn grant_of(rig: &mut Rig, from: &str, to: &str) -> GrantInfo {
    ask!(rig, Request::Why { from: from.into(), to: to.into() } => Explanation).grant.unwrap()
}

fn refusal(rig: &mut Rig, key: PublicKey, request: Request) -> Option<ErrorKind> {
    rig.ask_as(key, request).err().map(|error| error.kind)
}

#[test]
fn a_rule_renews_its_grants_through_a_change_of_leader_until_the_mission_ends() {
    let mut rig = talking_pair();
    let (first, end) = (grant_of(&mut rig, "a", "b"), rig.true_time() + seconds(200));
    ask!(rig, Request::SetMissions(SetMissions { until: Some(end), ..rule("red", Talk::All) }) => MissionsSet);
    for round in 0..18 {
        rig.run(seconds(10));
        if round == 7 {
            rig.take_over(Some(&rig.backup()));
        }
        let grant = grant_of(&mut rig, "a", "b");
        assert_eq!((grant.id, grant.state), (first.id, GrantState::Active));
        assert!(grant.expires_at <= end.min(rig.true_time() + seconds(60)));
    }
    rig.run(seconds(30));
    let last = grant_of(&mut rig, "a", "b");
    assert_eq!((last.state, last.expires_at, rig.status().revocation), (GrantState::Lapsed, end, 0));
}

#[test]
fn an_edge_that_an_explicit_grant_keeps_ends_with_that_and_not_with_the_rules_term() {
    let mut rig = talking_pair();
    let mut short = grant_rows(&[("a", "b")]);
    short.rows[0].validity = Validity::ForMs(10_000);
    ask!(rig, Request::AddGrants(short) => GrantsAdded);
    let left = ask!(rig, leave("red", "b") => MembersChanged);
    assert_eq!((left.edges.ended, left.edges.kept, left.revocation), (1, 1, Some(1)));
    rig.take_over(None);
    rig.authority.note_use();
    assert_eq!(grant_of(&mut rig, "a", "b").state, GrantState::Active);
    rig.run(seconds(11));
    assert_eq!(grant_of(&mut rig, "a", "b").state, GrantState::Ended);
    rig.await_commit(2);
}

#[test]
fn a_mission_whose_end_is_brought_forward_ends_its_edges_then() {
    let mut rig = talking_pair();
    let until = Some(rig.true_time() + seconds(5));
    assert_eq!(
        ask!(rig, Request::SetMissions(SetMissions { until, ..rule("red", Talk::All) }) => MissionsSet)
            .edges
            .ended,
        0
    );
    rig.run(seconds(6));
    assert_eq!(grant_of(&mut rig, "b", "a").state, GrantState::Ended);
}

#[test]
fn renewals_are_paced_and_revive_no_edge_that_ends_meanwhile() {
    let mut rig = Rig::new(1);
    let names: Vec<_> = (0..60).map(|number| format!("d{number}")).collect();
    rig.add_devices("red", &names);
    let mission = Some(MissionGrant { mission: "red".into(), validity: Validity::ForMs(DAY_MS) });
    ask!(rig, Request::AddGrants(AddGrants { mission, ..Default::default() }) => GrantsAdded);
    let validity = Validity::ForMs(30 * DAY_MS);
    let renew = RenewGrants {
        expiring_within_ms: 2 * DAY_MS,
        skip_lapsed: false,
        mission: None,
        validity,
        dry_run: false,
    };
    let (began, renewing) = (rig.now, rig.send(rig.operator, Request::RenewGrants(renew)));
    rig.run(seconds(1) / 10);
    let stayers: Vec<_> = names[1..].iter().map(|name| (&**name, "red")).collect();
    assert_eq!(ask!(rig, Request::SyncRoster(roster(&stayers)) => DevicesAdded).members.edges.ended, 2 * 59);
    assert!(matches!(rig.answer(renewing, seconds(60)), Some(Step::Finished(Ok(_)))));
    assert!(rig.now - began > seconds(1), "3,540 renewals came in a rush");
    assert_eq!(grant_of(&mut rig, "d0", "d1").state, GrantState::Ended);
    assert!(grant_of(&mut rig, "d1", "d2").expires_at > rig.true_time() + seconds(29 * 86_400));
    assert_eq!(rig.status().grants, 60 * 59);
}

#[test]
fn a_huge_roster_goes_in_parts_that_let_a_revocation_pass_and_add_up_to_its_preview() {
    let mut rig = Rig::new(1);
    let names = Vec::from_iter((0..2_400).map(|at| format!("d{at}")));
    let missions = Vec::from_iter((0..60).map(|at| format!("m{at}")));
    let sync = |mission_of: fn(usize) -> usize, dry_run| {
        let rows = names.iter().enumerate().map(|(at, name)| (&**name, &*missions[mission_of(at) % 60]));
        let rows = Vec::from_iter(rows.chain([("stolen", "apart")]));
        Request::SyncRoster(SyncRoster { dry_run, ended_max: Some(usize::MAX), ..roster(&rows) })
    };
    ask!(rig, sync(|at| at, false) => DevicesAdded);
    let rules = SetMissions { missions: missions.clone(), talk: Some(Talk::All), ..Default::default() };
    ask!(rig, Request::SetMissions(rules) => MissionsSet);

    // Each mission splits in two, and each half has devices in every part.
    let split = |at| at + 1 + at / 60 % 2;
    let preview = ask!(rig, sync(split, true) => DevicesAdded).members.edges;
    let syncing = rig.send(rig.operator, sync(split, false));
    while rig.authority.metrics(rig.now).revocation == 0 {
        rig.step();
    }
    let theft = rig.revoke(device("stolen"));
    let Some(Step::Finished(Ok(Response::DevicesAdded(done)))) = rig.answer(syncing, seconds(120)) else {
        panic!()
    };
    assert!(Some(theft) < done.members.revocation, "the revocation waited for the whole roster");
    assert_eq!((preview.ended, &done.members.edges), (60 * 2 * 20 * 20, &preview));

    rig.await_commit(done.members.revocation.unwrap());
    let all = (1..=rig.authority.metrics(rig.now).revocation as usize)
        .flat_map(|it| rig.relays[0].revocation(it).measures);
    let all = Vec::from_iter(all);
    let count =
        |kind| all.iter().filter(|it| it.kind() == kind).map(|it| it.subjects.len() / 16).sum::<usize>();
    assert_eq!([count(MeasureKind::HoldGrant), count(MeasureKind::ReopenGrant)], [preview.ended, 0]);
    assert_eq!(rig.authority.metrics(rig.now).grants, 60 * 40 * 39 + preview.ended);
}

#[test]
fn rules_of_many_missions_go_in_parts_that_let_a_revocation_pass_and_add_up_to_their_preview() {
    let mut rig = Rig::new(1);
    let mut missions = Vec::from_iter((0..40).map(|at| format!("m{at}")));
    for mission in &missions {
        rig.add_devices(mission, &Vec::from_iter((0..40).map(|at| format!("{mission}-{at}"))));
    }
    rig.add_devices("apart", &["stolen"]);
    ask!(rig, Request::SetMissions(SetMissions { missions: missions.clone(), ..rule("", Talk::All) }) => MissionsSet);
    // The last mission by name takes two edges over from the first.
    for (name, leads) in [("m0-0", true), ("m0-1", false)] {
        let (names, join) = (strings(&[name]), Some("zone".into()));
        let change = ChangeMembers { names, join, leads: Some(leads), ..Default::default() };
        ask!(rig, Request::ChangeMembers(change) => MembersChanged);
    }
    missions.push("zone".into());
    let narrow = |dry_run| {
        Request::SetMissions(SetMissions { missions: missions.clone(), dry_run, ..rule("", Talk::Leads) })
    };
    let preview = ask!(rig, narrow(true) => MissionsSet).edges;
    let narrowing = rig.send(rig.operator, narrow(false));
    while rig.authority.metrics(rig.now).revocation == 0 {
        rig.step();
    }
    let theft = rig.revoke(device("stolen"));
    let Some(Step::Finished(Ok(Response::MissionsSet(done)))) = rig.answer(narrowing, seconds(120)) else {
        panic!()
    };
    assert!(Some(theft) < done.revocation, "the revocation waited for all the rules");
    assert_eq!([preview.ended, done.edges.ended], [40 * 40 * 39 - 2; 2]);

    rig.await_commit(done.revocation.unwrap());
    let numbers = 1..=rig.authority.metrics(rig.now).revocation as usize;
    let all = Vec::from_iter(numbers.flat_map(|it| rig.relays[0].revocation(it).measures));
    let count =
        |kind| all.iter().filter(|it| it.kind() == kind).map(|it| it.subjects.len() / 16).sum::<usize>();
    assert_eq!([count(MeasureKind::HoldGrant), count(MeasureKind::ReopenGrant)], [preview.ended, 0]);
}

/// Eight missions of sixty. If they `split`, each half goes to another, the first and last devices leave, and one joins.
fn eight_missions(split: bool) -> Request {
    let (devices, step) = if split { (1..479, 1) } else { (0..480, 0) };
    let rows = devices.map(|at| (format!("d{at}"), format!("m{}", (at + step * (1 + at / 8 % 2)) % 8)));
    let rows = Vec::from_iter(rows.chain(split.then(|| ("joiner".into(), "m0".into()))));
    let rows = Vec::from_iter(rows.iter().map(|(name, mission)| (&**name, &**mission)));
    Request::SyncRoster(SyncRoster { ended_max: Some(usize::MAX), ..roster(&rows) })
}

fn edges(rig: &mut Rig, state: GrantState) -> BTreeMap<(String, String), GrantId> {
    let (mut all, mut next) = (BTreeMap::new(), Some(0));
    while let Some(offset) = next {
        let paging = Paging { offset, limit: Some(usize::MAX), ..Default::default() };
        let page = ask!(rig, Request::ListGrants(GrantQuery { state: Some(state), paging, ..Default::default() }) => Grants);
        all.extend(page.items.into_iter().map(|it| ((it.from, it.to), it.id)));
        next = page.next;
    }
    all
}

/// A new leader, and the previewed sync of which the last one has logged a part.
fn half_done_previewed_roster() -> (Rig, Request) {
    let mut rig = Rig::new(1);
    ask!(rig, eight_missions(false) => DevicesAdded);
    let missions = Vec::from_iter((0..8).map(|at| format!("m{at}")));
    ask!(rig, Request::SetMissions(SetMissions { missions, ..rule("", Talk::All) }) => MissionsSet);
    let Request::SyncRoster(mut sync) = eight_missions(true) else { unreachable!() };
    sync.rows[0].device.is_vouched_for = true;
    let preview =
        ask!(rig, Request::SyncRoster(SyncRoster { dry_run: true, ..sync.clone() }) => DevicesAdded);
    let sync = Request::SyncRoster(SyncRoster { shown: Some(preview.members.fingerprint), ..sync });

    rig.send(rig.operator, sync.clone());
    while rig.authority.metrics(rig.now).revocation == 0 {
        rig.step();
    }
    let log = rig.backup();
    rig.take_over(Some(&log));
    rig.await_ready();
    (rig, sync)
}

#[test]
fn a_repeat_finishes_a_previewed_roster_that_is_half_done() {
    let (mut rig, sync) = half_done_previewed_roster();
    let repeat = rig.send(rig.operator, sync);
    let Some(Step::Finished(answer)) = rig.answer(repeat, seconds(120)) else { panic!("no answer") };
    answer.expect("permit-252");
}

#[test]
fn a_repeat_of_a_previewed_roster_brings_back_no_leaver_of_its_operators_next_one() {
    for has_new_leader in [false, true] {
        let (mut rig, sync) = half_done_previewed_roster();
        let Request::SyncRoster(mut next) = eight_missions(true) else { unreachable!() };
        next.rows.remove(0);
        ask!(rig, Request::SyncRoster(next) => DevicesAdded);
        if has_new_leader {
            let log = rig.backup();
            rig.take_over(Some(&log));
            rig.await_ready();
        }
        let repeat = rig.send(rig.operator, sync);
        let Some(Step::Finished(answer)) = rig.answer(repeat, seconds(120)) else { panic!("no answer") };
        let refusal = answer.expect_err("permit-461");
        assert!(refusal.message.contains("has done a part"), "{has_new_leader}: {refusal}");
    }
}

#[test]
fn a_repeat_finishes_a_roster_whose_leader_was_lost_between_two_parts_and_nothing_is_destroyed() {
    let run = |pause: Option<u64>| {
        let mut rig = Rig::new(1);
        ask!(rig, eight_missions(false) => DevicesAdded);
        let missions = Vec::from_iter((0..8).map(|at| format!("m{at}")));
        ask!(rig, Request::SetMissions(SetMissions { missions, ..rule("", Talk::All) }) => MissionsSet);
        let (before, mut meanwhile) = (edges(&mut rig, GrantState::Active), BTreeMap::new());
        let missions_of = |rig: &mut Rig, name: &str| {
            Vec::from_iter(rig.show(name).device.missions.into_iter().map(|it| it.mission))
        };
        if let Some(pause) = pause {
            let syncing = rig.send(rig.operator, eight_missions(true));
            while rig.authority.metrics(rig.now).revocation == 0 {
                rig.step();
            }
            rig.stuck = true;
            let answer = rig.answer(syncing, seconds(2));
            assert!(!matches!(answer, Some(Step::Finished(Ok(_)))), "half a roster was called done");
            let log = rig.backup();
            rig.stuck = false;
            rig.take_over(Some(&log));
            rig.await_ready();
            assert!(missions_of(&mut rig, "d1") != ["m1"] && missions_of(&mut rig, "d478") == ["m6"]);
            rig.run(seconds(pause));
            meanwhile = edges(&mut rig, GrantState::Active);
        }
        let done = ask!(rig, eight_missions(true) => DevicesAdded);
        assert_eq!((done.added, done.invites.len()), (1, 479));
        rig.await_commit(done.members.revocation.unwrap());

        // Mail waits under its grant, so it is safe where that is still open, or only held.
        let [open, held] = [GrantState::Active, GrantState::Ended].map(|state| edges(&mut rig, state));
        assert!(before.iter().all(|(edge, id)| open.get(edge).or(held.get(edge)) == Some(id)));
        let strays = meanwhile.keys().filter(|edge| !before.contains_key(edge) && !open.contains_key(edge));
        assert_eq!(strays.count(), 0, "half a roster has opened edges that neither roster permits");
        let numbers = 1..=rig.authority.metrics(rig.now).revocation as usize;
        for measure in numbers.flat_map(|it| rig.relays[0].revocation(it).measures) {
            use MeasureKind::{HoldGrant, LeaveMission, ReopenGrant};
            assert!(matches!(measure.kind(), HoldGrant | LeaveMission | ReopenGrant), "{:?}", measure.kind());
        }
        let members = Vec::from_iter((0..480).map(|at| missions_of(&mut rig, &format!("d{at}"))));
        (Vec::from_iter(open.into_keys()), members)
    };
    let undisturbed = run(None);
    // In the pause, the new leader makes the edges fit half a roster.
    for pause in [0, 20] {
        assert!(run(Some(pause)) == undisturbed, "after {pause} s");
    }
}

#[test]
fn a_grant_names_its_recipients_missions_to_devices_alone_and_a_card_names_none() {
    let mut rig = talking_pair();
    let invite = pb::Invite::from_text(&rig.add_devices("covert", &["c"])[0].invite).unwrap();
    let (names, b) = (NamesKey::parse(&invite.names_key).unwrap(), rig.show("b").device.id);
    let id = grant_of(&mut rig, "a", "b").id;
    ask!(rig, join("covert", "b") => MembersChanged);
    assert_eq!(
        names.open_missions(b, &rig.relays[0].grants[&id].1.sealed_missions).unwrap(),
        ["red", "covert"]
    );
    assert!(names.open_dossier(b, &rig.relays[0].cards[&b].1.sealed_dossier).is_err());
    let relay = &rig.relays[0];
    let mut papers = relay.cards.values().map(|it| &it.0).chain(relay.grants.values().map(|it| &it.0));
    assert!(papers.all(|signed| !signed.payload.windows(6).any(|bytes| bytes == b"covert")));

    // A leaver's phone keeps the held grant, and learns no more by it than she was part of.
    ask!(rig, leave("red", "a") => MembersChanged);
    rig.run(seconds(1));
    assert_eq!(names.open_missions(b, &rig.relays[0].grants[&id].1.sealed_missions).unwrap(), ["red"]);

    rig.revoke(edge("a", "b"));
    rig.run(seconds(1));
    assert!(rig.relays[0].grants[&id].1.sealed_missions.is_empty());
}

#[test]
fn a_roster_that_is_cut_short_changes_nothing() {
    let mut rig = Rig::new(1);
    let whole = [("a", "ridge-1"), ("b", "ridge-1"), ("c", "ridge-1"), ("d", "ridge-12")];
    ask!(rig, Request::SyncRoster(roster(&whole)) => DevicesAdded);
    let admin = rig.operator;
    assert_eq!(refusal(&mut rig, admin, Request::SyncRoster(roster(&whole[..1]))), Some(ErrorKind::Refused));
    let cut = SyncRoster { ends_abruptly: true, ..roster(&[whole[0], whole[1], whole[2], ("d", "ridge-1")]) };
    assert_eq!(refusal(&mut rig, admin, Request::SyncRoster(cut)), Some(ErrorKind::BadInput));
    let unterminated =
        SyncRoster { ends_abruptly: true, ..roster(&[whole[3], whole[0], whole[1], whole[2]]) };
    assert_eq!(ask!(rig, Request::SyncRoster(unterminated) => DevicesAdded).unchanged, 4);
    let meant = SyncRoster { leavers_max: Some(3), ..roster(&whole[..1]) };
    assert_eq!(ask!(rig, Request::SyncRoster(meant) => DevicesAdded).members.leavers, 3);
}

#[test]
fn a_key_that_is_limited_to_missions_changes_nothing_outside_them_even_after_a_restore() {
    let mut rig = talking_pair();
    rig.add_devices("blue", &["x", "y"]);
    ask!(rig, join("blue", "b") => MembersChanged);
    let (backup, key) = (rig.backup(), rig.new_key());
    let add = AddOperator {
        name: "rita".into(),
        key,
        role: Role::Admin,
        valid_ms: DAY_MS,
        missions: strings(&["RED"]),
    };
    ask!(rig, Request::AddOperator(add.clone()) => Operator);
    rig.take_over(Some(&backup));
    rig.await_ready();

    let replace = |name: &str| Request::ReplaceDevice {
        request: RequestId([name.as_bytes()[0]; 16]),
        name: name.into(),
        reason: String::new(),
        shown: None,
        is_broken: false,
    };
    let mut restrict = |action, target| Request::Restrict(rig.restriction(action, vec![target]));
    let forbidden = [
        Request::AddOperator(AddOperator { missions: Vec::new(), ..add }),
        Request::Node(NodeRequest::Backup),
        Request::AddDevices(device_rows("blue", &["z"])),
        Request::AddGrants(grant_rows(&[("a", "x")])),
        Request::AddGrants(AddGrants { sync: Some(RequestId([1; 16])), ..grant_rows(&[("a", "b")]) }),
        Request::SetMissions(rule("blue", Talk::All)),
        Request::SyncRoster(roster(&[("a", "red"), ("x", "red")])),
        join("red", "x"),
        join("blue", "a"),
        leave("blue", "b"),
        replace("b"),
        restrict(Action::Revoke, device("x")),
        restrict(Action::Suspend, device("b")),
        restrict(Action::Resume, device("b")),
    ];
    let allowed = [
        Request::AddDevices(device_rows("red", &["c"])),
        restrict(Action::Suspend, edge("a", "b")),
        restrict(Action::Suspend, device("a")),
        replace("a"),
        Request::SyncRoster(roster(&[("a", "red"), ("c", "red")])),
    ];
    for request in forbidden {
        assert_eq!(refusal(&mut rig, key, request.clone()), Some(ErrorKind::Forbidden), "{request:?}");
    }
    for request in allowed {
        assert_eq!(refusal(&mut rig, key, request.clone()), None, "{request:?}");
    }
    assert_eq!(["b", "x", "y"].map(|name| rig.show(name).device.mission), ["blue"; 3]);
    let (admin, first) =
        (rig.operator, Request::RevokeOperator { name: "First".into(), reason: String::new() });
    assert_eq!(refusal(&mut rig, admin, first), Some(ErrorKind::Refused), "a limited admin is no last admin");
}

#[test]
fn a_name_is_one_in_any_spelling_and_no_other_may_look_like_it() {
    let mut rig = Rig::new(1);
    let (admin, id) = (rig.operator, rig.add_devices("Straße", &["Zoë Weiß", "ana"])[0].id);
    assert_eq!(rig.add_devices("STRASSE", &["ZOE\u{308} WEISS"])[0].id, id);
    for (mission, names) in
        [("Straße", &["\u{430}na"][..]), ("Straße", &["Ian", "lan"]), ("Str\u{430}ße", &["new"])]
    {
        assert_eq!(
            refusal(&mut rig, admin, Request::AddDevices(device_rows(mission, names))),
            Some(ErrorKind::Refused)
        );
    }
    let racers =
        ["bob", "b\u{43e}b"].map(|name| rig.send(admin, Request::AddDevices(device_rows("Straße", &[name]))));
    let added = racers.map(|link| matches!(rig.answer(link, seconds(10)), Some(Step::Finished(Ok(_)))));
    assert_eq!((added, rig.status().devices), ([true, false], 3));
}

#[test]
fn a_phone_that_is_reported_stolen_while_it_is_replaced_as_broken_stays_quarantined() {
    let mut rig = talking_pair();
    let theft = Request::Restrict(rig.restriction(Action::Revoke, vec![device("a")]));
    let (request, name, reason) = (RequestId([7; 16]), "a".into(), String::new());
    let links = [theft, Request::ReplaceDevice { request, name, reason, shown: None, is_broken: true }]
        .map(|request| rig.send(rig.operator, request));
    links.into_iter().for_each(|link| _ = rig.answer(link, seconds(10)));
    assert_eq!(rig.revocation(2, seconds(1)).summary, "revoke 1 device");
}

fn stolen_key(rig: &mut Rig) -> PublicKey {
    let (name, key) = ("laptop".into(), rig.new_key());
    let add = AddOperator { name, key, role: Role::Admin, valid_ms: DAY_MS, missions: Vec::new() };
    ask!(rig, Request::AddOperator(add) => Operator).key
}

fn undo_the_stolen_key(rig: &mut Rig) -> Restricted {
    let selection = Selection { issued_by: Some("laptop".into()), ..Selection::default() };
    let restrict = Restrict { selection, ..rig.restriction(Action::Revoke, Vec::new()) };
    let preview = ask!(rig, Request::Restrict(Restrict { preview: true, ..restrict.clone() }) => Restricted);
    let restrict = Restrict { shown: Some(preview.fingerprint), ..restrict };
    let hit = ask!(rig, Request::Restrict(restrict.clone()) => Restricted);
    let number = hit.revocation.as_ref().unwrap().number;
    rig.await_commit(number);
    assert_eq!(ask!(rig, Request::Restrict(restrict) => Restricted).revocation.unwrap().number, number);
    hit
}

fn may_send(rig: &mut Rig, from: &str, to: &str) -> bool {
    let grant = ask!(rig, Request::Why { from: from.into(), to: to.into() } => Explanation).grant;
    grant.is_some_and(|grant| grant.state == GrantState::Active)
}

#[test]
fn a_phone_that_a_stolen_key_put_in_a_mission_gets_nothing_from_later_members() {
    let mut rig = talking_pair();
    rig.add_devices("blue", &["spy"]);
    let thief = stolen_key(&mut rig);
    rig.ask_as(thief, join("red", "spy")).unwrap();
    undo_the_stolen_key(&mut rig);
    rig.add_devices("red", &["later"]);
    assert_eq!([may_send(&mut rig, "later", "a"), may_send(&mut rig, "later", "spy")], [true, false]);
}

/// `send --mission` would reach it over the honest grant.
#[test]
fn a_stolen_keys_membership_goes_though_it_opened_no_edge() {
    let mut rig = Rig::new(1);
    rig.add_devices("blue", &["hq", "spy"]);
    rig.grant(&[("hq", "spy")]);
    let thief = stolen_key(&mut rig);
    rig.ask_as(thief, join("red", "spy")).unwrap();
    undo_the_stolen_key(&mut rig);
    let missions = rig.show("spy").device.missions;
    assert_eq!(Vec::from_iter(missions.iter().map(|it| &*it.mission)), ["blue"]);
    assert!(may_send(&mut rig, "hq", "spy"));
}

#[test]
fn a_stolen_keys_rule_permits_nothing_once_it_is_undone() {
    let mut rig = Rig::new(1);
    rig.add_devices("red", &["hq", "spy"]);
    ask!(rig, Request::SetMissions(rule("red", Talk::All)) => MissionsSet);
    let thief = stolen_key(&mut rig);
    rig.ask_as(thief, Request::SetMissions(rule("red", Talk::All))).unwrap();
    let number = undo_the_stolen_key(&mut rig).revocation.unwrap().number;
    rig.add_devices("red", &["later"]);
    assert_eq!([may_send(&mut rig, "hq", "spy"), may_send(&mut rig, "later", "spy")], [false; 2]);
    assert_eq!(rig.status().revocation, number, "one commit must cover all");
}

#[test]
fn a_leaving_that_relays_have_without_its_card_is_finished_after_a_restore() {
    let mut rig = talking_pair();
    let (backup, papers) =
        (rig.backup(), Vec::from_iter(rig.relays.iter().map(|it| (it.cards.clone(), it.grants.clone()))));
    let number = ask!(rig, leave("red", "b") => MembersChanged).revocation.unwrap();
    rig.await_commit(number);
    rig.relays.iter_mut().zip(papers).for_each(|(relay, papers)| (relay.cards, relay.grants) = papers);
    rig.take_over(Some(&backup));
    rig.await_ready();
    rig.run(seconds(2));
    assert_eq!(rig.show("b").device.missions, []);
    assert_eq!([may_send(&mut rig, "a", "b"), may_send(&mut rig, "b", "a")], [false; 2]);
}

#[test]
fn a_preview_is_void_once_the_change_would_end_other_edges() {
    let mut rig = talking_pair();
    let change = ChangeMembers { names: strings(&["b"]), leave: Some("red".into()), ..Default::default() };
    let preview = ask!(rig, Request::ChangeMembers(ChangeMembers { dry_run: true, ..change.clone() }) => MembersChanged);
    rig.add_devices("red", &["c"]);
    let (admin, confirmed) = (rig.operator, ChangeMembers { shown: Some(preview.fingerprint), ..change });
    assert_eq!(refusal(&mut rig, admin, Request::ChangeMembers(confirmed)), Some(ErrorKind::Refused));
}

#[test]
fn a_sync_is_refused_if_unusually_much_waits_on_the_few_edges_that_it_ends() {
    let mut rig = talking_pair();
    let (admin, sync) = (rig.operator, || Request::SyncRoster(roster(&[("a", "red")])));
    rig.relays.iter_mut().for_each(|relay| relay.edge.bundles = 300);
    assert!(rig.ask(sync()).unwrap_err().message.contains("600 bundles"));
    rig.relays.iter_mut().for_each(|relay| relay.edge.bundles = 3);
    assert_eq!(refusal(&mut rig, admin, sync()), None);
}

#[test]
fn a_leaver_whom_a_stolen_key_brought_back_loses_her_explicit_edges_again() {
    let mut rig = talking_pair();
    rig.grant(&[("a", "b")]);
    ask!(rig, Request::SyncRoster(roster(&[("a", "red")])) => DevicesAdded);
    let thief = stolen_key(&mut rig);
    rig.ask_as(thief, join("blue", "b")).unwrap();
    assert!(may_send(&mut rig, "a", "b"));
    undo_the_stolen_key(&mut rig);
    assert!(!may_send(&mut rig, "a", "b"));
}

#[test]
fn a_grant_says_when_its_recipient_came_into_a_mission_whatever_part_she_has_had_since() {
    for members in [Fill::Named, Fill::All] {
        let mut rig = Rig::new(1);
        rig.add_devices("red", &["hq"]);
        rig.add_devices("blue", &["cy"]);
        rig.grant(&[("hq", "cy")]);
        let set_part = |rig: &mut Rig, name: &str, leads| {
            let (names, join) = (strings(&[name]), Some("red".into()));
            let change = ChangeMembers { names, join, leads: Some(leads), ..Default::default() };
            rig.ask(Request::ChangeMembers(change)).unwrap();
        };
        set_part(&mut rig, "hq", true);
        let id = grant_of(&mut rig, "hq", "cy").id;
        let arrivals = |rig: &mut Rig| {
            rig.run(seconds(20));
            let grant = &rig.relays.iter().find_map(|it| it.grants.get(&id)).unwrap().1;
            Vec::from_iter(grant.arrivals().map(|(_, at)| at))
        };
        assert_eq!(arrivals(&mut rig), []);

        let before = rig.true_time();
        match members.clone() {
            Fill::Named => set_part(&mut rig, "cy", false),
            all => {
                _ = rig
                    .ask(Request::SetMissions(SetMissions {
                        members: Some(all),
                        ..rule("red", Talk::Announce)
                    }))
                    .unwrap()
            }
        }
        let after = rig.true_time();
        let [at] = arrivals(&mut rig)[..] else { panic!("the grant does not say: {members:?}") };
        assert!((before.before(seconds(2))..=after + seconds(2)).contains(&at));
        rig.elect();
        rig.await_ready();
        set_part(&mut rig, "cy", true);
        rig.grant(&[("hq", "cy")]);
        assert_eq!(arrivals(&mut rig), [at]);
    }
}
