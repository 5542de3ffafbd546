//! A phone joins by what the console shows, as its camera would read it.

use std::time::{Duration, Instant};

use rqrr::PreparedImage;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use super::driver::Browser;
use crate::support::{Desk, Running, text};

const APP: &str = "https://app.example.org/";
const PIXELS: &str = "const image = document.querySelector(arguments[0]);
    const canvas = new OffscreenCanvas(500, 500).getContext('2d');
    return image.decode().then(() => {
        canvas.drawImage(image, 0, 0, 500, 500);
        return [...canvas.getImageData(0, 0, 500, 500).data.filter((_, at) => at % 4 == 0)];
    })";

fn join_by_camera(desk: &Desk, browser: &Browser, home: &str, name: &str) {
    browser.shows(".invite:last-of-type strong", name);
    let pixels: Vec<u8> = serde_json::from_value(browser.run(PIXELS, ".invite:last-of-type img")).unwrap();
    let mut image = PreparedImage::prepare_from_greyscale(500, 500, |x, y| pixels[y * 500 + x]);
    let (_, link) = image.detect_grids()[0].decode().unwrap();
    assert_eq!(browser.visible(".invite:last-of-type code"), link);
    desk.run(&format!("--home {home} join {}", link.strip_prefix(&format!("{APP}#")).unwrap())).exits(0);
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn phones_join_by_the_codes_of_an_addition_a_replacement_and_a_sheet() {
    let desk = Desk::with_devices(&[]);
    let mut console = Running::start(desk.command(&format!("console --json --app {APP}")));
    let browser = Browser::start();
    browser.visit(&console.next_object()["url"]);
    browser.shows("#operator", "Log out");
    browser.go("devices");
    browser.click("button.add");
    browser.type_in("[name=name]", "<b>a/na");
    browser.type_in("[name=mission]", "ridge");
    browser.click("button.proceed");
    browser.shows(".outcome", "There is no mission ridge");
    assert!(desk.list("device list").is_empty());
    browser.click("[name=new_mission]");
    browser.click("button.proceed");
    join_by_camera(&desk, &browser, "old", "<b>a/na");

    browser.click("button.cancel");
    browser.click("tbody a");
    browser.click("button.replace");
    browser.click("button.proceed");
    browser.click("button.proceed.replace");
    join_by_camera(&desk, &browser, "new", "<b>a/na");
    desk.run("--home old recv").exits(1);

    desk.json("operator add kim --role issuer --out kim.toml");
    for line in [
        "ben --mission ridge",
        "cem --mission ridge",
        "dora --mission dam",
        "eva --mission ridge --admin kim.toml",
    ] {
        desk.json(&format!("device add {line}"));
    }
    browser.go("devices/cem");
    browser.click("button.reinvite");
    browser.click("button.proceed");
    browser.shows("dialog .invite", APP);
    desk.json("suspend --device ben --yes");
    browser.go("missions/ridge");
    browser.click("a[href='#invites/ridge']");
    browser.sees(".invite strong", &["ben", "cem"]);
    browser.shows("main", "Left out: 1 device");
    browser.sees(".error bdi", &["eva"]);
    browser.devtools("Emulation.setEmulatedMedia", json!({"media": "print"}));
    assert_eq!(browser.visible("header, button, .error"), "");
    join_by_camera(&desk, &browser, "cem", "cem");
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn cancel_on_a_slow_new_invite_leaves_the_operator_one_that_works() {
    let desk = Desk::with_devices(&[]);
    let old = desk.json("device add ana --mission ridge");
    let (browser, console) = Browser::at(&desk);
    browser.go("devices/ana");
    browser.click("button.reinvite");
    browser.run("performance.clearResourceTimings()", "");
    kill_process(Pid::from_child(&console.child), Signal::STOP).unwrap();
    browser.click("button.proceed");
    browser.click("button.cancel");
    kill_process(Pid::from_child(&console.child), Signal::CONT).unwrap();

    // A console that heeds Cancel may never send the request.
    let is_answered =
        "return performance.getEntriesByType('resource').some((it) => it.name.includes('/invite?'))";
    let deadline = Instant::now() + Duration::from_secs(30);
    while browser.run(is_answered, "") == false && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(100));
    }
    let joined = desk.run(&format!("--home ana join {}", text(&old["invite"])));
    assert!(joined.code == 0 || !browser.visible("dialog .invite").is_empty(), "{joined:?}");
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn a_sheet_that_could_not_be_fetched_comes_by_itself() {
    let desk = Desk::with_devices(&[]);
    let (browser, _console) = Browser::at(&desk);
    browser.go("invites/ridge");
    browser.shows("main .trouble", "ridge");
    desk.json("device add ana --mission ridge");
    browser.shows(".sheet", "ana");
    assert_eq!(browser.visible("main .trouble"), "");
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn no_number_of_enters_passes_a_warning_and_no_namesake_is_told_to_replace() {
    let desk = Desk::with_devices(&["cem"]);
    let first = desk.json("device add ana --mission red");
    let (browser, _console) = Browser::at(&desk);
    browser.go("devices");
    browser.click("button.add");
    for (name, mission, words) in [
        ("ben", "rde", "There is no mission rde"),
        ("ben", " ", "a mission"),
        ("cem", "red", "under another name"),
        ("ana", "red", "has not joined yet"),
    ] {
        for (field, words) in [("[name=name]", name), ("[name=mission]", mission)] {
            browser.run("document.querySelector(arguments[0]).value = ''", field);
            browser.paste(field, words);
        }
        for _ in 0..3 {
            browser.type_in("[name=mission]", "\u{e007}");
            browser.shows(".outcome .error", words);
        }
        assert!(!browser.visible("dialog").contains("replace"));
    }
    assert_eq!(desk.list("device list").len(), 2);
    browser.click("[name=same_person]");
    browser.click("button.proceed");
    browser.shows("dialog", "Nothing was added");
    assert_eq!(browser.visible(".invite code"), text(&first["invite"]));

    assert!(
        !desk.run("device add cem --mission red").exits(1).says("another name").stderr.contains("replace")
    );
    desk.run("device add dee --mission=").exits(2).says("the mission is empty");
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn a_sheets_next_page_misses_nobody_though_others_have_joined() {
    let desk = Desk::with_devices(&[]);
    let rows = String::from_iter((0..302).map(|number| format!("p{number:03},ridge\n")));
    desk.write("roster.csv", format!("device,mission\n{rows}"));
    desk.run("device import roster.csv").exits(0);
    let (browser, _console) = Browser::at(&desk);
    browser.go("invites/ridge");
    browser.shows(".pager", "1–300 of 302");
    desk.run(&format!("--home first join {}", browser.visible(".invite:first-of-type code"))).exits(0);
    browser.click(".pager button");
    browser.sees(".invite strong", &["p300", "p301"]);
}
