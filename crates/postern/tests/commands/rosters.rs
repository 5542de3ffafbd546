//! No roster destroys mail, and no routine command undoes a leaving.

use postern_admin::{DeviceRow, DevicesAdded, Request, RosterRow, SyncRoster};
use postern_wire::Time;
use serde_json::{Value, json};

use crate::support::{Desk, column, eventually, text};

/// Syncs the roster, and has the phones of these names join, each in a folder of its name.
pub(crate) fn sync(desk: &Desk, roster: &str, homes: &[&str]) -> Value {
    desk.write("roster.csv", roster);
    let synced = desk.json("device sync roster.csv --yes --move-by-name");
    let invites = desk.read("roster.invites.csv");
    for home in homes {
        let mut rows = invites.lines().map(|line| line.split(',').collect::<Vec<_>>());
        desk.join(home, &json!(rows.find(|row| row[0] == *home).map(|row| json!({"invite": row[1]}))));
    }
    synced
}

/// Syncs a roster that has no ids, and lists leavers again.
fn mend(desk: &Desk, roster: &str) -> Value {
    desk.write("roster.csv", roster);
    desk.json("device sync roster.csv --yes --same-people")
}

/// Rows for `count` plain members, whose names are the prefix and a number.
fn members(prefix: &str, count: usize, mission: &str) -> String {
    (0..count).map(|number| format!("{prefix}{number},{mission},\n")).collect()
}

const HEADER: &str = "device,mission,lead\n";
const RIDGE: &str = "device,mission,lead\nhq,ridge,yes\nana,ridge,\nben,ridge,\ncem,ridge,\n";

/// `hq` leads `ana`, `ben` and `cem`.
fn ridge() -> Desk {
    let desk = Desk::with_devices(&[]);
    sync(&desk, RIDGE, &["hq", "ana", "ben"]);
    desk.json("mission set ridge --talk leads");
    desk
}

fn without(roster: &str, name: &str) -> String {
    roster.split_inclusive('\n').filter(|row| !row.starts_with(name)).collect()
}

#[test]
fn a_lead_and_her_members_move_together_and_keep_their_mail() {
    let desk = Desk::with_devices(&[]);
    let roster =
        |mission| format!("{HEADER}hq,{mission},yes\n{}stayer,ridge,\n", members("member-", 120, mission));
    sync(&desk, &roster("ridge"), &["hq", "member-0", "member-119", "stayer"]);
    desk.json("mission set ridge harbour --talk leads");
    desk.json("--home hq send --to member-0 member-119 stayer -- climb");

    desk.write("roster.csv", roster("harbour"));
    let preview = desk.json("device sync roster.csv --move-by-name --dry-run");
    let done = desk.json("device sync roster.csv --move-by-name --yes");
    assert_eq!(desk.list("grant list --state ended --all").len(), 2);
    assert_eq!([desk.collect("member-0"), desk.collect("member-119")], [["climb"]; 2]);
    assert_eq!(desk.collect("stayer"), [""; 0]);
    for answer in [&preview, &done] {
        assert_eq!((&answer["ended"], &answer["waiting"]), (&json!(2), &json!(1)));
    }
    let revocations = desk.list("revocation list");
    assert_eq!(column(&revocations, "summary"), ["hold 2 edges, end 121 memberships"]);
    assert_eq!(revocations[0]["number"], done["number"]);
}

