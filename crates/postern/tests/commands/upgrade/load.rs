//! A release's own fleet keeps sending while its network is upgraded.

use std::process::Stdio;

use postern_history::{Options, check_folder};

use super::site::{Release, Site};
use crate::support::{Ran, eventually};

fn a_history_keeps_every_promise(release: Release, upgrade: fn(&Site)) {
    let site = Site::found(release, &[]);
    let desk = &site.desk;
    let length = if release == Release::First { "80s" } else { "1m" };
    let fleet = |line: &str| desk.command_of(&release.program("postern-fleet"), line);
    Ran::of(&mut fleet(&format!("generate chaos work --scale 0.02 --length {length}"))).exits(0);
    let mut run = fleet("run work --out out --admin net/admin.toml --threads 2");
    let run = run.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let is_busy = || desk.run("--json status").stdout.contains("\"bundles\":1");
    eventually("bundles are queued", is_busy);
    upgrade(&site);

    let output = run.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stderr, output.stdout].concat()));
    site.save_faults(&desk.path("out/history/upgrade.jsonl"));
    let options = Options { has_released_senders: release < Release::Third, ..Options::default() };
    let report = check_folder(&desk.path("out/history"), &options).unwrap();
    assert!(report.passed() && report.accepted > 1_000, "{report}");
}

#[test]
#[ignore = "needs the releases"]
fn a_history_keeps_every_promise_from_0_2_0() {
    a_history_keeps_every_promise(Release::Second, Site::upgrade_live);
}

#[test]
#[ignore = "needs the releases"]
fn a_history_keeps_every_promise_from_0_1_0_by_way_of_0_2_0() {
    a_history_keeps_every_promise(Release::First, Site::upgrade_live);
}

#[test]
#[ignore = "needs the releases"]
fn a_history_keeps_every_promise_if_whole_zones_take_turns() {
    a_history_keeps_every_promise(Release::Second, Site::upgrade_by_zone);
}

#[test]
#[ignore = "needs the releases"]
fn a_history_keeps_every_promise_from_0_3_0() {
    a_history_keeps_every_promise(Release::Third, Site::upgrade_live);
}
