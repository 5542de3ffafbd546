//! The desk's page in headless Chromium.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::json;

use super::post::{Officer, Post};
use super::provider::Provider;
use super::shift::mail;
use crate::browser::driver::{Browser, ENTER};
use crate::browser::looks::FAINT;
use crate::support::{Desk, eventually, text};

const PNG: &str =
    "iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mP8z8BQDwAEhQGAhKmMIQAAAABJRU5ErkJggg==";
const MARKUP: &str = "<b>onerror=ran=1<script>";
/// Counts the oscillators that are sounding, and notes every error.
const WATCH: &str = "window.errors = [];
    for (const kind of ['error', 'unhandledrejection', 'securitypolicyviolation'])
        addEventListener(kind, (it) => errors.push(String(it.message ?? it.reason ?? it.violatedDirective)));
    window.sounding = new Set();
    const { start, stop } = OscillatorNode.prototype;
    OscillatorNode.prototype.start = function () { sounding.add(this); start.call(this); };
    OscillatorNode.prototype.stop = function () { sounding.delete(this); stop.call(this); };";
const RINGS: &str =
    "return [...sounding].some((it) => it.frequency.value > 900 && it.context.state === 'running')";
const STORED: &str =
    "return Promise.all([indexedDB.databases(), caches.keys(), navigator.serviceWorker.getRegistrations()])
    .then((lists) => [...lists.flat(), ...Object.keys(localStorage), ...Object.keys(sessionStorage)].join()
        + document.cookie + location.search + location.hash + window.name + (history.state ?? ''))";

fn open(post: &Post) -> Browser {
    let browser = Browser::start();
    browser.devtools("Page.addScriptToEvaluateOnNewDocument", json!({"source": WATCH}));
    browser.visit(&json!(post.url()));
    browser
}

fn log_in(browser: &Browser, officer: &Officer) {
    browser.type_in("input.name", &officer.name);
    browser.type_in("input.token", &format!("{}{ENTER}", officer.token));
    browser.shows(".menu summary", &officer.name);
}

