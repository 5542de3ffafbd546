//! What every release could store: bundles in each state, restrictions, keys and a backup.

use postern_cluster::Role;
use postern_faults::Faults;

use super::site::{Release, Site};
use super::{mail, pattern, told};
use crate::support::{Desk, column, eventually, payload};

const PHONES: [&str; 12] = [
    "hq",
    "queued",
    "expired",
    "thief",
    "offline",
    "uploader",
    "restored",
    "suspended",
    "paused",
    "cut",
    "outdated",
    "stolen",
];

/// With files that fit into a sample.
pub(super) fn leave_some_of_each(site: &Site) {
    leave_some_of_each_with(site, 20_000, 40_000);
}

pub(super) fn leave_some_of_each_and_go_on_to_0_2_0(site: &Site) {
    leave_some_of_each(site);
    site.install_live(Release::Second);
    // So these phones take both steps, and the others one.
    for home in ["hq", "queued", "offline"] {
        site.desk.list(&format!("--home {home} outbox"));
    }
}

/// Leaves something of each kind on the relays, the authority and the phones.
fn leave_some_of_each_with(site: &Site, photo_bytes: usize, video_bytes: usize) {
    let desk = &site.desk;
    desk.enrol_together(&PHONES);
    desk.write("photo", pattern(photo_bytes));
    desk.write("video", pattern(video_bytes));
    desk.send("hq", "queued", "first");
    desk.json("--home hq send --to queued expired stolen outdated -- everyone");
    desk.json("--home hq send --to queued --file photo");
    desk.json("--home hq send --to expired --valid-for 5s stale");
    desk.send("hq", "expired", "fresh");

    desk.send("restored", "hq", "1");
    desk.send("hq", "restored", "collected");
    desk.copy("restored", "restored-copy");
    assert_eq!(desk.collect("restored"), ["collected"]);
    desk.send("restored", "hq", "2");
    desk.send("restored-copy", "hq", "3");
    desk.send("hq", "restored", "waiting");

    desk.json("authority rotate-key --root-key net/root.key");
    desk.json("operator add watcher --role viewer --out watcher.toml");
    desk.json("authority backup backup");
    desk.write("invite", desk.json("device add latecomer --mission red")["invite"].as_str().unwrap());

    for to in ["thief", "suspended", "paused", "cut"] {
        desk.send("hq", to, "secret");
    }
    desk.send("thief", "hq", "doubtful");
    desk.json("revoke --device thief --yes");
    desk.json("suspend --device suspended --yes");
    desk.json("suspend --edge hq:paused --yes");
    desk.json("revoke --edge hq:cut --yes");

    // One relay alone takes an upload, or part of a long one, and none takes the other bundle.
    let (cluster, relays) = (desk.cluster(), site.nodes(Role::Relay));
    relays[1..].iter().for_each(|relay| cluster.pause(&relay.name).unwrap());
    desk.run("--home uploader send --to hq --file video --timeout 3s").exits(3);
    relays.iter().for_each(|relay| cluster.kill(&relay.name).unwrap());
    desk.run("--home offline send --to hq --timeout 1s unsent").exits(3);
    desk.run("--home outdated send --to hq --timeout 1s unsent").exits(3);
    cluster.start_all().unwrap();
    site.await_health();
    site.note_records();
}

fn assert_restrictions_hold(desk: &Desk) {
    assert!(!desk.run("--json --home thief recv").exits(1).says("revoked").stdout.contains("payload"));
    for home in ["suspended", "paused", "cut"] {
        let ran = desk.run(&format!("--json --home {home} recv --timeout 3s"));
        assert!(ran.objects().iter().all(|event| payload(event).is_none()), "{home}: {ran:?}");
    }
    assert_eq!(column(&desk.list("quarantine list"), "from"), ["thief"]);
}

