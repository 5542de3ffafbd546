//! A search for a person finds that person's entries, and no others. A cursor misses none.

use postern_admin::*;
use postern_wire::RequestId;

use crate::requests::{DAY_MS, ask, device, device_rows, grant_rows};
use crate::rig::{Rig, seconds};

fn found(rig: &mut Rig, words: &str) -> Vec<AuditLine> {
    ask!(rig, Request::Audit(AuditQuery { search: Some(words.into()), ..Default::default() }) => Audit).items
}

fn actions(rig: &mut Rig, words: &str) -> Vec<String> {
    found(rig, words).into_iter().rev().map(|line| line.entry.action).collect()
}

fn revocations(rig: &mut Rig, words: &str) -> Vec<u64> {
    let query = SearchQuery { search: Some(words.into()), ..Default::default() };
    ask!(rig, Request::ListRevocations(query) => Revocations).items.iter().map(|it| it.number).collect()
}

fn revoke(rig: &mut Rig, names: &[impl AsRef<str>]) {
    let restrict = rig.restriction(Action::Revoke, names.iter().map(|name| device(name.as_ref())).collect());
    let number = ask!(rig, Request::Restrict(restrict) => Restricted).revocation.unwrap().number;
    rig.await_commit(number);
}

#[test]
fn the_words_of_a_name_are_not_gathered_from_other_people() {
    let mut rig = Rig::new(1);
    let add = AddDevices { corrects_nothing: true, ..device_rows("ridge", &["Quentin Nowak"]) };
    ask!(rig, Request::AddDevices(add) => DevicesAdded);
    let others =
        ["Quentin Abara", "Ola Nowak", "Quentin Nowakowski", "Quentin Nowak Jr", "Nowak, Eva", "Quentin Li"];
    rig.add_devices("nowak-pass", &others);
    let join = ChangeMembers {
        names: others.map(String::from).into(),
        join: Some("dam".into()),
        ..Default::default()
    };
    ask!(rig, Request::ChangeMembers(join) => MembersChanged);
    revoke(&mut rig, &others[..2]);
    revoke(&mut rig, &others[2..3]);
    revoke(&mut rig, &others[3..]);

    for words in ["Quentin Nowak", "nowak, quentin", "quentin nowak add"] {
        assert_eq!(actions(&mut rig, words), ["device add"], "{words}");
        assert!(revocations(&mut rig, words).is_empty(), "{words}");
    }
    assert_eq!(actions(&mut rig, "Nowak, Eva"), ["device import", "mission join", "revoke"]);
    assert_eq!(revocations(&mut rig, "Quentin Nowak Jr"), [3]);
    assert!(actions(&mut rig, "Ola Abara").is_empty());
    assert_eq!(revocations(&mut rig, "quent abar"), [1]);
    assert_eq!(revocations(&mut rig, "nowak"), [3, 2, 1]);
}

#[test]
fn a_person_is_found_in_every_bulk_change_and_after_a_restore() {
    let mut rig = Rig::new(1);
    let names: Vec<_> = (0..5_000).map(|at| format!("unit {at}")).collect();
    let mut roster = device_rows("", &names);
    roster.rows.iter_mut().enumerate().for_each(|(at, row)| row.mission = format!("m{}x", at / 10));
    ask!(rig, Request::AddDevices(roster) => DevicesAdded);
    rig.add_devices("late", &["unit 49990", "other"]);
    let edges: Vec<_> = (0..4_999).map(|at| (&names[at], &names[at + 1])).collect();
    ask!(rig, Request::AddGrants(grant_rows(&edges)) => GrantsAdded);
    let renew = RenewGrants {
        expiring_within_ms: 2 * DAY_MS,
        validity: Validity::ForMs(9 * DAY_MS),
        mission: None,
        skip_lapsed: false,
        dry_run: false,
    };
    ask!(rig, Request::RenewGrants(renew) => GrantsRenewed);
    ask!(rig, Request::Reinvite { name: "unit 4999".into(), invite_valid_ms: None } => Invite);
    let lost = &names[4_700..4_950];
    revoke(&mut rig, lost);
    let replace =
        Request::ReplaceRevoked { request: RequestId([1; 16]), names: lost.into(), reason: String::new() };
    ask!(rig, replace => DevicesAdded);

    for _ in 0..2 {
        let granted = ["device import", "grant import", "grant renew"];
        assert_eq!(actions(&mut rig, "unit 4999"), [&granted[..], &["device invite"]].concat());
        assert_eq!(actions(&mut rig, "unit 4699"), granted);
        for name in ["unit 4700", "unit 4949"] {
            assert_eq!(actions(&mut rig, name), [&granted[..], &["revoke", "device replace"]].concat());
            assert!(found(&mut rig, name).iter().all(|entry| entry.subject.contains(name)));
        }
        assert_eq!(actions(&mut rig, "m400x"), granted);
        let backup = rig.backup();
        rig.take_over(Some(&backup));
        rig.run(seconds(2));
    }
}