fn is_clean(browser: &Browser) {
    assert_eq!(browser.run("return [errors, window.ran ?? 0]", ""), json!([[], 0]));
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn two_officers_work_a_shift() {
    let post = Post::with(&[("ana", "ridge"), ("ben", "ridge"), ("cy", "harbour")]).started();
    let [dana, omar] = ["Dana", "Omar"].map(|name| {
        let browser = open(&post);
        log_in(&browser, &post.officer(name));
        browser
    });

    dana.shows(".missions", "ridge2");
    dana.click(".choice:nth-child(3)");
    dana.paste("textarea", "Leave by the north road");
    dana.click("input.urgent");
    dana.click(".send");
    omar.shows(".entry.order", "Leave by the north road");
    let [order] = mail(&post, "ana", 1).try_into().unwrap();
    assert_eq!((&order["urgent"], &order["mission"]), (&json!(true), &json!("ridge")));
    post.net.json(&format!("--home ana send --to hq --ack {}", text(&order["id"])));
    omar.shows(".legend", "Acknowledged1On its way1");
    omar.click(".details");
    omar.shows(".recipients tbody tr:first-child", "benWith the relays");
    omar.run("window.held = document.querySelector('.take-back')", "");
    omar.click(".again");
    omar.click("dialog .primary");
    omar.shows(".remark", "Sent again by \u{2068}Omar");
    assert_eq!(omar.run("return held.matches('body .take-back')", ""), true, "the remark replaced a button");
    omar.click(".take-back");
    omar.click("dialog .primary");
    dana.shows(".remark", "Taken back by \u{2068}Omar");

    post.net.json("--home cy send --to hq --sos --position 12.5,-3.25 Overturned");
    for browser in [&dana, &omar] {
        browser.shows(".alarms", "Overturned");
        eventually("it rings", || browser.run(RINGS, "") == true);
    }
    omar.click(".to-positions");
    omar.shows(".people tbody", "12.50000, -3.25000");
    omar.click(".alarms .acknowledge");
    for browser in [&dana, &omar] {
        eventually("it is silent", || {
            browser.run(RINGS, "") == false && browser.visible(".alarms").is_empty()
        });
    }
    assert_eq!(mail(&post, "cy", 1)[0]["message"]["text"], "SOS ✓ Omar");
    omar.click(".people .person");
    omar.shows(".taken", "The phone has been told");
    omar.click(".reply");
    omar.paste("textarea", "A car is coming");
    omar.click(".send");
    assert_eq!(mail(&post, "cy", 1)[0]["message"]["text"], "A car is coming");

    dana.click(".choice");
    dana.type_in(".history .search", "COMING");
    dana.sees("main .text", &["A car is coming"]);
    post.kill_desk();
    dana.shows(".troubles", "hears no new SOS");
    post.start_desk("--dir desk");
    dana.shows(".ended", "Your login has ended");
    [dana, omar].iter().for_each(is_clean);
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn what_phones_send_stays_text_and_a_lost_laptop_keeps_none_of_it() {
    let post = Post::with(&[(MARKUP, "ridge")]).started();
    post.net.write("bridge.txt", BASE64_STANDARD.decode(PNG).unwrap());
    post.net.write("map.png", r#"<svg xmlns="http://www.w3.org/2000/svg" onload="top.ran = 1"/>"#);
    post.net.write("raw", [0xff, 0]);
    post.net.json(&format!("--home {MARKUP} send --to hq --attach bridge.txt map.png -- {MARKUP}"));
    post.net.json(&format!("--home {MARKUP} send --to hq --file raw"));
    let (browser, dana) = (open(&post), post.officer("Dana"));
    log_in(&browser, &dana);
    browser.sees("main .save", &["Save"; 3]);
    browser.sees("main figcaption bdi", &["message.bin", "bridge.txt", "map.png"]);
    browser.sees("main .text", &[MARKUP]);
    browser.shows("main .person", MARKUP);
    let pictures = "return [...document.querySelectorAll('main img')].map((it) => [it.alt, it.naturalWidth])";
    eventually("only the true picture shows", || browser.run(pictures, "") == json!([["bridge.txt", 1]]));
    browser.type_in(".history .search", "bridge");
    browser.click("main .thumbnail");
    browser.click("dialog .cancel");
    browser.paste("textarea", "unsent words");
    assert_eq!(browser.run(STORED, ""), "");

    post.net.json("desk officer logout Dana --dir desk");
    browser.shows(".ended", "Your login has ended");
    let left = browser.run("return document.documentElement.outerHTML", "");
    assert!(
        !["onerror", "bridge", "blob:", "unsent"].iter().any(|word| text(&left).contains(word)),
        "{left}"
    );
    log_in(&browser, &dana);
    assert_eq!(browser.run("return document.querySelector('textarea').value", ""), "unsent words");
    is_clean(&browser);
    browser.post("/refresh", json!({}));
    browser.shows(".gate", "Log in");
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn an_officer_logs_in_through_the_provider_for_a_short_time() {
    let (post, provider) = (Post::beside(Desk::bare()), Provider::start());
    post.start_desk(&format!("{} --login-for 15s", provider.options(&post.url())));
    post.net.json("desk officer add duty --group duty --dir desk");
    *provider.claims.lock().unwrap() = json!({"sub": "s", "preferred_username": "Eve", "groups": ["duty"]});
    let browser = open(&post);
    browser.click(".provider:not([hidden])");
    browser.shows(".menu summary", "Eve");
    assert_eq!(browser.run(STORED, ""), "");
    browser.shows(".ended", "Your login has ended");
    is_clean(&browser);
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn every_view_is_whole_and_legible_in_each_language_and_width() {
    const CUT_OFF: &str =
        "return [...document.querySelectorAll('html, .columns, main, .entry, .composer, .alarms')]
        .filter((node) => node.scrollWidth > node.clientWidth + 1).map((node) => node.textContent)";
    let post = Post::with(&[("ana", "ridge"), ("سلمى", "ridge")]).started();
    let (browser, dana) = (open(&post), post.officer("Dana"));
    post.net.json(&format!("--home سلمى send --to hq --sos --position 15.5,32.5 {}", "النجدة".repeat(40)));
    dana.order(json!("everyone"), "Hold");
    log_in(&browser, &dana);
    for (language, direction, word) in
        [("fr", "ltr", "Historique"), ("ar", "rtl", "السجل"), ("en", "ltr", "History")]
    {
        browser.click(".menu summary");
        browser.click(&format!(".language [value={language}]"));
        browser.shows("header nav", word);
        assert_eq!(browser.run("return document.dir", ""), direction);
        for (link, shown) in
            [(".to-history", "Hold"), (".details", "ana"), (".to-people", "ana"), (".to-positions", "15.5")]
        {
            browser.click(link);
            browser.shows("main", shown);
            for (width, scheme) in [(360, "light"), (1_100, "dark"), (1_400, "light")] {
                let screen = json!({"width": width, "height": 900, "deviceScaleFactor": 1, "mobile": false});
                browser.devtools("Emulation.setDeviceMetricsOverride", screen);
                let features = json!({"features": [{"name": "prefers-color-scheme", "value": scheme}]});
                browser.devtools("Emulation.setEmulatedMedia", features);
                assert_eq!(browser.run(CUT_OFF, ""), json!([]), "{language} {link} {width}");
                assert_eq!(browser.run(FAINT, ""), json!([]), "{language} {link} {scheme}");
            }
        }
    }
    is_clean(&browser);
}
