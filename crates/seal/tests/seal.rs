use hpke::aead::AesGcm256;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256 as Kem;
use hpke::{Deserializable, Kem as _, OpModeR, OpModeS, Serializable};
use postern_seal::{NamesKey, PayloadKey, SealError, SealingKey, SealingPublicKey};
use postern_wire::limits::{CHUNK_BYTES, CHUNK_PLAIN_BYTES};
use postern_wire::{DeviceId, Entropy, GrantId, Hash, Header, NetworkId, Place, SUITE, Time, chunk_count};

const NETWORK: NetworkId = NetworkId([7; 16]);

fn header(seq: u64) -> Header {
    Header {
        suite: SUITE,
        sender_epoch: 0,
        recipient_epoch: 0,
        grant: GrantId([1; 16]),
        place: Place { first: 1, run: 9, seq, parent: 0 },
        expires_at: Time(5),
        horizon: Time(5),
        body_bytes: 16,
        body_hash: Hash([2; 32]),
        queued_after: Some(Time(1)),
    }
}

fn documented_info() -> Vec<u8> {
    [&b"postern/1/key\0"[..], &NETWORK.0, &header(1).encode()].concat()
}

#[test]
fn another_hpke_implementation_unwraps_our_key() {
    let (private, public) = Kem::gen_keypair();
    let public = SealingPublicKey::parse(&public.to_bytes()).unwrap();
    let wrapped = public.wrap_key(&PayloadKey::from_bytes([3; 32]), NETWORK, &header(1)).unwrap();
    let opened = hpke::single_shot_open::<AesGcm256, HkdfSha256, Kem>(
        &OpModeR::Base,
        &private,
        &Deserializable::from_bytes(&wrapped[..32]).unwrap(),
        &documented_info(),
        &wrapped[32..],
        &[],
    );
    assert_eq!(opened.unwrap(), [3; 32]);
}

#[test]
fn we_unwrap_a_key_from_another_hpke_implementation() {
    let key = SealingKey::generate(&mut Entropy::from_seed(1));
    let (encapsulated, ciphertext) = hpke::single_shot_seal::<AesGcm256, HkdfSha256, Kem>(
        &OpModeS::Base,
        &Deserializable::from_bytes(&key.public().0).unwrap(),
        &documented_info(),
        &[4; 32],
        &[],
    )
    .unwrap();
    let wrapped = [&encapsulated.to_bytes()[..], &ciphertext].concat().try_into().unwrap();
    assert_eq!(key.unwrap_key(&wrapped, NETWORK, &header(1)).unwrap().as_bytes(), &[4; 32]);
}

#[test]
fn a_wrapped_key_is_bound_to_recipient_network_and_header() {
    let mut entropy = Entropy::from_seed(2);
    let (key, other) = (SealingKey::generate(&mut entropy), SealingKey::generate(&mut entropy));
    let wrapped = key.public().wrap_key(&PayloadKey::from_bytes([3; 32]), NETWORK, &header(1)).unwrap();
    assert!(key.unwrap_key(&wrapped, NETWORK, &header(1)).is_ok());
    assert!(other.unwrap_key(&wrapped, NETWORK, &header(1)).is_err());
    assert!(key.unwrap_key(&wrapped, NetworkId([8; 16]), &header(1)).is_err());
    assert!(key.unwrap_key(&wrapped, NETWORK, &header(2)).is_err());
}

#[test]
fn nothing_is_wrapped_for_a_key_of_small_order() {
    let wrapped = SealingPublicKey([0; 32]).wrap_key(&PayloadKey::from_bytes([3; 32]), NETWORK, &header(1));
    assert_eq!(wrapped.err(), Some(SealError::BadKey));
}

#[test]
fn bodies_of_every_length_near_a_chunk_boundary_open() {
    let mut entropy = Entropy::from_seed(3);
    let chunk = CHUNK_PLAIN_BYTES;
    for (length, chunks) in [(0, 1), (1, 1), (chunk - 1, 1), (chunk, 1), (chunk + 1, 2), (3 * chunk, 3)] {
        let payload: Vec<u8> = (0..length).map(|index| index as u8).collect();
        let (key, body) = PayloadKey::seal(&payload, &mut entropy);
        assert_eq!(chunk_count(body.len() as u32), chunks);
        assert_eq!(key.open(&body).unwrap(), payload);
    }
}

#[test]
fn a_changed_cut_or_reordered_body_does_not_open() {
    let (key, body) = PayloadKey::seal(&[5; 3 * CHUNK_PLAIN_BYTES], &mut Entropy::from_seed(4));
    let chunks: Vec<_> = body.chunks(CHUNK_BYTES).collect();
    let mut flipped = body.to_vec();
    flipped[CHUNK_BYTES + 1] ^= 1;
    let swapped = [chunks[1], chunks[0], chunks[2]].concat();
    for bad in [&flipped[..], &swapped, &body[..2 * CHUNK_BYTES], &body[..5], &[]] {
        assert_eq!(key.open(bad).err(), Some(SealError::Unopenable));
    }
}

#[test]
fn names_seal_alike_each_time_and_only_for_their_device() {
    let key = NamesKey::generate(&mut Entropy::from_seed(5));
    let (one, two) = (DeviceId([1; 16]), DeviceId([2; 16]));
    // The last byte of "À" is the padding's end mark.
    for name in ["", "alice", "À", &"x".repeat(32)] {
        assert_eq!(key.seal(one, name), key.seal(one, name));
        assert_eq!(key.open(one, &key.seal(one, name)).unwrap(), name);
        assert!(key.open(two, &key.seal(one, name)).is_err());
    }
    assert_eq!(key.seal(one, "a").len(), key.seal(one, "a-much-longer-device-name").len());
    assert!(key.open(one, b"short").is_err());
}
