use aws_lc_rs::hmac;
use hpke::aead::{AesGcm256, ExportOnlyAead};
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256 as Kem;
use hpke::{Deserializable, OpModeS, Serializable};
use postern_seal::{Opener, PayloadKey, Rejected, SealError, Sealer, SealingKey, SealingPublicKey};
use postern_wire::{
    Envelope, GrantId, Hash, Header, MissionTag, NetworkId, Packer, Place, Receipt, STRETCH_BUNDLES, SUITE,
    SigningKey, Time,
};

const NETWORK: NetworkId = NetworkId([7; 16]);
const KEY: [u8; 32] = [3; 32];
const OPENING: std::ops::Range<usize> = 111..211;

fn sender() -> SigningKey {
    SigningKey::from_seed([1; 32])
}

fn recipient() -> SealingKey {
    SealingKey::from_bytes([2; 32])
}

fn sealer() -> Sealer {
    Sealer::new(NETWORK, sender())
}

fn opener() -> Opener {
    Opener::new(NETWORK, recipient())
}

fn header(seq: u64) -> Header {
    Header {
        suite: SUITE,
        sender_epoch: 0,
        recipient_epoch: 0,
        grant: GrantId([1; 16]),
        place: Place { first: 5, run: 9, seq, parent: 8 },
        expires_at: Time(5),
        horizon: Time(5),
        body_bytes: 16,
        body_hash: Hash([2; 32]),
        queued_after: Time(1),
        ..Header::default()
    }
}

fn seal(sealer: &mut Sealer, header: Header) -> Envelope {
    sealer.seal(header, &PayloadKey::from_bytes(KEY), recipient().public()).unwrap()
}

fn open(opener: &mut Opener, envelope: &Envelope) -> Result<Option<[u8; 32]>, Rejected> {
    Ok(opener.open(envelope, &sender().public())?.map(|key| *key.as_bytes()))
}

/// The first envelope of a stretch, by the words of `docs/protocol.md`. Anyone can do all but sign.
fn as_documented(header: Header, sign: impl Fn(&[&[u8]]) -> [u8; 64]) -> Envelope {
    let (encoded, to) = (header.encode(), recipient().public().0);
    let info = [&b"postern/1/stretch\0"[..], &NETWORK.0, &encoded[..48], &sender().public().0].concat();
    let public = Deserializable::from_bytes(&to).unwrap();
    let (enc, context) =
        hpke::setup_sender::<ExportOnlyAead, HkdfSha256, Kem>(&OpModeS::Base, &public, &info).unwrap();
    let (enc, mut secret) = (enc.to_bytes(), [0; 32]);
    context.export(b"", &mut secret).unwrap();
    let mac = |parts: &[&[u8]]| hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &secret), &parts.concat());
    let wrapped = Vec::from_iter(mac(&[&[2], &encoded]).as_ref().iter().zip(KEY).map(|(pad, key)| pad ^ key));
    let tag = mac(&[&[3], &encoded, &Hash::of(&[&wrapped]).0[..16]]);
    let key_id = &Hash::of(&[&to]).0[..4];
    let signature = sign(&[&encoded[..48], key_id, &enc]);
    Envelope::parse([&encoded[..], &enc, &signature, key_id, &tag.as_ref()[..16], &wrapped].concat().into())
        .unwrap()
}

#[test]
fn only_the_senders_signature_makes_an_opening() {
    let by = |key: SigningKey| as_documented(header(5), |content| key.sign_as("opening", NETWORK, content));
    let mut opener = opener();
    assert_eq!(open(&mut opener, &by(sender())), Ok(Some(KEY)));
    assert_eq!(open(&mut opener, &by(SigningKey::from_seed([9; 32]))), Err(Rejected::Forged));
    let genuine = seal(&mut sealer(), header(5));
    let borrowed = as_documented(header(5), |_| genuine.bytes()[143..207].try_into().unwrap());
    assert_eq!(open(&mut opener, &borrowed), Err(Rejected::Forged));
}

#[test]
fn any_envelope_of_a_run_opens_alone_or_in_any_order_whole_or_shrunk() {
    let (mut sealer, mut lasting) = (sealer(), opener());
    let run = Vec::from_iter((5..5 + 2 * STRETCH_BUNDLES + 1).map(|seq| seal(&mut sealer, header(seq))));
    let stretches = run.chunk_by(|one, next| one.bytes()[OPENING] == next.bytes()[OPENING]);
    assert_eq!(Vec::from_iter(stretches.map(<[_]>::len)), [256, 256, 1]);
    for envelope in run.iter().chain(run.iter().rev()) {
        assert_eq!(open(&mut opener(), envelope), Ok(Some(KEY)));
        assert_eq!(open(&mut lasting, envelope), Ok(Some(KEY)));
        assert_eq!(open(&mut lasting, &envelope.shrunk()), Ok(None));
    }
}

