//! What both ends hear of a bundle that relays have lost, that has no sure date, or that expires before its recipient joins.

use std::time::Duration;

use postern_device::{Mode, Reason, State};
use postern_wire::{DeviceId, Envelope, Header, Place, pb};

use crate::bad_days::power_on;
use crate::branches::serve;
use crate::stage::*;

const MINUTE: Duration = Duration::from_secs(60);

/// Each is accepted before the next is queued, and has a run of its own.
fn post_each(authority: &Authority, alice: &mut Phone, texts: &[&str]) -> Vec<Down> {
    let post = |text: &&str| {
        alice.send(text);
        alice.post(authority)
    };
    texts.iter().flat_map(post).collect()
}

#[test]
fn an_accepted_bundle_that_relays_have_lost_is_passed_and_both_ends_are_told() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.connect(&authority, Mode::SendOnly);
    let (sent, parcels): (Vec<_>, Vec<_>) =
        ["1", "2", "3"].map(|text| (alice.send(text), alice.post_on_link().remove(0))).into_iter().unzip();
    bob.connect(&authority, Mode::Collect);
    bob.hear(parcels[0].clone());
    alice.hear(Down::Receipts(serve(&mut bob, &parcels[2..])));
    assert_eq!(bob.story(), ["1", "1 lost", "3", "CaughtUp"]);
    let states = Vec::from_iter(sent.into_iter().map(|sent| alice.state(sent)));
    assert_eq!(states, [State::Delivered, State::Unknown, State::Delivered]);
}

#[test]
fn nothing_is_lost_before_a_request_from_after_the_senders_word_has_been_met() {
    let (authority, mut alice, mut bob, grant) = pair();
    let parcels = post_each(&authority, &mut alice, &["1", "2"]);
    bob.connect(&authority, Mode::Collect);
    bob.hear(parcels[1].clone());
    bob.verdict(CAUGHT_UP);
    for _ in 0..3 {
        bob.hear(parcels[1].clone());
        bob.verdict(Reason::NotWhole);
        bob.wait(millis(100));
    }
    for _ in 0..3 {
        bob.hear(parcels[1].clone());
        bob.drain();
        let held = vec![pb::Held { grant: grant.to_bytes(), count: 1, reason: Reason::Quarantined.into() }];
        bob.hear(Down::Verdict(pb::Verdict { request: bob.request, held, ..Default::default() }));
    }
    bob.story();
    bob.hear_all(parcels);
    assert_eq!(bob.story(), ["1", "2"]);
}

#[test]
fn what_a_revocation_may_have_purged_elsewhere_is_not_lost() {
    let (authority, mut alice, mut bob, _) = pair();
    let parcels = post_each(&authority, &mut alice, &["1", "2"]);
    bob.connect(&authority, Mode::Collect);
    for may_be_purged in [true, false] {
        for _ in 0..5 {
            bob.hear(parcels[1].clone());
            bob.drain();
            bob.hear(Down::Verdict(pb::Verdict {
                request: bob.request,
                may_be_purged,
                ..Default::default()
            }));
            bob.drain();
            bob.wait(millis(if may_be_purged { 0 } else { 400 }));
            bob.drain();
        }
        assert_eq!(bob.story().contains(&"1 lost".to_owned()), !may_be_purged);
    }
}

#[test]
fn a_predecessor_that_the_disk_had_no_room_for_is_not_lost() {
    let (authority, mut alice, mut bob, _) = pair();
    let long = "1".repeat(100_000);
    alice.send(&long);
    let first = alice.post_with_chunks(&authority);
    let second = post_each(&authority, &mut alice, &["2"]);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(second.clone());
    bob.verdict(CAUGHT_UP);
    bob.wait(millis(1));
    bob.store.leave_free(Some(50_000));
    // The relay gets the first from another custodian only while it answers the Rewind.
    bob.hear_all([&second[..], &first].concat());
    bob.verdict(CAUGHT_UP);
    bob.drain();
    bob.hear_all(first.clone());
    // Room is made while the second is on its way again.
    bob.store.leave_free(None);
    bob.wait(millis(500));
    bob.hear_all(second.clone());
    serve(&mut bob, &[first, second].concat());
    let mut story = Vec::from_iter(bob.story().iter().map(|word| word.replace(&long, "1")));
    story.retain(|word| word.starts_with(char::is_numeric));
    assert_eq!(story, ["1", "2"]);
}

