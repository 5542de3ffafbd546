//! Files that cannot move hold nothing else up on a small budget, and let a `sync` come to its end.

use std::collections::BTreeSet;

use postern_device::{Attachment, Draft, Expiry, FileState, Mode, Reason, Recipients, Sent, State};
use postern_wire::limits::PIECE_BYTES;
use postern_wire::{Envelope, GrantId, Message, pb};

use crate::stage::*;

const BUDGETS: [u64; 4] = [1, 1_700, 2_500, 7_000];

/// A relay that has no mail and no piece of any file.
#[derive(Default)]
struct Relay {
    lapsed: BTreeSet<GrantId>,
    /// How many frames of files it has refused, and how many files it has been asked for.
    refusals: usize,
    fetches: usize,
}

impl Relay {
    fn answer(&mut self, frame: Up) -> Option<Down> {
        Some(match frame {
            Up::Submit(submit) => {
                let mut answers = pb::Answers::default();
                for pb::Ticketed { ticket, envelope } in submit.envelopes {
                    let header = *Envelope::parse(envelope).unwrap().header();
                    if self.lapsed.contains(&header.grant) || self.lapsed.contains(&header.grant.other_lane())
                    {
                        self.refusals += usize::from(header.file.is_some());
                        let reason = Reason::GrantLapsed.into();
                        answers.refused.push(pb::Refusal { ticket, reason, ..Default::default() });
                    } else {
                        answers.stored.push(ticket);
                    }
                }
                Down::Answers(answers)
            }
            Up::Watch(pb::Watch { request: request @ 1.., is_survey, .. }) => {
                let digest = if is_survey { self.lapsed.len() as u64 } else { 0 };
                Down::Watched(pb::Watched { request, answers: 1, digest, ..Default::default() })
            }
            Up::Fetch(pb::Fetch { request, files, .. }) => {
                self.fetches += files.len();
                let held = |it: pb::WantedFile| pb::FileNews {
                    lane: it.lane,
                    file: it.file,
                    is_held: true,
                    ..Default::default()
                };
                Down::Fetched(pb::Fetched {
                    request,
                    news: files.into_iter().map(held).collect(),
                    ..Default::default()
                })
            }
            _ => return None,
        })
    }

    fn serve(&mut self, phone: &mut Phone) {
        while let frames @ [_, ..] = &phone.drain()[..] {
            frames.iter().filter_map(|frame| self.answer(frame.clone())).for_each(|it| phone.hear(it));
        }
    }

    /// One call in a new process, whose verdict comes last. Returns whether it is done.
    fn sync(&mut self, authority: &Authority, phone: &mut Phone, budget: u64) -> bool {
        phone.restart();
        phone.device.set_budget(Some(budget));
        phone.device.fetch_outcomes();
        phone.connect(authority, Mode::Collect);
        self.serve(phone);
        if phone.device.cut_short_by().is_none() {
            phone.verdict(Reason::Unspecified);
            self.serve(phone);
        }
        let is_done = phone.device.cut_short_by().is_none();
        assert!(!is_done || phone.device.unfinished().is_none(), "the call hangs");
        phone.set_mode(Mode::Offline);
        is_done
    }

    fn sync_until_done(&mut self, authority: &Authority, phone: &mut Phone, budget: u64) {
        assert!((0..60).any(|_| self.sync(authority, phone, budget)), "never done on {budget} bytes");
    }
}

pub(crate) fn attach(phone: &mut Phone, bytes: usize) -> Attachment {
    let mut sealer = phone.device.begin_file("note.txt", "text/plain").unwrap();
    for piece in vec![7; bytes].chunks(PIECE_BYTES) {
        phone.device.store_pieces(&Vec::from_iter(sealer.seal(piece).unwrap())).unwrap();
    }
    sealer.finish()
}

pub(crate) fn send_files(phone: &mut Phone, to: &[&str], count: usize, bytes: usize) -> Sent {
    let files = &Vec::from_iter((0..count).map(|_| attach(phone, bytes)));
    let to = Vec::from_iter(to.iter().map(|name| name.to_string()));
    let draft = Draft::new(Recipients::Names(&to), b"see", Expiry::After(HOUR));
    phone.device.send(phone.now, Draft { files, ..draft }).unwrap()
}

