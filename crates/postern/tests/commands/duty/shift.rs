//! What officers do on a shift, through the calls that the page makes.

use serde_json::{Value, json};

use super::post::Post;
use crate::support::{Desk, Running, column, eventually, text};

/// The bundles that come for a phone, once there are that many.
pub(super) fn mail(post: &Post, phone: &str, count: usize) -> Vec<Value> {
    let mut bundles = Vec::new();
    eventually("the mail has come", || {
        let events = post.net.list(&format!("--home {phone} recv"));
        bundles.extend(events.into_iter().filter(|event| event["event"] == "bundle"));
        bundles.len() >= count
    });
    assert_eq!(bundles.len(), count, "{bundles:?}");
    bundles
}

#[test]
fn an_order_shows_who_has_it_and_is_sent_again_and_taken_back() {
    let post = Post::with(&[("ana", "ridge"), ("ben", "ridge"), ("cy", "ridge"), ("dee", "harbour")]);
    post.net.json("device add eve --mission ridge");
    let post = post.started();
    let (dana, omar) = (post.officer("Dana"), post.officer("Omar"));
    dana.awaits("/v1/missions", "/people", json!(5));
    let order = dana.order(json!({"missions": ["RIDGE"]}), "Leave");
    assert_eq!(dana.order(json!({"missions": ["RIDGE"]}), "Leave"), order);

    let [got] = mail(&post, "ana", 1).try_into().unwrap();
    assert_eq!(got["mission"], "ridge");
    assert_eq!(got["message"], json!({"text": "Leave", "ask_ack": true, "by": "Dana"}));
    post.net.json(&format!("--home ana send --to hq --ack {}", text(&got["id"])));
    mail(&post, "ben", 1);
    let path = format!("/v1/orders/{order}");
    omar.awaits(&path, "/entry/tally", json!({"acknowledged": 1, "delivered": 1, "waiting": 2}));
    omar.awaits_states(order, &[("cy", "accepted"), ("eve", "queued")]);

    post.net.run("mission leave ridge cy --yes").exits(0);
    omar.awaits(&path, "/outstanding", json!(2));
    assert_eq!(omar.post(&format!("{path}/again"), json!({"key": "once"})).0, 200);
    assert_eq!(omar.post(&format!("{path}/again"), json!({"key": "once"})).0, 200);
    assert_eq!(mail(&post, "ben", 1)[0]["message"], got["message"]);

    assert_eq!(omar.post(&format!("{path}/take-back"), json!({})).0, 200);
    dana.awaits_states(order, &[("eve", "cancelled"), ("ben", "delivered")]);
    let shown = dana.awaits(&path, "/entry/is_being_stopped", json!(false));
    assert_eq!(column(shown["entry"]["sendings"].as_array().unwrap(), "by"), ["Dana", "Omar"]);
    assert_eq!(shown["entry"]["taken_back"]["by"], "Omar");
    assert_eq!(dana.post(&format!("{path}/again"), json!({"key": "late"})).1["code"], "taken_back");
    ["ana", "ben", "cy", "dee"].iter().for_each(|phone| _ = mail(&post, phone, 0));
}

#[test]
fn an_order_waits_for_the_gateway_unless_it_is_taken_back_or_expires() {
    let post = Post::with(&[("ana", "ridge")]).started();
    let dana = post.officer("Dana");
    dana.awaits("/v1/missions", "/people", json!(1));
    post.kill_gateway();
    eventually("the page says so", || dana.get("/v1/news")["troubles"]["receiving"].is_string());

    dana.order(json!("everyone"), "first");
    let brief = json!({"key": "k", "to": "everyone", "text": "brief", "valid_for_seconds": 1});
    let brief = dana.post("/v1/orders", brief).1["number"].clone();
    let [wrong, right] = ["wrong", "right"].map(|text| dana.order(json!("everyone"), text));
    dana.post(&format!("/v1/orders/{wrong}/take-back"), json!({}));
    let expires_at = dana.get(&format!("/v1/orders/{brief}"))["entry"]["expires_at"].as_u64().unwrap();
    post.net.await_time(postern_wire::Time(expires_at));
    post.start_gateway("hq");

    let got = mail(&post, "ana", 2);
    assert_eq!([&got[0]["message"]["text"], &got[1]["message"]["text"]], ["first", "right"]);
    dana.awaits_states(right, &[("ana", "delivered")]);
    assert_eq!(dana.get(&format!("/v1/orders/{wrong}"))["entry"]["withdrawn"], 1);
    assert_eq!(dana.get(&format!("/v1/orders/{brief}"))["entry"]["refusals"], json!(["expired"]));
    dana.awaits("/v1/news", "/troubles", json!({}));
}

