//! Which device a roster's row means, and what becomes of its invite.

use std::collections::BTreeSet;

use postern_admin::*;
use postern_wire::RequestId;

use crate::requests::{DAY_MS, ask, device, enrolment, grant_rows};
use crate::rig::{Rig, seconds};

/// Rows are `name/id/mission`, and a leaver's has no mission.
fn roster(rows: &[&str]) -> SyncRoster {
    let cells: Vec<[&str; 3]> =
        rows.iter().map(|row| Vec::from_iter(row.split('/')).try_into().unwrap()).collect();
    let row = |&[name, id, mission]: &[&str; 3]| DeviceRow {
        name: name.into(),
        mission: mission.into(),
        person: id.into(),
        has_left: mission.is_empty(),
        has_namesake: cells.iter().any(|other| other[0] == name && other[1] != id),
        ..Default::default()
    };
    let rows = cells.iter().map(|cells| RosterRow { device: row(cells), leads: None }).collect();
    SyncRoster { rows, ..Default::default() }
}

fn sync(rig: &mut Rig, rows: &[&str]) -> DevicesAdded {
    ask!(rig, Request::SyncRoster(roster(rows)) => DevicesAdded)
}

fn sync_with(rig: &mut Rig, rows: &[&str], change: impl Fn(&mut DeviceRow)) -> Result<DevicesAdded, Error> {
    let mut roster = roster(rows);
    roster.rows.iter_mut().for_each(|row| change(&mut row.device));
    let Response::DevicesAdded(synced) = rig.ask(Request::SyncRoster(roster))? else {
        panic!("another answer")
    };
    Ok(synced)
}

#[track_caller]
fn kept_out(rig: &mut Rig, rows: &[&str], cause: &str) {
    let before = network(rig);
    assert!(sync(rig, rows).people.kept_out[0].message.contains(cause));
    assert_eq!(network(rig), before);
}

#[track_caller]
fn refused(rig: &mut Rig, rows: &[&str], cause: &str) {
    let before = network(rig);
    let error = rig.ask(Request::SyncRoster(roster(rows))).unwrap_err();
    assert!(error.rows[0].message.contains(cause), "{error:?}");
    assert_eq!(network(rig), before);
}

/// Each device as `name/id/mission`.
fn network(rig: &mut Rig) -> Vec<String> {
    let devices = ask!(rig, Request::ListDevices(DeviceQuery::default()) => Devices).items;
    devices
        .into_iter()
        .map(|it| format!("{}/{}/{}", it.name, it.person.unwrap_or_default(), it.mission))
        .collect()
}

#[test]
fn namesakes_and_a_reused_name_get_devices_of_their_own_and_a_rehire_gets_her_old_one() {
    let mut rig = Rig::new(1);
    sync(&mut rig, &["ana/1/red", "ben/2/red", "ben/3/blue"]);
    assert_eq!(network(&mut rig), ["ana/1/red", "ben (2)/2/red", "ben (3)/3/blue"]);
    // The first ana leaves on the day on which another is hired.
    let hired = sync(&mut rig, &["ana/4/red", "ben/02/red", "ben/3/blue"]);
    assert_eq!(hired.people.namesakes, [("ana".into(), "ana (4)".into())]);
    assert_eq!(network(&mut rig)[..2], ["ana/1/", "ana (4)/4/red"]);

    assert_eq!(sync(&mut rig, &["ana/1/blue", "ana/4/red", "ben/2/red", "ben/3/blue"]).added, 0);
    assert_eq!(network(&mut rig)[..2], ["ana/1/blue", "ana (4)/4/red"]);
    refused(&mut rig, &["ana//red", "ben/2/red", "ben/3/blue"], "could be");
    let unclear = rig.ask(Request::AddGrants(grant_rows(&[("ben (2)", "ana")]))).unwrap_err();
    assert!(unclear.message.contains("\"ana (1)\" or \"ana (4)\""), "{unclear}");
    // Revoking the wrong ana would leave a stolen phone at work.
    let theft = Request::Restrict(rig.restriction(Action::Revoke, vec![device("Ana")]));
    for request in [theft, Request::Reinvite { name: "ana".into(), invite_valid_ms: None }] {
        assert!(rig.ask(request).unwrap_err().message.contains("could be"));
    }
    assert_eq!(rig.grant(&[("ben (2)", "ana (1)")]).changes[0].to, "ana");
}