#[test]
fn a_predecessor_whose_download_has_begun_is_not_lost() {
    let (authority, mut alice, mut bob, _) = pair();
    let long = "1".repeat(100_000);
    alice.send(&long);
    let first = alice.post_with_chunks(&authority);
    let second = post_each(&authority, &mut alice, &["2"]);
    bob.connect(&authority, Mode::Collect);
    serve(&mut bob, &[&first[..2], &second].concat());
    serve(&mut bob, &[first, second].concat());
    let story = Vec::from_iter(bob.story().iter().map(|word| word.replace(&long, "1")));
    assert_eq!(story, ["1", "2", "CaughtUp"]);
}

/// What the sender says when a relay asks about the position of a submission, as `amend` makes it.
fn word_on(alice: &mut Phone, submit: &pb::Submit, amend: fn(Place) -> Place) -> Option<pb::Acceptance> {
    let header = Header::parse(&submit.envelopes[0].envelope).unwrap();
    let (grant, Place { run, seq, .. }) = (header.grant.to_bytes(), amend(header.place));
    alice.hear(Down::AcceptanceWanted(pb::Acceptance { grant, run, seq, ..Default::default() }));
    alice.drain().into_iter().find_map(|it| if let Up::Acceptance(word) = it { Some(word) } else { None })
}

#[test]
fn a_bundle_that_left_before_the_lost_one_was_accepted_does_not_wait_for_another() {
    let (authority, mut alice, mut bob, _) = pair();
    let sent = ["1", "2"].map(|text| alice.send(text));
    alice.connect(&authority, Mode::SendOnly);
    let submits = alice.submits();
    let (envelope, body) = (submits[1].envelopes[0].envelope.clone(), submits[1].body.clone());
    let second = Down::Parcel(pb::Parcel { envelope, body, ..Default::default() });
    alice.stored(&submits[1..]);
    assert_eq!(word_on(&mut alice, &submits[1], |it| it), None, "the first is not accepted");
    alice.stored(&submits[..1]);
    assert_eq!(
        word_on(&mut alice, &submits[1], |it| Place { run: it.run ^ 1, ..it }),
        None,
        "another branch"
    );
    let earlier = word_on(&mut alice, &submits[0], |it| it).unwrap();
    let word = word_on(&mut alice, &submits[1], |it| it).unwrap();

    bob.connect(&authority, Mode::Collect);
    for useless in [earlier.clone(), pb::Acceptance { seq: 2, ..earlier }] {
        serve(&mut bob, &[second.clone(), Down::Acceptance(useless)]);
    }
    assert_eq!(bob.story(), ["CaughtUp"]);
    alice.hear(Down::Receipts(serve(&mut bob, &[second, Down::Acceptance(word)])));
    assert_eq!(bob.story(), ["1 lost", "2"]);
    assert_eq!(sent.map(|sent| alice.state(sent)), [State::Unknown, State::Delivered]);
}

#[test]
fn a_mark_that_a_relay_has_added_skips_nothing() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.send("1");
    alice.send("2");
    let Down::Parcel(genuine) = alice.post(&authority).remove(1) else { panic!("not a parcel") };
    let start = Header { is_marked: true, ..Header::parse(&genuine.envelope).unwrap() }.encode();
    let envelope = [&start, &genuine.envelope[start.len()..]].concat().into();
    bob.connect(&authority, Mode::Collect);
    for _ in 0..2 {
        serve(&mut bob, &[Down::Parcel(pb::Parcel { envelope: Clone::clone(&envelope), ..genuine.clone() })]);
        serve(&mut bob, &[Down::Parcel(genuine.clone())]);
    }
    assert_eq!(bob.story(), ["CaughtUp"]);
}

#[test]
fn a_later_bundles_word_frees_those_that_left_before_the_lost_one_was_accepted() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.send("1");
    alice.send("2");
    let mut parcels = alice.post(&authority).split_off(1);
    bob.connect(&authority, Mode::Collect);
    serve(&mut bob, &parcels);
    assert_eq!(bob.story(), ["CaughtUp"], "the first may be in the outbox");
    parcels.extend(post_each(&authority, &mut alice, &["3"]));
    serve(&mut bob, &parcels);
    assert_eq!(bob.story(), ["1 lost", "2", "3"]);
    assert_eq!(bob.device.status().delay, None);
}

