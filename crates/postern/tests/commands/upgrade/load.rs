//! The last release's fleet keeps sending while its network is upgraded.

use std::process::Stdio;

use postern_history::{Options, check_folder};

use super::site::{Release, Site};
use crate::support::{Ran, eventually};

fn a_history_keeps_every_promise(upgrade: fn(&Site)) {
    let site = Site::found(&[]);
    let desk = &site.desk;
    let fleet = |line: &str| desk.command_of(&Release::Last.program("postern-fleet"), line);
    Ran::of(&mut fleet("generate chaos work --scale 0.02 --length 1m")).exits(0);
    let mut run = fleet("run work --out out --admin net/admin.toml --threads 2");
    let run = run.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let is_busy = || desk.run("--json status").stdout.contains("\"bundles\":1");
    eventually("bundles are queued", is_busy);
    site.record_faults_in(&desk.path("out/history/upgrade.jsonl"));
    upgrade(&site);

    // It has judged the history by its own release's checker.
    let output = run.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stderr, output.stdout].concat()));
    let report = check_folder(&desk.path("out/history"), &Options::default()).unwrap();
    assert!(report.passed() && report.accepted > 1_000, "{report}");
}

#[test]
#[ignore = "needs the last release"]
fn a_history_keeps_every_promise_if_relays_go_first() {
    a_history_keeps_every_promise(Site::upgrade_live);
}

#[test]
#[ignore = "needs the last release"]
fn a_history_keeps_every_promise_if_whole_zones_take_turns() {
    a_history_keeps_every_promise(Site::upgrade_by_zone);
}