#[test]
fn a_new_name_keeps_its_phone_and_slipped_ids_move_none() {
    let mut rig = Rig::new(1);
    sync(&mut rig, &["ana/1/red", "ben/2/red", "cy/3/blue"]);
    let wed = sync(&mut rig, &["ana berg/1/red", "ben/2/red", "cy/3/blue"]);
    assert_eq!((wed.added, wed.members.leavers, wed.people.renamed.len()), (0, 0, 1));
    assert_eq!(rig.show("Ana Berg").device.name, "ana");
    refused(&mut rig, &["ben/1/red", "ana berg/2/red", "cy/3/blue"], "slipped");
    refused(&mut rig, &["ana berg/1/red", "ben/2/red", "dee/3/red"], "another name and another mission");
    // Neither of her names is free for somebody else.
    sync(&mut rig, &["ana berg/1/red", "ben/2/red", "cy/3/blue", "ana/5/blue", "ana berg/6/blue"]);
    assert_eq!(network(&mut rig)[..3], ["ana/1/red", "ana (5)/5/blue", "ana berg (6)/6/blue"]);
}

#[test]
fn an_id_that_passes_to_a_wholly_different_name_moves_no_phone() {
    let mut rig = Rig::new(1);
    sync(&mut rig, &["ana silva/71/red", "ben.ode@x.example/72/red"]);
    refused(&mut rig, &["bo chen/71/red", "ben.ode@x.example/72/red"], "--same-people");
    refused(&mut rig, &["bo/71/red", "ben.ode@x.example/72/red"], "--same-people");
    refused(&mut rig, &["ana silva/71/red", "cy.tan@x.example/72/red"], "--same-people");
    assert_eq!(sync(&mut rig, &["Costa, ANA/71/red", "ben.tan@x.example/72/red"]).people.renamed.len(), 2);
}

#[test]
fn a_devices_name_brings_no_leaver_back_and_the_other_rows_go_in() {
    let mut rig = Rig::new(1);
    let of_devices =
        |rig: &mut Rig, rows: &[&str]| sync_with(rig, rows, |row| row.names_a_device = true).unwrap();
    of_devices(&mut rig, &["hq//red", "ana//red", "ben//red"]);
    of_devices(&mut rig, &["hq//red", "ben//red"]);
    assert_eq!(of_devices(&mut rig, &["hq//red", "ana//red"]).people.kept_out.len(), 1);
    assert_eq!(network(&mut rig), ["ana//", "ben//", "hq//red"]);
}

#[test]
fn a_row_that_counts_as_left_changes_no_identity() {
    let mut rig = Rig::new(1);
    sync(&mut rig, &["hq//red", "ana//red", "bo silva/72/red"]);
    sync(&mut rig, &["hq//red"]);
    sync(&mut rig, &["hq//red", "ana/71/", "rui silva/72/"]);
    refused(&mut rig, &["hq//red", "rui silva/72/blue"], "another name and another mission");
    sync(&mut rig, &["hq//red", "ana/71/blue"]);
    assert_eq!(network(&mut rig), ["ana//", "ana (71)/71/blue", "bo silva/72/", "hq//red"]);
}

#[test]
fn two_people_never_share_a_phone() {
    let mut rig = Rig::new(1);
    sync(&mut rig, &["ana silva/71/red", "hq/9/red"]);
    sync(&mut rig, &["ana costa/71/red", "hq/9/red"]);
    refused(&mut rig, &["ana costa/71/red", "hq/9/red", "ana silva//red"], "both mean");
    refused(&mut rig, &["hq/9/red", "ana silva//blue"], "no id");
    let hire =
        sync_with(&mut rig, &["hq/9/red", "ana costa//red"], |row| row.lacks_id = row.person.is_empty());
    assert!(hire.unwrap_err().message.contains("no id"));
    assert_eq!(sync(&mut rig, &["hq//red", "ana silva//red"]).unchanged, 2);
}

#[test]
fn a_name_that_fits_two_devices_means_neither_and_a_search_finds_both() {
    let mut rig = Rig::new(1);
    sync(&mut rig, &["ana/71/red", "hq//red"]);
    sync(&mut rig, &["ana/71/red", "ana/72/red", "hq//red"]);
    sync(&mut rig, &["ana/71/red", "hq//red"]);
    let name = || "ana".to_owned();
    for request in [
        Request::Restrict(rig.restriction(Action::Revoke, vec![device("ana")])),
        Request::IdentifyDevice { name: name(), id: "73".into() },
        Request::ListQuarantine { device: Some(name()), revocation: None, paging: Paging::default() },
        Request::Why { from: name(), to: "hq".into() },
    ] {
        assert!(rig.ask(request).unwrap_err().message.contains("\"ana (71)\" or \"ana (72)\""));
    }
    assert_eq!(rig.show("ana (71)").device.name, "ana");
    let search = AuditQuery { search: Some(name()), ..Default::default() };
    let found = ask!(rig, Request::Audit(search) => Audit).items;
    assert!(found.iter().any(|entry| entry.subject.contains("ana (72) leaves")), "{found:?}");
}