fn nothing_is_lost_and_nothing_reopens(site: &Site) {
    let desk = &site.desk;
    let length_of = |file| format!("{} B", desk.path(file).metadata().unwrap().len());
    assert_restrictions_hold(desk);
    site.assert_keeps(&site.noted("records"));
    desk.run("--admin watcher.toml status").exits(0);
    desk.run(&format!("--home latecomer join {}", desk.read("invite"))).exits(0);
    desk.json("revoke --device stolen --yes");
    assert!(!desk.run("--json --home stolen recv").exits(1).stdout.contains("payload"));

    desk.send("hq", "queued", "new");
    assert_eq!(mail(desk, "queued", "hq"), ["first", "everyone", &length_of("photo"), "new"]);
    assert_eq!(mail(desk, "expired", "hq"), ["everyone", "1 expired", "fresh"]);
    assert_eq!(desk.collect("restored-copy"), ["waiting"]);
    for home in ["offline", "uploader"] {
        desk.run(&format!("--home {home} recv")).exits(0);
    }
    let events = desk.list("--home hq recv");
    assert_eq!(told(&events, "offline"), ["unsent"]);
    assert_eq!(told(&events, "uploader"), [length_of("video")]);
    assert_eq!(told(&events, "thief").iter().filter(|line| *line == "doubtful").count(), 0);
    let branches: Vec<_> = told(&events, "restored").into_iter().filter(|line| line.len() == 1).collect();
    assert_eq!(branches, ["1", "2", "3"]);

    // The release's backup is older than every restriction.
    site.restore("backup");
    site.await_health();
    assert_restrictions_hold(desk);
    assert_eq!(desk.json("device show latecomer")["device"]["mission"], "red");

    desk.json("resume --device suspended --edge hq:paused --yes");
    desk.json("quarantine release --device thief --before now --yes");
    for home in ["suspended", "paused"] {
        eventually("the queue is released", || desk.collect(home) == ["secret"]);
    }
    eventually("the quarantine is released", || desk.collect("hq") == ["doubtful"]);
}

fn the_last_release_leaves_everything(upgrade: fn(&Site)) {
    let site = Site::found(&[]);
    leave_some_of_each_with(&site, 300_000, 15 << 20);
    upgrade(&site);
    nothing_is_lost_and_nothing_reopens(&site);
}

#[test]
#[ignore = "needs the last release"]
fn a_live_network_keeps_everything() {
    the_last_release_leaves_everything(Site::upgrade_live);
}

#[test]
#[ignore = "needs the last release"]
fn stopped_folders_of_the_last_release_open_whole() {
    the_last_release_leaves_everything(Site::upgrade_stopped);
}

#[test]
fn stopped_folders_of_0_1_0_open_whole() {
    nothing_is_lost_and_nothing_reopens(&Site::upgraded("mail-0.1.0"));
}

#[test]
fn stopped_folders_of_0_1_0_that_0_2_0_took_over_open_whole() {
    nothing_is_lost_and_nothing_reopens(&Site::upgraded("mail-0.1.0-then-0.2.0"));
}

#[test]
fn stopped_folders_of_0_2_0_open_whole() {
    nothing_is_lost_and_nothing_reopens(&Site::upgraded("mail-0.2.0"));
}

#[test]
fn stopped_folders_of_0_3_0_open_whole() {
    nothing_is_lost_and_nothing_reopens(&Site::upgraded("mail-0.3.0"));
}

#[test]
fn stopped_folders_of_0_4_0_open_whole() {
    nothing_is_lost_and_nothing_reopens(&Site::upgraded("mail-0.4.0"));
}

#[test]
fn stopped_folders_of_0_5_0_open_whole() {
    nothing_is_lost_and_nothing_reopens(&Site::upgraded("mail-0.5.0"));
}

#[test]
fn stopped_folders_of_0_6_0_open_whole() {
    nothing_is_lost_and_nothing_reopens(&Site::upgraded("mail-0.6.0"));
}
