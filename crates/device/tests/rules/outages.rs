//! Relays go on accepting orders and files while the authority is out.

use std::time::Duration;

use postern_device::{Draft, Expiry, FileState, Mode, Recipients, State};
use postern_wire::{GrantId, Time, pb};

use crate::bad_days::power_on;
use crate::file_budgets::{attach, file_states, send_files};
use crate::orders::{members, order, states};
use crate::stage::*;

fn connect_in_outage(phone: &mut Phone, authority: &Authority) {
    phone.wait(HOUR / 60);
    phone.set_mode(Mode::SendOnly);
    phone.answer(Down::Welcome(authority.stale_welcome("north", EPOCH, phone.time())));
    phone.hear_directory(authority);
}

fn post_in_outage(phone: &mut Phone, authority: &Authority) -> Vec<Down> {
    connect_in_outage(phone, authority);
    let mut parcels = Vec::new();
    for _ in 0..12 {
        parcels.extend(phone.post_on_link());
        phone.wait(millis(100));
        phone.hear(Down::Welcome(authority.stale_welcome("north", EPOCH, phone.time())));
    }
    phone.set_mode(Mode::Offline);
    parcels
}

/// A fresh relay whose directory lags takes the two things that have left.
fn confirm_without_news_of_joining(alice: &mut Phone, authority: &mut Authority, to_joiner: GrantId) {
    let lagging = authority.directory();
    authority.name_missions(to_joiner, &["ridge"]);
    alice.set_mode(Mode::SendOnly);
    alice.answer(Down::Welcome(authority.welcome("north", alice.time())));
    alice.hear_all([lagging, Down::Synced(Default::default())]);
    assert_eq!(alice.post_on_link().len(), 2);
}

/// Alice may reach Carol, who is not in ridge.
fn with_outsider() -> (Authority, Phone, Phone, Phone, GrantId) {
    let (mut authority, mut alice, bob, _) = members();
    let carol = Phone::join(&mut authority, "carol");
    let to_carol = authority.grant(alice.device.id(), carol.device.id(), EPOCH);
    alice.post(&authority);
    (authority, alice, bob, carol, to_carol)
}

#[test]
fn an_order_goes_to_the_known_members_and_stays_open_for_joiners_though_all_have_signed() {
    let (mut authority, mut alice, mut bob, mut carol, to_carol) = with_outsider();
    let sent = [order(&mut alice, b"order"), alice.send("later")];
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(post_in_outage(&mut alice, &authority));
    assert_eq!(sent.map(|it| alice.state(it)), [State::Accepted; 2]);
    assert_eq!(bob.story(), ["order", "later"]);
    confirm_without_news_of_joining(&mut alice, &mut authority, to_carol);
    alice.hear(Down::Receipts(bob.receipts()));
    assert_eq!(states(&mut alice, sent[0]), ["bob delivered"]);

    alice.restart();
    alice.send_for(&["carol"], b"correction", HOUR);
    carol.connect(&authority, Mode::Collect);
    carol.hear_all(alice.post(&authority));
    assert_eq!(carol.story(), ["order", "correction"]);
}

#[test]
fn a_joiner_gets_no_order_behind_a_later_bundle_and_the_sender_is_told() {
    let (mut authority, mut alice, _, _, to_carol) = with_outsider();
    let first = order(&mut alice, b"order");
    let correction = alice.send_for(&["carol"], b"correction", HOUR);
    let last = order(&mut alice, b"last");
    post_in_outage(&mut alice, &authority);
    assert_eq!(alice.state(correction), State::Accepted);

    alice.restart();
    authority.name_missions(to_carol, &["ridge"]);
    alice.post(&authority);
    assert_eq!(states(&mut alice, first), ["bob accepted", "carol in_doubt"]);
    assert_eq!(states(&mut alice, last), ["bob accepted", "carol accepted"]);
}

