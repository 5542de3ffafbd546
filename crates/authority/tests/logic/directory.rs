//! Invites, enrolment, grants and the feed.

use std::collections::BTreeSet;

use postern_admin::*;
use postern_wire::pb::Reason;
use postern_wire::*;

use crate::requests::{DAY_MS, ask, device, device_rows, edge, enrolment, grant_rows};
use crate::rig::{Rig, seconds};

#[test]
fn an_invite_enrols_one_key_once() {
    let mut rig = Rig::new(1);
    let invites = rig.add_devices("m", &["a", "b"]);
    assert_eq!(rig.add_devices("m", &["a", "b"]), invites);
    let (key, other) = (rig.new_key(), rig.new_key());
    let weak = PublicKey(std::array::from_fn(|at| u8::from(at == 0)));
    assert_eq!(rig.join(enrolment(&invites[0].invite, weak)), Err(Reason::InviteRefused));
    let swapped = pb::Signed {
        signature: enrolment(&invites[0].invite, other).signature,
        ..enrolment(&invites[0].invite, key)
    };
    assert_eq!(rig.join(swapped), Err(Reason::InviteRefused));

    let card = rig.join(enrolment(&invites[0].invite, key)).unwrap();
    assert!(
        rig.relays.iter().all(|relay| relay.cards[&invites[0].id].1 == card),
        "answered before custodians had the card"
    );
    assert_eq!(rig.join(enrolment(&invites[0].invite, key)), Ok(card));
    assert_eq!(rig.join(enrolment(&invites[0].invite, other)), Err(Reason::InviteRefused));
    assert_eq!(rig.add_devices("m", &["a", "b"]), invites[1..]);
}

#[test]
fn a_sealing_key_of_small_order_is_refused_and_leaves_the_invite_open() {
    use postern_wire::{Signable, pb::Enrolment};
    let mut rig = Rig::new(1);
    let (text, key) = (rig.add_devices("m", &["a"]).remove(0).invite, rig.new_key());
    let (sound, invite_key) = (enrolment(&text, key), pb::Invite::from_text(&text).unwrap().key().unwrap());
    for first in [0, 1] {
        let sealing_key = [&[first][..], &[0; 31]].concat().into();
        let weak = Enrolment { sealing_key, ..Enrolment::unverified(&sound).unwrap() };
        let weak = weak.sign(rig.root.public().network(), 0, &invite_key);
        assert_eq!(rig.join(weak), Err(Reason::InviteRefused));
    }
    rig.join(sound).unwrap();
}

#[test]
fn expired_replaced_and_revoked_invites_are_refused() {
    let mut rig = Rig::new(1);
    let add =
        AddDevices { invite_valid_ms: Some(5_000), ..device_rows("m", &["expired", "replaced", "revoked"]) };
    let invites = ask!(rig, Request::AddDevices(add) => DevicesAdded).invites;
    let fresh = ask!(rig, Request::Reinvite { name: "replaced".into(), invite_valid_ms: None } => Invite);
    rig.revoke(device("revoked"));
    let key = rig.new_key();
    assert_eq!(rig.join(enrolment(&invites[1].invite, key)), Err(Reason::InviteRefused));
    assert_eq!(rig.join(enrolment(&invites[2].invite, key)), Err(Reason::InviteRefused));
    rig.run(seconds(6));
    assert_eq!(rig.join(enrolment(&invites[0].invite, key)), Err(Reason::InviteRefused));
    rig.join(enrolment(&fresh.invite, key)).unwrap();
}

#[test]
fn a_relays_invite_is_bound_to_its_first_key() {
    let mut rig = Rig::new(1);
    rig.relays[0].wipe();
    rig.run(seconds(1));
    assert!(rig.relays[0].leased_at.is_some());
    rig.relays[0].wipe();
    rig.relays[0].key = SigningKey::generate(&mut rig.entropy);
    rig.run(seconds(1));
    assert!(rig.relays[0].leased_at.is_none() && rig.relays[0].refusal.contains("invite"));
}