#[test]
fn no_bit_of_an_envelope_can_be_changed() {
    let mut sealer = sealer();
    let [first, second] = [5, 6].map(|seq| seal(&mut sealer, header(seq)));
    let old = Envelope::version_1(header(6), &[0; _], NETWORK, &sender());
    let mission = Some(MissionTag([4; 8]));
    let longest = seal(&mut sealer, Header { mission, file: Some(Default::default()), ..header(7) });
    let version_2 = seal(&mut sealer, Header { version: 2, is_closely_timed: true, ..header(8) });
    for form in [second, longest, version_2, old].into_iter().flat_map(|whole| [whole.shrunk(), whole]) {
        assert!(open(&mut opener(), &form).is_ok());
        for bit in 0..8 * form.bytes().len() {
            let mut bytes = form.bytes().to_vec();
            bytes[bit / 8] ^= 1 << (bit % 8);
            let Ok(changed) = Envelope::parse(bytes.into()) else { continue };
            let mut warm = opener();
            open(&mut warm, &first).unwrap();
            assert_eq!(
                [open(&mut warm, &changed), open(&mut opener(), &changed)],
                [Err(Rejected::Forged); 2],
                "bit {bit}"
            );
        }
    }
}

#[test]
fn an_envelope_is_bound_to_its_sender_recipient_and_network() {
    let (envelope, mut warm) = (seal(&mut sealer(), header(5)), opener());
    assert_eq!(open(&mut warm, &envelope), Ok(Some(KEY)));
    assert!(warm.open(&envelope, &SigningKey::from_seed([9; 32]).public()).is_err());
    assert_eq!(
        open(&mut Opener::new(NETWORK, SealingKey::from_bytes([9; 32])), &envelope),
        Err(Rejected::ForAnotherKey)
    );
    assert_eq!(open(&mut Opener::new(NetworkId([9; 16]), recipient()), &envelope), Err(Rejected::Forged));
}

#[test]
fn a_position_that_is_sealed_again_or_for_another_key_gets_a_new_opening() {
    let mut sealer = sealer();
    let [first, again] = [6, 6].map(|seq| seal(&mut sealer, header(seq)));
    assert_ne!(first.bytes()[OPENING], again.bytes()[OPENING]);
    assert_eq!(open(&mut opener(), &again), Ok(Some(KEY)));
    let other = SealingKey::from_bytes([9; 32]);
    let envelope = sealer.seal(header(7), &PayloadKey::from_bytes(KEY), other.public()).unwrap();
    assert_eq!(open(&mut Opener::new(NETWORK, other), &envelope), Ok(Some(KEY)));
}

#[test]
fn nothing_is_sealed_for_a_key_of_small_order() {
    let sealed = sealer().seal(header(5), &PayloadKey::from_bytes(KEY), SealingPublicKey([0; 32]));
    assert_eq!(sealed.err(), Some(SealError::BadKey));
}

#[test]
fn we_unwrap_a_version_1_key_from_another_hpke_implementation() {
    let header = Header { version: 1, ..header(5) };
    let (enc, ciphertext) = hpke::single_shot_seal::<AesGcm256, HkdfSha256, Kem>(
        &OpModeS::Base,
        &Deserializable::from_bytes(&recipient().public().0).unwrap(),
        &[&b"postern/1/key\0"[..], &NETWORK.0, &header.encode()].concat(),
        &KEY,
        &[],
    )
    .unwrap();
    let wrapped = [&enc.to_bytes()[..], &ciphertext].concat().try_into().unwrap();
    let open = |header| open(&mut opener(), &Envelope::version_1(header, &wrapped, NETWORK, &sender()));
    assert_eq!([open(header), open(Header { horizon: Time(6), ..header })], [Ok(Some(KEY)), Ok(None)]);
}

/// The Python client made them, with another implementation of HPKE.
#[test]
fn the_published_vectors_open_shrink_and_pack() {
    let vectors: serde_json::Value =
        serde_json::from_str(include_str!("../../../docs/vectors.json")).unwrap();
    let bytes = |value: &serde_json::Value| hex::decode(value.as_str().unwrap()).unwrap();
    let network = NetworkId::parse(&bytes(&vectors["network"])).unwrap();
    let sender = SigningKey::from_seed(bytes(&vectors["sender_seed"]).try_into().unwrap()).public();
    let key = SealingKey::from_bytes(bytes(&vectors["recipient_private_key"]).try_into().unwrap());
    let (mut opener, mut relay) = (Opener::new(network, key), Packer::default());
    assert_eq!(vectors["bundles"].as_array().unwrap().len(), 6);
    for bundle in vectors["bundles"].as_array().unwrap() {
        let envelope = Envelope::parse(bytes(&bundle["envelope"]).into()).unwrap();
        let key = opener.open(&envelope, &sender).unwrap().unwrap();
        assert_eq!(
            key.open(envelope.header().version, &bytes(&bundle["body"])).unwrap().1,
            bytes(&bundle["payload"])
        );
        assert_eq!(envelope.shrunk().bytes(), &bytes(&bundle["shrunk"]));
        let (whole, body) = (envelope.bytes().clone(), bytes(&bundle["body"]).into());
        assert!(relay.pack(&postern_wire::pb::Parcel { envelope: whole, body, ..Default::default() }));
        assert_eq!(
            relay.take_frame(),
            Some(postern_wire::pb::to_device::Kind::Packed(bytes(&bundle["packed"]).into()))
        );
        assert_eq!(envelope.header().lineage().unwrap().0[..], bytes(&bundle["lineage"]));
    }
    let signer = SigningKey::from_seed(bytes(&vectors["recipient_seed"]).try_into().unwrap());
    let receipt = Receipt::verify(&bytes(&vectors["receipt"]), network, &signer.public()).unwrap();
    assert_eq!(receipt.sign(network, &signer), bytes(&vectors["receipt"]));
    assert_eq!(receipt.lineage.unwrap().0[..], bytes(&vectors["bundles"][5]["lineage"]));
}
