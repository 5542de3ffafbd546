//! What a sender hears of bundles that were read while it was away.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_device::{Client, Options, Outgoing, State, SyncLimits};

use crate::support::{Desk, text};

/// The outcomes of one `recv`, by recipient.
fn heard(desk: &Desk) -> BTreeMap<String, Vec<String>> {
    let mut heard = BTreeMap::<_, Vec<_>>::new();
    for event in desk.list("--home hq recv").iter().filter(|event| event["event"] == "outcome") {
        heard.entry(text(&event["to"]).to_owned()).or_default().push(text(&event["state"]).to_owned());
    }
    heard
}

fn hq_and(names: &[&str]) -> Desk {
    let desk = Desk::with_devices(&["hq"]);
    names.iter().for_each(|name| desk.enrol(name));
    names.iter().for_each(|name| _ = desk.json(&format!("grant add hq {name} --for 1d")));
    desk
}

#[test]
fn one_sync_brings_every_outcome_that_relays_have() {
    let names = Vec::from_iter((0..20).map(|index| format!("phone{index}")));
    let desk = hq_and(&Vec::from_iter(names.iter().map(String::as_str)));
    names.iter().for_each(|name| desk.send("hq", name, "order"));
    names.iter().for_each(|name| assert_eq!(desk.collect(name), ["order"]));
    assert!(desk.list("--home hq outbox --sync").is_empty());
}

#[test]
fn a_bundle_that_was_read_is_delivered_whatever_has_become_of_its_recipient() {
    let names = ["revoked", "replaced", "both"];
    let desk = hq_and(&names);
    names.into_iter().for_each(|name| desk.send("hq", name, "order"));
    for name in names {
        assert_eq!(desk.collect(name), ["order"]);
    }
    desk.json("revoke --device revoked --yes");
    desk.json("device replace replaced --yes");
    desk.json("revoke --device both --yes");
    desk.json("device replace both --yes");
    assert_eq!(heard(&desk), names.map(|name| (name.to_owned(), vec!["delivered".to_owned()])).into());
}

#[test]
fn an_unread_bundle_says_whether_its_name_has_a_new_phone() {
    let desk = hq_and(&["revoked", "both"]);
    for name in ["revoked", "both"] {
        desk.send("hq", name, "order");
        desk.json(&format!("revoke --device {name} --yes"));
    }
    desk.json("device replace both --yes");
    let heard = heard(&desk);
    assert_eq!([&heard["revoked"][..], &heard["both"]], [["withheld"], ["recipient_replaced"]]);
}

const PATIENT: SyncLimits = SyncLimits { timeout: Duration::from_secs(120), bytes: None, collect: false };

/// `hq` has had so many bundles for `ana` accepted, and is offline until five seconds after they have expired.
fn with_expired(count: usize) -> (Desk, Client) {
    let desk = hq_and(&["ana"]);
    let hq = Client::open(&desk.path("hq"), &Options::default()).unwrap();
    hq.sync(PATIENT).unwrap();
    let (to, valid_for) = (["ana".to_owned()], Duration::from_secs(10));
    let brief = (0..count).map(|_| Outgoing { to: &to, payload: b"brief", valid_for, idempotency_key: None });
    let sent = hq.send_all(&Vec::from_iter(brief)).unwrap();
    hq.sync(PATIENT).unwrap();
    desk.await_time(sent[count - 1].expires_at + Duration::from_secs(5));
    (desk, hq)
}

#[test]
fn one_sync_brings_every_expiry() {
    // More than a device asks about at once, and than a relay answers without a pause.
    let (_desk, hq) = with_expired(2_500);
    hq.sync(PATIENT).unwrap();
    assert_eq!(hq.outcomes().unwrap().len(), 2_500);
}

#[test]
fn one_sync_ends_an_expired_bundle_while_a_custodian_is_away() {
    let (desk, hq) = with_expired(1);
    desk.cluster().kill("relay-north-0").unwrap();
    hq.sync(PATIENT).unwrap();
    assert_eq!(Vec::from_iter(hq.outcomes().unwrap().iter().map(|it| it.state)), [State::Expired]);
}
