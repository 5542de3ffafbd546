use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use postern_seal::{NamesKey, PayloadKey, SealError};
use postern_wire::limits::{CHUNK_BYTES, CHUNK_PLAIN_BYTES};
use postern_wire::{DeviceId, ENVELOPE_VERSION, Entropy, Hash, chunk_count};

#[test]
fn two_copies_of_a_machine_encrypt_different_payloads_under_different_keys() {
    let key = |payload: &[u8]| *PayloadKey::seal(payload, &mut Entropy::from_seed(1)).0.as_bytes();
    assert_ne!(key(b"advance"), key(b"retreat"));
    let (with_id, _) = PayloadKey::seal_with_id([0; 16], b"", &Entropy::from_seed(1).secret());
    assert_ne!(key(&[0; 16]), *with_id.as_bytes());
}

#[test]
fn bodies_of_every_length_near_a_chunk_boundary_open() {
    let mut entropy = Entropy::from_seed(3);
    let chunk = CHUNK_PLAIN_BYTES;
    for (length, chunks) in [(0, 1), (1, 1), (chunk - 1, 1), (chunk, 1), (chunk + 1, 2), (3 * chunk, 3)] {
        let payload: Vec<u8> = (0..length).map(|index| index as u8).collect();
        let (key, body) = PayloadKey::seal(&payload, &mut entropy);
        assert_eq!(chunk_count(body.len() as u32), chunks);
        assert_eq!(key.open(ENVELOPE_VERSION, &body).unwrap().1, payload);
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
        assert_eq!(key.open(ENVELOPE_VERSION, bad).err(), Some(SealError::Unopenable));
    }
}

/// GCM's tag for the only chunk of a body, as a number.
fn gcm_tag(key: [u8; 32], ciphertext: u128) -> u128 {
    let cipher = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key).unwrap());
    let mut text = ciphertext.to_be_bytes();
    let mut seal = || {
        let nonce = Nonce::assume_unique_for_key([0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1]);
        cipher.seal_in_place_separate_tag(nonce, Aad::empty(), &mut text).unwrap()
    };
    let _gives_the_plaintext = seal();
    u128::from_be_bytes(seal().as_ref().try_into().unwrap())
}

/// The difference of two keys' tags is linear in the ciphertext, so elimination finds one for which it is 0.
fn ciphertext_with_one_tag(keys: [[u8; 32]; 2]) -> u128 {
    let difference = |ciphertext| gcm_tag(keys[0], ciphertext) ^ gcm_tag(keys[1], ciphertext);
    let reduce = |row, basis: &[(u128, u128)]| {
        basis.iter().fold(row, |row: (u128, u128), pivot| row.min((row.0 ^ pivot.0, row.1 ^ pivot.1)))
    };
    let mut basis = Vec::new();
    for bit in (0..128).map(|shift| 1 << shift) {
        basis.push(reduce((difference(bit) ^ difference(0), bit), &basis));
    }
    reduce((difference(0), 0), &basis).1
}

#[test]
fn a_body_opens_under_one_key_only() {
    let keys = [[1; 32], [2; 32]];
    let ciphertext = ciphertext_with_one_tag(keys);
    let opens = |version, tag: [u8; 16]| {
        keys.map(|key| {
            PayloadKey::from_bytes(key).open(version, &[ciphertext.to_be_bytes(), tag].concat()).is_ok()
        })
    };
    let tag = gcm_tag(keys[0], ciphertext).to_be_bytes();
    assert_eq!(opens(2, tag), [true, true], "the flaw of version 2");
    assert_eq!(opens(ENVELOPE_VERSION, tag), [false, false]);
    let commitment =
        Hash::of(&[b"postern/1/commit\0", &keys[0], &1u128.to_be_bytes()[4..], &tag]).first_half();
    assert_eq!(opens(ENVELOPE_VERSION, commitment), [true, false]);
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
