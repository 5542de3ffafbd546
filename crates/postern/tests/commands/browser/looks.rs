//! Nothing is cut off or too faint, and nothing stale stays on the screen.

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use super::driver::Browser;
use crate::support::{Desk, eventually};

/// Lists the texts whose contrast is below the 4.5:1 of WCAG 2, level AA.
pub(crate) const FAINT: &str = "const paint = new OffscreenCanvas(1, 1).getContext('2d');
    const light = (colours) => {
        for (const colour of colours) { paint.fillStyle = colour; paint.fillRect(0, 0, 1, 1); }
        const linear = [...paint.getImageData(0, 0, 1, 1).data].map((part) => ((part / 255 + 0.055) / 1.055) ** 2.4);
        return 0.2126 * linear[0] + 0.7152 * linear[1] + 0.0722 * linear[2] + 0.05;
    };
    const behind = (node) => (node ? [...behind(node.parentElement), getComputedStyle(node).backgroundColor] : []);
    return [...document.querySelectorAll('body *')].filter((node) => {
        if (node.firstChild?.nodeType !== Node.TEXT_NODE || !node.checkVisibility()) return false;
        const ratio = light(behind(node)) / light([getComputedStyle(node).color]);
        return Math.max(ratio, 1 / ratio) < 4.5;
    }).map((node) => node.textContent)";
const CUT_OFF: &str = "return [...document.querySelectorAll('html, .card')]
    .filter((node) => node.scrollWidth > node.clientWidth).map((node) => node.textContent)";

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn every_page_is_whole_and_legible_at_common_widths() {
    let desk = Desk::with_devices(&["dispatch", "paramedic"]);
    desk.send("dispatch", "paramedic", "order");
    desk.collect("paramedic");
    desk.send("paramedic", "dispatch", "forged");
    desk.run("revoke --device paramedic --reason stolen --yes").exits(0);
    desk.run("relay add relay-in-the-cellar-of-the-town-hall --zone north --address 127.0.0.1:1").exits(0);
    desk.cluster().kill("relay-west-0").unwrap();
    let (browser, _console) = Browser::at(&desk);
    for (page, words) in [
        ("overview", "zone west is down"),
        ("devices", "paramedic"),
        ("missions", "Not joined"),
        ("revocations/1", "Handed over"),
        ("quarantine", "Release"),
        ("audit", "grant import"),
    ] {
        browser.go(page);
        browser.shows("main", words);
        for (width, scheme) in [(800, "light"), (1_024, "dark"), (1_280, "light")] {
            let screen = json!({"width": width, "height": 800, "deviceScaleFactor": 1, "mobile": false});
            browser.devtools("Emulation.setDeviceMetricsOverride", screen);
            let features = json!({"features": [{"name": "prefers-color-scheme", "value": scheme}]});
            browser.devtools("Emulation.setEmulatedMedia", features);
            let flaws = [CUT_OFF, FAINT].map(|script| browser.run(script, ""));
            assert_eq!(json!(flaws), json!([[], []]), "{page} at {width}, {scheme}");
        }
    }
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn the_plots_stop_where_the_relays_did_and_no_leader_promises_nothing() {
    let desk = Desk::with_devices(&["a", "b"]);
    let (browser, _console) = Browser::at(&desk);
    let right_end = || {
        let script = "const { x, width } = document.querySelector('.plot .line').getBBox(); return x + width";
        browser.run(script, "").as_f64().unwrap()
    };
    browser.sees(".plot:nth-child(3) strong", &["0"]);
    eventually("the line is drawn", || right_end() > 280.0);
    ["north", "south", "west"]
        .iter()
        .for_each(|zone| desk.cluster().kill(&format!("relay-{zone}-0")).unwrap());
    eventually("the line has fallen behind", || right_end() < 280.0);

    ["south", "west"].iter().for_each(|zone| desk.cluster().kill(&format!("authority-{zone}")).unwrap());
    browser.shows("#doubt", "Whether messages are accepted is not known");
    desk.run("--timeout 1s status").exits(3).says("Whether messages are accepted is not known");
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn the_focus_outlasts_a_change_of_leader() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.send("a", "b", "order");
    let (browser, _console) = Browser::at(&desk);
    browser.shows(".card", "Largest queues");
    browser.run("document.querySelector(arguments[0]).focus()", "a[href='#devices/b']");
    let relays = ["relay-north-0", "relay-south-0", "relay-west-0"];
    relays.iter().for_each(|relay| desk.cluster().kill(relay).unwrap());
    desk.cluster().kill(&desk.cluster().leader().unwrap().name).unwrap();
    browser.sees("a[href='#devices/b']", &[]);
    relays.iter().for_each(|relay| desk.cluster().start(relay).unwrap());
    browser.sees(":focus", &["b"]);
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn a_failure_that_is_over_leaves_no_banner_and_logging_out_needs_no_console() {
    let desk = Desk::with_devices(&["a"]);
    let (browser, console) = Browser::at(&desk);
    let set_offline = |offline: bool| {
        let conditions =
            json!({"offline": offline, "latency": 0, "downloadThroughput": -1, "uploadThroughput": -1});
        browser.devtools("Network.enable", json!({}));
        browser.devtools("Network.emulateNetworkConditions", conditions);
    };
    browser.go("devices");
    browser.sees("tbody td:first-child", &["a"]);
    set_offline(true);
    browser.type_in("input[type=search]", "a");
    browser.shows("#doubt", "not answering");
    set_offline(false);
    eventually("the warning has gone", || browser.visible(".trouble, .outdated").is_empty());

    kill_process(Pid::from_child(&console.child), Signal::STOP).unwrap();
    browser.click("#operator button");
    browser.sees("h1", &["Not logged in"]);
    kill_process(Pid::from_child(&console.child), Signal::CONT).unwrap();
    eventually("no warning is left", || browser.visible(".trouble").is_empty());
    assert_eq!(browser.run("return localStorage.length", ""), 0);
}