#[test]
fn a_damaged_roster_is_refused_whatever_the_damage_and_correcting_it_loses_nothing() {
    let desk = Desk::with_devices(&[]);
    let others: String =
        (0..20).map(|it| members(&format!("other-{it}-"), 5, &format!("camp-{it}"))).collect();
    let servers: String = (0..20).map(|it| format!("server,camp-{it},yes\n")).collect();
    let whole = format!("{HEADER}{}{others}server,ridge,yes\n{servers}", members("member-", 5, "ridge"));
    sync(&desk, &whole, &["server", "member-0"]);
    let camps: Vec<_> = (0..20).map(|it| format!("camp-{it}")).collect();
    desk.json(&format!("mission set ridge {} --talk leads", camps.join(" ")));

    let damages = [
        (without(&whole, "server"), 210, "210 of the 210 open edges"),
        (whole.replace("ridge", "rigde"), 10, "may be a typing error"),
        (whole.replace("yes", ""), 210, "210 of the 210 open edges"),
    ];
    for (damaged, edges, cause) in damages {
        desk.send("member-0", "server", "report");
        desk.write("roster.csv", damaged);
        let insisting = format!("--max-ended {edges}");
        desk.run("device sync roster.csv --yes").exits(1).says(cause).says(&insisting);
        desk.run("device sync roster.csv --dry-run").exits(0).says(cause).says("(1 bundle)");
        assert_eq!(desk.list("grant list --state active --all").len(), 210);

        assert_eq!(
            desk.json(&format!(
                "device sync roster.csv --yes --move-by-name --new-mission rigde {insisting}"
            ))["ended"],
            edges
        );
        assert_eq!(desk.collect("server"), [""; 0]);
        assert_eq!(mend(&desk, &whole)["reopened"], edges);
        assert_eq!(desk.collect("server"), ["report"]);
    }
}

#[test]
fn a_roster_whose_missions_have_slipped_is_refused_though_no_edge_would_end() {
    let desk = Desk::with_devices(&[]);
    let roster = |slip: usize| {
        let rows = (0..4).map(|it| {
            format!(
                "server,camp-{it},yes\n{}",
                members(&format!("member-{it}-"), 5, &format!("camp-{}", (it + slip) % 4))
            )
        });
        HEADER.to_owned() + &rows.collect::<String>()
    };
    sync(&desk, &roster(0), &["server", "member-0-0"]);
    desk.json("mission set camp-0 camp-1 camp-2 camp-3 --talk leads");
    desk.send("server", "member-0-0", "waiting");
    desk.write("roster.csv", roster(1));
    desk.run("device sync roster.csv --move-by-name --dry-run").exits(0).says("stay open (1 bundle)");
    desk.run("device sync roster.csv --move-by-name --yes")
        .exits(1)
        .says("20 of 21 devices would change missions");
}

#[test]
fn a_slip_is_refused_however_few_it_moves_and_real_moves_are_not() {
    let desk = Desk::with_devices(&[]);
    let write = |missions: &[usize]| {
        let rows = missions.iter().enumerate().map(|(at, mission)| format!("member-{at},camp-{mission},\n"));
        desk.write("roster.csv", HEADER.to_owned() + &rows.collect::<String>());
    };
    let refused = |missions: &[usize], cause: &str| {
        write(missions);
        desk.run("device sync roster.csv --yes").exits(1).says(cause).says("--max-ended 0");
    };
    write(&[0, 1, 0, 1, 0, 1]);
    desk.json("device sync roster.csv --yes");
    refused(&[1, 0, 1, 0, 1, 0], "6 of 6 devices");
    refused(&[0, 0, 1, 0, 1, 0], "5 of 6 devices");

    // In a file that is sorted by mission, only the rows at the borders move.
    let sorted = Vec::from_iter((0..60).map(|at| at / 12));
    write(&sorted);
    desk.json("device sync roster.csv --yes --max-ended 0");
    refused(&[&[0], &sorted[..59]].concat(), "from line 14 on, 4 devices");
    refused(&[&sorted[2..], &[4, 4]].concat(), "had slipped");
    let mut moved = sorted;
    (moved[12], moved[25], moved[40], moved[50]) = (0, 1, 4, 3);
    write(&moved);
    assert_eq!(desk.json("device sync roster.csv --yes")["left"], 4);
}

