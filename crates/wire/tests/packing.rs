//! Parcels come through a link's packing unchanged, and cost what the protocol page says.

use bytes::Bytes;
use postern_wire::limits::LINK_SLOTS_MAX;
use postern_wire::pb::to_device::Kind;
use postern_wire::{
    Entropy, Envelope, GrantId, Hash, Header, Lineage, MissionTag, NetworkId, Packer, Place, SigningKey,
    Time, Unpacker, pb,
};

const PAYLOAD_BYTES: usize = 200;
const BODY: &[u8] = &[1; PAYLOAD_BYTES + 16];
const NOON: u64 = 1_800_000_000_000;

#[derive(Default)]
struct Link {
    relay: Packer,
    device: Unpacker,
}

impl Link {
    /// Returns the bytes that they took in one frame.
    fn carry(&mut self, parcels: &[pb::Parcel]) -> usize {
        assert!(parcels.iter().all(|parcel| self.relay.pack(parcel)));
        let bytes = self.relay.frame_bytes();
        assert_eq!(self.device.parcels(&self.relay.take_frame().unwrap()).unwrap(), parcels);
        assert_eq!(self.relay.take_frame(), None);
        bytes
    }

    fn overhead(&mut self, header: Header, opening: u8) -> usize {
        self.carry(&[parcel(header, opening)]) - PAYLOAD_BYTES
    }
}

fn parcel(header: Header, opening: u8) -> pb::Parcel {
    let mut opening = [opening; _];
    opening[96..].fill(0xee);
    let envelope = Envelope::new(header, &opening, &[2; _], |_| [3; _]).bytes().clone();
    pb::Parcel { envelope, body: BODY.into(), ..Default::default() }
}

fn first(edge: usize) -> Header {
    Header {
        grant: GrantId((edge as u128).to_be_bytes()),
        place: Place { first: 1, run: 1 + edge as u64, seq: 1, parent: 0 },
        queued_after: Time(NOON),
        expires_at: Time(NOON + 3_600_000),
        body_bytes: BODY.len() as u32,
        body_hash: Hash::of(&[BODY]),
        mission: Some(MissionTag([7; 8])),
        ..Header::default()
    }
}

fn next(last: Header, after_ms: u64) -> Header {
    Header {
        place: Place { seq: last.place.seq + 1, ..last.place },
        queued_after: Time(last.queued_after.0 + after_ms),
        expires_at: Time(last.expires_at.0 + after_ms),
        horizon: last.expires_at,
        follows: last.lineage().unwrap_or_default(),
        ..last
    }
}

#[test]
fn an_order_costs_little_more_than_its_cryptography() {
    let (mut link, mut last) = (Link::default(), first(0));
    assert_eq!(link.overhead(last, 1), 217);
    for (after_ms, bytes) in [(0, 65), (40, 66), (5_000, 67), (600_000, 68), (86_400_000, 69)] {
        last = next(last, after_ms);
        assert_eq!(link.overhead(last, 1), bytes, "after {after_ms} ms");
    }
    // Each from a new process, whether or not the one before was accepted by then.
    for (run, is_linked) in [(20, true), (21, false)] {
        let it = next(last, 5_000);
        let place = Place { first: it.place.seq, run, parent: it.place.run, ..it.place };
        last = Header { place, follows: if is_linked { it.follows } else { Lineage::default() }, ..it };
        assert_eq!(link.overhead(last, run as u8), 171);
    }
}

#[test]
fn an_edge_costs_its_slot_and_later_edges_share_the_final_one() {
    let mut link = Link::default();
    let openings = |edge: usize| 1 + (edge % 2) as u8;
    let edges = LINK_SLOTS_MAX + 2;
    (0..edges).for_each(|edge| _ = link.overhead(first(edge), openings(edge)));
    let mut second = |edge| link.overhead(next(first(edge), 0), openings(edge));
    assert_eq!([0, 126, 127, LINK_SLOTS_MAX - 2, edges - 1].map(&mut second), [66, 66, 67, 67, 67]);
    assert!([edges - 2, edges - 3].map(second).iter().all(|bytes| *bytes > 64 + 16 + 96));
}

