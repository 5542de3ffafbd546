//! The console in headless Chromium, driven through `chromedriver`.

use std::process::Command;

use postern_faults::Faults;
use serde_json::{Value, json};

use crate::console::agent;
use crate::support::{Desk, Ran, Running, eventually, text};

struct Browser {
    session: String,
    _driver: Running,
}

impl Browser {
    fn start() -> Self {
        let mut command = Command::new("chromedriver");
        command.arg("--port=0");
        let mut driver = Running::start(command);
        let port = loop {
            if let Some((_, port)) = driver.next_line().split_once("successfully on port ") {
                break port.trim().trim_end_matches('.').to_owned();
            }
        };
        let mut flags =
            vec!["--headless", "--disable-gpu", "--disable-quic", "--disable-background-networking"];
        flags.extend([
            "--disable-component-update",
            "--disable-sync",
            "--no-first-run",
            "--window-size=1400,900",
        ]);
        flags.extend(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
        let mut browser = Self { session: format!("http://127.0.0.1:{port}/session"), _driver: driver };
        let wanted = json!({"goog:chromeOptions": {"args": flags}, "timeouts": {"implicit": 30_000}});
        let made = browser.post("", json!({"capabilities": {"alwaysMatch": wanted}}));
        browser.session += &format!("/{}", text(&made["sessionId"]));
        browser
    }

    #[track_caller]
    fn post(&self, path: &str, body: Value) -> Value {
        let mut response = agent().post(format!("{}{path}", self.session)).send_json(body).unwrap();
        let mut answer: Value = response.body_mut().read_json().unwrap();
        assert!(response.status().is_success(), "{answer}");
        answer["value"].take()
    }

    fn visit(&self, url: &Value) {
        self.post("/url", json!({"url": url}));
    }

    #[track_caller]
    fn act(&self, selector: &str, action: &str, body: Value) {
        let found = self.post("/element", json!({"using": "css selector", "value": selector}));
        let id = text(found.as_object().unwrap().values().next().unwrap());
        self.post(&format!("/element/{id}/{action}"), body);
    }

    #[track_caller]
    fn click(&self, selector: &str) {
        self.act(selector, "click", json!({}));
    }

    #[track_caller]
    fn type_in(&self, selector: &str, words: &str) {
        self.act(selector, "value", json!({"text": words}));
    }

    fn texts(&self, selector: &str) -> Vec<String> {
        let script = "return [...document.querySelectorAll(arguments[0])].map((node) => node.textContent)";
        serde_json::from_value(self.post("/execute/sync", json!({"script": script, "args": [selector]})))
            .unwrap()
    }

    #[track_caller]
    fn sees(&self, selector: &str, expected: &[&str]) {
        eventually(&format!("{selector} shows {expected:?}"), || self.texts(selector) == expected);
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        let _ = agent().delete(&self.session).call();
    }
}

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
fn a_mission_that_grows_after_its_preview_is_shown_again() {
    let desk = Desk::with_devices(&["a", "b"]);
    let mut console = Running::start(desk.command("console --json"));
    let browser = Browser::start();
    browser.visit(&console.next_object()["url"]);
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