/// Each relay has exactly the grants that touch its partitions, and the newest cards of their ends.
fn assert_fed(rig: &mut Rig) {
    let grants: Vec<_> =
        rig.relays.iter().flat_map(|relay| relay.grants.values().map(|grant| grant.1.clone())).collect();
    let newest = |id: &[u8]| {
        rig.relays
            .iter()
            .filter_map(|relay| Some(relay.cards.get(&DeviceId::parse(id).unwrap())?.1.number))
            .max()
    };
    for relay in &rig.relays {
        let own = relay.partitions();
        for grant in grants
            .iter()
            .filter(|grant| own.contains(&grant.sender_partition) || own.contains(&grant.recipient_partition))
        {
            assert!(relay.grants[&GrantId::parse(&grant.grant).unwrap()].1.number >= grant.number);
            for end in [&grant.sender, &grant.recipient] {
                assert_eq!(Some(relay.cards[&DeviceId::parse(end).unwrap()].1.number), newest(end));
            }
        }
        relay.verify_directory();
    }
    assert_eq!(grants.iter().map(|grant| &grant.grant).collect::<BTreeSet<_>>().len(), rig.status().grants);
}

#[test]
fn each_relay_gets_what_concerns_its_partitions() {
    let mut rig = Rig::new(4);
    let names: Vec<_> = (0..40).map(|at| format!("d{at}")).collect();
    let invites: Vec<_> = names.iter().flat_map(|name| rig.add_devices(name, &[name])).collect();
    let ring: Vec<_> = (0..40).map(|at| (&names[at][..], &names[(at + 1) % 40][..])).collect();
    rig.grant(&ring);
    assert_fed(&mut rig);
    assert!(rig.relays.iter().all(|relay| relay.grants.len() < 40));

    // One relay is away while cards change, and comes back to a leader that rebuilt its indexes.
    rig.relays[5].silent = true;
    for invite in &invites[..20] {
        let key = rig.new_key();
        rig.join(enrolment(&invite.invite, key)).unwrap();
    }
    rig.revoke(device("d30"));
    rig.revoke(edge("d1", "d2"));
    rig.take_over(Some(&rig.backup()));
    rig.relays[5].silent = false;
    rig.relays[5].restart();
    rig.relays[6].wipe();
    rig.run(seconds(1));
    assert_fed(&mut rig);
    let cards = rig.relays.iter().filter_map(|relay| relay.cards.get(&invites[30].id));
    assert_eq!(cards.map(|card| card.1.standing()).collect::<BTreeSet<_>>(), [pb::Standing::Revoked].into());

    rig.add_relays(1);
    rig.run(seconds(30));
    assert!(!rig.relays[12].partitions().is_empty());
    assert_fed(&mut rig);
}

#[test]
fn a_mission_stays_together_up_to_a_point() {
    let mut rig = Rig::new(1);
    rig.add_devices("big", &(0..300).map(|at| format!("d{at}")).collect::<Vec<_>>());
    rig.add_devices("small", &["x", "y"]);
    let [first, same, overflow, x, y] =
        ["d0", "d255", "d256", "x", "y"].map(|name| rig.show(name).device.partition);
    assert!(first == same && x == y && BTreeSet::from([first, overflow, x]).len() == 3);
}

#[test]
fn renewal_extends_and_a_revoked_edge_needs_regrant() {
    let mut rig = Rig::new(1);
    rig.add_devices("m", &["a", "b"]);
    assert_eq!(rig.grant(&[("a", "b"), ("a", "b")]).granted, 1);
    let first = rig.show("a").grants.remove(0);
    let mut shorter = grant_rows(&[("a", "b")]);
    shorter.rows[0].validity = Validity::ForMs(1_000);
    assert_eq!(ask!(rig, Request::AddGrants(shorter) => GrantsAdded).unchanged, 1);
    rig.run(seconds(1));
    assert_eq!(rig.grant(&[("a", "b")]).renewed, 1);
    let renewed = rig.show("a").grants.remove(0);
    assert!(renewed.id == first.id && renewed.expires_at > first.expires_at);

    rig.revoke(edge("a", "b"));
    let request = RequestId([1; 16]);
    ask!(rig, Request::ReplaceDevice { request, name: "b".into(), reason: String::new(), shown: None, is_broken: false } => DeviceReplaced);
    let error = rig.ask(Request::AddGrants(grant_rows(&[("b", "a"), ("a", "b")]))).unwrap_err();
    assert_eq!((error.exit_code(), error.rows[0].line, rig.status().grants), (1, 3, 1));
    let again = AddGrants { regrant: true, ..grant_rows(&[("a", "b")]) };
    assert_eq!(ask!(rig, Request::AddGrants(again) => GrantsAdded).regranted, 1);
    assert_ne!(rig.show("b").grants[0].id, first.id);
}

