//! Rosters and grants from spreadsheets.

use std::collections::BTreeSet;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use postern_admin::{GrantInfo, GrantQuery, Paging, Request};

use crate::rosters::sync;
use crate::support::{Desk, column};

#[test]
fn a_roster_goes_in_whole_or_not_at_all() {
    let desk = Desk::with_devices(&["a"]);
    desk.write("bad.csv", "device,mission\nb,red\nc,\n");
    desk.run("device import bad.csv").exits(2).says("line 3");
    desk.write("clash.csv", "device,mission\nb,red\n\na,blue\n");
    assert_ne!(desk.run("device import clash.csv").says("line 4").code, 0);
    desk.write("roster.csv", "\u{feff}Zone;Device;Mission\r\nWest;'=2+2;red\r\n;b;red\r\n;a;red\r\n");
    assert_eq!(desk.json("device import roster.csv --dry-run")["added"], 2);
    desk.run("device import roster.csv --invites roster.csv").exits(2).says("other than invites");
    assert_eq!(desk.list("device list").len(), 1);

    let imported = desk.run("device import roster.csv").exits(0).says("Added 2 devices");
    assert!(!imported.stdout.contains("postern1"));
    assert_eq!(column(&desk.list("device list"), "name"), ["=2+2", "a", "b"]);
    assert_eq!(desk.path("roster.invites.csv").metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let invites = desk.read("roster.invites.csv");
    assert_eq!(desk.json("device import roster.csv")["added"], 0);
    assert_eq!(desk.read("roster.invites.csv"), invites);

    let row: Vec<_> = invites.lines().nth(1).unwrap().split(',').collect();
    assert_eq!(row[0], "'=2+2");
    assert_eq!(desk.json(&format!("--home four join {}", row[1]))["name"], "=2+2");
}

#[test]
fn another_case_or_code_page_makes_no_second_device_or_mission() {
    let desk = Desk::with_devices(&["zoë"]);
    desk.write("roster.csv", b"Device;Mission\r\nZo\xeb;Red\r\nBen;RED\r\n");
    desk.run("device import roster.csv").exits(2).says("line 2").says("--encoding");
    assert_eq!(desk.json("device import roster.csv --encoding windows-1252")["names"][0], "Ben");
    let devices = desk.list("device list --mission rEd");
    assert_eq!((column(&devices, "name"), column(&devices, "mission")), (vec!["Ben", "zoë"], vec!["red"; 2]));
    desk.write("grants.csv", "from,to,valid_for\nZOË,ben,1d\n");
    assert_eq!(desk.json("grant import grants.csv")["granted"], 1);
    desk.write("lost.csv", "BEN\ndevice\nzoë\n");
    desk.run("revoke --file lost.csv --yes").exits(2).says("above the header");
    assert_eq!(desk.json("revoke --mission Red --yes")["devices"], 2);
}

#[test]
fn yesterdays_file_never_reopens_a_revoked_edge() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.send("a", "b", "old");
    desk.json("revoke --edge a:b --yes");
    desk.write("grants.csv", "from,to,valid_for\nb,a,30d\na,b,30d\n");
    desk.run("grant import grants.csv").exits(1).says("line 3").says("--regrant");
    desk.run("grant add a b --for 30d").exits(1).says("--regrant");
    assert_eq!(column(&desk.list("grant list --expiring"), "from"), ["b"]);

    assert_eq!(desk.json("grant import grants.csv --regrant")["regranted"], 1);
    assert!(desk.list("grant list --expiring").is_empty());
    desk.send("a", "b", "new");
    assert_eq!(desk.collect("b"), ["new"]);
}

#[test]
fn a_sync_withdraws_what_the_file_no_longer_lists() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.write("empty.csv", "from,to,valid_until\n");
    desk.run("grant sync empty.csv --yes").exits(2).says("no edge");
    let end = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(240);
    desk.write("grants.csv", format!("from,to,valid_until\na,b,{}\n", end.strftime("%d %b %Y")));
    desk.send("b", "a", "report");
    desk.run("grant sync grants.csv").exits(2).says("1 edge withdrawn").says("(1 bundle)").says("--yes");
    assert_eq!(desk.list("grant list --state active").len(), 2);

    assert_eq!(desk.json("grant sync grants.csv --yes")["state"], "committed");
    let active = desk.json("grant list --state active");
    assert_eq!(active["expires_at"], end.as_millisecond() / 86_400_000 * 86_400_000);
    desk.run("--home b send --to a --timeout 2s later").exits(3);
    assert_eq!(desk.collect("a"), [""; 0]);

    // No import undoes it, but the corrected file does, and has lost nothing.
    desk.write("grants.csv", "from,to,valid_for\na,b,10d\nb,a,10d\n");
    desk.run("grant import grants.csv").exits(1).says("--regrant");
    assert_eq!(desk.json("grant sync grants.csv --yes")["state"], "committed");
    assert_eq!(desk.collect("a"), ["report"]);
    desk.list("--home b outbox --sync");
    assert_eq!(desk.collect("a"), ["later"]);
}