#[test]
fn what_does_not_exist_is_not_shown_as_empty() {
    let mut rig = Rig::new(1);
    rig.add_devices("ridge", &["ana"]);
    for request in [
        Request::ListDevices(DeviceQuery { mission: Some("rigde".into()), ..Default::default() }),
        Request::Audit(AuditQuery { operator: Some("frist".into()), ..Default::default() }),
        Request::ListQuarantine { device: None, revocation: Some(7), paging: Paging::default() },
    ] {
        assert_eq!(
            rig.ask(request.clone()).map_err(|error| error.kind),
            Err(ErrorKind::NotFound),
            "{request:?}"
        );
    }
}

#[test]
fn a_leaving_is_about_the_leaver_and_the_mission_that_was_left() {
    let mut rig = Rig::new(1);
    rig.add_devices("ridge", &["ana", "ben", "cem"]);
    let rule = SetMissions { missions: vec!["ridge".into()], talk: Some(Talk::All), ..Default::default() };
    ask!(rig, Request::SetMissions(rule) => MissionsSet);
    let (leave, join) = (Some("ridge".into()), Some("dam".into()));
    let change = ChangeMembers { names: vec!["ana".into()], leave, join, ..Default::default() };
    let number = ask!(rig, Request::ChangeMembers(change) => MembersChanged).revocation.unwrap();
    rig.await_commit(number);
    assert_eq!(rig.revocation(number, seconds(0)).names.to_string(), "ana (in ridge)");
    assert_eq!((revocations(&mut rig, "ana ridge"), revocations(&mut rig, "ben")), (vec![number], vec![]));
    assert_eq!(actions(&mut rig, "ben"), ["device import"]);

    revoke(&mut rig, &["ben"]);
    revoke(&mut rig, &["ben", "cem"]);
    assert!(found(&mut rig, "cem")[0].subject.contains("cem"));
}

#[test]
fn a_roster_entry_is_found_by_each_person_that_it_is_about_and_by_no_other() {
    let mut rig = Rig::new(1);
    let names: Vec<_> = (0..40).map(|at| format!("unit {at}")).collect();
    let mut first = device_rows("ridge", &names[..20]);
    first.rows.iter_mut().for_each(|row| row.zone = "north".into());
    ask!(rig, Request::AddDevices(first) => DevicesAdded);
    // Twenty get their ids, ten of those another zone too, and twenty are new.
    let rows = device_rows("ridge", &names).rows.into_iter().enumerate().map(|(at, row)| {
        let zone = if at < 10 { "west" } else { "north" }.into();
        RosterRow { device: DeviceRow { person: format!("p{at}"), zone, ..row }, leads: None }
    });
    ask!(rig, Request::SyncRoster(SyncRoster { rows: rows.collect(), ..Default::default() }) => DevicesAdded);

    let mut counts = |name: &str| {
        let entries = found(&mut rig, name).into_iter().rev();
        Vec::from_iter(entries.map(|entry| entry.subject.split(':').next().unwrap().to_owned()))
    };
    let zones = Vec::from_iter(names[..10].iter().map(|name| format!("{name} is in zone west"))).join(", ");
    assert_eq!(counts("unit 9"), ["20 devices", &zones, "20 ids"]);
    assert_eq!(counts("unit 19"), ["20 devices", "20 ids"]);
    assert_eq!(counts("unit 39"), ["20 joiners"]);
}

