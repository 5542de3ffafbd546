//! Backups from an earlier release, restored after the upgrade.

use serde_json::Value;

use super::site::{Release, Site};
use crate::support::text;

pub(super) fn go_on_after_a_backup(site: &Site) {
    let desk = &site.desk;
    ["hq", "thief"].iter().for_each(|name| desk.enrol(name));
    site.note("leaked", &desk.json("device add ana --mission red"));
    desk.json("operator add kim --role admin --out kim.toml");
    desk.json("operator add lee --role issuer --out lee.toml");
    desk.json("authority backup backup");
    site.note("fresh", &desk.json("device invite ana"));
    desk.json("operator renew kim --role viewer");
    desk.await_relay_dates();
    desk.json("--admin lee.toml grant add hq thief --for 1d");
    site.note("issued-at", &desk.json("grant list")["issued_at"]);
    desk.send("hq", "thief", "orders");
}

#[test]
fn a_backup_of_0_1_0_revives_no_invite_and_no_role() {
    let site = Site::upgraded("backup-0.1.0");
    let desk = &site.desk;
    // It is answered once relays have saved all earlier cards.
    desk.json("device add ben --mission red");
    site.restore("backup");
    site.await_health();

    let join = |home: &str, invite| {
        desk.run(&format!("--home {home} join {}", text(&site.noted::<Value>(invite)["invite"])))
    };
    desk.run("--admin kim.toml authority backup kims").exits(1);
    join("finder", "leaked").exits(1);
    join("ana", "fresh").exits(0);
}

#[test]
fn a_grant_of_0_1_0_that_relays_give_back_is_not_dated_before_it_was_made() {
    let site = Site::unpack("backup-0.1.0", Release::Present);
    let desk = &site.desk;
    site.restore("backup");
    site.start_relays();
    let made_at: i64 = site.noted("issued-at");
    assert!(desk.json("grant list")["issued_at"].as_i64().unwrap() >= made_at);

    let since = jiff::Timestamp::from_millisecond(made_at).unwrap();
    desk.json("--admin lee.toml grant add thief hq");
    desk.json("operator revoke lee --yes");
    desk.json(&format!("revoke --issued-by lee --since {since} --yes"));
    assert_eq!(desk.collect("thief"), [""; 0]);
}

pub(super) fn revoke_after_a_backup(site: &Site) {
    let desk = &site.desk;
    desk.enrol("ana");
    desk.json("authority backup backup");
    desk.json("revoke --device ana --yes");
    site.note("committed-at", &committed_at(site));
}

fn committed_at(site: &Site) -> u64 {
    site.desk.json("revocation status 1 --wait")["committed_at"].as_u64().unwrap()
}

#[test]
fn a_commit_by_0_2_0_keeps_its_time() {
    let site = Site::upgraded("commit-0.2.0");
    site.desk.json("device add ben --mission red");
    site.restore("backup");
    assert_eq!(committed_at(&site), site.noted::<u64>("committed-at"));
}

/// The restored log has Lee's release, and not her key.
pub(super) fn lose_a_releaser(site: &Site) {
    let desk = &site.desk;
    desk.enrol_together(&["ana", "hq"]);
    desk.json("operator add kim --role issuer --out kim.toml");
    desk.join("rogue", &desk.json("--admin kim.toml device add rogue --mission red"));
    desk.send("ana", "hq", "report");
    desk.json("authority backup backup");
    desk.json("operator add lee --role admin --out lee.toml");
    desk.json("revoke --device ana --yes");
    desk.json("--admin lee.toml quarantine release --device ana --before now --yes");
    site.restore("backup");
    site.await_health();
}

#[test]
fn a_key_is_undone_though_a_restore_by_0_1_0_has_lost_a_releaser() {
    let site = Site::upgraded("lost-releaser-0.1.0");
    site.desk.json("operator revoke kim --yes");
    site.desk.json("revoke --issued-by kim --yes --timeout 20s");
    site.desk.run("--home rogue recv").exits(1).says("revoked");
}