#[test]
fn edges_between_revoked_phones_come_back_once_both_are_replaced() {
    let mut rig = Rig::new(1);
    rig.add_devices("m", &["a", "b", "c"]);
    rig.grant(&[("a", "b"), ("b", "a"), ("a", "c"), ("c", "a")]);
    let replace = |rig: &mut Rig, id: u8, name: &str| {
        let (request, names) = (RequestId([id; 16]), vec![name.to_owned()]);
        ask!(rig, Request::ReplaceRevoked { request, names, reason: String::new() } => DevicesAdded);
    };
    ["a", "b", "c"].into_iter().for_each(|name| _ = rig.revoke(device(name)));
    rig.revoke(edge("c", "a"));
    replace(&mut rig, 1, "a");
    rig.revoke(device("a"));
    [(2, "b"), (3, "c"), (4, "a")].into_iter().for_each(|(id, name)| replace(&mut rig, id, name));
    let grants = rig.show("a").grants;
    let edges: Vec<_> = grants.iter().map(|grant| (&grant.from[..], &grant.to[..], grant.state)).collect();
    assert_eq!(edges, [("a", "b"), ("a", "c"), ("b", "a")].map(|(from, to)| (from, to, GrantState::Active)));
}

#[test]
fn a_later_grant_says_which_one_it_follows_and_when_that_ended() {
    let mut rig = Rig::new(1);
    rig.add_devices("m", &["a", "b"]);
    rig.grant(&[("a", "b"), ("b", "a")]);
    let newest = |rig: &mut Rig, sender: &str| {
        rig.run(seconds(1));
        rig.relays[0].verify_directory();
        let sender = rig.show(sender).device.id.to_bytes();
        let grants = rig.relays[0].grants.values().map(|(_, grant)| grant);
        grants.filter(|grant| grant.sender == sender).max_by_key(|grant| grant.not_before).unwrap().clone()
    };
    let first = newest(&mut rig, "a");
    assert!(first.follows.is_empty());

    let asked_at = rig.true_time();
    rig.revoke(edge("a", "b"));
    let again = AddGrants { regrant: true, ..grant_rows(&[("a", "b")]) };
    ask!(rig, Request::AddGrants(again) => GrantsAdded);
    let second = newest(&mut rig, "a");
    assert!(second.follows == first.grant && second.follows_at >= asked_at.0);
    assert!(second.not_before >= second.follows_at + 990, "a regrant waits until senders can tell");

    let (request, asked_at) = (RequestId([1; 16]), rig.true_time());
    ask!(rig, Request::ReplaceDevice { request, name: "b".into(), reason: String::new(), shown: None, is_broken: false } => DeviceReplaced);
    let answered_at = rig.true_time();
    let third = newest(&mut rig, "a");
    assert!(answered_at.0 >= third.follows_at + 990, "so does the answer to a replacement");
    assert!(third.follows == second.grant && third.follows_at >= asked_at.0);
    assert!(newest(&mut rig, "b").follows.is_empty(), "a new phone has nothing old to send");
}