#[test]
fn a_list_goes_on_under_a_new_leader_with_no_row_missed_or_repeated() {
    let desk = Desk::with_devices(&[]);
    // Long names make the list larger than what its link can buffer.
    let names: Vec<_> = (0..250).map(|index| format!("{index:0120}")).collect();
    desk.write("roster.csv", format!("device,mission\n{},red", names.join(",red\n")));
    desk.json("device import roster.csv");
    desk.json("grant add --mission red --timeout 5m");
    let (mut leader, mut edges) = (desk.cluster().leader().ok(), Vec::new());
    let request = |paging| Request::ListGrants(GrantQuery { paging, ..GrantQuery::default() });
    let take = |rows: Vec<GrantInfo>| {
        leader.take().into_iter().for_each(|leader| desk.cluster().kill(&leader.name).unwrap());
        edges.extend(rows.into_iter().map(|grant| (grant.from, grant.to)));
    };
    desk.cluster().admin().list(Paging::default(), request, take).unwrap();
    assert_eq!((edges.len(), BTreeSet::from_iter(edges).len()), (250 * 249, 250 * 249));
}

#[test]
fn long_lists_come_whole_as_json_and_in_part_as_a_table() {
    let desk = Desk::with_devices(&[]);
    let rows: String = (0..12_000).map(|index| format!("d{index:05},m{}\n", index / 40)).collect();
    desk.write("roster.csv", format!("device,mission\n{rows}"));
    desk.json("device import roster.csv");
    assert_eq!(desk.read("roster.invites.csv").lines().count(), 12_001);
    let names: Vec<_> = (0..12_000).map(|index| format!("d{index:05}")).collect();
    assert_eq!(column(&desk.list("device list"), "name"), names);
    assert_eq!(column(&desk.list("device list --offset 7 --limit 4001"), "name"), names[7..4_008]);
    assert_eq!(desk.run("device list --all").exits(0).stdout.lines().count(), 12_001);
    assert!(desk.list("device list --offset 12001").is_empty());
    assert_eq!(desk.json("device list --offset 11999")["name"], "d11999");
    assert_eq!(desk.run("device list").exits(0).says("200 of 12,000").stdout.lines().count(), 201);
    assert_eq!(desk.list("device list D0777").len(), 10);
}

/// Joins with the device's invite from the file that a sync of `roster.csv` has written.
fn join_from_file(desk: &Desk, name: &str, home: &str) {
    let invites = desk.read("roster.invites.csv");
    let row = invites.lines().find_map(|row| row.strip_prefix(name)?.strip_prefix(',')).expect(name);
    desk.json(&format!("--home {home} join {}", row.split(',').next().unwrap()));
}

/// `hq` leads `ridge`, where Ana has joined in the folder `first`.
fn ridge_with_ana(head: &str) -> Desk {
    let desk = Desk::with_devices(&[]);
    desk.write("roster.csv", format!("{head}Ana,ridge,,1001,Active\n"));
    desk.json("device sync roster.csv --yes");
    desk.json("mission set ridge --talk leads");
    [("hq", "hq"), ("Ana", "first")].into_iter().for_each(|(name, home)| join_from_file(&desk, name, home));
    desk
}

const HR_HEAD: &str = "Name,Mission,Lead,Employee Number,Status\nhq,ridge,yes,,\n";

#[test]
fn a_new_hire_with_a_leavers_name_gets_a_phone_of_her_own() {
    let desk = ridge_with_ana(HR_HEAD);
    desk.write("roster.csv", format!("{HR_HEAD}Ana,ridge,,1002,Active\n"));
    desk.run("device sync roster.csv --yes").exits(0).says("Ana gets the new device Ana (1002)");
    join_from_file(&desk, "Ana (1002)", "second");
    desk.json("--home hq send --mission ridge advance");
    assert_eq!((desk.collect("first"), desk.collect("second")), (vec![], vec!["advance".into()]));
}

#[test]
fn a_leavers_name_without_an_id_brings_her_phone_back_only_on_the_operators_word() {
    let desk = Desk::with_devices(&[]);
    let roster =
        |heading: &str, rows: &str| desk.write("roster.csv", format!("{heading},mission\nhq,ridge\n{rows}"));
    sync(&desk, "name,mission\nhq,ridge\nAna Silva,ridge\n", &[]);
    roster("name", "");
    desk.json("device sync roster.csv --yes");
    for (heading, mission) in [("name", "ridge"), ("device", "harbour"), ("device", "ridge")] {
        roster(heading, &format!("Ana Silva,{mission}\n"));
        desk.run("device sync roster.csv --yes").exits(1).says("line 3").says("--same-people");
    }
    assert_eq!(desk.json("device sync roster.csv --yes --same-people")["joined"], 1);
}