/// Has the outbox's one bundle accepted, and none of its files.
pub(crate) fn post_without_files(authority: &Authority, phone: &mut Phone) -> Down {
    phone.connect(authority, Mode::SendOnly);
    let submits = phone.submits();
    phone.stored(&submits);
    phone.set_mode(Mode::Offline);
    parcel(&submits[0])
}

pub(crate) fn file_states(phone: &mut Phone, sent: Sent, to: &str) -> Vec<FileState> {
    let copies = phone.device.file_deliveries(sent.id).unwrap();
    copies.into_iter().filter(|it| it.to == to).map(|it| it.state).collect()
}

#[test]
fn files_under_a_lapsed_grant_let_others_pass_and_go_once_it_is_renewed() {
    for (budget, bytes) in BUDGETS.into_iter().flat_map(|budget| [(budget, 300), (budget, 9_000)]) {
        let (mut authority, mut alice, _, to_bob) = pair();
        let carol = Phone::join(&mut authority, "carol");
        authority.grant(alice.device.id(), carol.device.id(), EPOCH);
        alice.post(&authority);
        let shared = send_files(&mut alice, &["bob", "carol"], 4, bytes);
        post_without_files(&authority, &mut alice);
        alice.send("waits for the renewal");
        let later = send_files(&mut alice, &["carol"], 1, bytes);

        let mut relay = Relay { lapsed: [to_bob].into(), ..Relay::default() };
        for _ in 0..2 {
            relay.sync_until_done(&authority, &mut alice, budget);
            assert!(std::mem::take(&mut relay.refusals) >= 4, "it is done without trying them all");
            assert_eq!(file_states(&mut alice, shared, "carol"), [FileState::Accepted; 4]);
            assert_eq!(file_states(&mut alice, later, "carol"), [FileState::Accepted]);
        }
        while relay.refusals == 0 {
            relay.sync(&authority, &mut alice, budget);
        }
        relay.lapsed.clear();
        relay.sync_until_done(&authority, &mut alice, budget);
        assert_eq!(file_states(&mut alice, shared, "bob"), [FileState::Accepted; 4]);
    }
}

#[test]
fn asking_for_files_that_are_held_leaves_room_for_sending_and_for_the_verdict() {
    for (budget, count) in BUDGETS.into_iter().flat_map(|budget| (4..12).map(move |count| (budget, count))) {
        let (mut authority, mut alice, mut bob, _) = pair();
        authority.grant(bob.device.id(), alice.device.id(), EPOCH);
        alice.post(&authority);
        send_files(&mut alice, &["bob"], count, 10);
        let parcel = post_without_files(&authority, &mut alice);
        let mut relay = Relay::default();
        bob.connect(&authority, Mode::Collect);
        bob.hear(parcel);
        bob.verdict(Reason::Unspecified);
        bob.set_mode(Mode::Offline);
        let reply = bob.send_for(&["alice"], &[7; 9_000], HOUR);

        for _ in 0..2 {
            relay.sync_until_done(&authority, &mut bob, budget);
            assert!(std::mem::take(&mut relay.fetches) >= count, "it is done without asking for them all");
            assert_eq!(bob.state(reply), State::Accepted);
        }
    }
}

#[test]
fn fetching_a_file_after_a_long_greeting_keeps_to_the_allowance() {
    let (authority, mut alice, mut bob, _) = pair();
    send_files(&mut alice, &["bob"], 1, 16_360);
    let bundle = post_without_files(&authority, &mut alice);
    let piece = alice.post(&authority).remove(0);
    bob.connect(&authority, Mode::Collect);
    bob.hear(bundle);
    bob.verdict(Reason::Unspecified);

    bob.restart();
    bob.device.set_budget(Some(1));
    bob.set_mode(Mode::Collect);
    let mut welcome = authority.welcome(bob.open_addresses()[0], bob.time());
    // As long as one that tells of a new signing key.
    while bob.device.spent_bytes() as usize + welcome.encoded_len() < 2_400 {
        welcome.custodians.push(welcome.custodians[0].clone());
    }
    bob.answer(Down::Welcome(welcome));
    bob.hear(Down::Synced(pb::Synced {}));
    assert!(!bob.drain().iter().any(|frame| matches!(frame, Up::Credit(1..))));
    bob.wait(millis(3_000));
    bob.drain();
    assert!(bob.device.cut_short_by().is_some());

    bob.restart();
    bob.device.set_budget(Some(1));
    bob.connect(&authority, Mode::Collect);
    assert!(bob.drain().iter().any(|frame| matches!(frame, Up::Fetch(_))));
    bob.hear(piece);
    bob.hear(Down::Fetched(pb::Fetched { request: 1, ..Default::default() }));
    bob.drain();
    crate::budgets::assert_within_allowance(&bob, authority.directory().encoded_len());
}