#[test]
fn a_damaged_file_brings_no_leaver_back() {
    let mut rig = Rig::new(1);
    let all = ["hq/9/red", "a/71/red", "b/72/red", "c/73/red"];
    sync(&mut rig, &all);
    sync(&mut rig, &all[..2]);
    sync(&mut rig, &all[..1]);
    let damages: [fn(&mut DeviceRow); 2] =
        [|row| row.lacks_status = true, |row| row.last_cell = Some(LastCell::Status)];
    for damage in damages {
        let synced = sync_with(&mut rig, &all[..2], damage).unwrap();
        assert_eq!((synced.members.joined, synced.people.kept_out.len()), (0, 1));
    }
    assert!(sync_with(&mut rig, &all, |_| {}).unwrap_err().message.contains("3 leavers would come back"));
    assert_eq!(sync_with(&mut rig, &all, |row| row.is_vouched_for = true).unwrap().members.joined, 3);
}

#[test]
fn a_name_or_an_id_that_may_be_cut_short_moves_no_phone() {
    let mut rig = Rig::new(1);
    sync(&mut rig, &["u1/71/red", "u12/712/blue"]);
    let mut cut = |last: &str, cell| {
        let mut roster = roster(&["u1/71/red", last]);
        roster.rows[1].device.last_cell = Some(cell);
        rig.ask(Request::SyncRoster(roster)).is_err_and(|error| error.message.contains("cut short"))
    };
    assert!(
        cut("u1/71/blue", LastCell::Name)
            && cut("u//blue", LastCell::Name)
            && cut("u12/7/blue", LastCell::Id)
    );
    assert!(!cut("u12/712/blue", LastCell::Name) && !cut("u12/712/blue", LastCell::Id));
}

#[test]
fn a_new_name_with_a_new_hire_date_or_a_note_is_no_marriage() {
    let mut rig = Rig::new(1);
    sync(&mut rig, &["ana silva/71/red"]);
    let added = rig.show("ana silva").device.issued_at;
    let hire = sync_with(&mut rig, &["ana costa/71/red"], |row| row.hired_at = Some(added));
    assert!(hire.unwrap_err().message.contains("hire date"));
    refused(&mut rig, &["ana silva (gone)/71/red"], "a note");
    sync_with(&mut rig, &["ana costa/71/red"], |row| row.hired_at = Some(postern_wire::Time(0))).unwrap();
}

#[test]
fn a_lead_whom_one_file_has_missed_leads_again() {
    let mut rig = Rig::new(1);
    let mut whole = roster(&["lena/71/red", "ana/72/red"]);
    whole.rows[0].leads = Some(true);
    ask!(rig, Request::SyncRoster(whole) => DevicesAdded);
    sync(&mut rig, &["ana/72/red"]);
    sync(&mut rig, &["lena/71/red", "ana/72/red"]);
    assert!(rig.show("lena").device.missions[0].leads);
}

#[test]
fn narrowing_makes_no_mission() {
    let mut rig = Rig::new(1);
    sync(&mut rig, &["ana//ridge"]);
    let mut set = |name: &str, talk| {
        rig.ask(Request::SetMissions(SetMissions { missions: vec![name.into()], talk, ..Default::default() }))
            .is_ok()
    };
    assert!(!set("dam", Some(Talk::None)) && !set("dam", None) && !set("rigde", Some(Talk::Leads)));
    assert!(
        set("ridge", Some(Talk::None)) && set("ridge2", Some(Talk::Leads)) && set("dam", Some(Talk::All))
    );
}

