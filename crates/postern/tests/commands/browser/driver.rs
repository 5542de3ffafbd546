//! Drives Chromium through `chromedriver`.

use std::process::Command;

use serde_json::{Value, json};

use crate::console::agent;
use crate::support::{Desk, Running, eventually, text};

pub(crate) const ENTER: &str = "\u{e007}";
pub(crate) const TAB: &str = "\u{e004}";
pub(crate) const ESCAPE: &str = "\u{e00c}";

pub(crate) struct Browser {
    session: String,
    _driver: Running,
}

impl Browser {
    /// Starts a console too, and logs in.
    pub(crate) fn at(desk: &Desk) -> (Self, Running) {
        let (mut console, browser) = (Running::start(desk.command("console --json")), Self::start());
        browser.visit(&console.next_object()["url"]);
        browser.shows("#operator", "Log out");
        (browser, console)
    }

    pub(crate) fn start() -> Self {
        let mut command = Command::new("chromedriver");
        // Its own choice is free for IPv6, and may be taken for IPv4.
        let port = postern_cluster::reserve_address().unwrap().port();
        command.arg(format!("--port={port}"));
        let mut driver = Running::start(command);
        while !driver.next_line().contains("successfully") {}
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
    pub(crate) fn post(&self, path: &str, body: Value) -> Value {
        let mut response = agent().post(format!("{}{path}", self.session)).send_json(body).unwrap();
        let mut answer: Value = response.body_mut().read_json().unwrap();
        assert!(response.status().is_success(), "{answer}");
        answer["value"].take()
    }

    pub(crate) fn visit(&self, url: &Value) {
        self.post("/url", json!({"url": url}));
    }

    #[track_caller]
    fn act(&self, selector: &str, action: &str, body: Value) {
        let found = self.post("/element", json!({"using": "css selector", "value": selector}));
        let id = text(found.as_object().unwrap().values().next().unwrap());
        self.post(&format!("/element/{id}/{action}"), body);
    }

    #[track_caller]
    pub(crate) fn click(&self, selector: &str) {
        self.act(selector, "click", json!({}));
    }

    #[track_caller]
    pub(crate) fn type_in(&self, selector: &str, words: &str) {
        self.act(selector, "value", json!({"text": words}));
    }

    pub(crate) fn texts(&self, selector: &str) -> Vec<String> {
        let script = "return [...document.querySelectorAll(arguments[0])].map((node) => node.textContent)";
        serde_json::from_value(self.run(script, selector)).unwrap()
    }

    pub(crate) fn run(&self, script: &str, argument: &str) -> Value {
        self.post("/execute/sync", json!({"script": script, "args": [argument]}))
    }

    pub(crate) fn go(&self, fragment: &str) {
        self.run("location.hash = arguments[0]", fragment);
    }

    pub(crate) fn devtools(&self, command: &str, params: Value) {
        self.post("/goog/cdp/execute", json!({"cmd": command, "params": params}));
    }

    /// Types wherever the focus is.
    pub(crate) fn press(&self, keys: &str) {
        let strokes =
            keys.chars().flat_map(|key| ["keyDown", "keyUp"].map(|way| json!({"type": way, "value": key})));
        self.post(
            "/actions",
            json!({"actions": [{"type": "key", "id": "keys", "actions": Vec::from_iter(strokes)}]}),
        );
    }

    pub(crate) fn paste(&self, selector: &str, words: &str) {
        self.click(selector);
        self.devtools("Input.insertText", json!({"text": words}));
    }

    /// Waits until a visible element has these words.
    #[track_caller]
    pub(crate) fn shows(&self, selector: &str, words: &str) {
        eventually(&format!("{selector} shows {words:?}"), || self.visible(selector).contains(words));
    }

    pub(crate) fn visible(&self, selector: &str) -> String {
        let script = "return [...document.querySelectorAll(arguments[0])]
            .filter((node) => node.checkVisibility()).map((node) => node.textContent).join('|')";
        text(&self.run(script, selector)).to_owned()
    }

    #[track_caller]
    pub(crate) fn sees(&self, selector: &str, expected: &[&str]) {
        eventually(&format!("{selector} shows {expected:?}"), || self.texts(selector) == expected);
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let source = agent().get(format!("{}/source", self.session)).call();
            eprintln!("{:?}", source.map(|mut page| page.body_mut().read_to_string()));
        }
        let _ = agent().delete(&self.session).call();
    }
}
