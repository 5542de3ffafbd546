//! An order with more recipients than one step places.

use std::num::NonZero;

use postern_device::{Awaiting, Config, Device, Mode, Sent, State, ToMission};
use postern_wire::{Entropy, Envelope, GrantId, pb};

use crate::stage::*;

const MEMBERS: usize = 20;

/// Alice places two copies at a time. The members are in the order of their names.
fn crowd() -> (Authority, Phone, Vec<(GrantId, Phone)>) {
    let (mut authority, mut alice, _, _) = pair();
    let members = Vec::from_iter((0..MEMBERS).map(|index| {
        let member = Phone::join(&mut authority, &format!("m{index:02}"));
        let grant = authority.grant(alice.device.id(), member.device.id(), EPOCH);
        authority.name_missions(grant, &["everyone"]);
        (grant, member)
    }));
    alice.post(&authority);
    restart(&mut alice);
    (authority, alice, members)
}

fn restart(alice: &mut Phone) {
    alice.restart();
    let config = Config {
        copies_a_step: NonZero::new(2).unwrap(),
        seal_threads: 2,
        open_threads: 2,
        ..Config::default()
    };
    alice.device =
        Device::open(Box::new(alice.store.clone()), config, Entropy::from_os(), clocks(alice.now)).unwrap();
}

/// Returns what has been submitted, of which nothing is answered.
fn begin_order(authority: &Authority, alice: &mut Phone) -> (Sent, Vec<pb::Submit>) {
    let order = ToMission { mission: "everyone", payload: b"leave", valid_for: HOUR, idempotency_key: None };
    let sent = alice.device.send_to_mission(alice.now, order).unwrap();
    alice.connect(authority, Mode::SendOnly);
    (sent, next_submits(alice))
}

fn next_submits(alice: &mut Phone) -> Vec<pb::Submit> {
    alice.wait(millis(10));
    alice.submits()
}

fn accept_the_rest(alice: &mut Phone) -> Vec<pb::Submit> {
    let mut all = Vec::new();
    while let submits @ [_, ..] = &next_submits(alice)[..] {
        alice.stored(submits);
        all.extend_from_slice(submits);
    }
    all
}

fn parcels_on(grant: GrantId, submits: &[pb::Submit]) -> Vec<Down> {
    let alone = submits.iter().flat_map(|submit| {
        let is_own =
            move |it: &&pb::Ticketed| Envelope::parse(it.envelope.clone()).unwrap().header().grant == grant;
        submit
            .envelopes
            .iter()
            .filter(is_own)
            .map(|it| pb::Submit { envelopes: vec![it.clone()], ..submit.clone() })
    });
    alone.map(|submit| parcel(&submit)).collect()
}

fn envelopes(submits: &[pb::Submit]) -> usize {
    submits.iter().map(|submit| submit.envelopes.len()).sum()
}

#[test]
fn it_goes_on_after_a_kill_and_reaches_each_member_once() {
    let (authority, mut alice, members) = crowd();
    let (sent, mut submits) = begin_order(&authority, &mut alice);
    assert!((1..MEMBERS / 2).contains(&envelopes(&submits)), "{} are under way", envelopes(&submits));
    alice.stored(&submits[..1]);
    restart(&mut alice);
    let mut acceptance = Awaiting::acceptance(sent.id);
    assert!(!alice.device.is_over(&mut acceptance).unwrap());
    alice.connect(&authority, Mode::SendOnly);
    submits.extend(accept_the_rest(&mut alice));
    assert!(alice.device.is_over(&mut acceptance).unwrap());
    for (grant, mut member) in members {
        member.connect(&authority, Mode::Collect);
        member.hear_all(parcels_on(grant, &submits));
        assert_eq!(member.story(), ["leave"]);
    }
}

#[test]
fn later_mail_waits_for_no_step_and_follows_it_on_its_edge() {
    let (authority, mut alice, members) = crowd();
    let (_, first) = begin_order(&authority, &mut alice);
    let is_waiting = |(_, (grant, _)): &(usize, (GrantId, Phone))| parcels_on(*grant, &first).is_empty();
    let (index, (grant, mut member)) = members.into_iter().enumerate().rfind(is_waiting).unwrap();
    alice.send_for(&[&format!("m{index:02}")], b"but not you", HOUR);
    let submits = next_submits(&mut alice);
    assert_eq!(envelopes(&submits), 2);
    member.connect(&authority, Mode::Collect);
    member.hear_all(parcels_on(grant, &submits));
    assert_eq!(member.story(), ["leave", "but not you"]);
}

#[test]
fn edges_that_relays_refuse_neither_keep_it_from_the_others_nor_end_a_sync() {
    let (authority, mut alice, _) = crowd();
    let (sent, first) = begin_order(&authority, &mut alice);
    for envelope in first.iter().flat_map(|submit| &submit.envelopes) {
        alice.refuse(
            &pb::Submit { envelopes: vec![envelope.clone()], ..Default::default() },
            pb::Reason::Suspended,
            0,
        );
    }
    assert!(alice.device.unfinished().is_some());
    let is_new =
        |it: &pb::Ticketed| first.iter().flat_map(|it| &it.envelopes).all(|old| old.envelope != it.envelope);
    for _ in 0..150 {
        let mut submits = next_submits(&mut alice);
        submits.iter_mut().for_each(|submit| submit.envelopes.retain(is_new));
        alice.stored(&submits);
    }
    let accepted =
        alice.device.deliveries(sent.id).unwrap().into_iter().filter(|it| it.state == State::Accepted);
    assert_eq!(accepted.count(), MEMBERS - envelopes(&first));
}

#[test]
fn it_is_sealed_for_nobody_who_leaves_before_their_step() {
    let (mut authority, mut alice, members) = crowd();
    let (sent, first) = begin_order(&authority, &mut alice);
    let index = members.iter().rposition(|(grant, _)| parcels_on(*grant, &first).is_empty()).unwrap();
    authority.name_missions(members[index].0, &["other"]);
    alice.hear_directory(&authority);
    alice.stored(&first);
    let parcels = parcels_on(members[index].0, &accept_the_rest(&mut alice));
    assert!(parcels.iter().all(|parcel| shrunk(parcel) == *parcel));
    let mut all = alice.device.deliveries(sent.id).unwrap();
    all.sort_by_key(|it| it.to.clone());
    let states = Vec::from_iter(all.into_iter().map(|it| it.state));
    assert!((0..MEMBERS).all(|it| (states[it] == State::Accepted) == (it != index)), "{states:?}");
}

#[test]
fn receipts_that_are_checked_together_count_only_if_they_are_genuine() {
    let (authority, mut alice, members) = crowd();
    let (sent, mut submits) = begin_order(&authority, &mut alice);
    alice.stored(&submits);
    submits.extend(accept_the_rest(&mut alice));
    let mut receipts = Vec::new();
    for (index, (grant, mut member)) in members.into_iter().enumerate() {
        member.connect(&authority, Mode::Collect);
        member.hear_all(parcels_on(grant, &submits));
        let genuine = member.receipts().receipts.remove(0);
        for from_end in [2, 40] {
            let mut forged = genuine.to_vec();
            forged[genuine.len() - from_end] ^= 1;
            receipts.push(forged.into());
        }
        receipts.extend((index < 10).then_some(genuine));
    }
    alice.hear(Down::Receipts(pb::Receipts { receipts }));
    for copy in alice.device.deliveries(sent.id).unwrap() {
        assert_eq!(copy.state, if copy.to.as_str() < "m10" { State::Delivered } else { State::Accepted });
    }
}