#[test]
fn a_ticket_from_a_stale_relays_members_leaves_nobody_out_whichever_copy_sends_it() {
    let (mut authority, mut alice, _, _, to_carol) = with_outsider();
    alice.device.set_failover(true).unwrap();
    let (standby, since) = (alice.store.snapshot(), alice.now);
    connect_in_outage(&mut alice, &authority);
    assert!(alice.device.knows_members(since));
    let ticket = alice.device.prepare(alice.now, Recipients::Mission("ridge"), b"go", EPOCH + HOUR).unwrap();
    alice.set_mode(Mode::Offline);
    let sent = alice.device.send_prepared(alice.now, &ticket, b"go").unwrap();
    post_in_outage(&mut alice, &authority);
    assert_eq!(states(&mut alice, sent), ["bob accepted"]);

    authority.name_missions(to_carol, &["ridge"]);
    for store in [alice.store.clone(), standby] {
        alice.restore(store);
        alice.device.send_prepared(alice.now, &ticket.to_string().parse().unwrap(), b"go").unwrap();
        alice.post(&authority);
        assert_eq!(states(&mut alice, sent), ["bob accepted", "carol accepted"]);
    }
}

#[test]
fn a_file_is_accepted_once_by_stale_relays_and_again_by_a_fresh_one() {
    let (authority, mut alice, _, _) = pair();
    let sent = send_files(&mut alice, &["bob"], 1, 10);
    let pieces = |parcels: Vec<Down>| {
        let is_piece = |it: &&Down| matches!(it, Down::Parcel(it) if postern_wire::Header::parse(&it.envelope).unwrap().file.is_some());
        parcels.iter().filter(is_piece).count()
    };
    assert_eq!(pieces(post_in_outage(&mut alice, &authority)), 1);
    assert_eq!(file_states(&mut alice, sent, "bob"), [FileState::Accepted]);

    alice.restart();
    connect_in_outage(&mut alice, &authority);
    assert_eq!(pieces(alice.post_on_link()), 0);
    alice.hear(Down::Welcome(authority.welcome("north", alice.time())));
    assert_eq!(pieces(alice.post_on_link()), 1);
    alice.set_mode(Mode::Offline);
    assert_eq!(alice.post(&authority), []);
}

#[test]
fn a_joiner_gets_the_file_of_an_order_that_left_in_an_outage() {
    let (mut authority, mut alice, _, _, to_carol) = with_outsider();
    let files = &[attach(&mut alice, 10)];
    let draft = Draft { files, ..Draft::new(Recipients::Mission("ridge"), b"map", Expiry::After(HOUR)) };
    let sent = alice.device.send(alice.now, draft).unwrap();
    post_in_outage(&mut alice, &authority);

    confirm_without_news_of_joining(&mut alice, &mut authority, to_carol);
    alice.set_mode(Mode::Offline);
    alice.post(&authority);
    assert_eq!(file_states(&mut alice, sent, "carol"), [FileState::Accepted]);
}

#[test]
fn a_later_bundle_that_has_expired_keeps_no_order_from_a_joiner() {
    let (mut authority, mut alice, _, _, to_carol) = with_outsider();
    let sent = order(&mut alice, b"order");
    alice.send_for(&["carol"], b"brief", millis(1_000));
    alice.wait(millis(5_000));
    authority.name_missions(to_carol, &["ridge"]);
    alice.post(&authority);
    assert_eq!(states(&mut alice, sent), ["bob accepted", "carol accepted"]);
}

#[test]
fn a_standby_that_cancels_an_open_ticket_takes_it_back_from_joiners_too() {
    let (mut authority, mut alice, _, _, to_carol) = with_outsider();
    alice.device.set_failover(true).unwrap();
    let standby = alice.store.snapshot();
    connect_in_outage(&mut alice, &authority);
    let ticket = alice.device.prepare(alice.now, Recipients::Mission("ridge"), b"go", EPOCH + HOUR).unwrap();
    authority.name_missions(to_carol, &["ridge"]);
    alice.restore(standby);
    alice.device.send_prepared(alice.now, &ticket, b"go").unwrap();
    alice.device.cancel(ticket.id(), &[]).unwrap();
    alice.connect(&authority, Mode::SendOnly);
    let is_for_carol = |it: &Up| matches!(it, Up::Cancel(it) if it.take_back && it.grant == to_carol.0[..]);
    assert!(alice.drain().iter().any(is_for_carol));
}

