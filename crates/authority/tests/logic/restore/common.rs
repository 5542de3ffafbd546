//! What every relay keeps, so that any hearing brings it back: operators, relays and the audit trail.

use postern_admin::*;
use postern_wire::*;

use super::confirmed::silence;
use super::dossiers::{add_operator, with_each_loss};
use super::network;
use crate::relay::Relay;
use crate::requests::{ask, device, enrolment, grant_rows};
use crate::rig::{Rig, seconds};

fn new_relay(name: &str) -> Request {
    Request::AddRelays(vec![AddRelay {
        name: name.into(),
        zone: "west".into(),
        address: format!("{name}:1"),
    }])
}

fn change(name: &str, change: RelayChange) -> Request {
    Request::ChangeRelay { name: name.into(), change }
}

/// The relays of two zones, which are all but one of each partition's custodians.
fn two_zones_but(rig: &Rig, spared: usize) -> Vec<usize> {
    (0..rig.relays.len()).filter(|at| at % 3 != 0).skip(spared).collect()
}

fn operators_entries(rig: &mut Rig) -> Vec<AuditEntry> {
    let mut entries = ask!(rig, Request::Audit(AuditQuery::default()) => Audit).items;
    entries.retain(|entry| !entry.operator.starts_with('('));
    entries.into_iter().map(|line| line.entry).collect()
}

#[test]
fn a_change_to_a_relay_or_the_authority_is_pending_until_most_relays_have_it() {
    let mut rig = network();
    let requests = [
        new_relay("new"),
        change("r0", RelayChange::Maintenance { for_ms: 60_000 }),
        change("r0", RelayChange::Address("moved:1".into())),
        rig.rotation(false),
    ];
    silence(&mut rig, &[1, 2]);
    for request in requests.iter().chain(&requests) {
        assert_eq!(rig.ask(request.clone()).unwrap_err().kind, ErrorKind::Unavailable, "{request:?}");
    }
    silence(&mut rig, &[2]);
    requests.into_iter().for_each(|request| _ = rig.ask(request).unwrap());
}

#[test]
fn any_half_of_the_relays_brings_back_roles_duties_and_relays_invites() {
    for seed in 0..6 {
        let (mut rig, key) = (Rig::new(4), SigningKey::from_seed([seed; 32]).public());
        add_operator(&mut rig, key, Role::Admin).unwrap();
        let backup = rig.backup();
        add_operator(&mut rig, key, Role::Viewer).unwrap();
        rig.ask(change("r0", RelayChange::Maintenance { for_ms: 600_000 })).unwrap();
        let invite = ask!(rig, new_relay("new") => RelayInvites).remove(0).invite;
        let unheard = two_zones_but(&rig, 2);
        silence(&mut rig, &unheard);
        rig.take_over(Some(&backup));
        rig.relays.push(Relay::new(&invite, &mut rig.entropy));

        let revoke = Request::RevokeRelay { name: "r3".into(), reason: String::new() };
        assert_eq!(rig.ask_as(key, revoke).unwrap_err().kind, ErrorKind::Forbidden);
        let relays = rig.status().relays;
        assert!(relays.iter().any(|it| it.name == "r0" && it.state == RelayState::Maintenance), "{relays:?}");
        silence(&mut rig, &[]);
        rig.run(seconds(1));
        assert_eq!(rig.relays[12].refusal, "");
        assert!(rig.relays[12].checkpoint.is_some());
    }
}

#[test]
fn an_operator_whom_the_backup_lacks_is_asked_to_wait() {
    let mut rig = network();
    let (backup, key) = (rig.backup(), rig.new_key());
    add_operator(&mut rig, key, Role::Viewer).unwrap();
    rig.take_over(Some(&backup));
    assert_eq!(rig.ask_as(key, Request::WhoAmI).unwrap_err().kind, ErrorKind::Unavailable);
    rig.await_ready();
    rig.ask_as(key, Request::WhoAmI).unwrap();
}

