//! A tag shows one custodian that receipts are their recipient's, for a hundredth of the cost of one signature.

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::hmac;
use bytes::Bytes;

use crate::pass::mac;
use crate::signed::signing_input;
use crate::{Hash, NetworkId, PublicKey, SigningKey, pb};

const TAG_BYTES: usize = 16;
/// A moving partition has more than three custodians.
const TAGS_MAX: usize = 6;

/// Known only to one device and one relay. It has no `Debug`, so that it cannot reach a log.
#[derive(Clone, Copy)]
pub struct TagKey([u8; 32]);

impl TagKey {
    /// Both ends' functions take a key agreement, and give `None` for a weak key.
    pub fn at_device(network: NetworkId, device: &SigningKey, relay: PublicKey) -> Option<Self> {
        Self::agree(network, device, relay, [device.public(), relay])
    }

    pub fn at_relay(network: NetworkId, relay: &SigningKey, device: PublicKey) -> Option<Self> {
        Self::agree(network, relay, device, [device, relay.public()])
    }

    fn agree(network: NetworkId, own: &SigningKey, other: PublicKey, ends: [PublicKey; 2]) -> Option<Self> {
        let salt = Hash::of(&[&signing_input("receipt-tag", network, &[&ends[0].0, &ends[1].0])]);
        let own = PrivateKey::from_private_key(&X25519, &own.link_secret()).ok()?;
        let other = UnparsedPublicKey::new(&X25519, other.link_key()?);
        agree(&own, other, (), |shared| Ok(Self(mac(&salt.0, &[shared])))).ok()
    }

    fn tag(&self, receipts: &[Bytes]) -> [u8; TAG_BYTES] {
        let mut context = hmac::Context::with_key(&hmac::Key::new(hmac::HMAC_SHA256, &self.0));
        for receipt in receipts {
            context.update(&(receipt.len() as u32).to_be_bytes());
            context.update(receipt);
        }
        *context.sign().as_ref().first_chunk().expect("it is half of the hash")
    }

    pub fn has_tagged(&self, batch: &pb::Acknowledgement) -> bool {
        let own = self.tag(&batch.receipts);
        batch.tags.chunks(TAG_BYTES).take(TAGS_MAX).any(|tag| verify_slices_are_equal(tag, &own).is_ok())
    }
}

impl pb::Acknowledgement {
    pub fn tagged(receipts: Vec<Bytes>, keys: impl IntoIterator<Item = TagKey>) -> Self {
        let tags = keys.into_iter().take(TAGS_MAX).flat_map(|key| key.tag(&receipts)).collect();
        Self { receipts, tags }
    }

    pub fn untagged(receipts: Vec<Bytes>) -> Self {
        Self { receipts, tags: Bytes::new() }
    }

    /// Drops those that no custodian would look at.
    pub fn trim_tags(&mut self) {
        self.tags.truncate(TAGS_MAX * TAG_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tag_holds_for_one_device_relay_and_network_and_for_just_its_receipts() {
        let [device, north, south, west] = [1, 2, 3, 4].map(|seed| SigningKey::from_seed([seed; 32]));
        let network = NetworkId([5; 16]);
        let receipts = |texts: &[&'static str]| Vec::from_iter(texts.iter().copied().map(Bytes::from));
        let keys = [&north, &south].map(|relay| TagKey::at_device(network, &device, relay.public()).unwrap());
        let batch = pb::Acknowledgement::tagged(receipts(&["one", "two"]), keys);
        let holds = |network, relay, device: &SigningKey| {
            TagKey::at_relay(network, relay, device.public()).unwrap().has_tagged(&batch)
        };
        assert!(holds(network, &north, &device) && holds(network, &south, &device));
        assert!(!holds(network, &west, &device) && !holds(network, &north, &west));
        assert!(!holds(network, &device, &north) && !holds(NetworkId([6; 16]), &north, &device));
        for others in [&["one"][..], &["two", "one"], &["on", "etwo"], &["one", "two", ""]] {
            assert!(
                !keys[0].has_tagged(&pb::Acknowledgement { receipts: receipts(others), ..batch.clone() })
            );
        }
        assert!(!keys[0].has_tagged(&pb::Acknowledgement { tags: batch.tags.slice(..15), ..batch }));
    }
}
