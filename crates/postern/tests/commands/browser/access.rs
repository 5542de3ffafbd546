//! A narrow screen, a keyboard alone, a viewer's role and a mistyped address.

use serde_json::json;

use super::driver::{Browser, ENTER, ESCAPE, TAB};
use crate::support::{Desk, Running, eventually};

/// Lists the words that reach past the screen's edge, or that are broken although they would fit a line.
const MISFITS: &str = "const [misfits, range] = [[], new Range()];
    const texts = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
    while (texts.nextNode()) for (const word of texts.currentNode.data.matchAll(/\\w+/g)) {
        range.setStart(texts.currentNode, word.index);
        range.setEnd(texts.currentNode, word.index + word[0].length);
        const boxes = [...range.getClientRects()];
        const isBroken = boxes.some((box) => box.top > boxes[0].bottom - 2) && word[0].length <= 32;
        if (isBroken || boxes.some((box) => box.right > 390)) misfits.push(word[0]);
    }
    return misfits";

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn every_page_fits_a_narrow_screen() {
    let long = "x".repeat(100);
    let desk = Desk::with_devices(&["dispatch", "paramedic", &long]);
    desk.send("dispatch", "paramedic", "order");
    desk.collect("paramedic");
    desk.send("paramedic", &long, "forged");
    desk.run("revoke --device paramedic --reason stolen --yes").exits(0);
    desk.cluster().kill("relay-west-0").unwrap();
    let (browser, _console) = Browser::at(&desk);
    let screen = json!({"width": 390, "height": 844, "deviceScaleFactor": 1, "mobile": false});
    browser.devtools("Emulation.setDeviceMetricsOverride", screen);
    for (page, words) in [
        ("overview", "zone west is down"),
        ("devices", "paramedic"),
        (&format!("devices/{long}"), "4 grants"),
        ("missions", "Not joined"),
        ("missions/red", "paramedic"),
        ("quarantine", "Release"),
        ("revocations/1", "Handed over"),
        ("audit", "grant import"),
        ("revocations", "revoke 1 device"),
    ] {
        browser.go(page);
        browser.shows("main", words);
        assert_eq!(browser.run(MISFITS, ""), json!([]), "{page}");
    }
    browser.click("button.revoke");
    browser.type_in("[name=missions]", "red");
    browser.click("button.proceed");
    browser.shows(".outcome", &long);
    assert_eq!(browser.run(MISFITS, ""), json!([]));
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn a_keyboard_is_enough_and_a_refresh_keeps_focus_and_scrolling() {
    let desk = Desk::with_devices(&["a", "b"]);
    let rows: String = (0..45).map(|index| format!("unit{index},blue\n")).collect();
    desk.write("roster.csv", format!("device,mission\n{rows}"));
    desk.run("device import roster.csv --invites invites.csv").exits(0);
    let (browser, _console) = Browser::at(&desk);
    let focused = || browser.run("return document.activeElement.textContent", "");
    let tab_to = |label: &str| {
        let is_there = || focused() == label;
        eventually(&format!("Tab reaches {label}"), || is_there() || (browser.press(TAB), is_there()).1);
    };
    tab_to("Devices");
    browser.press(ENTER);
    tab_to("unit40");
    let scrolled = browser.run("return scrollY", "");
    assert!(scrolled.as_f64() > Some(0.0));
    desk.run("suspend --device unit40 --yes").exits(0);
    desk.run("device add c --mission red").exits(0);
    browser.sees("tbody .badge.warn", &["suspended"]);
    browser.shows(".pager", "of 48");
    assert_eq!((focused(), browser.run("return scrollY", "")), (json!("unit40"), scrolled));

    browser.press(ENTER);
    tab_to("Revoke…");
    browser.press(ENTER);
    browser.shows("dialog", "cannot be undone");
    browser.press(ESCAPE);
    browser.sees("dialog", &[]);
    browser.press(&format!("{ENTER}stolen{ENTER}"));
    browser.sees(".outcome .chip", &["unit40"]);
    browser.press(ENTER);
    browser.sees("h1 .badge", &["committed"]);
    assert_eq!(desk.json("revocation status 2")["reason"], "stolen");
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn a_viewer_is_offered_no_button_that_would_fail_and_a_bad_address_is_explained() {
    let desk = Desk::with_devices(&["a"]);
    desk.run("operator add kim --role viewer --out kim.toml").exits(0);
    let mut console = Running::start(desk.command("--admin kim.toml console --json"));
    let browser = Browser::start();
    browser.visit(&console.next_object()["url"]);
    browser.shows("#operator", "viewer");
    for (page, title) in [("devices/a", "a"), ("missions/red", "Mission red"), ("revocations", "Revocations")]
    {
        browser.go(page);
        browser.shows("h1", title);
        browser.shows(".bar", "Your role cannot");
        assert_eq!(browser.visible(".bar button"), "");
    }
    for (page, words) in
        [("devices/%", "\"%\""), ("revocations/x", "no revocation x"), ("revocations/9", "no revocation 9")]
    {
        browser.go(page);
        browser.shows("main .trouble", words);
    }
}