#[test]
fn a_restore_from_before_most_relays_were_written_off_asks_for_the_root_key_again() {
    let mut rig = network();
    let backup = rig.backup();
    silence(&mut rig, &[1, 2]);
    rig.run(seconds(5));
    let write_off = WriteOff { relays: vec!["r1".into(), "r2".into()], ..Default::default() };
    let preview = ask!(rig, Request::WriteOff(WriteOff { preview: true, ..write_off.clone() }) => WrittenOff);
    let root_order = Some(Attested::by_root(&preview.order, &rig.root));
    let write_off = Request::WriteOff(WriteOff { root_order, ..write_off });
    rig.ask(write_off.clone()).unwrap();
    rig.take_over(Some(&backup));
    rig.run(seconds(5));
    assert_eq!(rig.advice().unwrap(), "postern relay write-off r1 r2 --root-key FILE");
    rig.ask(write_off).unwrap();
    let number = rig.revoke(device("a"));
    rig.await_commit(number);
    assert_eq!(rig.status().relays.iter().filter(|it| it.state == RelayState::Active).count(), 1);
}

#[test]
fn the_audit_trail_keeps_who_did_what_and_when() {
    with_each_loss(|rig, lose| {
        let key = rig.new_key();
        add_operator(rig, key, Role::Admin).unwrap();
        rig.ask_as(key, Request::AddGrants(grant_rows(&[("b", "c")]))).unwrap();
        let restrict =
            Restrict { reason: "stolen".into(), ..rig.restriction(Action::Revoke, vec![device("a")]) };
        rig.ask_as(key, Request::Restrict(restrict)).unwrap();
        rig.await_commit(1);
        rig.ask_as(key, change("r0", RelayChange::Activate)).unwrap();
        let before = operators_entries(rig);
        for _ in 0..2 {
            lose(rig);
            assert_eq!(operators_entries(rig), before);
            let revocation = rig.revocation(1, seconds(30));
            assert_eq!((&*revocation.issued_by, &*revocation.reason), ("olga", "stolen"));
        }
        let mut seen = rig.relays.iter().flat_map(|relay| relay.cards.values());
        assert!(seen.all(|(card, _)| !card.payload.windows(6).any(|bytes| bytes == b"stolen")));
    });
}

/// A commit does not wait for the feed, which carries the entry.
#[test]
fn a_revocation_whose_entry_no_relay_has_is_still_in_the_audit_trail() {
    let mut rig = network();
    let backup = rig.backup();
    let cards: Vec<_> = rig.relays.iter().map(|relay| relay.cards.clone()).collect();
    let number = rig.revoke(device("a"));
    rig.await_commit(number);
    let logged = operators_entries(&mut rig).remove(0);
    rig.relays.iter_mut().zip(cards).for_each(|(relay, cards)| relay.cards = cards);
    rig.take_over(Some(&backup));
    let entry = operators_entries(&mut rig).remove(0);
    assert_eq!((entry.at, entry.operator, entry.revocation), (logged.at, logged.operator, Some(number)));
}

#[test]
fn an_invite_from_after_a_retirement_works_and_one_from_before_stays_void() {
    with_each_loss(|rig, lose| {
        let void = rig.add_devices("m", &["a"]).remove(0).invite;
        rig.rotate(true);
        let valid = rig.add_devices("m", &["a", "late"]);
        rig.rotate(false);
        let relay = ask!(rig, new_relay("new") => RelayInvites).remove(0).invite;
        lose(rig);
        let key = rig.new_key();
        assert_eq!(rig.join(enrolment(&void, key)), Err(pb::Reason::InviteRefused));
        valid.iter().for_each(|it| _ = rig.join(enrolment(&it.invite, key)).unwrap());
        rig.relays.push(Relay::new(&relay, &mut rig.entropy));
        rig.run(seconds(1));
        assert!(rig.relays[3].checkpoint.is_some());
    });
}

#[test]
fn an_invite_that_is_made_while_a_retirement_is_pending_outlasts_a_restore() {
    with_each_loss(|rig, lose| {
        let (void, rotation) = (rig.add_devices("m", &["a"]).remove(0).invite, rig.rotation(true));
        rig.relays.iter_mut().for_each(|relay| relay.ignores_rotation = true);
        assert_eq!(rig.ask(rotation).unwrap_err().kind, ErrorKind::Unavailable);
        let valid = rig.add_devices("m", &["late"]).remove(0).invite;
        lose(rig);
        let key = rig.new_key();
        assert_eq!(rig.join(enrolment(&void, key)), Err(pb::Reason::InviteRefused));
        rig.join(enrolment(&valid, key)).unwrap();
    });
}
