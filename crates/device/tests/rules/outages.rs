//! Relays go on accepting orders and files while the authority is out.

use std::time::Duration;

use postern_device::{Draft, Expiry, FileState, Mode, Recipients, State};
use postern_wire::{GrantId, Header, Time, pb};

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

/// From a relay whose lease is so old. Its bounds allow for 1% of drift since.
fn old_welcome(authority: &Authority, address: &str, now: Time, age: Duration) -> Down {
    let (time_early, time_late) = (now.before(age / 100).0, (now + age / 100).0);
    Down::Welcome(pb::Welcome { time_early, time_late, ..authority.welcome(address, now.before(age)) })
}

/// For 12 s, the relays that the phone dials tell the time that `told` makes of the true one.
fn post_to_stale_relays(
    phone: &mut Phone,
    authority: &Authority,
    age: Duration,
    told: impl Fn(Time) -> Time,
) -> Vec<Down> {
    let (mut parcels, mut greeted) = (Vec::new(), Vec::new());
    phone.set_mode(Mode::SendOnly);
    for _ in 0..120 {
        for link in Vec::from_iter(phone.wires.open.keys().copied()) {
            let address = phone.wires.dialled[link.0 as usize].clone();
            let now = told(phone.time());
            phone.link = link;
            if !greeted.contains(&link) && phone.wires.open.contains_key(&link) {
                greeted.push(link);
                phone.shake_hands();
            }
            for frame in phone.drain() {
                match frame {
                    Up::Hello(_) => {
                        phone.hear(old_welcome(authority, &address, now, age));
                        phone.hear_directory(authority);
                    }
                    Up::Submit(submit) => {
                        parcels.push(parcel(&submit));
                        phone.stored(&[submit]);
                    }
                    _ => {}
                }
            }
        }
        phone.wait(millis(100));
    }
    phone.set_mode(Mode::Offline);
    parcels
}

fn expiry(phone: &mut Phone, sent: postern_device::Sent) -> Time {
    phone.device.sent(sent.id).unwrap().unwrap().expires_at
}

/// The state of a bundle from a phone that has rebooted, after so long an outage.
fn state_after_a_reboot(wall_lags_by: Duration, age: Duration) -> State {
    let (authority, mut alice, _, _) = pair();
    power_on(&mut alice, 30 * HOUR, (EPOCH + 30 * HOUR).before(wall_lags_by), 2);
    let sent = alice.send("1");
    post_to_stale_relays(&mut alice, &authority, age, |now| now);
    alice.state(sent)
}

#[test]
#[should_panic(expected = "phone-760")]
fn a_rebooted_phone_has_mail_accepted_in_an_outage_whatever_its_wall_clock_says() {
    assert_eq!(state_after_a_reboot(Duration::ZERO, HOUR / 60), State::Accepted);
    assert_eq!(state_after_a_reboot(2 * HOUR, HOUR / 60), State::Accepted, "phone-760");
}

#[test]
#[should_panic(expected = "phone-760")]
fn a_rebooted_phone_has_mail_accepted_in_a_long_outage() {
    assert_eq!(state_after_a_reboot(Duration::ZERO, HOUR / 6), State::Accepted, "phone-760");
}

/// How long a rebooted phone's bundle for an hour is valid, once it has met stale relays and then a fresh one.
fn validity_after_stale_relays(age: Duration, told: impl Fn(Time) -> Time) -> Duration {
    let (authority, mut alice, _, _) = pair();
    power_on(&mut alice, 30 * HOUR, EPOCH + 30 * HOUR, 2);
    let (sent, queued_at) = (alice.send("1"), alice.time());
    post_to_stale_relays(&mut alice, &authority, age, told);
    alice.post(&authority);
    assert_eq!(alice.state(sent), State::Accepted);
    expiry(&mut alice, sent) - queued_at
}

/// truth-790.
#[test]
fn relays_that_agree_on_a_later_time_lengthen_no_validity() {
    let validity = validity_after_stale_relays(HOUR / 60, |now| now + HOUR / 2);
    assert!((HOUR - millis(2_000)..=HOUR).contains(&validity), "{validity:?}");
}

/// truth-791.
#[test]
fn a_long_outage_shortens_no_validity() {
    let validity = validity_after_stale_relays(24 * HOUR, |now| now);
    assert!((HOUR - millis(2_000)..=HOUR).contains(&validity), "{validity:?}");
}

