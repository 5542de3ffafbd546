//! What release 0.3.0 did to edges, and noted less of than later ones.

use super::site::Site;

/// A broken phone with mail on its way, a lost one on a suspended edge, and a lead who has left.
pub(super) fn replace_phones_and_leave(site: &Site) {
    let desk = &site.desk;
    ["hq", "ana", "ben", "cy"].iter().for_each(|name| desk.enrol(name));
    desk.json("mission set red --talk all");
    for name in ["lead", "scout"] {
        desk.join(name, &desk.json(&format!("device add {name} --mission blue")));
    }
    desk.json("mission join blue lead --lead");
    desk.json("mission set blue --talk leads");
    desk.list("--home hq contacts");

    ["0", "1", "2", "3", "4"].iter().for_each(|report| desk.send("ana", "ben", report));
    desk.send("lead", "scout", "last");
    desk.await_relay_dates();
    desk.join("ana2", &desk.json("device replace ana --broken --yes"));
    desk.json("suspend --edge hq:cy --yes");
    desk.join("cy2", &desk.json("device replace cy --yes"));
    desk.json("mission leave blue lead --yes");
}

#[test]
fn a_broken_phones_mail_comes_before_its_successors() {
    let site = Site::upgraded("edges-0.3.0");
    site.desk.send("ana2", "ben", "5");
    assert_eq!(site.desk.collect("ben"), ["0", "1", "2", "3", "4", "5"]);
}

#[test]
fn a_phone_that_was_replaced_on_a_suspended_edge_misses_no_order() {
    let site = Site::upgraded("edges-0.3.0");
    let desk = &site.desk;
    desk.collect("hq");
    desk.run("--home hq send --mission red --timeout 3s order");
    assert_eq!(desk.collect("cy2"), [""; 0]);
    desk.json("resume --edge hq:cy --yes");
    desk.run("--home hq outbox --sync").exits(0);
    assert_eq!(desk.collect("cy2"), ["order"]);
}

#[test]
fn a_lead_who_has_left_has_her_last_reports_released() {
    let site = Site::upgraded("edges-0.3.0");
    let desk = &site.desk;
    assert_eq!(desk.collect("scout"), [""; 0]);
    desk.json("quarantine release --device lead --before now --yes");
    assert_eq!(desk.collect("scout"), ["last"]);
}

/// Kim's key renews Ana's edge, and grants Ben's again for longer.
pub(super) fn extend_with_a_lost_key(site: &Site) {
    let desk = &site.desk;
    ["hq", "ana", "ben"].iter().for_each(|name| desk.enrol(name));
    desk.json("operator add kim --role issuer --out kim.toml");
    desk.json("grant add hq ana --for 1d");
    desk.json("grant add hq ben --for 30d");
    desk.json("--home hq send --to ana ben -- order");
    site.note("lost-at", &desk.await_relay_dates().0);
    desk.await_relay_dates();
    assert_eq!(desk.json("--admin kim.toml grant renew --expiring")["renewed"], 1);
    desk.json("--admin kim.toml grant add hq ben --for 90d");
}

#[test]
fn an_edge_that_a_lost_key_has_extended_keeps_its_mail() {
    let site = Site::upgraded("extensions-0.3.0");
    let desk = &site.desk;
    let lost = jiff::Timestamp::from_millisecond(site.noted("lost-at")).unwrap();
    desk.json("operator revoke kim --yes");
    desk.json(&format!("revoke --issued-by kim --since {lost} --yes"));
    desk.run(&format!("resume --issued-by kim --since {lost} --yes"));
    for name in ["ana", "ben"] {
        assert_eq!(desk.collect(name), [""; 0]);
        desk.json(&format!("grant add hq {name} --for 30d --regrant"));
        assert_eq!(desk.collect(name), ["order"]);
    }
}
