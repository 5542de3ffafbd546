//! Calls on a budget of one byte get past a gap, however much waits behind it.

use postern_device::Mode;
use postern_wire::{Envelope, Place, Receipt, pb};

use crate::budgets::assert_within_allowance;
use crate::stage::*;

/// One edge at a relay, in the order of its stream.
struct Mailbox {
    parcels: Vec<Down>,
    signed_for: Vec<Place>,
    handed: usize,
}

fn place_of(frame: &Down) -> Place {
    let Down::Parcel(parcel) = frame else { panic!("no parcel") };
    Envelope::parse(parcel.envelope.clone()).unwrap().header().place
}

impl Mailbox {
    fn of(parcels: &[Down]) -> Self {
        Self { parcels: parcels.into(), signed_for: Vec::new(), handed: 0 }
    }

    /// Serves one call of a new process, and returns whether that is done.
    fn sync(&mut self, authority: &Authority, phone: &mut Phone) -> bool {
        phone.restart();
        phone.device.set_budget(Some(1));
        phone.connect(authority, Mode::Collect);
        let (mut next, mut gaps, mut has_credit, mut is_asked) = (0, Vec::new(), false, false);
        while phone.device.cut_short_by().is_none() && phone.device.unfinished().is_some() {
            for frame in phone.drain() {
                match frame {
                    Up::Rewind(rewind) => (next, gaps) = (0, rewind.gaps),
                    Up::Credit(limit) => has_credit = limit > 0,
                    Up::Collect(_) => is_asked = true,
                    Up::Acknowledge(batch) => self
                        .signed_for
                        .extend(batch.receipts.iter().map(|it| Receipt::parse(it).unwrap().place)),
                    _ => {}
                }
            }
            let is_wanted = |index: &usize| {
                let Place { run, seq, .. } = place_of(&self.parcels[*index]);
                !self.signed_for.iter().any(|it| it.run == run && it.seq >= seq)
                    && !gaps
                        .iter()
                        .any(|gap| gap.run == run && (gap.seq..=gap.unwanted_through).contains(&seq))
            };
            match (next..self.parcels.len()).find(is_wanted) {
                Some(index) if has_credit => {
                    (next, self.handed) = (index + 1, self.handed + 1);
                    phone.hear(self.parcels[index].clone());
                }
                None if std::mem::take(&mut is_asked) => {
                    phone.hear(Down::Verdict(pb::Verdict { request: phone.request, ..Default::default() }))
                }
                _ => phone.wait(millis(500)),
            }
        }
        assert_within_allowance(phone, authority.directory().encoded_len());
        phone.device.cut_short_by().is_none()
    }

    /// Returns what the application then has, without the padding.
    fn sync_until_done(&mut self, authority: &Authority, phone: &mut Phone) -> Vec<String> {
        self.sync_within(self.parcels.len() + 4, authority, phone)
    }

    fn sync_within(&mut self, calls: usize, authority: &Authority, phone: &mut Phone) -> Vec<String> {
        assert!((0..calls).any(|_| self.sync(authority, phone)), "it is never done");
        phone.story().iter().map(|line| line.trim_end().into()).filter(|line| line != "CaughtUp").collect()
    }
}

fn send_long(phone: &mut Phone, texts: &[&str]) {
    texts.iter().for_each(|text| _ = phone.send(&format!("{text:12000}")));
}

#[test]
fn bundles_behind_a_gap_cross_once_while_they_wait_and_come_once_it_closes() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.send("1");
    send_long(&mut alice, &["2", "3", "4"]);
    let parcels = alice.post(&authority);
    let mut mailbox = Mailbox::of(&parcels[1..]);
    for _ in 0..2 {
        assert_eq!(mailbox.sync_until_done(&authority, &mut bob), [""; 0]);
        assert_eq!(mailbox.handed, 3);
    }
    assert_eq!(Mailbox::of(&parcels).sync_until_done(&authority, &mut bob), ["1", "2", "3", "4"]);
}

/// Two bundles from before the sender's restore, and two from after it.
fn two_branches(authority: &Authority, alice: &mut Phone) -> Vec<Down> {
    let backup = alice.store.snapshot();
    alice.send("1");
    send_long(alice, &["2"]);
    let mut parcels = alice.post(authority);
    alice.restore(backup);
    send_long(alice, &["a", "b"]);
    parcels.extend(alice.post(authority));
    for (turn, frame) in (1..).zip(&mut parcels) {
        if let Down::Parcel(parcel) = frame {
            parcel.turn = turn;
        }
    }
    parcels
}

#[test]
fn a_restored_senders_other_branch_gets_past_a_gap() {
    let (authority, mut alice, mut bob, _) = pair();
    let parcels = two_branches(&authority, &mut alice);
    assert_eq!(Mailbox::of(&parcels[1..]).sync_until_done(&authority, &mut bob), ["a", "b"]);
}

#[test]
fn no_later_branch_passes_a_bundle_that_was_left_out_once_its_gap_has_closed() {
    let (authority, mut alice, mut bob, _) = pair();
    let parcels = two_branches(&authority, &mut alice);
    Mailbox::of(&parcels[1..2]).sync_until_done(&authority, &mut bob);
    let story = Mailbox::of(&parcels).sync_until_done(&authority, &mut bob);
    assert_eq!(story, ["1", "2", "0 branched", "a", "b"]);
}

#[test]
fn a_loss_is_concluded_and_passed() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.send("1");
    alice.post(&authority);
    send_long(&mut alice, &["2", "3"]);
    let story = Mailbox::of(&alice.post(&authority)).sync_until_done(&authority, &mut bob);
    assert_eq!(story, ["1 lost", "2", "3"]);
}