#[test]
fn two_stale_relays_put_no_older_mail_on_a_new_grant() {
    for is_queued_first in [true, false] {
        let (mut authority, mut alice, _, grant) = pair();
        power_on(&mut alice, HOUR, Time(0), 2);
        let send = |alice: &mut Phone| alice.send_for(&["bob"], b"1", 100 * HOUR);
        let first = is_queued_first.then(|| send(&mut alice));
        post_to_stale_relays(&mut alice, &authority, HOUR / 60, |now| now + HOUR);
        let sent = first.unwrap_or_else(|| send(&mut alice));
        alice.wait(HOUR / 2);
        let new = authority.regrant(grant, alice.time(), alice.time());
        alice.wait(2 * HOUR);
        let is_on_new =
            |it: &Down| matches!(it, Down::Parcel(it) if Header::parse(&it.envelope).unwrap().grant == new);
        assert!(!alice.post(&authority).iter().any(is_on_new));
        assert_ne!(alice.state(sent), State::Queued);
    }
}

/// phone-764. The time is corrected forward while she is offline. After a blackout her count is right.
#[test]
fn a_step_that_only_stale_relays_tell_of_shortens_no_validity() {
    for is_correction in [true, false] {
        let (mut authority, mut alice, _, _) = pair();
        alice.wait(3 * HOUR);
        let sent = alice.send("1");
        authority.stepped = 2 * HOUR;
        alice.booted_after = if is_correction { authority.stepped } else { Duration::ZERO };
        let whole = alice.time() + HOUR;
        post_to_stale_relays(&mut alice, &authority, HOUR / 60, |now| now);
        assert!(is_correction || alice.state(sent) == State::Accepted);
        alice.post(&authority);
        assert_eq!((alice.state(sent), expiry(&mut alice, sent)), (State::Accepted, whole));
    }
}

/// The state of a bundle from a phone that has not rebooted, and whose count is so far ahead.
fn state_in_outage(ahead: Duration) -> State {
    let (authority, mut alice, _, _) = pair();
    alice.wait(HOUR);
    alice.network_lags_by = ahead;
    let sent = alice.send("1");
    post_to_stale_relays(&mut alice, &authority, HOUR / 60, |now| now);
    alice.state(sent)
}

