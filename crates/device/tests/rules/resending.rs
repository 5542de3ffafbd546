//! A bundle that could not be sent is kept, within bounds, and goes again only as asked.

use postern_device::{Device, Draft, Error, Event, Expiry, Mode, Recipients, Resend, Sent, State, Store};
use postern_wire::limits::{PIECE_BYTES, VALIDITY_MAX};
use postern_wire::pb;

use crate::bad_days::power_on;
use crate::file_budgets::{post_without_files, send_files};
use crate::stage::*;

fn unsent(phone: &mut Phone) -> Vec<(String, State, bool)> {
    phone.device.unsent().unwrap().into_iter().map(|it| (it.to, it.state, it.is_revoked)).collect()
}

fn resend(phone: &mut Phone, sent: Sent, terms: Resend) -> Result<Sent, Error> {
    phone.device.resend(phone.now, sent.id, terms)
}

fn stored_bytes(phone: &Phone) -> usize {
    phone.store.clone().range(&[0], &[u8::MAX], usize::MAX).unwrap().iter().map(|it| it.len()).sum()
}

fn confirm_outcomes(device: &mut Device) {
    let outcomes = device.outcomes().unwrap();
    device.confirm_outcomes(&outcomes).unwrap();
}

/// Lets a checkpoint follow what is queued.
fn post_later(authority: &Authority, phone: &mut Phone) -> Vec<Down> {
    phone.wait(millis(5_000));
    phone.post(authority)
}

#[test]
fn a_bundle_without_a_grant_goes_again_once_with_its_files() {
    let (mut authority, mut alice, _, _) = pair();
    let mut carol = Phone::join(&mut authority, "carol");
    let sent = send_files(&mut alice, &["carol"], 2, PIECE_BYTES + 5);
    assert_eq!(resend(&mut alice, sent, Resend::default()), Err(Error::NOT_KEPT));
    post_later(&authority, &mut alice);
    confirm_outcomes(&mut alice.device);
    alice.restart();
    assert_eq!(unsent(&mut alice), [("carol".into(), State::NoGrant, false)]);

    authority.grant(alice.device.id(), carol.device.id(), EPOCH);
    alice.post(&authority);
    let again = resend(&mut alice, sent, Resend::default()).unwrap();
    assert_eq!(resend(&mut alice, sent, Resend::default()), Ok(again));
    assert!(unsent(&mut alice).is_empty() && stored_bytes(&alice) < 3 * PIECE_BYTES);
    let parcel = post_without_files(&authority, &mut alice);
    carol.connect(&authority, Mode::Collect);
    carol.hear(parcel);
    let Some(Event::Bundle(bundle)) = carol.events().into_iter().next() else { panic!("nothing has come") };
    let first = alice.device.file_deliveries(sent.id).unwrap();
    assert_eq!((bundle.id, &bundle.payload[..]), (again.id, &b"see"[..]));
    assert!(bundle.files.iter().map(|it| &it.info).eq(first.iter().map(|it| &it.info)));
}

#[test]
fn a_bundle_that_expired_on_the_phone_is_kept_though_its_header_was_accepted() {
    let (authority, mut alice, _, _) = pair();
    let sent = alice.send("Hold the bridge");
    alice.wait(2 * HOUR);
    let mut parcels = alice.post(&authority);
    alice.post(&authority);
    assert_eq!(unsent(&mut alice), [("bob".into(), State::Expired, false)]);
    let again = resend(&mut alice, sent, Resend::default()).unwrap();
    assert_eq!(again.expires_at - sent.expires_at, 2 * HOUR);
    parcels.extend(alice.post(&authority));
    assert_eq!((parcels.len(), alice.state(again)), (2, State::Accepted));
}

#[test]
fn a_deadline_stays_unless_a_new_expiry_is_given() {
    let (authority, mut alice, _, _) = pair();
    let to = ["carol".to_owned()];
    let draft = Draft::new(Recipients::Names(&to), b"1", Expiry::At(alice.time() + HOUR));
    let sent = alice.device.send(alice.now, draft).unwrap();
    alice.wait(2 * HOUR);
    alice.post(&authority);
    assert_eq!(resend(&mut alice, sent, Resend::default()), Err(Error::PAST_DEADLINE));
    resend(&mut alice, sent, Resend { expiry: Some(Expiry::After(HOUR)), ..Resend::default() }).unwrap();
}

#[test]
fn mail_from_before_a_revocation_goes_again_only_despite_it() {
    // In the second case it has ended for its age before the edge is revoked.
    for has_expired_first in [false, true] {
        let (mut authority, mut alice, _, grant) = pair();
        let sent = alice.send_for(&["bob", "carol"], b"1", HOUR);
        if has_expired_first {
            alice.wait(2 * HOUR);
            (0..2).for_each(|_| _ = alice.post(&authority));
        }
        alice.wait(millis(60_000));
        authority.regrant(grant, alice.time(), alice.time());
        (0..2).for_each(|_| _ = post_later(&authority, &mut alice));
        assert_eq!(Vec::from_iter(unsent(&mut alice).into_iter().map(|it| it.2)), [true, false]);

        let to_bob = Resend { to: &["Bob".into()], ..Resend::default() };
        assert_eq!(resend(&mut alice, sent, to_bob), Err(Error::ENDED_BY_REVOCATION));
        let to_carol = resend(&mut alice, sent, Resend::default()).unwrap();
        assert_eq!(resend(&mut alice, sent, Resend::default()), Ok(to_carol));
        assert!(post_later(&authority, &mut alice).is_empty());
        resend(&mut alice, sent, Resend { despite_revocation: true, ..to_bob }).unwrap();
        assert_eq!(post_later(&authority, &mut alice).len(), 1);
    }
}

