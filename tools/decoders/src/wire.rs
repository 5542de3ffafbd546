use std::sync::LazyLock;

use bytes::Bytes;
use postern_wire::{
    ENVELOPE_VERSION, GrantId, Hash, Header, Lineage, Message, MissionTag, NetworkId, Place, SUITE,
    SigningKey, Time, pb,
};

static KEY: LazyLock<SigningKey> = LazyLock::new(|| SigningKey::from_seed([1; 32]));
const NETWORK: NetworkId = NetworkId([2; 16]);
const PLACE: Place = Place { first: 5, run: 77, seq: 9, parent: 66 };
const HEADER: Header = Header {
    version: ENVELOPE_VERSION,
    suite: SUITE,
    sender_epoch: 1,
    recipient_epoch: 2,
    grant: GrantId([3; 16]),
    place: PLACE,
    expires_at: Time(1_000),
    horizon: Time(2_000),
    body_bytes: 116,
    body_hash: Hash([4; 32]),
    queued_after: Time(501),
    is_closely_timed: true,
    follows: Lineage([5; 8]),
    mission: None,
    file: None,
    is_marked: false,
};
/// Each layout that has an opening.
const HEADERS: [Header; 3] = [
    HEADER,
    Header {
        mission: Some(MissionTag([6; 8])),
        file: Some(postern_wire::AttachedFile {
            id: postern_wire::BundleId([55; 16]),
            bundle: postern_wire::BundleId([56; 16]),
            run: 7,
            seq: 8,
        }),
        ..HEADER
    },
    Header { version: 2, follows: Lineage([0; 8]), ..HEADER },
];

pub(crate) mod envelope {
    use postern_seal::{Opener, PayloadKey, Sealer, SealingKey};
    use postern_wire::{Envelope, Proof};

    use super::*;

    const RECIPIENT: [u8; 32] = [6; 32];
    /// Sealed once, since each opening is new.
    static SAMPLES: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
        let recipient = SealingKey::from_bytes(RECIPIENT).public();
        let key = PayloadKey::from_bytes([5; 32]);
        let sealed =
            HEADERS.map(|header| Sealer::new(NETWORK, KEY.clone()).seal(header, &key, recipient).unwrap());
        let whole = sealed.into_iter().chain([Envelope::version_1(HEADER, &[5; _], NETWORK, &KEY)]);
        whole.flat_map(|it| [it.bytes().to_vec(), it.shrunk().bytes().to_vec()]).collect()
    });

    pub(crate) fn samples() -> Vec<Vec<u8>> {
        SAMPLES.clone()
    }

    pub(crate) fn check(data: &[u8]) -> bool {
        let Ok(envelope) = Envelope::parse(Bytes::copy_from_slice(data)) else { return false };
        let header = envelope.header();
        assert!(data.starts_with(&header.encode()), "a header has one encoding");
        assert!(header.place.predecessor().is_none_or(|(run, seq)| run != 0 && seq < header.place.seq));
        assert_eq!(Envelope::parse(envelope.shrunk().bytes().clone()), Ok(envelope.shrunk()));
        let opened = Opener::new(NETWORK, SealingKey::from_bytes(RECIPIENT)).open(&envelope, &KEY.public());
        let proven = &data[..data.len() - usize::from(envelope.is_marked())];
        let is_sample = SAMPLES.iter().any(|each| each == proven);
        // A fuzzer's corpus has another process's opening.
        let is_sampled = |opening: &[u8]| {
            SAMPLES.iter().any(|each| each[header.encoded_len().min(each.len())..].starts_with(opening))
        };
        let is_from_elsewhere =
            matches!(envelope.proof(), Proof::Tag { opening, .. } if !is_sampled(opening));
        assert!(opened.is_ok() == is_sample || is_from_elsewhere && HEADERS.contains(header));
        assert!(!matches!(opened, Ok(Some(key)) if *key.as_bytes() != [5; 32]));
        true
    }
}

pub(crate) mod packed {
    use postern_wire::pb::to_device::Kind;
    use postern_wire::{Envelope, Packer, Unpacker};

    use super::*;

    const BODY: &[u8] = &[1; 20];

    fn parcel(header: Header, body: &'static [u8]) -> pb::Parcel {
        let envelope = Envelope::new(header, &[7; _], &[8; _], |_| [9; _]);
        let envelope = if body.is_empty() { envelope.shrunk() } else { envelope };
        pb::Parcel { envelope: envelope.bytes().clone(), body: body.into(), ..Default::default() }
    }

    /// Both ends of a link that has carried one parcel.
    fn link() -> (Packer, Unpacker) {
        let (mut relay, mut device) = (Packer::default(), Unpacker::default());
        assert!(relay.pack(&parcel(HEADER, b"")));
        device.parcels(&relay.take_frame().unwrap()).unwrap();
        (relay, device)
    }