#[test]
#[should_panic(expected = "phone-761")]
fn a_phone_whose_count_is_ahead_has_mail_accepted_in_an_outage() {
    assert_eq!(state_in_outage(Duration::ZERO), State::Accepted);
    assert_eq!(state_in_outage(HOUR / 60), State::Accepted, "phone-761");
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

/// Custodians that keep marks, and answer nothing else unasked.
#[derive(Default)]
struct Marks {
    kept: Vec<Vec<u8>>,
    is_full: bool,
}

impl Marks {
    /// Serves the link for over a second. Relays are stale unless `is_fresh`.
    fn post(&mut self, phone: &mut Phone, authority: &Authority, is_fresh: bool) -> Vec<Down> {
        phone.leaves_marks_to_test = true;
        if is_fresh {
            phone.connect(authority, Mode::SendOnly)
        } else {
            connect_in_outage(phone, authority)
        }
        let mut parcels = Vec::new();
        for _ in 0..20 {
            for frame in phone.answer_watches() {
                match frame {
                    Up::Submit(submit) => {
                        let Down::Parcel(it) = parcel(&submit) else { panic!("not a parcel") };
                        parcels.push(Down::Parcel(pb::Parcel { arrived_at: phone.time().0, ..it }));
                        phone.stored(&[submit]);
                    }
                    Up::GiveUps(mut asked) => {
                        for it in &mut asked.give_ups {
                            self.kept.extend((it.until > 0 && !self.is_full).then(|| it.mark.to_vec()));
                            it.is_kept = self.kept.contains(&it.mark.to_vec());
                        }
                        phone.hear(Down::GiveUps(asked));
                    }
                    _ => {}
                }
            }
            phone.wait(millis(100));
            let signed_at = if is_fresh { phone.time() } else { EPOCH };
            phone.hear(Down::Welcome(authority.stale_welcome("north", signed_at, phone.time())));
        }
        phone.set_mode(Mode::Offline);
        parcels
    }
}

fn what_comes(bob: &mut Phone, authority: &Authority, now: Time, parcels: Vec<Down>) -> Vec<(String, bool)> {
    bob.wait(now - EPOCH);
    bob.connect(authority, Mode::Collect);
    bob.hear_all(parcels);
    crate::branches::marks(bob)
}

/// phone-660 and phone-666. The backup reaches a fresh relay, or a stale one that has never heard of the leaving.
#[test]
fn no_backup_sends_an_order_behind_what_has_passed_it() {
    for (is_passed, is_fresh) in [(true, true), (true, false), (false, true), (false, false)] {
        let ((mut authority, mut alice, mut bob, to_bob), mut marks) = (members(), Marks::default());
        let (unaware, ..) = members();
        power_on(&mut alice, HOUR / 20, EPOCH + HOUR / 20, 2);
        let sent = order(&mut alice, b"attack");
        let backup = alice.store.snapshot();
        authority.name_missions(to_bob, &[]);
        if is_passed {
            alice.send("hold");
        }
        let mut parcels = marks.post(&mut alice, &authority, false);

        authority.name_missions(to_bob, &["ridge"]);
        alice.store = backup;
        power_on(&mut alice, HOUR / 6, EPOCH + HOUR / 6, 3);
        parcels.extend(marks.post(&mut alice, if is_fresh { &authority } else { &unaware }, is_fresh));
        let (text, state) = if is_passed { ("hold", "bob unknown") } else { ("attack", "bob accepted") };
        assert_eq!(what_comes(&mut bob, &authority, alice.time(), parcels), [(text.to_owned(), false)]);
        assert_eq!(states(&mut alice, sent), [state]);
    }
}

/// phone-1600. The custodians' block alone would turn the backup's copy into a notice that calls Carol no member.
#[test]
fn no_backup_sends_a_joiner_the_order_that_its_original_has_asked_to_block() {
    let ((mut authority, mut alice, _, mut carol, to_carol), mut marks) = (with_outsider(), Marks::default());
    let sent = order(&mut alice, b"order");
    let backup = alice.store.snapshot();
    alice.send_for(&["carol"], b"correction", HOUR);
    let mut parcels = marks.post(&mut alice, &authority, false);
    authority.name_missions(to_carol, &["ridge"]);
    parcels.extend(marks.post(&mut alice, &authority, true));

    alice.store = backup;
    power_on(&mut alice, HOUR / 6, EPOCH + HOUR / 6, 2);
    parcels.extend(marks.post(&mut alice, &authority, true));
    assert_eq!(states(&mut alice, sent), ["bob accepted", "carol unknown"]);
    assert_eq!(what_comes(&mut carol, &authority, alice.time(), parcels), [("correction".to_owned(), false)]);
}

#[test]
fn nothing_passes_an_order_whose_mark_is_not_kept() {
    let (mut authority, mut alice, _, to_bob) = members();
    order(&mut alice, b"attack");
    authority.name_missions(to_bob, &[]);
    let later = alice.send("hold");
    let mut marks = Marks { is_full: true, ..Marks::default() };
    assert!(marks.post(&mut alice, &authority, false).is_empty());
    marks.post(&mut alice, &authority, true);
    assert_eq!(alice.state(later), State::Accepted);
}

/// truth-762. The original has rebooted once more, and so finds it too old.
#[test]
fn no_backup_sends_an_undated_bundle_behind_what_has_passed_it() {
    let ((authority, mut alice, mut bob, _), mut marks) = (pair(), Marks::default());
    power_on(&mut alice, 2 * HOUR, EPOCH + 2 * HOUR, 2);
    alice.send("attack");
    let backup = alice.store.snapshot();
    power_on(&mut alice, 2 * HOUR, EPOCH + 2 * HOUR, 3);
    alice.send("hold");
    let mut parcels = marks.post(&mut alice, &authority, false);
    alice.store = backup;
    power_on(&mut alice, 2 * HOUR, EPOCH + 2 * HOUR, 2);
    alice.wait(HOUR / 12);
    parcels.extend(marks.post(&mut alice, &authority, true));
    assert_eq!(what_comes(&mut bob, &authority, alice.time(), parcels), [("hold".to_owned(), false)]);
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
