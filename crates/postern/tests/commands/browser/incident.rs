//! Finding devices, cutting them off, and what follows.

use postern_faults::Faults;
use serde_json::json;

use super::driver::{Browser, ESCAPE};
use crate::support::{Desk, Ran, Running, column, eventually};

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn an_operator_finds_a_device_and_watches_its_revocation_commit() {
    const MARKUP: &str = "<img src=x onerror=alert(1)>";
    let desk = Desk::with_devices(&["a", "b"]);
    Ran::of(desk.command("device add --mission <b>red</b>").arg(MARKUP)).exits(0);
    desk.send("a", "b", "order");
    let mut console = Running::start(desk.command("console --json"));
    let (browser, link) = (Browser::start(), console.next_object());

    browser.visit(&link["url"]);
    browser.sees(".zone tr.good td:first-child", &["relay-north-0", "relay-south-0", "relay-west-0"]);
    browser.sees(".plot:nth-child(3) strong", &["3"]);

    browser.click("nav a[href='#devices']");
    browser.type_in("input[type=search]", "onerror");
    browser.sees("tbody td:nth-child(-n+2)", &[MARKUP, "<b>red</b>"]);
    browser.click("tbody a");
    browser.sees("h1 bdi", &[MARKUP]);
    browser.sees("main img, main b", &[]);

    browser.click("nav a[href='#revocations']");
    browser.click("button.revoke");
    browser.type_in("[name=names]", "b");
    browser.type_in("[name=reason]", "stolen");
    browser.click("button.proceed");
    browser.sees(".outcome strong", &["Selected 1 device and 0 edges."]);
    assert!(desk.list("revocation list").is_empty());

    desk.cluster().pause("relay-west-0").unwrap();
    browser.click("button.proceed.revoke");
    browser.sees(".relays .good bdi", &["relay-north-0", "relay-south-0"]);
    browser.sees(".relays .warn bdi", &["relay-west-0"]);
    browser.sees("h1 .badge", &["pending"]);
    desk.cluster().resume("relay-west-0").unwrap();
    browser.sees("h1 .badge", &["committed"]);
    browser.sees(".report td:first-child", &["b"]);
    assert_eq!(desk.json("revocation status 1")["reason"], "stolen");

    browser.click("#operator button");
    browser.sees("h1", &["Not logged in"]);
    browser.visit(&link["url"]);
    browser.sees(".why", &["this link has been used, or has expired"]);
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn no_page_calls_a_device_revoked_before_the_commit() {
    let desk = Desk::with_devices(&["a", "b"]);
    let (browser, _console) = Browser::at(&desk);
    let silent = ["relay-south-0", "relay-west-0"];
    silent.iter().for_each(|relay| desk.cluster().pause(relay).unwrap());
    desk.run("revoke --device b --yes --timeout 1s").exits(3);
    browser.go("#missions/red");
    browser.shows("main .pending", "Number 1 is NOT committed yet");
    browser.shows(".tiles", "1 not cut off yet");
    browser.go("#devices/b");
    browser.sees("h1 .badge", &["revocation pending"]);
    browser.shows("main .pending", "Number 1 is NOT committed yet");

    silent.iter().for_each(|relay| desk.cluster().resume(relay).unwrap());
    browser.sees("h1 .badge", &["revoked"]);
    browser.sees("main .pending", &[]);
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn a_mission_that_grows_after_its_preview_is_shown_again() {
    let desk = Desk::with_devices(&["a", "b"]);
    let (browser, _console) = Browser::at(&desk);
    browser.click("nav a[href='#revocations']");
    browser.click("button.revoke");
    browser.type_in("[name=missions]", "red");
    browser.click("button.proceed");
    browser.sees(".outcome strong", &["Selected 2 devices and 0 edges."]);

    desk.enrol("c");
    browser.click("button.proceed.revoke");
    browser.sees(".outcome strong", &["Selected 3 devices and 0 edges."]);
    assert!(desk.list("revocation list").is_empty());
    browser.click("button.proceed.revoke");
    browser.sees("h1 .badge", &["committed"]);
    assert_eq!(desk.list("device list --state revoked").len(), 3);
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn a_pasted_list_is_read_like_a_file_and_its_people_can_be_found_again() {
    let desk = Desk::with_devices(&[]);
    desk.write(
        "roster.csv",
        "device,mission\nAmal,flood-3\nJosé,flood-3\nMüller,ridge\nunit:7,ridge\nkim,ridge\n",
    );
    desk.run("device import roster.csv --invites invites.csv").exits(0);
    let (browser, _console) = Browser::at(&desk);
    for (words, name) in [("amal flood-3", "Amal"), ("jose", "José"), ("MULLER", "Müller")] {
        browser.go("missions");
        let rows = ["flood-3", "by grants only", "–", "2", "0", "ridge", "by grants only", "–", "3", "0"];
        browser.sees("tbody td:nth-child(-n+5)", &rows);
        browser.go("devices");
        browser.type_in("[placeholder^='Search names']", words);
        browser.sees("tbody td:first-child", &[name]);
    }

    browser.go("revocations");
    browser.click("button.revoke");
    browser.paste("[name=names]", "Device\n\"Amal\"\n\u{a0}José\u{a0}\nunit:7\nMuler\n");
    browser.click("button.proceed");
    browser.shows(".outcome .error", "Muler");
    browser.click("[name=skip]");
    browser.click("button.proceed");
    browser.sees(".outcome .chip", &["Amal", "José", "unit:7"]);
    browser.click("button.proceed.revoke");
    browser.sees("h1 .badge", &["committed"]);
    browser.shows(".names", "Amal, José, unit:7 in flood-3, ridge");

    desk.run("suspend --device kim --yes").exits(0);
    for (page, words) in [("audit", "jose"), ("revocations", "flood-3 admin"), ("audit", "revoke flood")] {
        browser.go(page);
        browser.shows("h1", &page[1..]);
        browser.type_in("input[type=search]", words);
        browser.sees("tbody a[href^='#revocations/']", &["1"]);
        browser.shows("tbody", "José");
    }
    assert_eq!(column(&desk.list("audit ridge admin suspend"), "subject"), ["kim"]);
    desk.run("device add lee --mission ridge").exits(0);
    assert_eq!(column(&desk.list("audit ridge add"), "subject"), ["lee"]);
    assert_eq!(
        column(&desk.list("audit flood import"), "subject"),
        ["5 devices: Amal, José, Müller, unit:7, kim (in flood-3, ridge)"]
    );
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn a_revocation_that_is_sent_cannot_be_cancelled_and_says_so() {
    let desk = Desk::with_devices(&["a"]);
    let (browser, _console) = Browser::at(&desk);
    browser.go("devices/a");
    browser.click("button.revoke");
    browser.click("button.proceed");
    browser.sees(".outcome .chip", &["a"]);
    let nodes = ["authority-north", "authority-south", "authority-west"];
    nodes.iter().for_each(|node| desk.cluster().pause(node).unwrap());
    browser.click("button.proceed.revoke");
    browser.shows(".outcome", "too late to cancel");
    browser.click("button.cancel");
    browser.press(&ESCAPE.repeat(3));
    assert_ne!(browser.visible("dialog"), "");
    browser.shows(".outcome", "may or may not have been done");
    browser.sees("button.cancel", &["Close"]);

    nodes.iter().for_each(|node| desk.cluster().resume(node).unwrap());
    desk.run("status").exits(0);
    browser.click("button.proceed.revoke");
    browser.sees("h1 .badge", &["committed"]);
    // If a relay has kept the first try, its hold has a number too.
    let logged = desk.list("revocation list");
    let deeds = logged.iter().map(|it| it["summary"].as_str().unwrap());
    assert_eq!(Vec::from_iter(deeds.filter(|it| !it.starts_with("suspend"))), ["revoke 1 device"]);
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn the_report_pages_and_exports_and_the_quarantine_is_released_or_discarded() {
    const FORMULA: &str = "=1+1";
    let desk = Desk::with_devices(&["hq", "lost", FORMULA]);
    let spares: String = (0..120).map(|index| format!("spare{index:03},spares\n")).collect();
    desk.write("roster.csv", format!("device,mission\n{spares}"));
    desk.run("device import roster.csv --invites invites.csv").exits(0);
    desk.send("hq", FORMULA, "order");
    desk.collect(FORMULA);
    desk.send(FORMULA, "hq", "forged");
    desk.send("lost", "hq", "genuine");
    desk.run(&format!("revoke --device lost {FORMULA} --mission spares --yes")).exits(0);

    let (browser, _console) = Browser::at(&desk);
    browser
        .devtools("Browser.setDownloadBehavior", json!({"behavior": "allow", "downloadPath": desk.path("")}));
    browser.go("revocations/1");
    browser.sees(".exposed td:nth-child(-n+3)", &[FORMULA, "hq", "Collected"]);
    for position in ["51–100 of 122", "101–122 of 122"] {
        browser.click(".report .pager button:last-child");
        browser.sees(".report .pager span", &[position]);
    }
    let export = |part: &str, kind: &str| {
        browser.click(&format!("button[name={part}]"));
        let name = format!("revocation-1-{part}.{kind}");
        eventually("it is saved", || std::fs::metadata(desk.path(&name)).is_ok_and(|file| file.len() > 0));
        desk.read(&name)
    };
    let devices = export("devices", "csv");
    assert_eq!(devices.lines().count(), 123);
    assert!(devices.contains("\n\"'=1+1\",1,0,0,0,"), "{devices}");
    assert!(export("bundles", "csv").contains("\n\"'=1+1\",\"hq\",\"collected\","));
    export("signed", "json");
    desk.run("revocation verify revocation-1-signed.json").exits(0);

    browser.sees(".held td:nth-child(3)", &["1", "1"]);
    assert_eq!(column(&desk.list("quarantine list --revocation 1"), "from"), ["lost", FORMULA]);
    desk.run("quarantine list --revocation 2").exits(2).says("there is no revocation 2");
    browser.go("quarantine/%3D1%2B1");
    browser.sees("tbody td:first-child", &[FORMULA]);
    browser.click("button[name=discard]");
    browser.click("button.proceed");
    browser.click("button.proceed.discard");
    browser.shows("h1", "discard 1 quarantined edgecommitted");
    browser.go("quarantine");
    browser.sees("tbody td:first-child", &["lost"]);
    browser.click("button.release");
    let revoked_at = desk.json("revocation status 1")["issued_at"].as_u64().unwrap();
    // What came in the last second or so before that time may stay behind.
    let before = (revoked_at + 2_000).next_multiple_of(1_000);
    eventually("that second has come", || desk.json("status")["time"]["early"].as_u64() > Some(before));
    browser.run("document.querySelector('[name=before]').valueAsNumber = +arguments[0]", &before.to_string());
    browser.click("button.proceed");
    browser.click("button.proceed.release");
    browser.shows(".outcome", "in its owner's hands until the end?");
    browser.click("button.proceed.release");
    browser.shows("h1", "release 1 quarantined edgecommitted");
    assert_eq!(desk.collect("hq"), ["genuine"]);
}