#[test]
fn replacing_a_broken_phone_is_not_about_those_whom_it_wrote_to() {
    let mut rig = Rig::new(1);
    rig.add_devices("ridge", &["ana", "ben"]);
    ask!(rig, Request::AddGrants(grant_rows(&[("ana", "ben")])) => GrantsAdded);
    let (request, name, reason) = (RequestId([1; 16]), "ana".into(), String::new());
    let replace = Request::ReplaceDevice { request, name, reason, shown: None, is_broken: true };
    ask!(rig, replace => DeviceReplaced);
    assert_eq!(actions(&mut rig, "ben"), ["device import", "grant add"]);
    assert_eq!((revocations(&mut rig, "ana"), revocations(&mut rig, "ben")), (vec![1], vec![]));
}

#[test]
fn a_reason_that_mentions_a_longer_name_is_not_about_the_shorter_one() {
    let mut rig = Rig::new(1);
    rig.add_devices("ridge", &["Ola Nowak", "Ola Nowak-Berg", "Silva", "Ana Silva", "x", "y"]);
    for (name, reason) in
        [("x", "reported by Ola Nowak-Berg and Ana Silva"), ("y", "Ola Nowak lost it, says Silva")]
    {
        let restrict = rig.restriction(Action::Revoke, vec![device(name)]);
        ask!(rig, Request::Restrict(Restrict { reason: reason.into(), ..restrict }) => Restricted);
    }
    for (name, number) in [("Ola Nowak", 2), ("Silva", 2), ("Ola Nowak-Berg", 1), ("Ana Silva", 1)] {
        assert_eq!(revocations(&mut rig, name), [number], "{name}");
        assert_eq!(actions(&mut rig, name), ["device import", "revoke"], "{name}");
    }
}

fn after(rig: &mut Rig, number: u64) -> Vec<AuditLine> {
    ask!(rig, Request::Audit(AuditQuery { after: Some(number), ..Default::default() }) => Audit).items
}

#[test]
fn a_cursor_misses_nothing_across_a_new_leader_or_restores_of_one_backup() {
    let mut rig = Rig::new(1);
    rig.add_devices("ridge", &["ana"]);
    let (backup, first) = (rig.backup(), after(&mut rig, 0));
    rig.elect();
    rig.add_devices("ridge", &["ben"]);
    let mut read = [first.clone(), after(&mut rig, first.len() as u64)].concat();
    assert!(read.iter().map(|line| line.number).eq(1..=read.len() as u64));
    assert_eq!((&read, &*read.last().unwrap().subject), (&after(&mut rig, 0), "ben"));

    // Relays give back no entry on what was adopted, so the second log is shorter than the first.
    for name in ["cem", "dora"] {
        rig.take_over(Some(&backup));
        rig.run(seconds(2));
        rig.add_devices("ridge", &[name]);
        read = after(&mut rig, read.last().unwrap().number);
        assert_eq!([&first[..], &read].concat(), after(&mut rig, 0));
        assert!(read.last().unwrap().number < 1 << 53);
    }
}

#[test]
fn refusals_are_named_up_to_a_bound_for_each_key_and_then_counted() {
    let mut rig = Rig::new(1);
    let [kim, lee, gone] = ["kim", "lee", "gone"].map(|name| {
        let (name, key) = (name.into(), rig.new_key());
        let add = AddOperator { name, key, role: Role::Revoker, valid_ms: DAY_MS, missions: Vec::new() };
        ask!(rig, Request::AddOperator(add) => Operator).key
    });
    rig.ask(Request::RevokeOperator { name: "gone".into(), reason: String::new() }).unwrap();
    let (stranger, cursor) = (rig.new_key(), after(&mut rig, 0).len() as u64);
    for key in [[kim; 25].as_slice(), &[gone; 3], &[stranger, lee]].concat() {
        rig.ask_as(key, Request::AddDevices(device_rows("ridge", &["ana"]))).unwrap_err();
    }
    rig.ask_as(lee, Request::ShowDevice { name: "nobody".into(), replacement: None }).unwrap_err();
    rig.run(seconds(3_601));

    let lines = after(&mut rig, cursor);
    assert!(lines.iter().all(|line| line.action == "refused") && lines[0].reason.contains("needs issuer"));
    let said = Vec::from_iter(lines.iter().map(|line| (&*line.operator, &*line.subject)));
    assert_eq!(said[..20], [("kim", "device add: ana"); 20]);
    let rest = [
        ("gone", "any request"),
        ("lee", "device add: ana"),
        ("kim", "5 more requests in the last hour"),
        ("gone", "2 more requests in the last hour"),
    ];
    assert_eq!(said[20..], rest);
}