#[test]
fn a_wrong_body_comes_with_the_hash_that_its_sender_named() {
    let mut link = Link::default();
    link.overhead(first(0), 1);
    assert_eq!(link.overhead(Header { body_hash: Hash([5; 32]), ..next(first(0), 0) }, 1), 66 + 32);
}

#[test]
fn what_has_no_packed_form_is_left_as_it_is() {
    let key = SigningKey::from_seed([1; 32]);
    let old = Envelope::version_1(first(0), &[1; _], NetworkId([2; 16]), &key).bytes().clone();
    let mut link = Link::default();
    for plain in [
        pb::Parcel { envelope: old, ..parcel(first(0), 1) },
        pb::Parcel { body: BODY[1..].into(), ..parcel(first(0), 1) },
        parcel(Header { file: Some(Default::default()), ..first(0) }, 1),
    ] {
        assert!(!link.relay.pack(&plain) && link.relay.take_frame().is_none());
        assert_eq!(link.device.parcels(&Kind::Parcel(plain.clone())).unwrap(), [plain]);
    }
    assert_eq!(link.overhead(first(0), 1), 217);
}

/// Each field is as expected, or is anything.
fn stray(dice: &mut Entropy, last: Header) -> pb::Parcel {
    let mut it = next(last, dice.below(3));
    let uint48 = |dice: &mut Entropy| (dice.number() >> (16 + dice.below(48))).clamp(2, (1 << 48) - 9_999);
    let (mut opening, mut turn, mut body) = (1, 0, Bytes::from(BODY));
    (it.body_bytes, it.body_hash, it.version) = (BODY.len() as u32, Hash::of(&[BODY]), 3);
    for _ in 0..dice.below(5) {
        match dice.below(15) {
            0 => it.version = 2,
            1 => [it.suite, it.sender_epoch, it.recipient_epoch] = dice.bytes(),
            2 => it.place.run = dice.number(),
            3 => it.place = Place { first: 1, parent: 0, seq: uint48(dice), ..it.place },
            4 => it.place = Place { first: it.place.seq, parent: dice.number(), ..it.place },
            5 => it.queued_after = Time(uint48(dice)),
            6 => it.expires_at = Time(uint48(dice)),
            7 => it.horizon = Time(uint48(dice)),
            8 => it.follows = Lineage([dice.below(2) as u8; 8]),
            9 => it.mission = (dice.below(2) == 0).then(|| MissionTag(dice.bytes())),
            10 => (it.is_closely_timed, it.is_marked) = (dice.below(2) == 0, dice.below(2) == 0),
            11 => (opening, turn) = (dice.below(3) as u8, dice.number()),
            12 => (it.body_bytes, body) = (1 + dice.below(u32::MAX.into()) as u32, Bytes::new()),
            13 => it.body_hash = Hash(dice.bytes()),
            _ => {
                body = vec![4; 1 + dice.below(9_000) as usize].into();
                (it.body_bytes, it.body_hash) = (body.len() as u32, Hash::of(&[&body]));
            }
        }
    }
    let whole = Envelope::new(it, &[opening; _], &dice.bytes(), |_| dice.bytes());
    let envelope = if dice.below(5) == 0 { whole.shrunk() } else { whole }.bytes().clone();
    pb::Parcel {
        envelope,
        body,
        turn,
        cancelled: dice.below(9) == 0,
        not_member: dice.below(9) == 0,
        arrived_at: 0,
    }
}

#[test]
fn any_parcels_come_through_unchanged() {
    for mut dice in (0..100).map(Entropy::from_seed) {
        let (mut link, mut lasts) = (Link::default(), [0, 1, 2].map(first));
        for _ in 0..30 {
            let frame = Vec::from_iter((0..=dice.below(5)).map(|_| {
                let last = &mut lasts[dice.below(3) as usize];
                let parcel = stray(&mut dice, *last);
                *last = Header::parse(&parcel.envelope).unwrap();
                parcel
            }));
            link.carry(&frame);
        }
    }
}