    pub(crate) fn samples() -> Vec<Vec<u8>> {
        let next = Header {
            place: Place { seq: PLACE.seq + 1, ..PLACE },
            follows: HEADER.lineage().unwrap_or_default(),
            body_bytes: BODY.len() as u32,
            body_hash: Hash::of(&[BODY]),
            ..HEADER
        };
        let parcels = [
            parcel(next, BODY),
            parcel(Header { grant: GrantId([4; 16]), mission: Some(MissionTag([6; 8])), ..next }, BODY),
            pb::Parcel { turn: 700, cancelled: true, ..parcel(HEADER, b"") },
            parcel(Header { version: 2, place: Place { run: 78, ..PLACE }, ..next }, &[2; 20]),
        ];
        let packed = |parcels: &[pb::Parcel]| {
            let mut relay = link().0;
            assert!(parcels.iter().all(|parcel| relay.pack(parcel)));
            let Some(Kind::Packed(frame)) = relay.take_frame() else { unreachable!() };
            frame.into()
        };
        parcels.chunks(1).chain([&parcels[..]]).map(packed).collect()
    }

    /// Whatever is taken is sound parcels, which come through packing unchanged.
    pub(crate) fn check(data: &[u8]) -> bool {
        let Ok(parcels) = link().1.parcels(&Kind::Packed(Bytes::copy_from_slice(data))) else { return false };
        let (mut relay, mut device) = link();
        assert!(parcels.iter().all(|parcel| relay.pack(parcel)));
        assert_eq!(relay.take_frame().map_or(Ok(Vec::new()), |frame| device.parcels(&frame)), Ok(parcels));
        true
    }
}

pub(crate) mod receipt {
    use postern_wire::{Receipt, Skip, SkipReason};

    use super::*;

    pub(crate) fn samples() -> Vec<Vec<u8>> {
        let skip = Skip { from: 2, to: 4, reason: SkipReason::Expired };
        let receipt = |(expires_at, lineage, skips)| Receipt {
            grant: GrantId([3; 16]),
            place: PLACE,
            serial: 8,
            expires_at,
            lineage,
            skips,
            ..Receipt::default()
        };
        let (time, lineage) = (Some(Time(9)), HEADER.lineage());
        let forms = [
            (None, None, vec![skip]),
            (time, None, vec![skip]),
            (time, lineage, vec![]),
            (time, lineage, vec![skip; 3]),
        ];
        let of_file = Receipt { lane: postern_wire::Lane::Files, ..receipt((time, lineage, vec![])) };
        forms.map(receipt).iter().chain([&of_file]).map(|it| it.sign(NETWORK, &KEY).to_vec()).collect()
    }

    pub(crate) fn check(data: &[u8]) -> bool {
        let verified = Receipt::verify(data, NETWORK, &KEY.public()).is_ok();
        assert_eq!(verified, samples().iter().any(|each| each == data));
        let Ok(receipt) = Receipt::parse(data) else { return false };
        assert_eq!(Receipt::parse(&receipt.sign(NETWORK, &KEY)), Ok(receipt));
        true
    }
}

pub(crate) mod invite {
    use super::*;

    pub(crate) fn samples() -> Vec<Vec<u8>> {
        let invite = pb::Invite {
            root_key: KEY.public().to_bytes(),
            secret: vec![6; 32].into(),
            addresses: vec!["relay.example:7400".into()],
            authorities: vec![pb::Contact { zone: "north".into(), ..Default::default() }],
            ..Default::default()
        };
        vec![invite.to_text().into()]
    }

    pub(crate) fn check(data: &[u8]) -> bool {
        let Ok(invite) = pb::Invite::from_text(&String::from_utf8_lossy(data)) else { return false };
        assert_eq!(invite.key().is_ok(), invite.secret.len() == 32);
        assert_eq!(pb::Invite::from_text(&invite.to_text()), Ok(invite));
        true
    }
}

pub(crate) mod lease {
    use postern_wire::{BootId, KeyRing, Nonce, Signable, merkle};

    use super::*;

    static ISSUED: LazyLock<(KeyRing, pb::Lease)> = LazyLock::new(|| {
        let mut ring = KeyRing::new(KEY.public());
        let card = pb::SignerCard { epoch: 1, key: KEY.public().to_bytes(), ..Default::default() };
        ring.add_signer(&card.sign(ring.network(), 0, &KEY)).expect("the root signed it");
        let (boot, nonce) = (BootId([7; 16]), Nonce([8; 16]));
        let tree =
            merkle::Tree::new(vec![Hash([1; 32]), Hash([2; 32]), merkle::leaf(KEY.public(), boot, nonce)]);
        let checkpoint =
            pb::Checkpoint { number: 3, nonce_root: tree.root().to_bytes(), ..Default::default() };
        let checkpoint = Some(checkpoint.sign(ring.network(), 1, &KEY));
        (
            ring,
            pb::Lease {
                countersignatures: Vec::new(),
                checkpoint,
                boot: boot.to_bytes(),
                nonce: nonce.to_bytes(),
                leaf: 2,
                path: tree.path(2),
            },
        )
    });

