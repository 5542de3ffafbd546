//! What is encoded decodes to the same, and proves only what it should. `tools/decoders` tries bad input.

use postern_wire::limits::RECEIPT_SKIPS_MAX;
use postern_wire::{
    BootId, Entropy, Envelope, GrantId, Hash, Header, KeyRing, Lane, Lineage, MissionTag, NetworkId, Nonce,
    Place, PublicKey, Receipt, SUITE, Signable, SigningKey, Skip, SkipReason, Time, TimeBounds, merkle, pb,
};

/// A number of up to six bytes, with every length as likely.
fn uint48(dice: &mut Entropy) -> u64 {
    (dice.number() >> (16 + dice.below(48))).max(1)
}

fn ordered_pair(dice: &mut Entropy) -> (u64, u64) {
    let (one, other) = (uint48(dice), uint48(dice));
    (one.min(other), one.max(other))
}

fn place(dice: &mut Entropy) -> Place {
    let (first, seq) = ordered_pair(dice);
    Place { first, seq, run: dice.number(), parent: if first == 1 { 0 } else { dice.number() } }
}

#[test]
fn an_envelope_of_any_version_reads_back_whole_and_shrunk() {
    for dice in &mut (0..300).map(Entropy::from_seed).collect::<Vec<_>>() {
        let (key, network) = (SigningKey::generate(dice), NetworkId(dice.bytes()));
        let (expires_at, horizon) = (dice.below(1 << 48), dice.below(1 << 48));
        let [sender_epoch, recipient_epoch] = dice.bytes();
        let version = 1 + dice.below(3) as u8;
        let mut header = Header {
            version,
            suite: SUITE,
            sender_epoch,
            recipient_epoch,
            grant: GrantId(dice.bytes()),
            place: place(dice),
            expires_at: Time(expires_at),
            horizon: Time(horizon),
            body_bytes: 1 + dice.below(u32::MAX.into()) as u32,
            body_hash: Hash(dice.bytes()),
            ..Header::default()
        };
        if version >= 2 {
            let early = uint48(dice);
            header = header
                .queued_within(TimeBounds { early: Time(early), late: Time(early + dice.below(4_000)) });
        }
        if version >= 3 {
            header.follows = Lineage(dice.bytes());
            header.mission = (dice.below(2) == 0).then(|| MissionTag(dice.bytes()));
            header.file = (dice.below(2) == 0).then(|| {
                let [id, bundle] = [dice.bytes(), dice.bytes()].map(postern_wire::BundleId);
                postern_wire::AttachedFile { id, bundle, run: dice.number(), seq: uint48(dice) }
            });
        }
        let (old, new) = (dice.bytes(), dice.bytes());
        let (whole, wrapped) = match header.version {
            1 => (Envelope::version_1(header, &old, network, &key), &old[..]),
            _ => (Envelope::new(header, &dice.bytes(), &new, |_| dice.bytes()), &new[..]),
        };
        assert!(Envelope::parse([&whole.bytes()[..], &[2]].concat().into()).is_err());
        for (form, wrapped) in [(whole.shrunk(), None), (whole.clone(), Some(wrapped))] {
            let marked = Envelope::parse([&form.bytes()[..], &[1]].concat().into());
            let is_sound = |it: Envelope| it.shrunk().is_marked() && it.covered() == whole.covered();
            assert_eq!(marked.is_ok_and(is_sound), header.version == 1);
            assert!(!form.is_marked());
            let parsed = Envelope::parse(form.bytes().clone()).unwrap();
            assert_eq!((parsed.header(), parsed.wrapped_key()), (&header, wrapped));
            assert_eq!((parsed.covered(), parsed), (whole.covered(), form));
        }
    }
}

