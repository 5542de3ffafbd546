//! Measures the logic alone, with no disk and no sockets. It asserts no speed:
//! `cargo test --release -p postern-authority scale -- --ignored --nocapture --test-threads 1`

use std::collections::BTreeSet;
use std::time::Instant;

use postern_admin::*;
use postern_authority::Snapshot;
use postern_wire::pb;

use crate::requests::{ask, device, device_rows, enrolment, grant_rows};
use crate::rig::{Effort, Rig, seconds};

fn measure<T>(rig: &mut Rig, what: &str, work: impl FnOnce(&mut Rig) -> T) -> T {
    rig.effort = Effort::default();
    rig.applied.clear();
    rig.wires.bytes_sent = 0;
    let result = work(rig);
    let (Effort { total, longest_turn }, sent) = (rig.effort, rig.wires.bytes_sent / 1_000);
    println!("{what:<34} {total:>9.1?} in all, longest turn {longest_turn:.1?}, {sent} KB sent");
    result
}

/// On each ended edge 55 bundles wait, and 3 that were collected are named.
fn testify(rig: &mut Rig, at: usize) {
    let relay = &mut rig.relays[at];
    let (partitions, revoked) = (relay.partitions(), relay.revocation(1).measures.remove(0).subjects);
    let revoked: BTreeSet<_> = revoked.chunks(16).collect();
    let grants = relay.grants.values().map(|(_, grant)| grant);
    let ended = grants
        .filter(|it| partitions.contains(&it.recipient_partition) && revoked.contains(&it.recipient[..]));
    let mailbox = |grant: &pb::Grant| {
        let (id, time) = (grant.grant.clone(), grant.not_before);
        let named = |seq| pb::NamedBundle {
            run: 7,
            seq,
            id: id.clone(),
            received_at: time,
            handed_at: time,
            acknowledged: true,
            is_later: false,
        };
        let edge = pb::EdgeEvidence {
            grant: grant.grant.clone(),
            settled: Some(pb::Settled { collected: 100, ..Default::default() }),
            acknowledged: vec![pb::Stretch { run: 7, from: 1, to: 100, ..Default::default() }],
            highest: 100,
            later: 55,
            later_after: time,
            named: (98..=100).map(named).collect(),
            ..Default::default()
        };
        pb::MailboxEvidence { device: grant.recipient.clone(), clearances: Vec::new(), edges: vec![edge] }
    };
    let mailboxes = ended.map(mailbox).collect();
    let seats = vec![pb::Seats { partitions, whole: true, ..Default::default() }];
    let evidence = Some(pb::Evidence { seats, mailboxes, prompt: true, booted_by: 0, counts_files: true });
    relay.ask_feed(pb::feed_request::Kind::Testimony(pb::Testimony {
        revocation: 1,
        evidence,
        ..Default::default()
    }));
}

/// `POSTERN_SCALE=10` makes it ten times the size.
#[test]
#[ignore = "a measurement"]
fn a_fleet_of_40_000_devices() {
    let scale: usize = std::env::var("POSTERN_SCALE").map_or(1, |scale| scale.parse().unwrap());
    let (devices, grants) = (40_000 * scale, 500_000 * scale);
    let mut rig = Rig::without_relays(1024);
    rig.add_relays(20);
    rig.await_ready();
    let names: Vec<_> = (0..devices).map(|at| format!("device-{at}")).collect();
    let mut roster = device_rows("", &names);
    roster.rows.iter_mut().enumerate().for_each(|(at, row)| row.mission = format!("mission-{}", at / 32));
    let invites = measure(&mut rig, "import devices", |rig| {
        ask!(rig, Request::AddDevices(roster) => DevicesAdded).invites
    });
    let peer = |at: usize| at % devices / 32 * 32 + (at + 1 + at / devices) % 32;
    let edges: Vec<_> = (0..grants).map(|at| (&names[at % devices], &names[peer(at)])).collect();
    let added = measure(
        &mut rig,
        "import and feed grants",
        |rig| ask!(rig, Request::AddGrants(grant_rows(&edges)) => GrantsAdded),
    );
    assert_eq!(added.granted, grants);

    let key = rig.new_key();
    for invite in &invites[..40_000] {
        let enrol = pb::Enrol { request: 1, enrolment: Some(enrolment(&invite.invite, key)) };
        rig.relays[0].ask_feed(pb::feed_request::Kind::Enrol(enrol));
    }
    measure(&mut rig, "40,000 enrolments", |rig| {
        while rig.relays[0].enrolled.len() < 40_000 {
            rig.step();
        }
    });
    assert!(rig.relays[0].enrolled.iter().all(|enrolled| enrolled.card.is_some()));

    let revoke = rig
        .restriction(Action::Revoke, names.iter().step_by(13).take(3_000).map(|name| device(name)).collect());
    measure(&mut rig, "revoke 3,000, to committed", |rig| {
        rig.ask(Request::Restrict(revoke)).unwrap();
        rig.await_commit(1);
    });
    (0..rig.relays.len()).for_each(|relay| testify(&mut rig, relay));
    measure(&mut rig, "log the testimony", |rig| rig.run(seconds(2)));
    let exposure = ask!(rig, Request::Exposure { number: 1, paging: Paging::default() } => Exposure);
    println!("{:?}", exposure.total);
    let search = DeviceQuery { search: Some("no such".into()), ..Default::default() };
    let lapsed = GrantQuery { state: Some(GrantState::Lapsed), ..Default::default() };
    for (what, request) in [
        ("report", Request::RevocationReport { number: 1 }),
        ("a page of its devices", Request::Exposure { number: 1, paging: Paging::default() }),
        ("search devices", Request::ListDevices(search)),
        ("search grants", Request::ListGrants(lapsed)),
        (
            "list quarantine",
            Request::ListQuarantine { device: None, revocation: None, paging: Paging::default() },
        ),
        ("status", Request::Status),
    ] {
        measure(&mut rig, what, |rig| rig.ask(request).unwrap());
    }

    let started = Instant::now();
    drop(rig.authority.snapshot());
    let (taken, backup) = (started.elapsed(), rig.backup());
    let written = started.elapsed();
    let _restored = Snapshot::read(&backup[..]).unwrap();
    println!(
        "snapshot of {} MB: taken in {taken:.1?}, written in {written:.1?}, read in {:.1?}",
        backup.len() >> 20,
        started.elapsed() - written
    );
}

