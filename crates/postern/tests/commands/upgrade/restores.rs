//! Backups from an earlier release, restored after the upgrade.

use super::site::{Release, Site};
use crate::support::text;

#[test]
#[ignore = "needs the releases"]
fn a_backup_of_0_1_0_revives_no_invite_and_no_role() {
    let site = Site::found(Release::First, &[]);
    let desk = &site.desk;
    let leaked = desk.json("device add ana --mission red");
    desk.json("operator add kim --role admin --out kim.toml");
    desk.json("authority backup backup");
    let fresh = desk.json("device invite ana");
    desk.json("operator renew kim --role viewer");
    site.upgrade_stopped();
    // It is answered once relays have saved all earlier cards.
    desk.json("device add ben --mission red");
    site.restore("backup");
    site.await_health();

    desk.run("--admin kim.toml authority backup kims").exits(1);
    desk.run(&format!("--home thief join {}", text(&leaked["invite"]))).exits(1);
    desk.run(&format!("--home ana join {}", text(&fresh["invite"]))).exits(0);
}

#[test]
#[ignore = "needs the releases"]
fn a_commit_by_0_2_0_keeps_its_time() {
    let site = Site::found(Release::Second, &["ana"]);
    let desk = &site.desk;
    desk.json("authority backup backup");
    desk.json("revoke --device ana --yes");
    let committed_at = || desk.json("revocation status 1 --wait")["committed_at"].clone();
    let before = committed_at();
    site.upgrade_stopped();
    desk.json("device add ben --mission red");
    site.restore("backup");
    assert_eq!(committed_at(), before);
}

#[test]
#[ignore = "needs the releases"]
fn a_grant_of_0_1_0_that_relays_give_back_is_not_dated_before_it_was_made() {
    let site = Site::found(Release::First, &[]);
    let desk = &site.desk;
    ["ana", "ben"].iter().for_each(|name| desk.enrol(name));
    desk.json("authority backup backup");
    desk.json("grant add ana ben --for 1d");
    let issued_at = || desk.json("grant list")["issued_at"].as_u64().unwrap();
    let before = issued_at();
    site.install(Release::Present);
    site.restart_roughly(&site.nodes(postern_cluster::Role::Relay));
    site.restore("backup");
    site.await_health();
    assert!(issued_at() >= before);
}