#[test]
fn a_sync_that_loses_its_leader_after_a_part_is_not_called_done_and_a_repeat_loses_nothing() {
    let desk = Desk::with_devices(&[]);
    // With a step, each mission splits in two.
    let rows = |step: usize| {
        (0..480).map(move |at| (format!("d{at}"), format!("m{}", (at + step * (1 + at / 8 % 2)) % 8)))
    };
    let file = |step| {
        HEADER.to_owned()
            + &String::from_iter(rows(step).map(|(name, mission)| format!("{name},{mission},\n")))
    };
    sync(&desk, &file(0), &["d0", "d464", "d472"]);
    desk.json("mission set m0 m1 m2 m3 m4 m5 m6 m7 --talk all --timeout 5m");
    desk.send("d0", "d464", "together");
    desk.send("d0", "d472", "parted");

    let row = |(name, mission)| RosterRow {
        device: DeviceRow { name, mission, ..Default::default() },
        leads: None,
    };
    let request =
        SyncRoster { rows: rows(1).map(row).collect(), ended_max: Some(usize::MAX), ..Default::default() };
    let (mut admin, mut leader) = (desk.cluster().admin(), desk.cluster().leader().ok());
    let preview: DevicesAdded =
        admin.ask(Request::SyncRoster(SyncRoster { dry_run: true, ..request.clone() })).unwrap();
    let request = Request::SyncRoster(SyncRoster { shown: Some(preview.members.fingerprint), ..request });
    let cut = admin.ask_watching::<DevicesAdded>(request, |done, _| {
        if let Some(leader) = leader.take_if(|_| done > 0) {
            desk.cluster().kill(&leader.name).unwrap();
            // With no other change in between, the client's own repeat would finish it.
            desk.json("mission set spare --talk all --timeout 5m");
        }
    });
    let error = cut.unwrap_err();
    assert!(error.exit_code() == 3 && error.message.contains("may be done in part"), "{error:?}");

    desk.write("roster.csv", file(1));
    let insist = |option: &str| {
        desk.json(&format!("device sync roster.csv --move-by-name --max-ended 100000 --timeout 5m {option}"))
    };
    assert_eq!(insist("--yes")["state"], "committed");
    assert_eq!(insist("--dry-run")["unchanged"], 480);
    assert_eq!((desk.collect("d464"), desk.collect("d472")), (vec!["together".into()], vec![]));
    desk.json("mission join m1 d472 --timeout 5m");
    assert_eq!(desk.collect("d472"), ["parted"]);
}

#[test]
fn the_preview_of_a_replacement_is_refused_when_the_replacement_would_be() {
    let desk = ridge();
    desk.json("mission join harbour hq");
    desk.json("operator add rita --role admin --mission ridge --out rita.toml");
    desk.json("operator add vic --role viewer --out vic.toml");
    desk.json("revoke --device ana --yes");
    desk.json("suspend --device ben --yes");
    for option in ["--dry-run", "--yes"] {
        desk.run(&format!("--admin rita.toml device replace hq {option}")).exits(1).says("limited");
        desk.run(&format!("--admin vic.toml device replace hq {option}")).exits(1).says("role");
        for name in ["ana", "ben"] {
            desk.run(&format!("device replace {name} --broken {option}")).exits(1).says("cut off already");
            let ran = desk.run(&format!("device replace {name} {option}")).exits(0);
            assert!(!format!("{ran:?}").contains("--broken"), "{ran:?}");
        }
    }
}

#[test]
fn a_leaving_counts_each_edge_and_membership_once_after_replacements() {
    let desk = ridge();
    desk.json("device replace ana --yes");
    desk.json("device replace hq --broken --yes");
    desk.run("mission leave ridge ana --yes")
        .exits(0)
        .says("ends 2 edges")
        .says("(hold 2 edges, end 1 membership)");
}