/// The longest turn is how long a checkpoint or a revocation may have to wait.
#[test]
#[ignore = "a measurement"]
fn rosters_of_40_000_devices() {
    let mut rig = Rig::without_relays(1024);
    rig.add_relays(1);
    rig.await_ready();
    let sync = |rig: &mut Rig, what: &str, mission_of: &dyn Fn(usize) -> usize| {
        let row = |at| {
            let device =
                device_rows(&format!("mission-{}", mission_of(at) % 3_000), &[format!("device-{at}")]);
            RosterRow { device: device.rows[0].clone(), leads: None }
        };
        let rows = (0..40_000).map(row).collect();
        let sync =
            Request::SyncRoster(SyncRoster { rows, ended_max: Some(usize::MAX), ..Default::default() });
        rig.run(seconds(5));
        let synced = measure(rig, what, |rig| ask!(rig, sync => DevicesAdded));
        println!("  {:?}", synced.members.edges);
    };
    sync(&mut rig, "first roster", &|at| at);
    let missions = (0..3_000).map(|at| format!("mission-{at}")).collect();
    let rules = Request::SetMissions(SetMissions { missions, talk: Some(Talk::All), ..Default::default() });
    measure(&mut rig, "rules", |rig| rig.ask(rules.clone()).unwrap());
    measure(&mut rig, "the same rules again", |rig| rig.ask(rules).unwrap());
    sync(&mut rig, "nobody moves", &|at| at);
    sync(&mut rig, "1% move", &|at| at + usize::from(at % 101 == 0));
    sync(&mut rig, "all move, and part", &|at| at + at / 3_000);
}

/// With no rules, so it shows what grows with the devices alone.
#[test]
#[ignore = "a measurement"]
fn rosters_of_400_000_devices() {
    let mut rig = Rig::without_relays(1024);
    rig.add_relays(1);
    rig.await_ready();
    for (what, shift) in [("first roster", 0), ("all move", 1)] {
        let row = |at: usize| {
            let device = device_rows(&format!("mission-{}", (at + shift) % 3_000), &[format!("device-{at}")]);
            RosterRow { device: device.rows[0].clone(), leads: None }
        };
        let sync =
            SyncRoster { rows: (0..400_000).map(row).collect(), ended_max: Some(0), ..Default::default() };
        // The rig's feeds take a hop for each frame, so the answer may be that it is pending.
        let answer = measure(&mut rig, what, |rig| rig.ask(Request::SyncRoster(sync)));
        println!("  {:?}", answer.map(drop).map_err(|error| error.message));
    }
}

#[test]
#[ignore = "a measurement"]
fn a_thousand_relays() {
    let mut rig = Rig::without_relays(4096);
    rig.add_relays(334);
    rig.await_ready();
    rig.add_devices("m", &["a"]);
    measure(&mut rig, "10 s of 1,002 relays", |rig| rig.run(seconds(10)));
    measure(&mut rig, "revoke, to committed", |rig| {
        let number = rig.revoke(device("a"));
        rig.await_commit(number);
    });
    measure(&mut rig, "status", |rig| assert!(rig.status().ready));
    let epoch = rig.relays[0].epoch();
    measure(&mut rig, "drain, to the next placement", |rig| {
        rig.drain("r3");
        while rig.relays[0].epoch() == epoch {
            rig.step();
        }
    });
    measure(&mut rig, "2 s of a new leader", |rig| {
        rig.take_over(Some(&rig.backup()));
        rig.run(seconds(2));
    });
}

/// The opening issues every live grant anew, in one turn.
#[test]
#[ignore = "a measurement"]
fn a_restore_with_500_000_grants() {
    let mut rig = Rig::without_relays(1024);
    rig.add_relays(3);
    rig.await_ready();
    let names: Vec<_> = (0..40_000).map(|at| format!("device-{at}")).collect();
    ask!(rig, Request::AddDevices(device_rows("red", &names)) => DevicesAdded);
    let peer = |at: usize| at % 40_000 / 32 * 32 + (at + 1 + at / 40_000) % 32;
    let edges: Vec<_> = (0..500_000).map(|at| (&names[at % 40_000], &names[peer(at)])).collect();
    ask!(rig, Request::AddGrants(grant_rows(&edges)) => GrantsAdded);
    let backup = rig.backup();
    rig.run(seconds(1));
    rig.take_over(Some(&backup));
    let restored_at = rig.now;
    measure(&mut rig, "take back, and open", |rig| {
        while rig.relays[0].leased_at <= Some(restored_at) {
            assert!(rig.now < restored_at + seconds(600), "it never opens");
            rig.step();
        }
    });
    let opened_at = rig.now;
    measure(&mut rig, "feed the new editions", |rig| {
        while rig.relays.iter().any(|it| it.grants.values().any(|(_, it)| it.restored_at == 0)) {
            assert!(rig.now < opened_at + seconds(600), "the feeds never end");
            rig.run(seconds(1));
        }
    });
    println!("simulated: open after {:?}, fed {:?} later", opened_at - restored_at, rig.now - opened_at);
}