#[test]
fn a_bundle_that_goes_again_after_its_predecessor_was_accepted_brings_the_word() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.send("1");
    alice.send("2");
    alice.connect(&authority, Mode::SendOnly);
    let submits = alice.submits();
    alice.stored(&submits[..1]);
    alice.set_mode(Mode::Offline);
    bob.connect(&authority, Mode::Collect);
    serve(&mut bob, &alice.post(&authority));
    assert_eq!(bob.story(), ["1 lost", "2", "CaughtUp"]);
}

#[test]
fn what_waits_between_two_losses_comes_in_order() {
    let (authority, mut alice, mut bob, _) = pair();
    let parcels = post_each(&authority, &mut alice, &["1", "2", "3", "4"]);
    bob.connect(&authority, Mode::Collect);
    (0..2).for_each(|_| _ = serve(&mut bob, &[parcels[1].clone(), parcels[3].clone()]));
    assert_eq!(bob.story(), ["1 lost", "2", "1+ lost", "4", "CaughtUp"]);
}

#[test]
fn a_loss_behind_a_gap_that_may_yet_close_holds_up_only_its_edge() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.send("1");
    alice.send("2");
    let mut parcels = alice.post(&authority);
    parcels.extend(post_each(&authority, &mut alice, &["3", "4"]));
    bob.connect(&authority, Mode::Collect);
    serve(&mut bob, &[parcels[1].clone(), parcels[3].clone()]);
    let held =
        postern_device::Event::Held { from: "alice".into(), count: 1, reason: pb::Reason::BundleMissing };
    assert_eq!(bob.events(), [held, postern_device::Event::CaughtUp]);
    assert_eq!(bob.device.awaited_senders(), ["alice"]);
    serve(&mut bob, &[parcels[0].clone(), parcels[1].clone(), parcels[3].clone()]);
    bob.wait(MINUTE);
    serve(&mut bob, &[parcels[3].clone()]);
    let mut story = bob.story();
    story.retain(|word| word.starts_with(char::is_numeric));
    assert_eq!(story, ["1", "2", "1+ lost", "4"]);
    assert!(bob.device.awaited_senders().is_empty());
}

#[test]
fn only_a_bundle_whose_date_is_sure_is_called_expired() {
    for (last_boot, told, state) in [(2, &["1 expired"][..], State::Expired), (3, &[], State::InDoubt)] {
        let (authority, mut alice, mut bob, _) = pair();
        power_on(&mut alice, 2 * HOUR, EPOCH + 2 * HOUR, 2);
        let sent = alice.send("1");
        match last_boot {
            2 => alice.wait(2 * HOUR),
            _ => power_on(&mut alice, 2 * HOUR, EPOCH + 2 * HOUR, last_boot),
        }
        bob.wait(alice.time() - EPOCH);
        bob.connect(&authority, Mode::Collect);
        bob.hear_all(alice.post(&authority));
        alice.connect(&authority, Mode::SendOnly);
        alice.hear(Down::Receipts(bob.receipts()));
        alice.answer_watches();
        assert_eq!(bob.story(), told);
        assert_eq!(alice.state(sent), state);
    }
}

/// Alice has been offline for two hours, reboots, and queues a bundle for one. Returns a backup from then too.
fn queued_after_a_reboot() -> (Authority, Phone, postern_device::Sent, postern_device::MemoryStore) {
    let (authority, mut alice, _, _) = pair();
    power_on(&mut alice, 2 * HOUR, EPOCH + 2 * HOUR, 2);
    let sent = alice.send("1");
    let backup = alice.store.snapshot();
    (authority, alice, sent, backup)
}