#[test]
fn a_grants_file_that_is_cut_short_is_refused() {
    let desk = Desk::with_devices(&["a", "b", "c", "d", "e"]);
    desk.write("grants.csv", "from,to,valid_for\na,b,30d\n");
    desk.run("grant sync grants.csv --yes").exits(1).says("19 of the 20 open edges");
    assert_eq!(desk.json("grant sync grants.csv --yes --max-ended 19")["withdrawn"], 19);
}

#[test]
fn a_mission_that_is_extended_after_its_end_delivers_its_last_report() {
    let desk = ridge();
    desk.send("ana", "hq", "last");
    let end = desk.cluster().admin().status().unwrap().time.late.0 / 1_000 + 8;
    let set = format!("mission set ridge --until {}", jiff::Timestamp::from_second(end as i64).unwrap());
    let preview = desk.run(&format!("{set} --dry-run")).exits(0);
    desk.json(&set);
    desk.await_time(Time(end * 1_000));
    eventually("the edges have ended", || desk.list("grant list --state ended").len() == 6);
    desk.json("revocation status 1 --wait");
    assert_eq!(desk.collect("hq"), [""; 0]);
    desk.json("mission set ridge --open-ended");
    assert_eq!(desk.collect("hq"), ["last"]);
    preview.says("it ends 6 edges");
}

#[test]
fn an_operator_releases_a_leavers_last_report_but_not_the_orders_to_her() {
    let desk = ridge();
    desk.send("ana", "hq", "farewell");
    desk.send("hq", "ana", "secret");
    let sent = desk.await_relay_dates();
    let left = sync(&desk, &without(RIDGE, "ana"), &[]);
    assert_eq!([desk.collect("hq"), desk.collect("ana")], [[""; 0]; 2]);

    let before = jiff::Timestamp::from_millisecond(sent.0 as i64).unwrap();
    desk.run(&format!("quarantine release --device hq --before {before} --yes")).exits(1);
    desk.json(&format!("quarantine release --device ana --before {before} --yes"));
    let held = desk.json("quarantine list --device ana");
    assert_eq!((&held["bundles"], &held["revocation"]), (&json!(1), &left["number"]));
    assert_eq!(desk.collect("hq"), ["farewell"]);
    assert_eq!(desk.collect("ana"), [""; 0]);
}

#[test]
fn no_import_undoes_a_leaving() {
    let desk = ridge();
    desk.write("grants.csv", "from,to,valid_for\nhq,ana,30d\nben,ana,30d\nben,cem,30d\n");
    desk.write("devices.csv", RIDGE);
    desk.json("grant import grants.csv");
    desk.json("operator add ivy --role issuer --out ivy.toml");
    desk.send("ben", "ana", "secret");
    sync(&desk, &without(RIDGE, "ana"), &[]);

    let imported = desk.json("--admin ivy.toml grant import grants.csv");
    assert_eq!((&imported["skipped_count"], &imported["renewed"]), (&json!(2), &json!(1)));
    desk.run("--admin ivy.toml device import devices.csv");
    desk.run("--admin ivy.toml grant add ben ana").exits(1).says("no longer on the roster");
    desk.json("--admin ivy.toml grant renew --expiring 90d --for 60d");
    desk.json("grant sync grants.csv --yes --regrant");
    assert_eq!(desk.collect("ana"), [""; 0]);
    assert!(desk.list("grant list --to ana --state active").is_empty());
    let why = desk.run("why ben ana").says("the roster no longer lists");
    assert!(!why.stdout.contains("grant add"), "{why:?}");

    mend(&desk, RIDGE);
    assert_eq!(desk.collect("ana"), ["secret"]);
}

