//! The overview while nodes fail, and while the console itself does.

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::driver::Browser;
use crate::support::{Desk, Running, eventually, text};

const QUEUED: &str = ".plot:nth-child(3) strong";

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn a_change_of_leader_is_no_outage_and_the_dead_node_stays_named() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.send("a", "b", "order");
    let (browser, _console) = Browser::at(&desk);
    browser.sees(".verdict.good h1", &["All is well."]);
    browser.sees(QUEUED, &["3"]);
    let record = "window.seen = new Set();
        new MutationObserver(() => seen.add(document.querySelector('main').textContent))
            .observe(document.body, { subtree: true, childList: true, characterData: true });
        return Date.now()";
    let since = browser.run(record, "");

    let leader = desk.cluster().leader().unwrap();
    desk.cluster().kill(&leader.name).unwrap();
    browser.shows(".verdict.warn li", &format!("the authority node in {}", leader.zone));
    browser.shows(
        ".verdict.warn",
        "Messages are delivered. It can take no further failure of an authority node",
    );
    browser.sees(".tile.warn strong", &["2 of 3"]);
    for page in browser.run("return [...seen]", "").as_array().unwrap().iter().map(text) {
        assert!(["write-off", "held up", "0 of "].iter().all(|alarm| !page.contains(alarm)), "{page}");
    }
    let plotted = "return import('./pulse.js').then(({ pulse }) =>
        pulse().samples.filter(({ at }) => at >= +arguments[0]).map(({ queued }) => queued))";
    let queued = browser.run(plotted, &since.to_string());
    assert!(queued.as_array().unwrap().iter().all(|copies| copies == 3), "{queued}");

    desk.cluster().kill(&desk.cluster().leader().unwrap().name).unwrap();
    browser.shows("#doubt", "No leader of the authority answers");
    browser.sees(".verdict h1", &["The state of the network is not known."]);
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn a_zone_that_is_down_is_named_and_its_figures_are_not_shown() {
    let desk = Desk::with_devices(&["a", "b"]);
    desk.send("a", "b", "order");
    let (browser, _console) = Browser::at(&desk);
    browser.sees(QUEUED, &["3"]);
    browser.shows(".card", "Largest queues");
    for node in ["relay-west-0", "authority-west"] {
        desk.cluster().kill(node).unwrap();
    }
    browser.shows(".verdict.warn li:first-child", "zone west is down");
    browser.shows(".verdict.warn", "Messages are accepted. Messages are delivered.");
    browser.sees(".zone td:nth-child(4)", &["1", "1", "?"]);
    browser.sees(QUEUED, &["2"]);
    browser.sees(".tile.warn strong", &["2 of 3", "2 of 3", "4,096 of 4,096"]);

    desk.cluster().kill("relay-south-0").unwrap();
    browser.shows(".verdict.bad", "No messages are accepted");
    browser.shows("#health", "held up");
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn a_console_that_hangs_or_starts_again_never_looks_live() {
    let desk = Desk::with_devices(&[]);
    let (browser, mut console) = (Browser::start(), Running::start(desk.command("console --json")));
    let link = console.next_object()["url"].take();
    browser.visit(&link);
    browser.sees(".verdict h1", &["All is well."]);
    browser.shows(".verdict", "postern device add");
    browser.go("audit");
    browser.visit(&link);
    browser.sees(".verdict h1", &["All is well."]);

    let pid = Pid::from_child(&console.child);
    kill_process(pid, Signal::STOP).unwrap();
    browser.shows("#doubt", "The console is not answering");
    browser.sees("main.doubted .verdict h1", &["The state of the network is not known."]);
    browser.sees("#health", &["not known"]);
    kill_process(pid, Signal::CONT).unwrap();
    browser.sees("main:not(.doubted) .verdict h1", &["All is well."]);

    drop(console);
    browser.shows("#doubt", "open the new link");
    let port = text(&link).split([':', '/']).nth(4).unwrap();
    let mut console = Running::start(desk.command(&format!("console --json --port {port}")));
    let link: Value = console.next_object()["url"].take();
    browser.sees("h1", &["Not logged in"]);
    eventually("the warning has gone", || browser.visible(".trouble").is_empty());
    browser.visit(&link);
    browser.sees(".verdict h1", &["All is well."]);
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn a_closed_authority_is_shown_first_on_every_page_with_the_command_that_opens_it() {
    const COMMAND: &str = "postern authority resume --root-key FILE";
    let desk = Desk::with_devices(&["a"]);
    desk.run("authority backup backup").exits(0);
    let (browser, _console) = Browser::at(&desk);
    let nodes = ["authority-north", "authority-south", "authority-west"];
    nodes.iter().chain(&["relay-west-0"]).for_each(|node| desk.cluster().kill(node).unwrap());
    nodes
        .iter()
        .for_each(|node| _ = desk.run(&format!("authority restore backup --dir net/{node}")).exits(0));
    nodes.iter().for_each(|node| desk.cluster().start(node).unwrap());
    desk.resume_deliveries();
    browser.shows(".verdict.bad li:first-child", COMMAND);
    browser.go("devices/a");
    browser.shows("#closure", COMMAND);
    browser.click("button.revoke");
    browser.click("button.proceed");
    browser.sees(".outcome .chip", &["a"]);

    desk.cluster().start("relay-west-0").unwrap();
    browser.sees("#closure", &[""]);
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn a_console_that_is_opened_after_a_blackout_can_have_mail_held() {
    let desk = Desk::with_devices(&["a"]);
    let nodes = ["authority-north", "authority-south", "authority-west", "relay-north-0", "relay-south-0"];
    nodes.iter().chain(&["relay-west-0"]).for_each(|node| desk.cluster().kill(node).unwrap());
    nodes.iter().for_each(|node| desk.cluster().start(node).unwrap());
    let (mut console, browser) = (Running::start(desk.command("console --json")), Browser::start());
    browser.visit(&console.next_object()["url"]);
    browser.shows(".verdict.bad", "west-0");
    browser.go("revocations");
    browser.shows("button.revoke", "Revoke…");
    browser.click("button.revoke");
    browser.type_in("textarea[name=names]", "a");
    browser.click("button.proceed");
    browser.shows("button.proceed", "Revoke without a preview");
    browser.click("button.proceed");
    browser.shows(".outcome", "it is kept by");

    desk.cluster().start("relay-west-0").unwrap();
    eventually("the mail is held", || desk.run("status").stdout.contains("repeat that now"));
    browser.click("button.proceed");
    browser.shows("h1 .badge", "committed");
    browser.sees("#closure", &[""]);
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn with_two_relays_down_phones_are_caught_up_and_no_revocation_waits_them_out() {
    let desk = Desk::with_devices(&["a", "b"]);
    let (browser, _console) = Browser::at(&desk);
    desk.cluster().kill("relay-west-0").unwrap();
    browser.shows(".verdict", "may restart one at a time");
    desk.cluster().kill("relay-south-0").unwrap();
    browser.shows(".verdict.bad", "try again. Messages are delivered.");
    desk.run("--home a recv").exits(0);
    desk.run("revoke --device b --yes --timeout 1s").exits(3);
    browser.go("revocations/1");
    browser.shows(".tiles", "most relays must save it");
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn a_second_login_ends_the_browsers_first() {
    let desk = Desk::with_devices(&[]);
    let mut command = desk.command("console --json");
    command.stdin(std::process::Stdio::piped());
    let (browser, mut console) = (Browser::start(), Running::start(command));
    let session = || browser.run("return localStorage.getItem('postern-session')", "");
    browser.visit(&console.next_object()["url"]);
    browser.shows("#operator", "Log out");
    let first = session();
    std::io::Write::write_all(console.child.stdin.as_mut().unwrap(), b"\n").unwrap();
    browser.visit(&console.next_object()["url"]);
    eventually("it has logged in again", || session() != first);
    let ask = "return fetch('/v1/status', { headers: { Authorization: `Bearer ${arguments[0]}` } })
        .then((response) => response.status)";
    assert_eq!(browser.run(ask, text(&first)), 401);
}