#[test]
fn a_bundle_of_unknown_age_is_called_unsent_unless_the_custodians_have_had_more_from_another_copy() {
    for (last_position, state) in
        [(Some(0), State::InDoubt), (Some(1), State::Unknown), (None, State::Unknown)]
    {
        let (authority, mut alice, sent, _) = queued_after_a_reboot();
        power_on(&mut alice, 2 * HOUR, EPOCH + 2 * HOUR, 3);
        alice.connect(&authority, Mode::SendOnly);
        let [Up::Cancel(asked)] = &alice
            .drain()
            .into_iter()
            .filter(|it| matches!(it, Up::Cancel(_) | Up::Submit(_)))
            .collect::<Vec<_>>()[..]
        else {
            panic!("it is to ask, and to submit nothing")
        };
        let cancel = Some(asked.clone());
        alice.hear(Down::CancelAnswer(pb::CancelAnswer { cancel, last_position, ..Default::default() }));
        assert_eq!(alice.state(sent), state);
    }
}

/// truth-763. No clock can tell its age, so the application decides.
#[test]
fn a_bundle_that_was_queued_just_now_goes_after_one_reboot_and_can_be_sent_again_after_two() {
    for boot in [2, 3] {
        let (authority, mut alice, sent, _) = queued_after_a_reboot();
        power_on(&mut alice, 2 * HOUR, EPOCH + 2 * HOUR, boot);
        alice.post(&authority);
        assert_eq!(alice.state(sent), if boot == 2 { State::Accepted } else { State::InDoubt });
        let again = alice.device.resend(alice.now, sent.id, Default::default());
        if boot == 2 {
            assert_eq!(again, Err(postern_device::Error::NOT_KEPT));
            continue;
        }
        let again = again.unwrap();
        assert_eq!((alice.post(&authority).len(), alice.state(again)), (1, State::Accepted));
        assert!((HOUR - millis(3_000)..HOUR + millis(1_000)).contains(&(again.expires_at - alice.time())));
    }
}

/// Alice reboots, and queues a bundle for an hour. Only the test knows when: her wall clock says `wall`.
fn queue_between_reboots(alice: &mut Phone, truly_at: Duration, wall: Duration, last_boot_at: Duration) {
    power_on(alice, truly_at, EPOCH + wall, 8);
    alice.send("1");
    power_on(alice, last_boot_at, EPOCH + last_boot_at, 9);
}

/// Why no device can do better. In the first course the bundle has expired, and in the second it is new.
#[test]
fn an_expired_bundle_and_a_new_one_look_the_same_after_two_reboots() {
    let [expired, new] = [MINUTE, 2 * HOUR].map(|truly_at| {
        let (authority, mut alice, _, _) = pair();
        queue_between_reboots(&mut alice, truly_at, 2 * HOUR, 2 * HOUR + MINUTE);
        alice.connect(&authority, Mode::SendOnly);
        alice.answer_watches()
    });
    assert!(expired.iter().any(|it| matches!(it, Up::Cancel(_))));
    assert_eq!(expired, new);
}

/// Connects to custodians that keep these marks, and store all that comes.
fn serve_with_marks(alice: &mut Phone, authority: &Authority, marks: &mut Vec<bytes::Bytes>) {
    alice.leaves_marks_to_test = true;
    alice.connect(authority, Mode::SendOnly);
    while let said @ [_, ..] = &alice.answer_watches()[..] {
        for frame in said.iter().cloned() {
            match frame {
                Up::Submit(submit) => alice.stored(&[submit]),
                Up::GiveUps(mut asked) => {
                    for it in &mut asked.give_ups {
                        marks.extend((it.until > 0).then(|| it.mark.clone()));
                        it.is_kept = marks.contains(&it.mark);
                    }
                    alice.hear(Down::GiveUps(asked));
                }
                _ => {}
            }
        }
    }
}

#[test]
fn no_backup_sends_a_bundle_that_was_called_unsent_for_its_age() {
    for is_given_up in [false, true] {
        let ((authority, mut alice, sent, backup), mut marks) = (queued_after_a_reboot(), Vec::new());
        if is_given_up {
            power_on(&mut alice, 2 * HOUR, EPOCH + 2 * HOUR, 3);
            serve_with_marks(&mut alice, &authority, &mut marks);
            assert_eq!(alice.state(sent), State::InDoubt);
        }
        alice.store = backup;
        power_on(&mut alice, 2 * HOUR, EPOCH + 2 * HOUR, 2);
        serve_with_marks(&mut alice, &authority, &mut marks);
        assert_eq!(alice.state(sent), if is_given_up { State::Unknown } else { State::Accepted });
    }
}