#[test]
fn a_forged_header_has_no_relay_leave_anything_out() {
    let (authority, mut alice, mut bob, _) = pair();
    alice.send("1");
    alice.send("2");
    let Down::Parcel(mut parcel) = alice.post(&authority).remove(1) else { panic!("no parcel") };
    let mut bytes = Vec::from(Envelope::parse(parcel.envelope).unwrap().shrunk().bytes().clone());
    *bytes.last_mut().unwrap() ^= 1;
    parcel.envelope = bytes.into();
    bob.device.set_budget(Some(60_000));
    bob.connect(&authority, Mode::Collect);
    bob.hear(Down::Parcel(parcel));
    let gaps = |frame| if let Up::Rewind(rewind) = frame { rewind.gaps } else { Vec::new() };
    let named = bob.drain().into_iter().flat_map(gaps).map(|gap| (gap.seq, gap.unwanted_through));
    assert_eq!(Vec::from_iter(named), [(2, 0)]);
}

#[test]
fn a_rewind_says_which_gap_only_waits_for_another_branch() {
    let (authority, mut alice, mut bob, _) = pair();
    let parcels = two_branches(&authority, &mut alice);
    bob.device.set_budget(Some(60_000));
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels[1..3].to_vec());
    bob.restart();
    bob.device.set_budget(Some(1));
    bob.connect(&authority, Mode::Collect);
    let gaps = |frame| if let Up::Rewind(rewind) = frame { rewind.gaps } else { Vec::new() };
    let named = bob.drain().into_iter().flat_map(gaps).map(|gap| (gap.seq, gap.awaits_other_branch));
    assert_eq!(std::collections::BTreeSet::from_iter(named), [(1, true), (2, false)].into());
}

/// A sender that is restored so many times, and whose every branch lacks its first bundle.
fn sync_behind_gaps(count: usize) {
    let (authority, mut alice, mut bob, _) = pair();
    let (backup, mut parcels) = (alice.store.snapshot(), Vec::new());
    for _ in 0..count {
        alice.restore(backup.snapshot());
        alice.send("1");
        send_long(&mut alice, &["2"]);
        parcels.push(alice.post(&authority).remove(1));
    }
    assert_eq!(Mailbox::of(&parcels).sync_within(5 * count, &authority, &mut bob), [""; 0]);
}

#[test]
fn it_is_done_behind_eight_gaps() {
    sync_behind_gaps(8);
}

/// phone-208
#[test]
#[should_panic(expected = "it is never done")]
fn it_is_done_behind_very_many_gaps() {
    sync_behind_gaps(20);
}

/// Long bundles, of which those with that text have envelopes that are not authentic.
fn post_with_spoilt(authority: &Authority, alice: &mut Phone, texts: &[&str]) -> Vec<Down> {
    send_long(alice, texts);
    let mut parcels = alice.post(authority);
    for (parcel, _) in parcels.iter_mut().zip(texts).filter(|(_, text)| **text == "spoilt") {
        let Down::Parcel(pb::Parcel { envelope, .. }) = parcel else { panic!("no parcel") };
        *envelope = [&envelope[..envelope.len() - 1], &[!envelope[envelope.len() - 1]]].concat().into();
    }
    parcels
}

/// phone-783
#[test]
fn it_gets_past_envelopes_that_are_not_authentic() {
    let (authority, mut alice, mut bob, _) = pair();
    let parcels = post_with_spoilt(&authority, &mut alice, &["1", "spoilt", "spoilt", "4"]);
    assert_eq!(Mailbox::of(&parcels[..3]).sync_until_done(&authority, &mut bob), ["1"]);
    let mut mailbox = Mailbox::of(&parcels[1..]);
    assert_eq!(mailbox.sync_until_done(&authority, &mut bob), ["1", "1 unopenable", "1 unopenable", "4"]);
    assert_eq!(mailbox.handed, 1);
}

#[test]
fn only_the_relay_that_sent_such_an_envelope_is_asked_to_leave_it_out() {
    let (authority, mut alice, mut bob, _) = pair();
    let parcels = post_with_spoilt(&authority, &mut alice, &["spoilt"]);
    bob.device.set_budget(Some(60_000));
    bob.connect(&authority, Mode::Collect);
    bob.hear_all(parcels);
    let sender = bob.open_addresses()[0].to_owned();
    bob.restart();
    bob.device.set_budget(Some(60_000));
    bob.set_mode(Mode::Collect);
    let mut asked = std::collections::BTreeSet::new();
    for _ in 0..6 {
        let (link, address) = (*bob.wires.open.keys().next().unwrap(), bob.open_addresses()[0].to_owned());
        bob.welcome(&authority, link);
        asked.insert((address == sender, bob.drain().iter().any(|frame| matches!(frame, Up::Rewind(_)))));
        bob.break_link(link);
        while bob.wires.open.is_empty() {
            bob.wait(millis(100));
        }
    }
    assert_eq!(asked, [(false, false), (true, true)].into());
}

/// phone-208
#[test]
#[should_panic(expected = "it is never done")]
fn it_gets_past_very_many_envelopes_that_are_not_authentic() {
    let (authority, mut alice, mut bob, _) = pair();
    let parcels = post_with_spoilt(&authority, &mut alice, &[&["spoilt"; 9][..], &["order"]].concat());
    assert_eq!(Mailbox::of(&parcels).sync_within(100, &authority, &mut bob).last().unwrap(), "order");
}
