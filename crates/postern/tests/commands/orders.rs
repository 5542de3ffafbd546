//! An order reaches those who are in its mission, whatever its sender knew.

use postern_cluster::ZONES;
use serde_json::{Value, json};

use crate::support::{Desk, column, eventually, payload, text};

/// hq leads both missions, so its edges to a member outlast a move between them.
fn two_missions() -> Desk {
    let desk = Desk::with_devices(&[]);
    for (name, mission) in [("hq", "ridge"), ("ana", "ridge"), ("cy", "ridge"), ("dee", "harbour")] {
        desk.join(name, &desk.json(&format!("device add {name} --mission {mission}")));
    }
    desk.json("mission join ridge hq --lead");
    desk.json("mission join harbour hq --lead");
    desk.json("mission set ridge harbour --talk leads");
    desk
}

fn order(desk: &Desk, words: &str) -> Value {
    let sent = desk.json(&format!("--home hq send --mission ridge {words}"));
    assert_eq!(sent["state"], "accepted");
    sent
}

/// hq queues these, and hears nothing from any relay.
fn send_offline(desk: &Desk, lines: &[&str]) {
    let relays = ZONES.map(|zone| desk.cluster().relay(zone, 0).unwrap().name);
    relays.iter().for_each(|relay| desk.cluster().kill(relay).unwrap());
    for line in lines {
        desk.run(&format!("--home hq --timeout 1 send {line}")).exits(3).says("queued");
    }
    relays.iter().for_each(|relay| desk.cluster().start(relay).unwrap());
}

/// Payloads, and the reasons of notices in brackets.
fn story(desk: &Desk, home: &str) -> Vec<String> {
    let word = |event: &Value| match payload(event) {
        Some(payload) => String::from_utf8(payload).ok(),
        None => (event["event"] == "skipped").then(|| format!("({})", text(&event["reason"]))),
    };
    desk.list(&format!("--home {home} recv")).iter().filter_map(word).collect()
}

/// Collects as hq until it has heard each of these: a bundle, a recipient and a state.
fn hq_hears(desk: &Desk, outcomes: &[(&Value, &str, &str)]) {
    let mut heard = Vec::new();
    eventually("hq has heard", || {
        heard.extend(desk.list("--home hq recv"));
        let line = |(id, to, state)| json!({"event": "outcome", "id": id, "to": to, "state": state});
        outcomes.iter().all(|outcome| heard.contains(&line(*outcome)))
    });
}

#[test]
fn someone_who_has_moved_collects_no_order_of_her_old_mission() {
    let desk = two_missions();
    desk.send("hq", "cy", "before");
    let first = order(&desk, "climb");
    desk.send("hq", "cy", "between");
    desk.json("mission move ridge harbour cy --yes");
    desk.json("mission move harbour ridge dee --yes");
    send_offline(&desk, &["--mission ridge descend", "--to cy dee -- after"]);
    let queued = desk.list("--home hq outbox");
    let second = queued.iter().find(|row| row["waits_for"] == "members").map(|row| row["id"].clone());
    desk.list("--home hq outbox --sync");

    assert_eq!(story(&desk, "cy"), ["before", "(not_member)", "between", "(not_member)", "after"]);
    assert_eq!(story(&desk, "dee"), ["descend", "after"], "she joined before it left the outbox");
    let got = desk.list("--home ana recv");
    assert_eq!(got.iter().filter_map(payload).collect::<Vec<_>>(), [&b"climb"[..], b"descend"]);
    assert_eq!(got[0]["mission"], "ridge");
    let age = first["expires_at"].as_u64().unwrap() - got[0]["sent_at"].as_u64().unwrap();
    assert!(age.abs_diff(24 * 3_600_000) < 5_000, "{age}");
    let second = second.unwrap();
    hq_hears(
        &desk,
        &[(&first["id"], "cy", "not_member"), (&second, "cy", "not_member"), (&second, "dee", "delivered")],
    );

    desk.json("mission join ridge cy");
    assert_eq!(column(order(&desk, "rest")["recipients"].as_array().unwrap(), "to"), ["ana", "cy", "dee"]);
    assert_eq!(story(&desk, "cy"), ["rest"], "her phone has had a notice in place of the first");
    desk.run("--home ana recv").exits(0).says("hq #3 to ridge, sent ");
}

#[test]
fn no_order_goes_out_from_a_sender_who_has_left() {
    let desk = two_missions();
    desk.json("mission join harbour cy");
    let accepted = order(&desk, "climb");
    send_offline(&desk, &["--mission ridge descend", "--to cy plain"]);
    desk.json("mission leave ridge hq --yes");
    desk.list("--home hq outbox --sync");

    assert_eq!(story(&desk, "cy"), ["(not_member)", "(not_member)", "plain"]);
    assert_eq!(story(&desk, "ana"), [""; 0]);
    hq_hears(&desk, &[(&accepted["id"], "cy", "not_member"), (&accepted["id"], "ana", "held")]);
    desk.run("--home hq send --mission ridge again").exits(2).says("nobody in that mission");
}