/// The original delivers it. One backup finds it too old, and leaves a mark, which the next one finds.
#[test]
fn a_mark_does_not_prove_that_no_copy_has_sent_the_bundle() {
    let ((authority, mut alice, sent, backup), mut marks) = (queued_after_a_reboot(), Vec::new());
    alice.handed.push(sent.id);
    for boot in [3, 2] {
        alice.store = backup.snapshot();
        power_on(&mut alice, 2 * HOUR, EPOCH + 2 * HOUR, boot);
        serve_with_marks(&mut alice, &authority, &mut marks);
        assert_eq!(alice.state(sent), State::Unknown, "truth-935, in boot {boot}");
    }
}

/// The recipient joins after the backup, and gets the bundle from the original. The backup hears the time before that news.
#[test]
fn nor_does_a_backups_belief_that_the_recipient_has_not_joined() {
    let (mut authority, mut alice, _, _) = pair();
    let invite = authority.invite("carol");
    authority.grant(alice.device.id(), postern_wire::DeviceId::parse(&invite.subject).unwrap(), EPOCH);
    alice.post(&authority);
    power_on(&mut alice, 2 * HOUR, EPOCH + 2 * HOUR, 2);
    let sent = alice.send_for(&["carol"], b"go", HOUR);
    Phone::redeem(&mut authority, &invite, None);
    alice.handed.push(sent.id);
    power_on(&mut alice, 2 * HOUR, EPOCH + 2 * HOUR, 3);
    alice.post(&authority);
    assert_eq!(alice.state(sent), State::Unknown, "truth-936");
}

/// Each answer waits in the socket of a sender that gets no CPU, so the time in it is behind by as much.
/// What Bob gets 5 s before a bundle's expiry, if the answers that told Alice the time took so many seconds.
fn story_after_answers(lags: [u64; 3]) -> Vec<String> {
    let (authority, mut alice, mut bob, _) = pair();
    let lag = millis(7_000);
    // A wall clock that is as far behind spares it the challenge.
    power_on(&mut alice, 2 * HOUR, (EPOCH + 2 * HOUR).before(lag), 2);
    let true_expiry = alice.time() + millis(40_000);
    alice.send_for(&["bob"], b"1", millis(40_000));
    alice.set_mode(Mode::SendOnly);
    alice.shake_hands();
    for lag in lags {
        while !alice.drain().iter().any(|it| matches!(it, Up::Hello(_))) {
            assert!(alice.time() < true_expiry, "it does not ask for the time");
            alice.wait(millis(100));
        }
        let welcome = authority.welcome("north", alice.time());
        alice.now = alice.now + millis(1_000 * lag);
        alice.hear(Down::Welcome(welcome));
        alice.hear_directory(&authority);
    }
    assert!(alice.device.knows_time());
    let parcels = alice.post_on_link();
    bob.wait(true_expiry.before(millis(5_000)) - EPOCH);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels);
    bob.story()
}

#[test]
fn a_bundle_that_slow_answers_have_dated_is_not_called_expired_before_its_time() {
    assert_eq!(story_after_answers([7; 3]), ["1 unknown"]);
}

#[test]
#[should_panic(expected = "phone-205")]
fn slow_answers_shorten_no_validity() {
    assert_eq!(story_after_answers([7; 3]), ["1"], "phone-205");
}

/// Why no device can do better. Each round trip takes 7 s, on the way there in one course and back in the other.
#[test]
fn a_slow_way_there_and_a_slow_way_back_look_the_same_and_need_different_expiries() {
    let lag = millis(7_000);
    let [(there, ends_there), (back, ends_back)] = [Duration::ZERO, lag].map(|way_back| {
        let (authority, mut alice, _, _) = pair();
        power_on(&mut alice, 2 * HOUR + way_back, EPOCH + 2 * HOUR, 2);
        let true_expiry = alice.time() + HOUR;
        alice.send("1");
        alice.set_mode(Mode::SendOnly);
        alice.shake_hands();
        for _ in 0..3 {
            while !alice.drain().iter().any(|it| matches!(it, Up::Hello(_))) {
                alice.wait(millis(100));
            }
            alice.now = alice.now + lag;
            alice.hear(Down::Welcome(authority.welcome("north", alice.time().before(way_back))));
            alice.hear_directory(&authority);
        }
        (*envelope(&alice.submits()[0]).header(), true_expiry)
    });
    assert_eq!(there, back);
    assert!(there.expires_at <= ends_there && ends_back == ends_there + lag);
}