#[test]
fn an_id_that_counts_the_rows_gives_no_new_hire_a_leavers_phone() {
    let desk = Desk::with_devices(&[]);
    sync(&desk, "id,name,mission\n1,hq,ridge\n2,Ana Silva,ridge\n", &[]);
    desk.write("roster.csv", "id,name,mission\n1,hq,ridge\n2,Ana Costa,ridge\n");
    desk.run("device sync roster.csv --yes").exits(1).says("--column id=");
    let synced = desk.json("device sync roster.csv --yes --column id=");
    assert_eq!([&synced["added"], &synced["leavers"]], [1, 1]);
}

#[test]
fn numbers_that_may_count_rows_move_no_phone_whatever_their_heading_order_or_start() {
    let desk = Desk::with_devices(&[]);
    let refused = |heading: &str, rows: &str| {
        desk.write("roster.csv", format!("{heading},name,mission\n{rows}"));
        desk.run("device sync roster.csv --yes").exits(1).says("only counts the rows");
    };
    let rest = "4,Ben Ode,ridge\n3,Ben Ode,harbour\n";
    sync(&desk, &format!("Staff no.,name,mission\n2,Ana Silva,ridge\n,hq,ridge\n{rest}"), &[]);
    refused("Staff no.", &format!("2,Ana Costa,ridge\n,hq,ridge\n{rest}"));
    refused("id", &format!("2,Ana Costa,ridge\n900,hq,ridge\n{rest}"));
    // One Ben leaves, and the other moves up a row. Or the two change places.
    refused("Staff no.", "2,Ana Silva,ridge\n,hq,ridge\n3,Ben Ode,harbour\n");
    refused("Staff no.", "2,Ana Silva,ridge\n,hq,ridge\n3,Ben Ode,ridge\n4,Ben Ode,harbour\n");

    desk.write("roster.csv", format!("id,name,mission\n2,Ana Costa,ridge\n,hq,ridge\n{rest}"));
    assert_eq!(desk.json("device sync roster.csv --yes --column id=id")["added"], 0);
}

#[test]
fn a_phone_whose_row_says_terminated_collects_nothing() {
    let desk = ridge_with_ana(HR_HEAD);
    desk.send("hq", "Ana", "advance");
    desk.write("roster.csv", format!("{HR_HEAD}Ana,ridge,,1001,Terminated\n"));
    assert_eq!(desk.json("device sync roster.csv --yes")["leavers"], 1);
    assert!(desk.collect("first").is_empty());
    desk.write("roster.csv", format!("{HR_HEAD}Ana,ridge,,1001,Garden\n"));
    desk.run("device sync roster.csv --yes").exits(2).says("line 3").says("--active");
    assert_eq!(desk.json("device sync roster.csv --yes --active garden")["joined"], 1);
    assert_eq!(desk.collect("first"), ["advance"]);
}

#[test]
fn no_dead_invite_stays_in_the_file_after_a_sync() {
    let desk = Desk::with_devices(&["hq"]);
    let sync_and_wait = |roster: &str| {
        desk.write("roster.csv", roster);
        let synced = desk.json("device sync roster.csv --yes --invite-for 4s");
        desk.await_time(desk.cluster().admin().status().unwrap().time.late + Duration::from_secs(4));
        synced
    };
    sync_and_wait("device,mission\nhq,red\nana,red\nben,red\n");
    desk.write("roster.csv", "device,mission\nhq,red\nana,red\n");
    desk.run("device sync roster.csv --yes").exits(0).says("renewed: 1 invite");
    join_from_file(&desk, "ana", "ana");

    assert_eq!(sync_and_wait("device,mission\nhq,red\nana,red\nben,red\n")["renewed_invites"], 1);
    desk.write("roster.csv", "device,mission\nhq,red\nana,red\n");
    desk.run("device sync roster.csv --yes").exits(0);
    assert_eq!(desk.read("roster.invites.csv"), "device,invite,expires\n");
}

#[test]
fn a_fast_clock_takes_no_live_invite_out_of_the_file() {
    let mut desk = Desk::with_devices(&["a"]);
    desk.write("new.csv", "device,mission\nana,red\n");
    desk.run("device import new.csv --invites invites.csv --invite-for 1h").exits(0);
    let invites = desk.read("invites.csv");
    let clock = postern_skew::WallClock::create(&desk.path(""), "fast").unwrap();
    clock.set_shift_ms(2 * 3_600_000).unwrap();
    desk.set_clock(clock);
    desk.write("old.csv", "device,mission\na,red\n");
    desk.run("device import old.csv --invites invites.csv").exits(0);
    assert_eq!(desk.read("invites.csv"), invites);
}

#[test]
fn an_import_makes_the_leads_that_its_file_names() {
    let desk = Desk::with_devices(&[]);
    desk.write("roster.csv", "device,mission,lead,employee id\nhq,dam,yes,E1\nana,dam,no,E2\n");
    desk.json("device import roster.csv");
    assert_eq!(desk.json("mission set dam --talk leads")["missions"][0]["leads"], 1);
}