#[test]
fn a_long_piece_keeps_its_place_in_line_if_others_have_left_it_only_enough_to_ask() {
    for budget in (1_500..3_500).step_by(100) {
        let (authority, mut alice, _, _) = pair();
        send_files(&mut alice, &["bob"], 1, 40_000);
        post_without_files(&authority, &mut alice);
        let mut uploads_a_chunk = || {
            alice.restart();
            alice.device.set_budget(Some(budget));
            alice.device.fetch_outcomes();
            alice.connect(&authority, Mode::Collect);
            let held = vec![pb::Held { grant: vec![0; 16].into(), ..Default::default() }; 15];
            let mut said = alice.drain();
            alice.hear(Down::Verdict(pb::Verdict { request: alice.request, held, ..Default::default() }));
            said.extend(alice.answer_watches());
            if let Some(Up::Submit(question)) = said.iter().find(|it| matches!(it, Up::Submit(_))).cloned() {
                alice.refuse(&question, Reason::BodyMissing, 0);
                said.extend(alice.answer_watches());
            }
            said.iter().any(|it| matches!(it, Up::Upload(_)))
        };
        assert!((0..12).filter(|_| uploads_a_chunk()).count() >= 3, "it starves on {budget} bytes");
    }
}

/// The runs and numbers of the pieces that the phone submits until it waits for answers, with their frames.
fn pieces_offered(phone: &mut Phone) -> (Vec<(u64, u64)>, Vec<pb::Submit>) {
    let submits = phone.submits();
    (submits.iter().map(|it| envelope(it).header().place).map(|it| (it.run, it.seq)).collect(), submits)
}

#[test]
fn an_edges_long_file_does_not_begin_before_the_last_is_stored() {
    for refusal in [Reason::QuotaExceeded, Reason::BodyMissing] {
        let (authority, mut alice, _, _) = pair();
        send_files(&mut alice, &["bob"], 2, PIECE_BYTES + 1);
        alice.connect(&authority, Mode::SendOnly);
        let bundle = alice.submits();
        alice.stored(&bundle);
        let (pieces, submits) = pieces_offered(&mut alice);
        let first = pieces[0].0;
        assert_eq!(pieces, [(first, 1), (first, 2)], "room that is freed just now could go to the next");
        alice.stored(&submits[..1]);
        alice.refuse(&submits[1], refusal, 0);
        assert_eq!(pieces_offered(&mut alice).0, []);
        alice.wait(millis(500));
        let (pieces, submits) = pieces_offered(&mut alice);
        assert_eq!(pieces, [(first, 2)]);
        alice.stored(&submits);
        assert_eq!(pieces_offered(&mut alice).0.len(), 2);
    }
}

#[test]
fn long_files_go_once_for_recipients_that_are_answered_in_turn_and_pass_one_that_has_no_room() {
    for has_room in [true, false] {
        let (mut authority, mut alice, _, _) = pair();
        let carol = Phone::join(&mut authority, "carol");
        authority.grant(alice.device.id(), carol.device.id(), EPOCH);
        alice.post(&authority);
        send_files(&mut alice, &["bob", "carol"], 2, PIECE_BYTES + 1);
        alice.connect(&authority, Mode::SendOnly);
        let bundle = alice.submits();
        alice.stored(&bundle);
        let submits = alice.submits();
        let [for_one, for_other] = [0, 1].map(|index| {
            let part =
                |it: &pb::Submit| pb::Submit { envelopes: vec![it.envelopes[index].clone()], ..it.clone() };
            Vec::from_iter(submits.iter().map(part))
        });
        alice.stored(&for_one);
        assert_eq!(alice.submits(), []);
        match has_room {
            true => alice.stored(&for_other),
            false => alice.refuse(&for_other[0], Reason::QuotaExceeded, 0),
        }
        let copies = Vec::from_iter(alice.submits().iter().map(|it| it.envelopes.len()));
        assert_eq!(copies, [1 + usize::from(has_room); 2]);
    }
}