    pub(crate) fn samples() -> Vec<Vec<u8>> {
        vec![ISSUED.1.encode_to_vec()]
    }

    pub(crate) fn check(data: &[u8]) -> bool {
        let (ring, issued) = &*ISSUED;
        let Ok(lease) = pb::Lease::decode(data) else { return false };
        let opened = merkle::open_lease(&lease, KEY.public(), ring).is_ok();
        let claim = |lease: &pb::Lease| (lease.checkpoint.clone(), lease.boot.clone(), lease.nonce.clone());
        assert!(!opened || claim(&lease) == claim(issued), "a lease opened that was never issued");
        opened
    }
}

/// Every message that is a whole frame on some link, or the payload of a signed object.
pub(crate) mod frame {
    use super::*;

    pub(crate) fn samples() -> Vec<Vec<u8>> {
        // Each kind that a frame can have, holding one number.
        let lease = lease::samples().remove(0);
        let kinds = (1..40_u16).map(|field| vec![(field << 3) as u8 | 0x82, (field >> 4) as u8, 2, 8, 1]);
        kinds.chain([lease]).collect()
    }

    fn survives_reencoding<M: Message + Default + PartialEq>(data: &[u8]) -> bool {
        let Ok(message) = M::decode(data) else { return false };
        assert!(M::decode(&message.encode_to_vec()[..]).is_ok_and(|again| again == message));
        true
    }

    pub(crate) fn check(data: &[u8]) -> bool {
        if let Ok(batch) = pb::Acknowledgement::decode(data) {
            assert_eq!(postern_wire::first_field(data, 1), batch.receipts.first().map(|it| &it[..]));
        }
        macro_rules! any_of {
            ($($message:ident),*) => { $(survives_reencoding::<pb::$message>(data))|* };
        }
        any_of!(
            FromDevice,
            ToDevice,
            PeerRequest,
            PeerReply,
            LeaseRequest,
            LeaseReply,
            FeedRequest,
            FeedReply
        ) | any_of!(DeviceCard, Grant, Revocation, Checkpoint, Placement, Bulletin, Enrolment, Formats, Lease)
    }
}

pub(crate) mod tags {
    use postern_wire::TagKey;

    use super::*;

    static TAGGED: LazyLock<(TagKey, pb::Acknowledgement)> = LazyLock::new(|| {
        let key = TagKey::at_device(NETWORK, &KEY, SigningKey::from_seed([2; 32]).public()).unwrap();
        (key, pb::Acknowledgement::tagged(vec!["one".into(), "two".into()], [key; 3]))
    });

    pub(crate) fn samples() -> Vec<Vec<u8>> {
        vec![TAGGED.1.encode_to_vec()]
    }

    pub(crate) fn check(data: &[u8]) -> bool {
        let tagged = pb::Acknowledgement::decode(data).ok().filter(|batch| TAGGED.0.has_tagged(batch));
        tagged.inspect(|batch| assert_eq!(batch.receipts, TAGGED.1.receipts)).is_some()
    }
}

/// No list of nodes is believed but the known one, and the one that its nodes have signed for.
pub(crate) mod placement {
    use postern_wire::{Floor, KeyRing, KnownNodes, Statement, digest_of_nodes};

    use super::*;

    fn key(node: u8) -> SigningKey {
        SigningKey::from_seed([node; 32])
    }

    static LISTS: LazyLock<[Vec<pb::Contact>; 2]> = LazyLock::new(|| {
        let contact = |node| pb::Contact { key: key(node).public().to_bytes(), ..Default::default() };
        [[2, 3, 4], [2, 3, 5]].map(|nodes| nodes.map(contact).into())
    });

    pub(crate) fn samples() -> Vec<Vec<u8>> {
        let [from, to] = LISTS.each_ref().map(|list| digest_of_nodes(list));
        let sign = |node| {
            Statement::Succession { from, to }.countersign(
                &key(node),
                KEY.public().network(),
                to,
                Floor::default(),
            )
        };
        let signatures = (2..4).filter_map(sign).collect();
        let placement = pb::Placement {
            authorities: LISTS[1].clone(),
            successions: vec![pb::Succession { from: LISTS[0].clone(), to: to.to_bytes(), signatures }],
            is_countersigned: true,
            ..Default::default()
        };
        vec![placement.encode_to_vec()]
    }

    pub(crate) fn check(data: &[u8]) -> bool {
        let Ok(placement) = pb::Placement::decode(data) else { return false };
        let digests = LISTS.each_ref().map(|list| digest_of_nodes(list));
        let known = KnownNodes { signer: 1, digest: digests[0], ..Default::default() };
        KnownNodes::after(Some(&known), &KeyRing::new(KEY.public()), 1, &placement)
            .inspect(|next| assert!(next.as_ref().is_some_and(|it| digests.contains(&it.digest))))
            .is_ok()
    }
}