#[test]
fn a_leavers_name_wants_the_operators_word_or_a_new_phone() {
    let mut rig = Rig::new(1);
    let (whole, cut) = (["hq//red", "ana//red"], ["hq//red"]);
    sync(&mut rig, &whole);
    sync(&mut rig, &cut);
    kept_out(&mut rig, &whole, "--same-people");
    let mut vouched = roster(&whole);
    vouched.rows.iter_mut().for_each(|row| row.device.is_vouched_for = true);
    assert_eq!(ask!(rig, Request::SyncRoster(vouched) => DevicesAdded).members.joined, 1);
    sync(&mut rig, &cut);
    rig.run(seconds(1));
    let (request, name, reason) = (RequestId([1; 16]), "ana".into(), String::new());
    ask!(rig, Request::ReplaceDevice { request, name, reason, shown: None, is_broken: false } => DeviceReplaced);
    assert_eq!(sync(&mut rig, &whole).members.joined, 1);
}

#[test]
fn a_roster_gains_its_ids_later_and_guesses_at_no_phone() {
    let mut rig = Rig::new(1);
    sync(&mut rig, &["ana//red", "ben//red", "cy//red", "hq//red"]);
    sync(&mut rig, &["ana//red", "ben//red", "hq//red"]);
    kept_out(&mut rig, &["ana//red", "ben//red", "hq//red", "cy//blue"], "has left");
    let first = ["ana/1/", "ana/4/red", "ben/2/red", "cy/5/red", "hq//red"];
    refused(&mut rig, &first, "device identify");
    assert_eq!(rig.ask(Request::IdentifyDevice { name: "ana".into(), id: "1".into() }), Ok(Response::Done));
    assert_eq!(sync(&mut rig, &first).people.identified, 1);
    assert_eq!(
        network(&mut rig),
        ["ana/1/", "ana (4)/4/red", "ben/2/red", "cy//", "cy (5)/5/red", "hq//red"]
    );

    // It was the same cy after all.
    let devices = ask!(rig, Request::ListDevices(DeviceQuery::default()) => Devices).items;
    rig.ask(Request::IdentifyDevice { name: devices[3].id.to_string(), id: "5".into() }).unwrap();
    sync(&mut rig, &first);
    assert_eq!(network(&mut rig)[3..5], ["cy/5/red", "cy (5)//"]);
}

#[test]
fn an_import_tells_people_apart_too_and_says_that_it_takes_nobody_out() {
    let mut rig = Rig::new(1);
    let import = |rows: &[&str]| {
        let rows = roster(rows).rows.into_iter().map(|row| row.device).collect();
        Request::AddDevices(AddDevices { rows, ..Default::default() })
    };
    ask!(rig, import(&["ana/1/red", "gone/9/"]) => DevicesAdded);
    assert_eq!(ask!(rig, import(&["ana/2/red"]) => DevicesAdded).invites[0].name, "ana (2)");
    assert!(rig.ask(import(&["ana/1/"])).unwrap_err().message.contains("takes nobody out"));
    assert_eq!(network(&mut rig), ["ana/1/red", "ana (2)/2/red"]);
}

#[test]
fn ids_outlast_a_new_phone_a_snapshot_and_a_restore() {
    let mut rig = Rig::new(1);
    let backup = rig.backup();
    sync(&mut rig, &["ana/1/red", "ben/2/red"]);
    sync(&mut rig, &["ana berg/1/red", "ben/2/red"]);
    let (request, name, reason) = (RequestId([1; 16]), "ana berg".into(), String::new());
    ask!(rig, Request::ReplaceDevice { request, name, reason, shown: None, is_broken: false } => DeviceReplaced);
    rig.await_commit(1);
    for backup in [Some(backup), None] {
        let backup = backup.unwrap_or_else(|| rig.backup());
        rig.take_over(Some(&backup));
        rig.await_ready();
        assert_eq!(network(&mut rig), ["ana/1/red", "ben/2/red"]);
        assert_eq!(rig.show("ana berg").device.name, "ana");
    }
}

#[test]
fn a_sync_renews_the_dead_invites_of_those_it_lists_and_no_live_one() {
    let mut rig = Rig::new(1);
    let names: Vec<_> = (0..1_200).map(|index| format!("d{index}//m{}", index / 40)).collect();
    let rows: Vec<_> = names.iter().map(String::as_str).collect();
    let brief = SyncRoster { invite_valid_ms: Some(20_000), ..roster(&rows) };
    let old = ask!(rig, Request::SyncRoster(brief) => DevicesAdded).invites;
    let phone = rig.new_key();
    rig.join(enrolment(&old[0].invite, phone)).unwrap();
    let key = rig.new_key();
    let kim =
        AddOperator { name: "kim".into(), key, role: Role::Admin, valid_ms: DAY_MS, missions: Vec::new() };
    ask!(rig, Request::AddOperator(kim) => Operator);
    rig.ask_as(key, Request::Reinvite { name: "d1".into(), invite_valid_ms: None }).unwrap();
    rig.run(seconds(25));

    let preview =
        ask!(rig, Request::SyncRoster(SyncRoster { dry_run: true, ..roster(&rows) }) => DevicesAdded);
    let synced = sync(&mut rig, &rows);
    assert_eq!([preview.renewed_invites, synced.renewed_invites, synced.invites.len()], [1_198; 3]);
    assert_eq!(synced.others_invites, 1);
    let again = sync(&mut rig, &rows);
    assert_eq!((again.renewed_invites, &again.invites), (0, &synced.invites));
    let phone = rig.new_key();
    rig.join(enrolment(&synced.invites[0].invite, phone)).unwrap();
}

