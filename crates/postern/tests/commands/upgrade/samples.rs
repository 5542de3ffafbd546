//! Whole stopped networks with their phones, as earlier releases left them. `tools/write-samples` writes them.
//!
//! Addresses and times in them are signed. So each has a loopback address of its own, at which tests take turns, and
//! opens under a wall clock that is set back. To its programs the machine has been rebooted.

use std::fs::File;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Command;

use postern_cluster::Role;
use postern_skew::WallClock;
use postern_wire::Time;

use super::site::{Release, Site};
use super::{mail, missions, phones, restores, restrictions};
use crate::support::{Desk, Ran};

/// For how long a sample has been stopped when it opens.
const STOPPED_MS: i64 = 10_000;

/// Its name, the release of its nodes, and what is done with the new network.
type Recipe = (&'static str, Release, fn(&Site));

/// A sample's place here gives its address, so a new one goes last.
const RECIPES: [Recipe; 25] = [
    ("mail-0.1.0", Release::First, mail::leave_some_of_each),
    ("mail-0.1.0-then-0.2.0", Release::First, mail::leave_some_of_each_and_go_on_to_0_2_0),
    ("mail-0.2.0", Release::Second, mail::leave_some_of_each),
    ("mail-0.3.0", Release::Third, mail::leave_some_of_each),
    ("missions-0.2.0", Release::Second, missions::run_missions),
    ("missions-restored-0.2.0", Release::Second, missions::run_missions_and_restore),
    ("twins-0.1.0", Release::First, missions::name_twins),
    ("untagged-0.2.0", Release::Fourth, missions::give_untagged_orders_to_leavers),
    ("outbox-0.1.0", Release::First, phones::queue_small_photos),
    ("outbox-0.2.0", Release::Second, phones::queue_small_photos),
    ("offline-order-0.2.0", Release::Second, phones::queue_an_order),
    ("encrypted-0.2.0", Release::Second, phones::use_an_encrypted_store),
    ("unconfirmed-0.3.0", Release::Fourth, phones::leave_a_report_unconfirmed),
    ("later-order-0.3.0", Release::Fourth, phones::read_the_later_of_two_orders),
    ("backup-0.1.0", Release::First, restores::go_on_after_a_backup),
    ("commit-0.2.0", Release::Second, restores::revoke_after_a_backup),
    ("lost-releaser-0.1.0", Release::First, restores::lose_a_releaser),
    ("edges-0.3.0", Release::Third, restrictions::replace_phones_and_leave),
    ("extensions-0.3.0", Release::Third, restrictions::extend_with_a_lost_key),
    ("mail-0.4.0", Release::Fourth, mail::leave_some_of_each),
    ("mail-0.5.0", Release::Fifth, mail::leave_some_of_each),
    ("mail-0.6.0", Release::Last, mail::leave_some_of_each),
    ("encrypted-0.4.0", Release::Fourth, phones::use_an_encrypted_store),
    ("encrypted-0.5.0", Release::Fifth, phones::use_an_encrypted_store),
    ("encrypted-0.6.0", Release::Last, phones::use_an_encrypted_store),
];

impl Site {
    /// That sample, with nothing running and the `installed` program.
    pub(super) fn unpack(name: &str, installed: Release) -> Self {
        let (mut desk, turn) = (Desk::bare(), take_turn(name));
        Ran::of(Command::new("tar").arg("-xJf").arg(archive(name)).current_dir(desk.path(""))).exits(0);
        let clock = WallClock::create(&desk.path("clock"), "all").unwrap();
        let stopped_at: i64 = desk.read("stopped-at").parse().unwrap();
        clock.set_shift_ms(stopped_at + STOPPED_MS - Time::wall_clock().0 as i64).unwrap();
        desk.set_clock(clock);
        Self::new(desk, installed, host(name), Some(turn))
    }

    /// That sample, running on the present release.
    pub(super) fn upgraded(name: &str) -> Self {
        let site = Self::unpack(name, Release::Present);
        site.upgrade_stopped();
        site
    }
}

fn archive(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/samples/{name}.tar.xz"))
}

fn host(name: &str) -> Ipv4Addr {
    Ipv4Addr::new(127, 77, RECIPES.iter().position(|recipe| recipe.0 == name).expect(name) as u8, 1)
}

fn take_turn(name: &str) -> File {
    let turn = File::create(std::env::temp_dir().join(format!("postern-sample-{name}.lock"))).unwrap();
    turn.lock().unwrap();
    turn
}

fn write((name, release, live): Recipe) {
    let site = Site::new(Desk::bare(), release, host(name), Some(take_turn(name)));
    site.desk.cluster().start_all().unwrap();
    live(&site);
    site.kill(Role::Relay);
    site.kill(Role::Authority);
    site.desk.write("stopped-at", Time::wall_clock().0.to_string());
    let mut tar = Command::new("tar");
    tar.arg("-cSJf").arg(archive(name)).args(["--no-wildcards-match-slash", "--exclude=./net/*/log", "."]);
    Ran::of(tar.current_dir(site.desk.path(""))).exits(0);
}

#[test]
#[ignore = "writes the samples that are missing"]
fn write_missing_samples() {
    RECIPES.into_iter().filter(|recipe| !archive(recipe.0).exists()).for_each(write);
}