#[test]
fn a_prompt_answer_after_slow_ones_gives_a_bundle_its_whole_validity() {
    assert_eq!(story_after_answers([7, 7, 0]), ["1"]);
}

fn hear_time_slowly(alice: &mut Phone, authority: &Authority) {
    alice.wait(HOUR);
    alice.set_mode(Mode::SendOnly);
    alice.shake_hands();
    let welcome = authority.welcome("north", alice.time());
    alice.now = alice.now + millis(7_000);
    alice.hear(Down::Welcome(welcome));
    alice.set_mode(Mode::Offline);
}

#[test]
fn a_servers_bundle_that_waits_for_its_expiry_keeps_its_turn_among_the_tickets() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.device.set_failover(true).unwrap();
    hear_time_slowly(&mut alice, &authority);
    let prepare = |alice: &mut Phone, text: &'static [u8]| {
        alice.wait(millis(100));
        let to = postern_device::Recipients::Names(&["bob".into()]);
        (alice.device.prepare(alice.now, to, text, EPOCH + 3 * HOUR).unwrap(), text)
    };
    let older = prepare(&mut alice, b"older");
    alice.wait(millis(100));
    alice.send("plain");
    for (ticket, text) in [older, prepare(&mut alice, b"newer")] {
        alice.device.send_prepared(alice.now, &ticket, text).unwrap();
    }
    let parcels = alice.post(&authority);
    bob.wait(alice.time() - EPOCH);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels);
    let mark = |event| if let postern_device::Event::Bundle(it) = event { Some(it.late) } else { None };
    assert_eq!(Vec::from_iter(bob.events().into_iter().filter_map(mark)), [false, true, false]);
}

#[test]
fn a_slow_answer_shortens_nothing_that_is_queued_after_it() {
    for (is_restarted, has_failover) in [(false, false), (true, false), (false, true), (true, true)] {
        let (authority, mut alice, _, _) = pair();
        alice.device.set_failover(has_failover).unwrap();
        hear_time_slowly(&mut alice, &authority);
        if is_restarted {
            alice.restart();
        }
        let sent = alice.send("1");
        alice.post(&authority);
        assert_eq!(alice.device.sent(sent.id).unwrap().unwrap().expires_at, alice.time() + HOUR);
    }
}

#[test]
fn what_expires_before_its_recipient_joins_leaves_notices_in_its_place_and_one_header_for_a_prefix() {
    let mut authority = Authority::default();
    let (mut alice, invite) = (Phone::join(&mut authority, "alice"), authority.invite("bob"));
    authority.grant(alice.device.id(), DeviceId::parse(&invite.subject).unwrap(), EPOCH);
    alice.post(&authority);
    let brief = |alice: &mut Phone| alice.send_for(&["bob"], b"brief", millis(5_000));
    let mut expiring = Vec::from_iter((0..20).map(|_| brief(&mut alice)));
    alice.send("1");
    expiring.push(brief(&mut alice));
    alice.send("2");
    alice.wait(millis(10_000));
    assert!(alice.post(&authority).is_empty());
    assert!(expiring.iter().all(|sent| alice.state(*sent) == State::Expired));
    alice.restart();

    let mut bob = Phone::redeem(&mut authority, &invite, None);
    bob.wait(millis(10_000));
    let parcels = alice.post(&authority);
    let seq = |it: &Down| match it {
        Down::Parcel(it) => Envelope::parse(it.envelope.clone()).unwrap().header().place.seq,
        _ => panic!("not a parcel"),
    };
    assert_eq!(Vec::from_iter(parcels.iter().map(seq)), [20, 21, 22, 23]);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels);
    assert_eq!(bob.story(), ["20+ expired", "1", "1 expired", "2"]);
    alice.connect(&authority, Mode::SendOnly);
    alice.hear(Down::Receipts(bob.receipts()));
    assert!(alice.device.outbox().unwrap().is_empty());
}