#[test]
fn a_limited_key_mends_its_own_roster_but_gets_no_outsider_by_id_and_no_shared_invite() {
    let mut rig = Rig::new(1);
    let whole = roster(&["ana/1/red", "ben/2/red", "hq//red", "hq//blue", "xia/3/blue"]);
    ask!(rig, Request::SyncRoster(SyncRoster { invite_valid_ms: Some(1_000), ..whole }) => DevicesAdded);
    rig.run(seconds(3));
    let (head_office, key, missions) = (rig.operator, rig.new_key(), vec!["red".into()]);
    let rita = AddOperator { name: "rita".into(), key, role: Role::Admin, valid_ms: DAY_MS, missions };
    ask!(rig, Request::AddOperator(rita) => Operator);
    rig.operator = key;
    let invited = sync(&mut rig, &["ana/1/red", "hq//red"]).invites;
    assert_eq!(Vec::from_iter(invited.iter().map(|it| &*it.name)), ["ana"]);
    sync(&mut rig, &["ana/1/red", "ben/2/red", "hq//red"]);
    for outside in ["xia/3/red", "hq/7/red", "xia/3/blue"] {
        refused(&mut rig, &["ana/1/red", "ben/2/red", outside], "limited");
    }
    assert!(sync(&mut rig, &["ana/1/red", "ben/2/red", "hq//red", "xia mole/3/"]).people.renamed.is_empty());
    rig.operator = head_office;
    assert_eq!(network(&mut rig), ["ana/1/red", "ben/2/red", "hq//red", "xia/3/blue"]);
}

#[test]
fn a_server_leads_every_mission_and_its_card_and_grants_stay_small() {
    let mut rig = Rig::new(1);
    let (backup, missions) = (rig.backup(), Vec::from_iter((0..1_200).map(|index| format!("m{index}"))));
    let rows: Vec<_> =
        missions.iter().flat_map(|it| [format!("hq//{it}"), format!("of-{it}//{it}")]).collect();
    let mut whole = roster(&Vec::from_iter(rows.iter().map(String::as_str)));
    whole.rows.iter_mut().for_each(|row| row.leads = Some(row.device.name == "hq"));
    ask!(rig, Request::SyncRoster(whole) => DevicesAdded);
    let rule =
        SetMissions { missions: missions[..100].to_vec(), talk: Some(Talk::Leads), ..Default::default() };
    ask!(rig, Request::SetMissions(rule) => MissionsSet);

    // Neither its card nor another mission's grants go to any phone again when it leaves one mission.
    let hq = rig.show("hq").device.id;
    let numbers = |rig: &Rig| {
        let grants = rig.relays[0].grants.values().map(|(_, grant)| grant.number);
        BTreeSet::from_iter(grants.chain([rig.relays[0].cards[&hq].1.number]))
    };
    let before = numbers(&rig);
    let leave = ChangeMembers { names: vec!["hq".into()], leave: Some("m7".into()), ..Default::default() };
    ask!(rig, Request::ChangeMembers(leave) => MembersChanged);
    assert_eq!((before.len(), before.difference(&numbers(&rig)).count()), (201, 2));

    let (request, name, reason) = (RequestId([1; 16]), "hq".into(), String::new());
    let replace = Request::ReplaceDevice { request, name, reason, shown: None, is_broken: false };
    let last = ask!(rig, replace => DeviceReplaced).revocation;
    rig.await_commit(last);
    for backup in [Some(backup), None] {
        let backup = backup.unwrap_or_else(|| rig.backup());
        rig.take_over(Some(&backup));
        rig.await_ready();
        let own = rig.show("hq").device.missions;
        assert!(own.len() == 1_199 && own.iter().all(|it| it.leads && it.mission != "m7"));
        let cards = rig.relays[0].cards.values().filter(|(_, card)| !card.sealed_name.is_empty());
        let papers = cards.map(|it| &it.0).chain(rig.relays[0].grants.values().map(|it| &it.0));
        assert!(papers.map(|signed| signed.payload.len()).max().unwrap() < 400);
    }
}