#[test]
fn returning_lifts_no_suspension_and_no_revocation() {
    let desk = ridge();
    desk.json("--home hq send --to ana ben -- climb");
    desk.json("mission leave ridge ana ben --yes");
    desk.json("suspend --edge hq:ana --yes");
    desk.json("revoke --edge hq:ben --yes");
    desk.json("mission join ridge ana ben");
    assert_eq!([desk.collect("ana"), desk.collect("ben")], [[""; 0]; 2]);

    // Nor does a resumption lift a leaving.
    desk.json("mission leave ridge ana --yes");
    desk.run("resume --edge hq:ana --yes").exits(0).says("Still closed");
    assert_eq!(desk.collect("ana"), [""; 0]);
    desk.json("mission join ridge ana");
    assert_eq!(desk.collect("ana"), ["climb"]);
}

#[test]
fn a_joiner_gets_orders_on_an_edge_that_a_grants_file_once_had_and_no_mail_after_she_leaves() {
    let desk = ridge();
    desk.join("dee", &desk.json("device add dee --mission harbour"));
    desk.json("grant add hq dee --for 30d");
    desk.write("grants.csv", "from,to,valid_for\ndee,hq,30d\n");
    assert_eq!(desk.json("grant sync grants.csv --yes")["withdrawn"], 1);

    assert_eq!(desk.json("mission join ridge dee")["reopened"], 1);
    desk.run("--home hq --timeout 2 send --mission ridge climb");
    assert_eq!(desk.collect("dee"), ["climb"]);
    desk.send("hq", "dee", "descend");
    assert_eq!(desk.json("mission leave ridge dee --yes")["ended"], 1);
    assert_eq!(desk.collect("dee"), [""; 0]);
}

#[test]
fn undoing_a_keys_rule_shows_every_edge_that_it_stops() {
    let desk = ridge();
    desk.json("operator add laptop --role admin --out laptop.toml");
    desk.json("--admin laptop.toml mission set ridge --talk all");
    // The six edges of the lead rest on the key's rule too.
    let preview = desk.json("suspend --issued-by laptop --dry-run");
    assert_eq!([&preview["edges"], &preview["held"]], [0, 12]);
    desk.run("suspend --issued-by laptop --yes").exits(0).says("hold 12 edges");
}

#[test]
fn a_lead_that_a_suspended_key_has_planted_gets_no_later_report() {
    let desk = ridge();
    desk.join("spy", &desk.json("device add spy --mission harbour"));
    desk.json("operator add laptop --role admin --out laptop.toml");
    desk.json("--admin laptop.toml mission join ridge spy --lead");
    desk.json("suspend --issued-by laptop --yes");

    desk.join("new", &desk.json("device add new --mission ridge"));
    desk.json("--home new send --mission ridge report");
    assert_eq!(desk.collect("spy"), [""; 0]);
    assert_eq!(desk.collect("hq"), ["report"]);

    // The key is found, and what it did was right.
    desk.json("resume --issued-by laptop --yes");
    desk.json("--home new send --mission ridge second");
    assert_eq!(desk.collect("spy"), ["second"]);
}

#[test]
fn a_leaving_has_a_report_of_what_was_collected_before_it_though_it_ends_no_edge() {
    let desk = ridge();
    desk.json("grant add hq ana --for 90d");
    desk.send("hq", "ana", "read");
    assert_eq!(desk.collect("ana"), ["read"]);
    desk.send("hq", "ana", "unread");
    let left = desk.json("mission leave ridge ana --yes");
    let report = desk.json(&format!("revocation report {}", left["number"]));
    let accounts = report["devices"].as_array().unwrap_or_else(|| panic!("{report}"));
    let ana = accounts.iter().find(|it| text(&it["name"]) == "ana").unwrap();
    assert_eq!(ana["total"], json!({"acknowledged": 1, "maybe_handed": 0, "never_handed": 1, "unknown": 0}));
    assert_eq!(ana["vouched"], true);
}