#[test]
fn a_gap_from_before_its_relays_disk_was_damaged_is_a_delay() {
    for is_damaged_since in [false, true] {
        let (authority, mut alice, mut bob, _) = pair();
        alice.wait(MINUTE);
        ["1", "2"].into_iter().for_each(|text| _ = alice.send(text));
        let second = alice.post(&authority).remove(1);
        let damaged_by = if is_damaged_since { alice.time() + MINUTE } else { EPOCH }.0;
        bob.connect(&authority, Mode::Collect);
        for _ in 0..2 {
            bob.hear(second.clone());
            bob.drain();
            bob.hear(Down::Verdict(pb::Verdict { request: bob.request, damaged_by, ..Default::default() }));
            bob.drain();
        }
        let story = bob.story();
        assert_eq!(story.contains(&"CaughtUp".to_owned()), !is_damaged_since, "{story:?}");
        assert!(!story.contains(&"1 lost".to_owned()));
    }
}

/// A bundle can also reach a custodian first, and come last.
#[test]
fn a_restored_phones_undated_bundle_is_late_only_if_it_reached_the_relays_before_the_other_branch() {
    for has_arrived_first in [false, true] {
        let (authority, mut alice, mut bob, _) = pair();
        let backup = alice.store.snapshot();
        alice.wait(2 * MINUTE);
        alice.send("attack");
        let mut parcels = alice.post(&authority);
        alice.store = backup;
        power_on(&mut alice, 3 * MINUTE, EPOCH + 3 * MINUTE, 2);
        alice.send_for(&["bob"], b"retreat", HOUR);
        power_on(&mut alice, 4 * MINUTE, EPOCH + 4 * MINUTE, 3);
        let Down::Parcel(undated) = alice.post(&authority).remove(0) else { panic!("not a parcel") };
        let arrived_at = if has_arrived_first { EPOCH + MINUTE } else { alice.time() }.0;
        parcels.push(Down::Parcel(pb::Parcel { arrived_at, ..undated }));
        bob.wait(5 * MINUTE);
        bob.connect(&authority, Mode::Collect);
        bob.hear_all(parcels);
        let mark = |event| if let postern_device::Event::Bundle(it) = event { Some(it.late) } else { None };
        assert_eq!(Vec::from_iter(bob.events().into_iter().filter_map(mark)), [false, has_arrived_first]);
    }
}

/// Whether carol's two bundles are late: one from a phone, and then an undated order from its backup.
fn marks_of_an_undated_order(joins_later: bool, has_new_edition: bool) -> [bool; 2] {
    let (mut authority, mut alice, _, _) = crate::orders::members();
    let mut carol = Phone::join(&mut authority, "carol");
    let to_carol = authority.grant(alice.device.id(), carol.device.id(), EPOCH);
    authority.name_missions(to_carol, if joins_later { &[] } else { &["ridge"] });
    alice.post(&authority);
    let backup = alice.store.snapshot();
    alice.wait(2 * MINUTE);
    alice.send_for(&["carol"], b"attack", HOUR);
    let mut parcels = alice.post(&authority);
    alice.store = backup;
    power_on(&mut alice, 3 * MINUTE, EPOCH + 3 * MINUTE, 2);
    crate::orders::order(&mut alice, b"retreat");
    if has_new_edition {
        authority.name_missions(to_carol, &["ridge"]);
    }
    power_on(&mut alice, 4 * MINUTE, EPOCH + 4 * MINUTE, 3);
    alice.connect(&authority, Mode::SendOnly);
    for submit in alice.submits() {
        let (body, arrived_at) = (submit.body, alice.time().0);
        let hers = submit.envelopes.into_iter().map(|it| it.envelope);
        let hers = hers.filter(|it| postern_wire::Header::parse(it).unwrap().grant == to_carol);
        parcels.extend(hers.map(|envelope| {
            Down::Parcel(pb::Parcel { envelope, body: body.clone(), arrived_at, ..Default::default() })
        }));
    }
    carol.wait(5 * MINUTE);
    carol.connect(&authority, Mode::Collect);
    carol.hear_all(parcels);
    let marks = crate::branches::marks(&mut carol);
    assert!(marks.iter().map(|(text, _)| text).eq(["attack", "retreat"]));
    [marks[0].1, marks[1].1]
}

#[test]
fn its_undated_order_is_late_only_for_someone_who_has_joined_since() {
    assert_eq!(marks_of_an_undated_order(false, false), [false, false]);
    assert_eq!(marks_of_an_undated_order(true, true), [false, true]);
}