fn later_bundle_for_a_leaver(follows_order: bool) -> State {
    let (mut authority, mut alice, _, to_bob) = members();
    if follows_order {
        order(&mut alice, b"order");
    }
    let later = alice.send("later");
    authority.name_missions(to_bob, &[]);
    post_in_outage(&mut alice, &authority);
    alice.state(later)
}

#[test]
fn an_order_for_one_who_has_left_stops_no_other_mail_for_him() {
    assert_eq!(later_bundle_for_a_leaver(false), State::Accepted);
    assert_eq!(later_bundle_for_a_leaver(true), State::Accepted);
}

#[test]
fn an_order_that_later_mail_has_passed_never_follows_it() {
    for (missions, word) in [(&[][..], "bob not_member"), (&["ridge"], "bob in_doubt")] {
        let (mut authority, mut alice, mut bob, to_bob) = members();
        let sent = order(&mut alice, b"order");
        authority.name_missions(to_bob, &[]);
        post_in_outage(&mut alice, &authority);
        alice.send("later");
        let mut parcels = post_in_outage(&mut alice, &authority);
        assert_eq!(states(&mut alice, sent), ["bob queued"]);
        alice.restart();
        authority.name_missions(to_bob, missions);
        parcels.extend(alice.post(&authority));
        assert_eq!(states(&mut alice, sent), [word]);
        bob.connect(&authority, Mode::Collect);
        bob.hear_all(parcels);
        assert_eq!(bob.story(), ["later"]);
    }
}

#[test]
fn an_order_that_nothing_has_passed_reaches_a_member_whom_a_stale_relay_took_for_a_leaver() {
    let (mut authority, mut alice, _, to_bob) = members();
    let sent = order(&mut alice, b"order");
    authority.name_missions(to_bob, &[]);
    post_in_outage(&mut alice, &authority);
    authority.name_missions(to_bob, &["ridge"]);
    alice.post(&authority);
    assert_eq!(states(&mut alice, sent), ["bob accepted"]);
}

#[test]
fn mail_for_a_replaced_phone_stops_none_for_the_new_one() {
    let (mut authority, mut alice, _, grant) = pair();
    let old = alice.send("old");
    alice.wait(millis(5_000));
    let new_bob = Phone::join(&mut authority, "bob");
    authority.replace(grant, new_bob.device.id(), alice.time());
    alice.wait(millis(5_000));
    let new = alice.send("new");
    post_in_outage(&mut alice, &authority);
    assert_eq!(alice.state(new), State::Accepted);
    alice.post(&authority);
    assert_eq!(alice.state(old), State::RecipientReplaced);
}

/// A standby sends a ticket from an outage ten minutes on. Carol has joined by then, with her grant or later.
fn states_after_a_takeover(granted_at: Time, joined_at: Option<Time>, stepped: Duration) -> Vec<String> {
    let (mut authority, mut alice, _, _) = members();
    let carol = Phone::join(&mut authority, "carol");
    alice.device.set_failover(true).unwrap();
    let standby = alice.store.snapshot();
    connect_in_outage(&mut alice, &authority);
    let ticket = alice.device.prepare(alice.now, Recipients::Mission("ridge"), b"go", EPOCH + HOUR).unwrap();
    alice.set_mode(Mode::Offline);
    alice.wait(HOUR / 6);
    let to_carol = authority.grant(alice.device.id(), carol.device.id(), granted_at);
    match joined_at {
        Some(at) => authority.join_mission(to_carol, "ridge", at),
        None => authority.name_missions(to_carol, &["ridge"]),
    }
    authority.stepped = stepped;
    alice.restore(standby);
    let sent = alice.device.send_prepared(alice.now, &ticket, b"go").unwrap();
    alice.post(&authority);
    states(&mut alice, sent)
}

