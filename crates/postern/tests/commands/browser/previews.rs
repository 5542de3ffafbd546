//! A button acts on what its row shows, and counts it first.

use serde_json::json;

use super::driver::Browser;
use crate::support::{Desk, Running, eventually};

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn a_row_of_the_quarantine_is_discarded_or_released_alone() {
    let desk = Desk::with_devices(&["hq", "base", "ana"]);
    (0..5).for_each(|_| desk.send("ana", "hq", "first"));
    desk.join("second", &desk.json("device replace ana --yes"));
    (0..2).for_each(|_| desk.send("second", "hq", "second"));
    (0..3).for_each(|_| desk.send("second", "base", "third"));
    let before = desk.await_relay_dates().0.next_multiple_of(1_000);
    desk.run("revoke --device ana --yes").exits(0);
    desk.await_time(postern_wire::Time(before));

    let (browser, _console) = Browser::at(&desk);
    let press = |button: &str, bundles: &str| {
        browser.go("quarantine");
        browser.shows("tbody td:nth-child(3)", bundles);
        let row = browser.texts("tbody td:nth-child(3)").iter().position(|it| it == bundles).unwrap();
        browser.click(&format!("tbody tr:nth-child({}) button{button}", row + 1));
    };
    press("[name=discard]", "2");
    browser.click("button.proceed");
    browser.shows(".outcome", "2 bundles");
    browser.click("button.proceed.discard");
    browser.shows("h1", "discard 1 quarantined edgecommitted");
    let left: Vec<_> = desk.list("quarantine list").iter().map(|edge| edge["bundles"].clone()).collect();
    assert_eq!(json!(left), json!([5, 3]));
    desk.run("quarantine discard --device ana --dry-run").exits(0).says("8 bundles");
    desk.run("quarantine discard --device ana --revocation 2 --dry-run").exits(0).says("3 bundles");

    // By its name and this time, the command would mean the second phone.
    press(".release", "5");
    browser.run("document.querySelector('[name=before]').valueAsNumber = +arguments[0]", &before.to_string());
    browser.click("button.proceed");
    browser.shows(".outcome", "frees at most 5 bundles");
    browser.click("button.proceed.release");
    browser.click("button.proceed.release");
    browser.shows("h1", "release 1 quarantined edgecommitted");
    assert_eq!((desk.collect("hq"), desk.collect("base").len()), (vec!["first".to_owned(); 5], 0));
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn a_mission_shows_its_rule_and_its_revocation_shows_the_other_missions_that_it_hits() {
    let desk = Desk::with_devices(&["hq", "ana"]);
    desk.send("hq", "ana", "order");
    desk.run("mission set red --talk leads --until 2099-03-04T05:06:07Z").exits(0);
    for mission in ["red", "dam", "harbour", "pass", "ridge"] {
        desk.run(&format!("mission join {mission} hq --lead")).exits(0);
    }
    desk.run("revoke --mission red --dry-run").exits(0).says("4 other missions").says("harbour (led by hq)");

    let (browser, _console) = Browser::at(&desk);
    browser.go("missions/rde");
    browser.shows("main .trouble", "no mission named \"rde\"");
    assert_eq!(browser.visible("main button"), "");
    browser.go("missions/RED");
    browser.shows("h1", "Mission red");
    browser.shows(".tiles", "leads and members");
    browser.shows(".tiles", "2099-03-04 05:06:07");
    browser.click("button.revoke");
    browser.click("button.proceed");
    browser.shows(".outcome", "harbour (led by hq)");
    browser.shows(".outcome", "1 bundle");

    desk.run("mission join quay ana").exits(0);
    browser.click("button.proceed.revoke");
    browser.shows(".outcome", "5 other missions");
    assert!(desk.list("revocation list").is_empty());
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn a_leavers_mail_is_shown_as_kept_and_a_resumption_does_not_promise_it() {
    let (desk, left) = crate::reports::after_a_leaving();
    desk.json("suspend --edge hq:ana --yes");
    let (browser, _console) = Browser::at(&desk);
    browser.go(&format!("revocations/{left}"));
    browser.shows("div.error", "2 bundles not handed over by then stayed on the relays");
    browser.go("quarantine");
    browser.shows("tbody", "ana (has left)");
    browser.go("revocations");
    browser.click("button.resume");
    browser.run("document.querySelector('[name=names]').value = arguments[0]", "hq:ana");
    browser.click("button.proceed");
    browser.shows(".outcome", "Still closed afterwards");
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn a_release_that_would_deliver_nothing_says_so() {
    let desk = Desk::with_devices(&["hq", "ana"]);
    desk.send("ana", "hq", "report");
    let before = desk.await_relay_dates().0.next_multiple_of(1_000);
    desk.json("suspend --edge ana:hq --yes");
    desk.json("revoke --device ana --yes");
    desk.await_time(postern_wire::Time(before));
    let (browser, _console) = Browser::at(&desk);
    browser.go("quarantine");
    browser.click("tbody button.release");
    browser.run("document.querySelector('[name=before]').valueAsNumber = +arguments[0]", &before.to_string());
    browser.click("button.proceed");
    browser.shows(".outcome", "ana:hq (suspended)");
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn what_is_suspended_with_a_key_is_shown_so_and_a_resumption_does_not_promise_its_mail() {
    let desk = Desk::with_devices(&["hq", "ana"]);
    desk.run("operator add kim --role admin --out kim.toml").exits(0);
    desk.json("--admin kim.toml mission set red --talk all");
    desk.json("--admin kim.toml mission join blue ana");
    desk.json("suspend --issued-by kim --yes");
    let (browser, _console) = Browser::at(&desk);
    for (page, words) in [
        ("missions", "everyone (rule suspended)"),
        ("devices/ana", "blue (membership suspended)"),
        ("missions/red", "everyone (rule suspended)"),
    ] {
        browser.go(page);
        browser.shows("main", words);
    }
    browser.click("button.resume");
    browser.click("button.proceed");
    browser.shows(".outcome", "hq (the rule in red is suspended");
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn a_release_counts_what_its_time_frees_and_asks_again_if_that_is_after_the_revocation() {
    let desk = Desk::with_devices(&["hq", "ana"]);
    (0..3).for_each(|_| desk.send("ana", "hq", "genuine"));
    let next_second = || {
        let time = desk.await_relay_dates().0.next_multiple_of(1_000);
        desk.await_time(postern_wire::Time(time));
        time
    };
    let lost = next_second();
    (0..2).for_each(|_| desk.send("ana", "hq", "forged"));
    desk.json("revoke --device ana --yes");
    let too_late = next_second();

    let (browser, _console) = Browser::at(&desk);
    let preview = |before: u64, words: &str| {
        browser.go("overview");
        browser.sees("dialog", &[]);
        browser.go("quarantine");
        browser.click("tbody button.release");
        browser.run(
            "document.querySelector('[name=before]').valueAsNumber = +arguments[0]",
            &before.to_string(),
        );
        browser.click("button.proceed");
        browser.shows(".outcome", words);
    };
    preview(too_late, "frees at most 5 bundles");
    browser.click("button.proceed.release");
    browser.shows(".outcome", "all that the thief sent");
    assert_eq!(desk.list("revocation list").len(), 1);

    preview(1_577_836_800_000, "frees at most 0 bundles");
    browser.click("button.proceed.release");
    browser.shows("h1", "release 1 quarantined edgecommitted");
    eventually("nothing stands in a discard's way", || {
        desk.run("quarantine discard --device ana --dry-run").stdout.contains("5 bundles")
    });

    preview(lost, "frees at most 3 bundles");
    browser.click("button.proceed.release");
    browser.shows("h1", "Number 3: release 1 quarantined edgecommitted");
    browser.go("quarantine");
    browser.click("button[name=discard]");
    browser.click("button.proceed");
    browser.shows(".outcome", "tick “Also what is released");
    assert_eq!(desk.collect("hq"), ["genuine"; 3]);
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn a_page_keeps_its_search_leads_to_earlier_phones_and_leaves_no_dialog_behind() {
    let desk = Desk::with_devices(&["hq", "ana"]);
    desk.json("device replace ana --yes");
    desk.json("suspend --device ana --yes");
    let (browser, _console) = Browser::at(&desk);
    browser.go("devices");
    browser.type_in("[type=search]", "ana");
    browser.sees("tbody td:first-child", &["ana"]);
    browser.click("tbody a");
    browser.shows(".tiles", "Suspension2");
    browser.shows(".tiles", "Earlier phones1");
    browser.click("button.revoke");
    browser.post("/back", json!({}));
    browser.sees("dialog", &[]);
    browser.sees("tbody td:first-child", &["ana"]);
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn names_that_are_pasted_on_one_line_are_found() {
    let desk = Desk::with_devices(&["ana", "ben"]);
    let (browser, _console) = Browser::at(&desk);
    browser.go("revocations");
    browser.click("button.revoke");
    browser.paste("[name=names]", "ana, ben");
    browser.click("button.proceed");
    let outcome = || browser.visible(".outcome .chip, .outcome .error");
    eventually("the preview has come", || !outcome().is_empty());
    assert_eq!(outcome(), "ana|ben");
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn a_namesakes_quarantine_opens_from_the_list() {
    let desk = Desk::with_devices(&["hq", "ana"]);
    desk.send("ana", "hq", "report");
    desk.write("roster.csv", "device,mission,id\nana,red,E1\nana,red,E2\n");
    desk.run("device identify ana E1").exits(0);
    desk.run("device import roster.csv --invites invites.csv").exits(0);
    let id = desk.list("device list").into_iter().find(|it| it["name"] == "ana").unwrap()["id"].clone();
    desk.run(&format!("revoke --device {} --yes", id.as_str().unwrap())).exits(0);
    let (browser, _console) = Browser::at(&desk);
    browser.go("quarantine");
    browser.shows("tbody", "ana");
    browser.click("tbody td:first-child a");
    browser.shows("h1", "Quarantine of ana");
    browser.click("button.discard-all");
    browser.click("button.proceed");
    browser.shows(".outcome", "1 bundle");
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn a_refused_replacement_is_audited_as_one() {
    let desk = Desk::with_devices(&["ana"]);
    desk.json("operator add kim --role viewer --out kim.toml");
    let mut console = Running::start(desk.command("console --json --admin kim.toml"));
    let browser = Browser::start();
    browser.visit(&console.next_object()["url"]);
    browser.shows("#operator", "Log out");
    browser.go("devices/ana");
    browser.shows("h1", "ana");
    // As if her role had changed since the page was drawn.
    browser.run("document.querySelector('button.replace').click()", "");
    browser.click("button.proceed");
    let refusals = || Vec::from_iter(desk.list("audit").into_iter().filter(|it| it["action"] == "refused"));
    eventually("the refusal is logged", || !refusals().is_empty());
    assert!(refusals()[0].to_string().contains("device replace"), "{:?}", refusals());
}