#[test]
fn a_receipt_holds_skips_up_to_the_limit() {
    let dice = &mut Entropy::from_seed(1);
    let (key, network) = (SigningKey::generate(dice), NetworkId(dice.bytes()));
    for count in 0..=RECEIPT_SKIPS_MAX + 1 {
        let reasons =
            [SkipReason::Unknown, SkipReason::Expired, SkipReason::Unopenable, SkipReason::NotMember]
                .into_iter()
                .cycle();
        let skips = reasons.take(count).map(|reason| {
            let (from, to) = ordered_pair(dice);
            Skip { from, to, reason }
        });
        let skips = skips.collect();
        let expires_at = (count % 3 > 0).then(|| Time(uint48(dice)));
        let lineage = (count % 3 > 1).then(|| Lineage(dice.bytes()));
        let receipt = Receipt {
            grant: GrantId(dice.bytes()),
            place: place(dice),
            serial: uint48(dice),
            expires_at,
            lineage,
            lane: if count % 6 == 5 { Lane::Files } else { Lane::Main },
            skips,
            folded: postern_wire::SeqSum::of(1..=u64::from(count % 5 == 1)),
        };
        let bytes = receipt.sign(network, &key);
        let read = Receipt::verify(&bytes, network, &key.public()).ok();
        assert_eq!(read, (count <= RECEIPT_SKIPS_MAX).then_some(receipt));
        assert!(Receipt::verify(&bytes, NetworkId(dice.bytes()), &key.public()).is_err());
    }
}

#[test]
fn an_invite_survives_line_wrapping() {
    let invite =
        pb::Invite { secret: vec![9; 32].into(), addresses: vec!["a:1".into()], ..Default::default() };
    let text = invite.to_text();
    for cut in 0..text.len() {
        assert_eq!(
            pb::Invite::from_text(&format!("{}\r\n  {}", &text[..cut], &text[cut..])).unwrap(),
            invite
        );
    }
}

#[test]
fn a_lease_opens_for_its_own_relay_in_a_tree_of_any_size() {
    let dice = &mut Entropy::from_seed(1);
    let (root, signer) = (SigningKey::generate(dice), SigningKey::generate(dice));
    let mut ring = KeyRing::new(root.public());
    let card = pb::SignerCard { epoch: 1, key: signer.public().to_bytes(), ..Default::default() };
    assert!(ring.add_signer(&card.sign(ring.network(), 0, &signer)).is_err(), "only the root certifies");
    assert_eq!(ring.add_signer(&card.sign(ring.network(), 0, &root)), Ok(true));
    for size in 1..=33 {
        let waiting: Vec<_> =
            (0..size).map(|_| (PublicKey(dice.bytes()), BootId(dice.bytes()), Nonce(dice.bytes()))).collect();
        let tree = merkle::Tree::new(
            waiting.iter().map(|&(key, boot, nonce)| merkle::leaf(key, boot, nonce)).collect(),
        );
        let checkpoint = pb::Checkpoint { nonce_root: tree.root().to_bytes(), ..Default::default() };
        for (leaf, &(key, boot, nonce)) in waiting.iter().enumerate() {
            let lease = pb::Lease {
                countersignatures: Vec::new(),
                checkpoint: Some(checkpoint.sign(ring.network(), 1, &signer)),
                boot: boot.to_bytes(),
                nonce: nonce.to_bytes(),
                leaf: leaf as u32,
                path: tree.path(leaf),
            };
            assert_eq!(merkle::open_lease(&lease, key, &ring).unwrap(), checkpoint);
            assert!(merkle::open_lease(&lease, PublicKey(dice.bytes()), &ring).is_err());
        }
    }
}

#[test]
fn a_signature_serves_one_kind_of_object() {
    let (key, network) = (SigningKey::from_seed([1; 32]), NetworkId([2; 16]));
    let signed = pb::Bulletin::default().sign(network, 1, &key);
    assert!(pb::Bulletin::verify(&signed, network, &key.public()).is_ok());
    assert!(pb::Checkpoint::verify(&signed, network, &key.public()).is_err());
}