#[test]
fn an_open_ticket_reaches_nobody_whose_edge_is_surely_newer() {
    let (later, both) = (EPOCH + HOUR / 12, ["bob accepted", "carol accepted"]);
    assert_eq!(states_after_a_takeover(EPOCH + HOUR / 120, None, Duration::ZERO), both);
    assert_eq!(states_after_a_takeover(later, None, HOUR / 12), both);
    assert_eq!(states_after_a_takeover(later, None, Duration::ZERO), ["bob accepted"]);
}

#[test]
fn nor_one_who_joins_later_on_an_older_edge() {
    let states = |joined_at| states_after_a_takeover(EPOCH, Some(joined_at), Duration::ZERO);
    assert_eq!(states(EPOCH + HOUR / 120), ["bob accepted", "carol accepted"]);
    assert_eq!(states(EPOCH + HOUR / 12), ["bob accepted"]);
}

/// What bob gets, and whether it is late. A backup sends an undated order that its original has let later mail pass.
fn marks_behind_a_passing() -> Vec<(String, bool)> {
    let (mut authority, mut alice, mut bob, to_bob) = members();
    power_on(&mut alice, HOUR / 20, EPOCH + HOUR / 20, 2);
    order(&mut alice, b"attack");
    let backup = alice.store.snapshot();
    authority.name_missions(to_bob, &[]);
    alice.send("hold");
    let mut parcels = post_in_outage(&mut alice, &authority);

    authority.name_missions(to_bob, &["ridge"]);
    alice.store = backup;
    power_on(&mut alice, HOUR / 6, EPOCH + HOUR / 6, 3);
    for mut parcel in alice.post(&authority) {
        if let Down::Parcel(parcel) = &mut parcel {
            parcel.arrived_at = alice.time().0;
        }
        parcels.push(parcel);
    }
    bob.wait(alice.time() - EPOCH);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels);
    crate::branches::marks(&mut bob)
}

#[test]
fn a_backups_undated_order_comes_marked_behind_what_has_passed_it() {
    assert_eq!(marks_behind_a_passing(), [("hold".to_owned(), false), ("attack".to_owned(), true)]);
}

#[test]
#[should_panic(expected = "phone-666")]
fn no_backup_sends_an_order_behind_what_has_passed_it() {
    assert_eq!(marks_behind_a_passing(), [("hold".to_owned(), false)], "phone-666");
}

/// She reboots twice around it, and sends another while the authority is out.
fn bundle_of_unknown_age_that_is_passed() -> (Authority, Phone, postern_device::Sent) {
    let (authority, mut alice, _, _) = pair();
    power_on(&mut alice, 2 * HOUR, EPOCH + 2 * HOUR, 2);
    let sent = alice.send("1");
    power_on(&mut alice, 2 * HOUR, EPOCH + 2 * HOUR, 3);
    connect_in_outage(&mut alice, &authority);
    alice.send("later");
    alice.drain();
    alice.set_mode(Mode::Offline);
    (authority, alice, sent)
}

/// The custodians' last position may be the later bundle's, or the one that her original gave to this.
#[test]
fn positions_that_have_passed_a_bundle_hide_no_other_copy_of_it() {
    let (authority, mut alice, sent) = bundle_of_unknown_age_that_is_passed();
    alice.connect(&authority, Mode::SendOnly);
    let asked = |it| if let Up::Cancel(asked) = it { Some(asked) } else { None };
    let cancel = alice.drain().into_iter().find_map(asked);
    alice.hear(Down::CancelAnswer(pb::CancelAnswer { cancel, last_position: Some(1), ..Default::default() }));
    alice.post_on_link();
    assert_eq!(alice.state(sent), State::Unknown);
}

#[test]
#[should_panic(expected = "truth-663")]
fn a_bundle_of_unknown_age_is_called_unsent_after_an_outage_too() {
    let (authority, mut alice, sent) = bundle_of_unknown_age_that_is_passed();
    alice.post(&authority);
    assert_eq!(alice.state(sent), State::InDoubt, "truth-663");
}