#[test]
fn look_alike_missions_that_are_added_at_once_do_not_both_pass() {
    let mut rig = Rig::new(1);
    rig.stuck = true;
    let links = ["ana//Ian", "ben//lan"].map(|row| {
        let rows = vec![roster(&[row]).rows.remove(0).device];
        let link = rig.send(rig.operator, Request::AddDevices(AddDevices { rows, ..Default::default() }));
        rig.run(seconds(1) / 2);
        link
    });
    rig.stuck = false;
    links.into_iter().for_each(|link| _ = rig.answer(link, seconds(30)));
    assert_eq!(network(&mut rig), ["ana//Ian"]);
}

#[test]
fn a_namesake_does_not_inherit_a_revoked_leads_place() {
    let mut rig = Rig::new(1);
    let mut whole = roster(&["lena//red", "ana//red"]);
    whole.rows[0].leads = Some(true);
    ask!(rig, Request::SyncRoster(whole) => DevicesAdded);
    sync(&mut rig, &["ana//red"]);
    let theft = Request::Restrict(rig.restriction(Action::Revoke, vec![device("lena")]));
    rig.ask(theft).unwrap();
    sync(&mut rig, &["lena//red", "ana//red"]);
    assert!(!rig.show("lena").device.missions[0].leads);
}

#[test]
fn a_leaver_stays_out_while_the_column_that_said_so_is_silent() {
    let mut rig = Rig::new(1);
    let (all, gone) = (["hq/9/red", "ana/71/red"], ["hq/9/red", "ana/71/"]);
    let mut joined = |rows: &[&str], columns: &[u32]| {
        sync_with(&mut rig, rows, |row| row.columns = columns.into()).unwrap().members.joined
    };
    joined(&all, &[]);
    joined(&gone, &[1, 2]);
    joined(&all[..1], &[]);
    assert_eq!([&[][..], &[3], &[2, 3]].map(|it| joined(&all, it)), [0, 0, 1]);
    // This time she is only left out.
    joined(&all[..1], &[]);
    assert_eq!(joined(&all, &[]), 1);
}

#[test]
fn a_rule_and_a_device_bring_no_look_alike_missions_at_once() {
    for is_rule_first in [false, true] {
        let mut rig = Rig::new(1);
        let rows = vec![roster(&["ana//Ian"]).rows.remove(0).device];
        let rule = SetMissions { missions: vec!["lan".into()], talk: Some(Talk::All), ..Default::default() };
        let mut requests =
            [Request::AddDevices(AddDevices { rows, ..Default::default() }), Request::SetMissions(rule)];
        requests.rotate_left(usize::from(is_rule_first));
        rig.stuck = true;
        let links = requests.map(|request| {
            let link = rig.send(rig.operator, request);
            rig.run(seconds(1) / 2);
            link
        });
        rig.stuck = false;
        links.into_iter().for_each(|link| _ = rig.answer(link, seconds(30)));
        let missions = ask!(rig, Request::ListMissions(SearchQuery::default()) => Missions).items;
        assert_eq!(
            Vec::from_iter(missions.iter().map(|it| &*it.name)),
            [["Ian", "lan"][usize::from(is_rule_first)]]
        );
    }
}

#[test]
fn an_import_whose_leader_has_died_still_keeps_its_look_alikes_out() {
    let rule = SetMissions { missions: vec!["lan".into()], talk: Some(Talk::All), ..Default::default() };
    let rows = vec![roster(&["lvy//red"]).rows.remove(0).device];
    for request in
        [Request::SetMissions(rule), Request::AddDevices(AddDevices { rows, ..Default::default() })]
    {
        let mut rig = Rig::new(1);
        let names = Vec::from_iter((0..40_000).map(|at| format!("d{at}")));
        let mut import = crate::requests::device_rows("red", &names);
        import.rows.push(roster(&["Ivy//Ian"]).rows.remove(0).device);
        rig.send(rig.operator, Request::AddDevices(import));
        while rig.authority.metrics(rig.now).devices == 0 {
            rig.step();
        }
        rig.elect();
        let error = rig.ask(request).unwrap_err();
        assert!(error.message.contains("looks like"), "{error:?}");
    }
}