#[test]
fn a_leavers_mail_is_held_and_a_return_brings_it() {
    let desk = two_missions();
    let sent = order(&desk, "climb");
    desk.json("mission leave ridge cy --yes");
    assert_eq!(story(&desk, "cy"), [""; 0]);
    hq_hears(&desk, &[(&sent["id"], "cy", "held")]);
    assert!(!column(&desk.list("--home hq contacts"), "name").contains(&"cy"));
    desk.run("--home hq --timeout 2 send --to cy later").exits(3).says("held");
    let waiting = desk.list("--home hq outbox");
    let to_cy = waiting.iter().filter(|row| row["to"] == "cy");
    let states = Vec::from_iter(to_cy.map(|row| [text(&row["state"]), text(&row["waits_for"])]));
    assert_eq!(states, [["held", "held"], ["queued", "held"]]);

    desk.json("mission join ridge cy");
    desk.list("--home hq outbox --sync");
    assert_eq!(story(&desk, "cy"), ["climb", "later"]);
    hq_hears(&desk, &[(&sent["id"], "cy", "delivered")]);
}

#[test]
fn send_does_not_call_held_mail_a_failure() {
    let desk = two_missions();
    let keyed = || desk.run("--json --home hq send --idempotency-key k --to ana -- keyed");
    keyed().exits(0);
    desk.json("mission leave ridge ana --yes");
    eventually("hq knows of the hold", || desk.list("--home hq outbox --sync")[0]["state"] == "held");
    assert_eq!(keyed().exits(3).says("relays keep it").object()["state"], "held");
    desk.json("mission join ridge ana");
    assert_eq!(story(&desk, "ana"), ["keyed"]);
}

#[test]
fn an_outsider_writes_to_a_mission_but_gives_no_orders_in_its_name() {
    let desk = Desk::with_devices(&["ana"]);
    desk.join("driver", &desk.json("device add driver --mission depot"));
    desk.json("grant add driver ana");
    let missions_shown = |text: &str| {
        desk.json(&format!("--home driver send --mission red {text}"));
        let bundles = desk.list("--home ana recv").into_iter().filter(|it| payload(it).is_some());
        Vec::from_iter(bundles.map(|it| it["mission"].clone()))
    };
    assert_eq!(missions_shown("outside"), [Value::Null]);
    desk.run("mission leave red driver").exits(2).says("Not in the mission");
    desk.json("--home driver send --mission red waiting");
    desk.json("mission join red driver");
    assert_eq!(missions_shown("inside"), [Value::Null, "red".into()]);
}

#[test]
fn one_order_goes_to_a_large_fleet_and_waits_for_nobody_to_join() {
    let desk = two_missions();
    desk.write(
        "more.csv",
        (0..2_100).fold("device,mission\n".to_owned(), |rows, it| rows + &format!("d{it},far\n")),
    );
    desk.json("device import more.csv");
    desk.json("mission set everyone --members all --talk announce");
    desk.json("mission join everyone hq --lead");
    desk.list("--home hq recv");
    let sent = desk.run("--home hq --json --timeout 1h send --mission everyone leave").exits(3).object();
    let id = text(&sent["id"]);
    assert_eq!(desk.list("--home ana recv")[0]["mission"], "everyone");
    desk.run("--home ana send --mission everyone stay").exits(2);
    desk.json(&format!("--home hq cancel {id} --to cy"));

    let counted = || desk.json(&format!("--home hq deliveries {id}"))["states"].take();
    let expected = json!({"accepted": 1, "cancelled": 1, "delivered": 1, "queued": 2_100});
    eventually("hq has the receipt", || counted() == expected);
    let missing = desk.list(&format!("--home hq deliveries {id} --missing"));
    assert!(missing.len() == 2_102 && missing.iter().all(|it| it["to"] != "ana"));
    desk.run(&format!("--home hq --timeout 1 deliveries {id} --follow")).exits(3).says("2,100 queued");
}

#[test]
fn an_orders_file_waits_for_nobody_to_join_and_still_reaches_a_joiner() {
    let desk = two_missions();
    let invite = desk.json("device add eva --mission ridge");
    eventually("hq knows of her", || {
        desk.list("--home hq recv");
        desk.list("--home hq contacts").iter().any(|it| it["name"] == "eva")
    });
    desk.write("map.txt", "north road");
    let sent = desk
        .run("--home hq --json --timeout 1h send --attach map.txt --mission ridge leave")
        .exits(3)
        .object();
    assert_eq!(column(sent["files"].as_array().unwrap(), "state"), ["accepted", "accepted", "queued"]);

    desk.join("eva", &invite);
    eventually("she has the file", || {
        desk.list("--home hq recv");
        desk.list("--home eva recv --save saved").iter().any(|it| it["event"] == "file")
    });
}

#[test]
fn one_rule_lets_the_whole_fleet_write_to_its_lead() {
    let desk = two_missions();
    desk.run("mission set everyone --members all --talk all").exits(2).says("--talk leads");
    desk.json("mission set everyone --members all --talk leads");
    desk.json("mission join everyone hq --lead");
    desk.join("eve", &desk.json("device add eve --mission far"));
    desk.json("--home eve send --to hq safe");
    assert_eq!(desk.list("--home hq recv")[0]["from"], "eve");
    desk.run("--home eve send --mission everyone stay").exits(2);
    desk.json("mission set everyone --talk announce --yes");
    assert_eq!(desk.list("grant list --from eve --to hq --state active").len(), 0);
}
