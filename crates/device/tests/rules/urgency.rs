//! Urgent bundles in the outbox, what recipients are shown, and how short a slow link's buffers stay.

use postern_device::{Draft, Error, Event, Expiry, Mode, Recipients, Sent};
use postern_wire::limits::CHUNK_BYTES;
use postern_wire::{GrantId, Message, pb};

use crate::stage::{Authority, Down, EPOCH, HOUR, Phone, Up, envelope, millis, pair};

fn try_send(phone: &mut Phone, payload: &[u8], urgent: bool, key: Option<&str>) -> Result<Sent, Error> {
    let to = ["bob".to_owned()];
    let plain = Draft::new(Recipients::Names(&to), payload, Expiry::After(HOUR));
    let sent = phone.device.send(phone.now, Draft { urgent, idempotency_key: key, ..plain });
    phone.poll();
    sent
}

fn send(phone: &mut Phone, payload: &[u8], urgent: bool) {
    try_send(phone, payload, urgent, None).unwrap();
}

/// Alice may send to Carol too. Returns the edge to Bob.
fn with_carol() -> (Authority, Phone, GrantId) {
    let (mut authority, mut alice, _, to_bob) = pair();
    let carol = Phone::join(&mut authority, "carol");
    authority.grant(alice.device.id(), carol.device.id(), EPOCH);
    alice.post(&authority);
    (authority, alice, to_bob)
}

fn shown(phone: &mut Phone) -> Vec<bool> {
    let events = phone.events().into_iter();
    events.filter_map(|it| if let Event::Bundle(bundle) = it { Some(bundle.urgent) } else { None }).collect()
}

#[test]
fn a_relay_can_neither_add_nor_strip_it() {
    for urgent in [false, true] {
        let (authority, mut alice, mut bob, _) = pair();
        [urgent, !urgent, urgent].into_iter().for_each(|urgent| send(&mut alice, b"leave", urgent));
        let parcels = alice.post(&authority);
        let Down::Parcel(first) = parcels[0].clone() else { panic!("not a parcel") };
        let mut altered = first.envelope.to_vec();
        altered[2] ^= 0x80;
        bob.connect(&authority, Mode::Collect);
        bob.hear(Down::Parcel(pb::Parcel { envelope: altered.into(), ..first }));
        assert!(shown(&mut bob).is_empty());
        bob.hear_all(parcels);
        assert_eq!(shown(&mut bob), [urgent, !urgent, urgent]);
    }
}

#[test]
fn a_key_does_not_pass_an_ordinary_bundle_off_as_urgent() {
    let (_, mut alice, ..) = pair();
    try_send(&mut alice, b"leave", false, Some("key")).unwrap();
    assert!(matches!(try_send(&mut alice, b"leave", true, Some("key")), Err(Error::BadInput(_))));
}

#[test]
fn its_edge_leaves_the_outbox_first_and_in_order_also_after_a_restart() {
    let (authority, mut alice, to_bob) = with_carol();
    alice.send_for(&["carol"], &[1; 300_000], HOUR);
    send(&mut alice, &[2; 3 * 16_384], false);
    send(&mut alice, &[3; 5_000], true);
    alice.restart();
    alice.connect(&authority, Mode::SendOnly);
    let mut said = Vec::new();
    while said.len() < 6 {
        for frame in alice.said() {
            match frame {
                Up::Ping(ping) => alice.hear(Down::Pong(ping)),
                Up::Upload(chunk) if chunk.grants[0] == to_bob.0[..] && chunk.is_hurried => {
                    said.push("chunk")
                }
                Up::Upload(_) => said.push("carol's"),
                Up::Submit(it) if !it.body.is_empty() => said.push("urgent"),
                Up::Submit(it) if envelope(&it).header().grant == to_bob && said.contains(&"chunk") => {
                    said.push("ahead")
                }
                Up::Submit(probe) => alice.refuse(&probe, pb::Reason::BodyMissing, 0),
                _ => {}
            }
        }
    }
    assert_eq!(said[..6], ["chunk", "chunk", "chunk", "ahead", "urgent", "carol's"]);
}

fn chunks(frames: &[Up]) -> usize {
    frames.iter().filter(|it| matches!(it, Up::Upload(_))).count()
}

/// Lets time pass on a link that shows signs of life.
fn trickle(phone: &mut Phone, ms: u64) {
    for _ in 0..ms / 100 {
        phone.wires.heard.insert(phone.link, phone.now);
        phone.poll();
        phone.wait(millis(100));
    }
}

#[test]
fn a_slow_upload_keeps_one_chunk_on_its_way_until_shortly_before_that_ends() {
    let (authority, mut alice, _) = with_carol();
    alice.connect(&authority, Mode::SendOnly);
    alice.drain();
    alice.send_for(&["carol"], &[1; 300_000], HOUR);
    trickle(&mut alice, 2_600);
    alice.answer_ping();
    trickle(&mut alice, 2_000);
    assert_eq!(chunks(&alice.said()), 2);
    trickle(&mut alice, 500);
    assert_eq!(chunks(&alice.said()), 1);
}

#[test]
fn a_download_that_turns_out_slow_gets_credit_for_one_chunk_at_a_time() {
    let (authority, mut alice, mut bob, _) = pair();
    send(&mut alice, &[1; 300_000], false);
    let frames = alice.post_with_chunks(&authority);
    bob.connect(&authority, Mode::Collect);
    let last_credit = |bob: &mut Phone| {
        bob.drain()
            .into_iter()
            .rev()
            .find_map(|it| if let Up::Credit(bytes) = it { Some(bytes as usize) } else { None })
    };
    assert_eq!(last_credit(&mut bob), None);
    let mut received = 0;
    for frame in frames.into_iter().take(4) {
        received += pb::ToDevice { kind: Some(frame.clone()) }.encoded_len();
        trickle(&mut bob, 2_600);
        bob.hear(frame);
    }
    trickle(&mut bob, 2_000);
    assert_eq!((last_credit(&mut bob).unwrap() - received).div_ceil(CHUNK_BYTES), 1);
    trickle(&mut bob, 500);
    assert_eq!((last_credit(&mut bob).unwrap() - received).div_ceil(CHUNK_BYTES), 2);
}