#[test]
fn faulty_rows_are_listed_and_change_nothing() {
    let mut rig = Rig::new(1);
    let error = rig
        .ask(Request::AddDevices(device_rows("m", &["a", "", "b\u{1b}[2J", &"x".repeat(129)])))
        .unwrap_err();
    assert_eq!((error.exit_code(), error.rows.iter().map(|row| row.line).collect()), (2, vec![3, 4, 5]));
    assert_eq!(rig.status().devices, 0);
    rig.add_devices("m", &["a", "b"]);
    let mut add = grant_rows(&[("a", "b"), ("a", "nobody"), ("a", "a"), ("b", "a")]);
    add.rows[3].validity = Validity::Until(Time(5));
    let error = rig.ask(Request::AddGrants(add)).unwrap_err();
    assert_eq!((error.exit_code(), error.rows.iter().map(|row| row.line).collect()), (2, vec![3, 4, 5]));
    let dry = ask!(rig, Request::AddGrants(AddGrants { dry_run: true, ..grant_rows(&[("a", "b")]) }) => GrantsAdded);
    assert_eq!((dry.granted, rig.status().grants), (1, 0));
}

#[test]
fn an_unreadable_frame_of_rows_stops_the_whole_import() {
    let mut rig = Rig::new(1);
    let link = rig.open(Service::Admin, rig.operator);
    rig.deliver(link, br#"{"device_rows":[{"name":5}]}"#.to_vec());
    rig.deliver(link, Request::AddDevices(device_rows("m", &["a"])).into_frames().remove(0));
    assert!(matches!(rig.answer(link, seconds(1)), Some(Step::Finished(Err(_)))));
    rig.run(seconds(1));
    assert_eq!(rig.status().devices, 0);
}

fn whole_mission(mission: &str) -> AddGrants {
    AddGrants {
        mission: Some(MissionGrant { mission: mission.into(), validity: Validity::ForMs(DAY_MS) }),
        ..Default::default()
    }
}

#[test]
fn a_large_import_is_all_or_nothing_wherever_the_leader_dies() {
    let mut outcomes = BTreeSet::new();
    for steps in 0..14 {
        let mut rig = Rig::without_relays(4);
        rig.add_devices("m", &(0..120).map(|at| format!("d{at}")).collect::<Vec<_>>());
        rig.send(rig.operator, Request::AddGrants(whole_mission("m")));
        (0..steps).for_each(|_| rig.step());
        rig.take_over(Some(&rig.backup()));
        rig.authority.note_new();
        rig.run(seconds(1));
        outcomes.insert(rig.status().grants);
    }
    assert_eq!(outcomes, [0, 120 * 119].into());
}

#[test]
fn an_import_under_way_does_not_reopen_an_edge_that_is_revoked_meanwhile() {
    let mut rig = Rig::without_relays(4);
    rig.add_devices("m", &(0..200).map(|at| format!("d{at}")).collect::<Vec<_>>());
    rig.grant(&[("d199", "d198")]);
    let link = rig.send(rig.operator, Request::AddGrants(AddGrants { regrant: true, ..whole_mission("m") }));
    while rig.authority.metrics(rig.now).grants == 1 {
        rig.step();
    }
    rig.revoke(edge("d199", "d198"));
    assert!(rig.authority.metrics(rig.now).grants < 200 * 198, "the import ended too soon for this test");
    assert!(matches!(rig.answer(link, seconds(5)), Some(Step::Finished(Ok(_)))));
    let query = GrantQuery { from: Some("d199".into()), to: Some("d198".into()), ..Default::default() };
    let states: Vec<_> =
        ask!(rig, Request::ListGrants(query) => Grants).items.iter().map(|grant| grant.state).collect();
    assert_eq!(states, [GrantState::Revoked]);
}

#[test]
fn a_sync_withdraws_what_is_no_longer_listed() {
    let mut rig = Rig::new(1);
    rig.add_devices("m", &["a", "b", "c"]);
    rig.grant(&[("a", "b"), ("a", "c")]);
    let sync = AddGrants { sync: Some(RequestId([1; 16])), ..grant_rows(&[("a", "b"), ("b", "c")]) };
    let preview = ask!(rig, Request::AddGrants(AddGrants { dry_run: true, ..sync.clone() }) => GrantsAdded);
    assert_eq!(
        (preview.changes[0].change, &preview.changes[0].to[..], rig.status().revocation),
        (ChangeKind::Withdrawn, "c", 0)
    );
    let synced = ask!(rig, Request::AddGrants(sync.clone()) => GrantsAdded);
    assert_eq!((synced.granted, synced.withdrawn, synced.revocation), (1, 1, Some(1)));
    assert_eq!(ask!(rig, Request::AddGrants(sync) => GrantsAdded).revocation, Some(1));
}

#[test]
fn a_replacement_takes_over_the_name_and_the_grants() {
    let mut rig = Rig::new(1);
    let old = rig.add_devices("m", &["a", "b"])[0].id;
    rig.grant(&[("a", "b"), ("b", "a")]);
    let replace = Request::ReplaceDevice {
        request: RequestId([1; 16]),
        name: "a".into(),
        reason: "lost".into(),
        shown: None,
        is_broken: false,
    };
    let replaced = ask!(rig, replace.clone() => DeviceReplaced);
    assert_eq!(ask!(rig, replace => DeviceReplaced), replaced);
    let new = rig.show("a");
    assert!(
        new.device.id != old
            && new.grant_count == 2
            && new.grants.iter().all(|grant| grant.state == GrantState::Active)
    );
    assert_eq!(rig.relays[0].cards[&old].1.standing(), pb::Standing::Replaced);
    assert_eq!(rig.relays[0].revocation(1).measures[0].subjects, old.0[..]);
}

#[test]
fn any_node_shows_a_device_the_way() {
    let mut rig = Rig::new(2);
    let (invite, key) = (rig.add_devices("m", &["a"]).remove(0), rig.new_key());
    rig.join(enrolment(&invite.invite, key)).unwrap();
    let card = rig.relays.iter().find_map(|relay| relay.cards.get(&invite.id)).unwrap().0.clone();
    let custodians: Vec<_> = rig.show("a").custodians.iter().map(|name| format!("{name}:1")).collect();
    rig.authority.following(None);
    let hello = pb::FromDevice { kind: Some(pb::from_device::Kind::Hello(pb::Hello::new(Some(card)))) };
    let links = [key, rig.new_key()].map(|peer| rig.open(Service::Device, peer));
    links.iter().for_each(|link| rig.deliver(*link, hello.encode_to_vec()));
    let answer = pb::ToDevice::decode(&rig.wires.frames[&links[0]][0][..]).unwrap();
    let Some(pb::to_device::Kind::Welcome(welcome)) = answer.kind else { panic!("no welcome") };
    assert_eq!(welcome.custodians.into_iter().map(|contact| contact.address).collect::<Vec<_>>(), custodians);
    assert!(!rig.wires.frames.contains_key(&links[1]), "a card that is not the caller's was answered");
}

#[test]
fn the_operator_hears_of_an_import_whose_rows_are_still_being_logged() {
    let mut rig = Rig::without_relays(4);
    rig.add_devices("m", &(0..120).map(|at| format!("d{at}")).collect::<Vec<_>>());
    rig.stuck = true;
    let link = rig.send(rig.operator, Request::AddGrants(whole_mission("m")));
    rig.run(seconds(1));
    let first = rig.wires.frames.get(&link).and_then(|frames| frames.front()).expect("silence");
    assert_eq!(Exchange::default().take(first).unwrap(), Step::Progress { done: 0, total: 120 * 119 });
}

#[test]
fn a_replacements_grant_names_that_of_the_phone_before() {
    let mut rig = Rig::new(1);
    rig.add_devices("m", &["a", "b"]);
    rig.grant(&[("a", "b")]);
    let mut grants = vec![rig.show("a").grants[0].id];
    for _ in 0..2 {
        let request = RequestId(rig.entropy.bytes());
        ask!(rig, Request::ReplaceDevice { request, name: "a".into(), reason: String::new(), shown: None, is_broken: true } => DeviceReplaced);
        rig.run(seconds(2));
        grants.extend(rig.relays[0].grants.keys().copied().find(|id| !grants.contains(id)));
    }
    let earlier = grants.iter().map(|id| GrantId::parse(&rig.relays[0].grants[id].1.earlier_phones).ok());
    assert_eq!(Vec::from_iter(earlier), [None, Some(grants[0]), Some(grants[1])]);
}