#[test]
fn an_export_is_read_by_the_mapping_that_was_drafted_for_it_until_it_says_something_new() {
    let desk = ridge();
    desk.send("hq", "ana", "secret");
    let export = |ana: &str| {
        format!("Name,Team,Job Title,Lage\nhq,ridge,,A\nana,ridge,Cook,{ana}\nben,ridge,,A\ncem,ridge,,A\n")
    };
    desk.write("export.csv", export("A"));
    desk.run("device sync export.csv --yes").exits(2).says("postern device mapping FILE");
    let draft = desk.run("device mapping export.csv --column status=Lage --active A").exits(0).stdout;
    desk.write("export.toml", &draft);
    let nightly = "device sync export.csv --mapping export.toml --yes";
    assert_eq!(desk.json(nightly)["unchanged"], 4);

    desk.write("export.csv", export("T"));
    let line = r#"word."Lage"."T" = "left""#;
    desk.run(nightly).exits(2).says(line);
    desk.write("export.toml", draft + line);
    assert_eq!(desk.json(nightly)["leavers"], 1);
    assert_eq!(desk.collect("ana"), [""; 0]);
}

#[test]
fn a_grant_whose_row_has_ended_by_the_mapping_is_withdrawn() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.send("a", "b", "secret");
    desk.write("grants.csv", "from,to,valid_for,Genehmigt\na,b,30d,nein\nb,a,30d,ja\n");
    let draft =
        desk.run("grant mapping grants.csv --column status=Genehmigt --active ja --left nein").exits(0);
    desk.write("grants.toml", draft.stdout);
    assert_eq!(desk.json("grant sync grants.csv --mapping grants.toml --yes")["withdrawn"], 1);
    assert_eq!(desk.collect("b"), [""; 0]);
}

#[test]
fn a_nightly_sync_spares_the_desk_leads_new_missions_and_ends_with_a_leavers_phone_revoked() {
    let desk = Desk::with_devices(&[]);
    desk.join("hq", &desk.json("device add hq --mission base --server"));
    desk.json("device add radio --mission base");
    desk.write("map.toml", "rename-by-id = true\n");
    let job = "device sync roster.csv --mapping map.toml --default-lead hq --app https://app.example/ --yes";
    let head = "name,mission,employee id,email\n";
    desk.write("roster.csv", format!("{head}ana,ridge,E1,ana@example.org\nben,ridge,E2,=ben@example.org\n"));
    desk.run(job).exits(0).says("spared as servers: hq").says("postern device mark-server radio");
    assert!(desk.json("status")["problems"].to_string().contains("never_listed"));
    desk.run("device mark-server radio").exits(0).says("joins");
    let invites = desk.read("roster.invites.csv");
    let rows = Vec::from_iter(invites.lines().map(|line| line.split(',').collect::<Vec<_>>()));
    assert_eq!(rows[0][3..], ["id", "email", "link"]);
    assert_eq!(rows[1][3..], ["E1", "ana@example.org", &format!("https://app.example/#{}", rows[1][1])]);
    assert_eq!(rows[2][4], "'=ben@example.org");
    [("ana", 1), ("ben", 2)]
        .into_iter()
        .for_each(|(home, at)| desk.join(home, &json!({"invite": rows[at][1]})));

    desk.write("roster.csv", format!("{head}Eva Berg,harbour,E1,eva@example.org\n"));
    desk.run(job).exits(1).says("--new-mission harbour");
    let founded = desk.json(&format!("{job} --new-mission harbour"))["housekeeping"]["founded"].clone();
    assert_eq!(founded, json!(["harbour"]));
    desk.send("ana", "hq", "sos");
    assert_eq!(desk.collect("hq"), ["sos"]);
    desk.json("device rename ana Eva");
    assert_eq!(desk.json("device show Eva")["device"]["name"], "ana");

    let revoking = "device sync roster.csv --revoke-after 1s";
    eventually("his time is up", || desk.json(&format!("{revoking} --dry-run"))["revoked"] == 1);
    desk.run(revoking).exits(2).says("REVOKED for good: ben");
    assert_eq!(desk.json(&format!("{revoking} --yes"))["state"], "committed");
    desk.run("--home ben recv").exits(1).says("revoked");
}
