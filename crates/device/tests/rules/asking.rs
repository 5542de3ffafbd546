//! The order and the pace at which a sender asks its custodians.

use postern_device::{Mode, Outgoing, State};
use postern_wire::pb;

use crate::stage::*;

#[test]
fn a_batch_for_a_new_contact_leaves_as_its_marks_are_answered() {
    let (mut authority, mut alice, _, _) = pair();
    let carol = Phone::join(&mut authority, "carol");
    authority.grant(alice.device.id(), carol.device.id(), EPOCH);
    alice.leaves_marks_to_test = true;
    let outgoing = Outgoing { to: &["carol".into()], payload: b"go", valid_for: HOUR, idempotency_key: None };
    alice.device.send_all(alice.now, &[outgoing; 1_000]).unwrap();
    alice.connect(&authority, Mode::SendOnly);
    let marks = |frame| if let Up::GiveUps(it) = frame { Some(it) } else { None };
    let first = alice.drain().into_iter().find_map(marks).unwrap();
    let count = first.give_ups.len();
    alice.hear(Down::GiveUps(first));
    assert_eq!(alice.submits().len(), count);
}

/// Returns how often it has dialled since it cancelled, after each of that many seconds.
fn dials_while_a_cancellation_has_no_answer(seconds: usize) -> Vec<usize> {
    let (authority, mut alice, _, _) = pair();
    let sent = alice.send("1");
    alice.post(&authority);
    alice.connect(&authority, Mode::SendOnly);
    alice.device.cancel(sent.id, &[]).unwrap();
    alice.poll();
    let dials = alice.wires.dialled.len();
    let second = |_| {
        for _ in 0..10 {
            alice.drain();
            alice.wait(millis(100));
            if alice.wires.open.len() > 1 {
                alice.welcome(&authority, alice.newest_link());
            }
        }
        alice.wires.dialled.len() - dials
    };
    (0..seconds).map(second).collect()
}

#[test]
fn a_cancellation_that_has_no_answer_tries_another_custodian_soon_and_then_ever_more_rarely() {
    let dials = dials_while_a_cancellation_has_no_answer(600);
    assert!(dials[0] == 0 && dials[3] > 0 && dials[599] < 25, "{dials:?}");
}

#[test]
fn an_ended_edges_receipts_are_asked_for_though_the_others_take_every_budget() {
    let (mut authority, mut alice, _, _) = pair();
    let carol = Phone::join(&mut authority, "carol");
    let to_carol = authority.grant(alice.device.id(), carol.device.id(), EPOCH);
    alice.post(&authority);
    let sent = alice.send_for(&["carol", "bob"], b"go", HOUR);
    alice.post(&authority);
    authority.revoke(to_carol);
    alice.connect(&authority, Mode::SendOnly);
    alice.restart();
    alice.device.set_budget(Some(1));
    alice.device.fetch_outcomes();
    alice.connect(&authority, Mode::SendOnly);
    let watches =
        alice.drain().into_iter().filter_map(|it| if let Up::Watch(it) = it { Some(it) } else { None });
    let pb::Watch { request, .. } = watches.into_iter().find(|it| it.everywhere).unwrap();
    alice.hear(Down::Watched(pb::Watched { request, answers: 1, ..Default::default() }));
    alice.restart();
    alice.device.set_budget(Some(1));
    alice.connect(&authority, Mode::SendOnly);
    alice.answer_watches();
    assert_eq!(alice.state(sent), State::Withheld);
}

/// Without a reboot the backlog goes to the new phone. After one, no clock proves that it is newer than the revocation.
#[test]
fn the_smallest_budgets_decide_a_rebooted_phones_backlog_though_each_has_its_own_process() {
    for (reboots, state) in [(0, State::Accepted), (1, State::InDoubt), (2, State::InDoubt)] {
        let (mut authority, mut alice, _, grant) = pair();
        alice.post(&authority);
        let new_bob = Phone::join(&mut authority, "bob");
        authority.replace(grant, new_bob.device.id(), EPOCH + HOUR);
        match reboots {
            0 => alice.wait(2 * HOUR),
            _ => crate::bad_days::power_on(&mut alice, 2 * HOUR, EPOCH + 2 * HOUR, 2),
        }
        let backlog = Vec::from_iter((0..40).map(|_| alice.send_for(&["bob"], b"go", 24 * HOUR)));
        if reboots == 2 {
            crate::bad_days::power_on(&mut alice, 3 * HOUR, EPOCH + 3 * HOUR, 3);
        }
        for _ in 0..100 {
            let (now, wall, boot) = (alice.now, alice.time(), Some(postern_wire::BootId([1 + reboots; 16])));
            alice.restart_on(alice.store.clone(), postern_device::Clocks { now, wall, boot });
            alice.device.set_budget(Some(1));
            alice.post(&authority);
            alice.wait(millis(1_000));
        }
        assert_eq!(Vec::from_iter(backlog.into_iter().map(|it| alice.state(it))), [state; 40]);
    }
}