#[test]
fn a_recipient_who_may_yet_get_it_is_not_sent_it_again() {
    let (authority, mut alice, _, _) = pair();
    let sent = alice.send_for(&["bob", "carol"], b"1", HOUR);
    post_later(&authority, &mut alice);
    for name in ["bob", "dave"] {
        assert!(resend(&mut alice, sent, Resend { to: &[name.into()], ..Resend::default() }).is_err());
    }
    let again = resend(&mut alice, sent, Resend::default()).unwrap();
    assert_eq!(
        Vec::from_iter(alice.device.deliveries(again.id).unwrap().into_iter().map(|it| it.to)),
        ["carol"]
    );
}

/// Alice has a megabyte that she could not send.
fn keeping_a_file() -> (Authority, Phone, Sent) {
    let (authority, mut alice, _, _) = pair();
    let sent = send_files(&mut alice, &["carol"], 1, PIECE_BYTES);
    post_later(&authority, &mut alice);
    assert!(stored_bytes(&alice) > PIECE_BYTES);
    (authority, alice, sent)
}

#[test]
fn it_is_erased_when_it_is_discarded_or_old_or_its_device_is_revoked() {
    let ends: [fn(&mut Authority, &mut Phone, Sent); 3] = [
        |_, alice, sent| alice.device.discard_unsent(sent.id, &[]).unwrap(),
        |authority, alice, _| {
            power_on(alice, VALIDITY_MAX + HOUR, EPOCH + VALIDITY_MAX + HOUR, 2);
            alice.post(authority);
        },
        |authority, alice, _| {
            authority.change_card(alice.device.id(), |card| card.standing = pb::Standing::Revoked.into());
            alice.set_mode(Mode::SendOnly);
            alice.answer(Down::Welcome(authority.welcome("north", alice.time())));
            alice.hear_directory(authority);
        },
    ];
    for (index, end) in ends.into_iter().enumerate() {
        let (mut authority, mut alice, sent) = keeping_a_file();
        end(&mut authority, &mut alice, sent);
        assert!(unsent(&mut alice).is_empty() && stored_bytes(&alice) < PIECE_BYTES / 10, "end {index}");
    }
}

#[test]
fn it_makes_way_for_new_mail_only_once_its_outcome_is_confirmed_and_never_for_a_resend() {
    for is_resent in [false, true] {
        let (authority, mut alice, sent) = keeping_a_file();
        send_files(&mut alice, &["carol"], 1, PIECE_BYTES);
        post_later(&authority, &mut alice);
        alice.store.leave_free(Some(100_000));
        let (to, payload) = (["bob".to_owned()], [7; 100_000]);
        let draft = Draft::new(Recipients::Names(&to), &payload, Expiry::After(HOUR));
        assert_eq!(alice.device.send(alice.now, draft), Err(Error::DiskFull));
        confirm_outcomes(&mut alice.device);
        if is_resent {
            assert_eq!(resend(&mut alice, sent, Resend::default()), Err(Error::DiskFull));
        } else {
            alice.device.send(alice.now, draft).unwrap();
        }
        // The older one's room is enough.
        assert_eq!(unsent(&mut alice).len(), 1 + usize::from(is_resent));
        assert_eq!(alice.device.unsent().unwrap()[0].id == sent.id, is_resent);
    }
}

/// file-1403.
#[test]
fn a_file_that_ends_ahead_of_its_unconfirmed_bundle_is_kept_for_sending_again() {
    let (authority, mut alice, _, _) = pair();
    alice.wait(millis(600_000));
    let sent = send_files(&mut alice, &["bob"], 1, 10);
    alice.set_mode(Mode::SendOnly);
    alice.answer(Down::Welcome(authority.stale_welcome("north", EPOCH, alice.time())));
    let bundle = alice.submits();
    alice.stored(&bundle);

    alice.restart();
    alice.connect(&authority, Mode::SendOnly);
    let is_piece =
        |it: &pb::Submit| postern_wire::Header::parse(&it.envelopes[0].envelope).unwrap().file.is_some();
    let pieces = Vec::from_iter(alice.submits().into_iter().filter(is_piece));
    assert_eq!(pieces.len(), 1);
    alice.stored(&pieces);
    alice.set_mode(Mode::Offline);
    alice.wait(2 * HOUR);
    alice.connect(&authority, Mode::SendOnly);
    alice.post_on_link();
    alice.wait(millis(2_000));
    crate::custodians_word::answer(&mut alice, crate::custodians_word::vouched(true));
    let kept = Vec::from_iter(alice.device.unsent().unwrap().into_iter().map(|it| (it.id, it.files)));
    assert_eq!(kept, [(sent.id, 1)]);
}