/// truth-664.
#[test]
fn a_new_edition_of_a_members_grant_makes_no_undated_order_late() {
    assert_eq!(marks_of_an_undated_order(false, true), [false, false]);
}

/// Why `late` needs a *maybe*. Another copy sends at 3 minutes, so the first course's bundle is late, and the
/// second's is the last word.
#[test]
fn an_undated_bundle_from_before_another_copys_mail_and_one_from_after_it_look_the_same() {
    let [before, after] = [MINUTE, 4 * MINUTE].map(|truly_at| {
        let (authority, mut alice, _, _) = pair();
        let backup = alice.store.snapshot();
        alice.wait(3 * MINUTE);
        alice.send("other");
        let mut parcels = alice.post(&authority);
        alice.store = backup;
        queue_between_reboots(&mut alice, truly_at, 4 * MINUTE, 5 * MINUTE);
        parcels.extend(alice.post(&authority));
        let header = |it| if let Down::Parcel(it) = it { Header::parse(&it.envelope).ok() } else { None };
        Vec::from_iter(parcels.into_iter().filter_map(header))
    });
    assert_eq!(before.len(), 2);
    assert_eq!(before, after);
}

/// truth-1260.
#[test]
fn an_undated_value_that_a_backup_sends_behind_its_successor_is_late() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.post(&authority);
    power_on(&mut alice, MINUTE, EPOCH + MINUTE, 2);
    crate::latest::report(&mut alice, "at 1");
    let backup = alice.store.snapshot();
    alice.wait(MINUTE);
    crate::latest::report(&mut alice, "at 2");
    alice.connect(&authority, Mode::SendOnly);
    crate::custodians_word::answer(&mut alice, Default::default());
    let mut parcels = alice.post_on_link();
    alice.store = backup;
    power_on(&mut alice, 5 * MINUTE, EPOCH + 5 * MINUTE, 3);
    let (second, arrived_at) = (alice.post(&authority), alice.time().0);
    parcels.extend(second.into_iter().map(|it| match it {
        Down::Parcel(parcel) => Down::Parcel(pb::Parcel { arrived_at, ..parcel }),
        other => other,
    }));
    bob.wait(6 * MINUTE);
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels);
    let marks = |event| match event {
        postern_device::Event::Bundle(it) => Some((it.payload, it.late)),
        _ => None,
    };
    let told = Vec::from_iter(bob.events().into_iter().filter_map(marks));
    assert_eq!(told, [("at 2".into(), false), ("at 1".into(), true)]);
}

#[test]
fn an_undated_bundle_from_a_newer_backup_is_maybe_late_behind_those_of_an_older_one() {
    let marks_of = |is_dated: bool| {
        let (authority, mut alice, mut bob, _) = pair();
        alice.post(&authority);
        let older = alice.store.snapshot();
        if !is_dated {
            power_on(&mut alice, MINUTE, EPOCH + MINUTE, 2);
        }
        alice.send_for(&["bob"], b"advance", HOUR);
        let newer = std::mem::replace(&mut alice.store, older).snapshot();
        power_on(&mut alice, 3 * MINUTE, EPOCH + 3 * MINUTE, 3);
        alice.post(&authority);
        alice.send_for(&["bob"], b"retreat", HOUR);
        let mut parcels = alice.post(&authority);
        alice.store = newer;
        power_on(&mut alice, 5 * MINUTE, EPOCH + 5 * MINUTE, 4);
        let (second, arrived_at) = (alice.post(&authority), alice.time().0);
        parcels.extend(second.into_iter().map(|it| match it {
            Down::Parcel(parcel) => Down::Parcel(pb::Parcel { arrived_at, ..parcel }),
            other => other,
        }));
        bob.wait(6 * MINUTE);
        bob.connect(&authority, Mode::Collect);
        bob.hear_all(parcels);
        let marks = |event| match event {
            postern_device::Event::Bundle(it) => Some((it.payload, it.late, it.maybe_late)),
            _ => None,
        };
        Vec::from_iter(bob.events().into_iter().filter_map(marks))
    };
    assert_eq!(marks_of(true), [("retreat".into(), false, false), ("advance".into(), true, false)]);
    assert_eq!(
        marks_of(false),
        [("retreat".into(), false, false), ("advance".into(), false, true)],
        "truth-650"
    );
}