#[test]
fn an_officer_of_one_mission_reads_and_orders_in_no_other() {
    let post = Post::with(&[("ana", "ridge"), ("ben", "harbour")]).started();
    let (dana, rita) = (post.officer("Dana"), post.officer("Rita --mission ridge"));
    post.net.write("photo", vec![0xff; 3 << 20]);
    post.net.json("--home ben send --to hq --sos --attach photo -- hurt");
    let sos =
        dana.awaits("/v1/news", "/sos/open/0/files/0/state", json!("stored"))["sos"]["open"][0]["number"]
            .clone();
    let order = dana.order(json!({"missions": ["ridge", "harbour"]}), "Hold");
    let file = format!("/v1/entries/{sos}/files/0");
    assert!(dana.call(&file, None) == (200, vec![0xff; 3 << 20]));

    assert_eq!(rita.get("/v1/news")["sos"], json!({"open": [], "unstored": [], "count": 0, "elsewhere": 1}));
    assert_eq!(column(&rita.entries(""), "text"), ["Hold"]);
    assert_eq!([&file, "/v1/person?name=ben"].map(|path| rita.call(path, None).0), [404, 404]);
    assert_eq!(rita.post(&format!("/v1/entries/{sos}/acknowledge"), json!({})).0, 404);
    assert_eq!(rita.post(&format!("/v1/orders/{order}/take-back"), json!({})).0, 403);
    let give =
        |to| rita.post("/v1/orders", json!({"key": "k", "to": to, "text": "x", "valid_for_seconds": 60})).0;
    assert_eq!(
        [json!("everyone"), json!({"missions": ["harbour"]}), json!({"person": "ben"})].map(give),
        [403, 409, 409]
    );
    dana.awaits(&format!("/v1/orders/{order}"), "/count", json!(2));
    assert_eq!(
        column(rita.get(&format!("/v1/orders/{order}"))["people"].as_array().unwrap(), "name"),
        ["ana"]
    );
}

#[test]
fn the_history_is_erased_in_its_time() {
    let post = Post::with(&[("ana", "ridge")]);
    post.start_gateway("hq");
    post.start_desk("--dir desk --keep 1s");
    let dana = post.officer("Dana");
    post.net.send("ana", "hq", "routine");
    post.net.json("--home ana send --to hq --sos help");
    dana.awaits("/v1/news", "/sos/count", json!(1));
    eventually("only the open SOS is left", || column(&dana.entries(""), "text") == ["help"]);
}

#[test]
fn a_development_cluster_starts_a_desk_and_starts_it_again() {
    let desk = Desk::bare();
    for count in 1..=2 {
        let mut dev = Running::start(desk.command("--json dev --dir net --desk"));
        let login = dev.next_object()["desk"].take();
        let (url, agent) = (text(&login["url"]), crate::console::agent());
        let login: Value =
            agent.post(format!("{url}/v1/login")).send_json(&login).unwrap().body_mut().read_json().unwrap();
        if count == 1 {
            desk.join("ana", &desk.json("device add ana --mission ridge"));
        }
        desk.json("--home ana send --to hq --sos --position -12.5,3.25");
        eventually("the SOS shows", || {
            let news = agent
                .get(format!("{url}/v1/news"))
                .header("authorization", format!("Bearer {}", text(&login["token"])));
            news.call().unwrap().body_mut().read_json::<Value>().unwrap()["sos"]["count"] == count
        });
        drop(dev);
        eventually("the desk has ended with it", || agent.get(url).call().is_err());
    }
}
