//! An operator makes a mission and moves people, and sees what waits for a phone.

use super::driver::Browser;
use crate::support::Desk;

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn a_mission_is_made_led_and_left_with_previews_and_a_phones_page_says_why_its_mail_waits() {
    let desk = Desk::with_devices(&[]);
    ["hq", "ana", "ben"].into_iter().for_each(|name| desk.enrol(name));
    let (browser, _console) = Browser::at(&desk);
    let confirm = |preview: &str, action: &str| {
        browser.click("button.proceed");
        browser.shows(".outcome", preview);
        browser.click(&format!("button.proceed.{action}"));
    };
    browser.go("missions");
    browser.click("button.rule");
    browser.type_in("[name=mission]", "harbour");
    confirm("It has no lead yet", "make");
    browser.shows("h1", "Mission harbour");
    browser.click("button.lead");
    browser.type_in("[name=names]", "hq");
    confirm("Joining: 1.", "change");
    browser.shows("tbody", "harbour (lead)");
    browser.click("button.join");
    browser.paste("[name=names]", "ana\nben\n");
    confirm("Joining: 2.", "change");
    browser.shows(".tiles", "3 devices");
    desk.send("hq", "ana", "order");

    browser.go("devices/ana");
    browser.shows("tbody", "bundles wait for the recipient to connect");
    browser.shows(".tiles", "Last seen");
    browser.click("button.move");
    browser.run("document.querySelector('[name=leave]').value = arguments[0]", "harbour");
    confirm("This ends 2 edges. What waits there (1 bundle) is held", "change");
    browser.shows("tbody", "has left the mission that both were in");
    assert_eq!(desk.collect("ana"), [""; 0]);

    // The rule ends more edges than its preview has shown, so the operator is asked again.
    browser.go("missions/harbour");
    browser.click("button.rule");
    browser.click("[name=talk] [value=announce]");
    browser.click("button.proceed");
    browser.shows(".outcome", "This ends 1 edge.");
    desk.json("mission join harbour ana");
    browser.click("button.proceed.set");
    browser.shows(".outcome", "This ends 2 edges.");
    assert_eq!(desk.list("mission list")[0]["talk"], "leads");
    browser.click("button.proceed.set");
    browser.shows(".tiles", "leads only");

    browser.go("devices/hq");
    browser.click("button.server");
    confirm("Its missions stay as they are", "mark");
    browser.shows("h1", "server");
}
