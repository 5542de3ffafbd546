use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;

use crate::{Hash, NetworkId, Partition, PublicKey, SigningKey, WireError, pb};

/// What is signed. The kind and the network keep a signature from serving another purpose.
pub(crate) fn signing_input(kind: &str, network: NetworkId, parts: &[&[u8]]) -> Vec<u8> {
    let prefix = [b"postern/1/", kind.as_bytes(), &[0], &network.0];
    let all = prefix.iter().chain(parts);
    let mut input = Vec::with_capacity(all.clone().map(|part| part.len()).sum());
    all.for_each(|part| input.extend_from_slice(part));
    input
}

/// A message that travels inside a [`pb::Signed`].
pub trait Signable: Message + Default {
    const KIND: &'static str;

    fn sign(&self, network: NetworkId, signer: u32, key: &SigningKey) -> pb::Signed {
        Self::sign_payload(self.encode_to_vec().into(), network, signer, key)
    }

    /// For a message that is encoded already, and whose bytes must not change.
    fn sign_payload(payload: Bytes, network: NetworkId, signer: u32, key: &SigningKey) -> pb::Signed {
        let signature = key.sign(&signing_input(Self::KIND, network, &[&payload]));
        pb::Signed { payload, signature: Bytes::copy_from_slice(&signature), signer }
    }

    fn verify(signed: &pb::Signed, network: NetworkId, key: &PublicKey) -> Result<Self, WireError> {
        if !key.verifies(&signing_input(Self::KIND, network, &[&signed.payload]), &signed.signature) {
            return Err(WireError::BadSignature(Self::KIND));
        }
        let message = Self::unverified(signed)?;
        message
            .is_seconded(&signed.payload, network)
            .then_some(message)
            .ok_or(WireError::BadSignature(Self::KIND))
    }

    /// Whether it has the further signatures that its kind needs.
    fn is_seconded(&self, _payload: &[u8], _: NetworkId) -> bool {
        true
    }

    /// For what came from a trusted node, or was verified before it was stored.
    fn unverified(signed: &pb::Signed) -> Result<Self, WireError> {
        Ok(Self::decode(signed.payload.clone())?)
    }
}

macro_rules! signable {
    ($($message:ident = $kind:literal),*) => {
        $(impl Signable for pb::$message {
            const KIND: &'static str = $kind;
        })*
    };
}

signable!(
    SignerCard = "signer",
    DeviceCard = "device",
    Grant = "grant",
    Revocation = "revocation",
    Checkpoint = "checkpoint",
    Bulletin = "bulletin",
    Directions = "directions",
    Mark = "mark",
    Formats = "formats",
    Enrolment = "enrolment"
);

impl Signable for pb::Placement {
    const KIND: &'static str = "placement";

    fn is_seconded(&self, payload: &[u8], network: NetworkId) -> bool {
        self.is_signed_by_its_nodes(payload, network)
    }
}

/// The pinned root key, the authority's signing keys that it has certified, and which of those are retired.
///
/// It gives no signing key out, so [`Self::open`] is the only way to check the authority's signature.
///
/// An epoch has several keys if a restore lost a rotation and it was made again. They retire together.
#[derive(Debug, Clone)]
pub struct KeyRing {
    root: PublicKey,
    network: NetworkId,
    signers: BTreeMap<u32, Vec<(PublicKey, pb::Signed)>>,
    oldest_signer: u32,
}

impl KeyRing {
    pub fn new(root: PublicKey) -> Self {
        Self { root, network: root.network(), signers: BTreeMap::new(), oldest_signer: 1 }
    }

    pub fn root(&self) -> PublicKey {
        self.root
    }

    pub fn network(&self) -> NetworkId {
        self.network
    }

    /// Returns whether the signer is new.
    pub fn add_signer(&mut self, signed: &pb::Signed) -> Result<bool, WireError> {
        if self.signers.values().flatten().any(|(_, known)| known == signed) {
            return Ok(false);
        }
        let card = pb::SignerCard::verify(signed, self.network, &self.root)?;
        let key = PublicKey::parse(&card.key)?;
        self.signers.entry(card.epoch).or_default().push((key, signed.clone()));
        Ok(true)
    }

    /// The epoch up to which no signer is missing.
    pub fn complete_through(&self) -> u32 {
        (1..).take_while(|epoch| self.signers.contains_key(epoch)).last().unwrap_or(0)
    }

    pub fn signers_after(&self, epoch: u32) -> Vec<pb::Signed> {
        let later = self.signers.iter().filter(|(known, _)| **known > epoch);
        later.flat_map(|(_, keys)| keys).map(|(_, card)| card.clone()).collect()
    }

    pub fn signer_count(&self) -> usize {
        self.signers.values().map(Vec::len).sum()
    }

    /// Keys with a lower epoch are retired, or the card of a key up to `epoch` says that they are to be.
    pub fn outgoing_before(&self, epoch: u32) -> u32 {
        let cards = self.signers.range(..=epoch).flat_map(|(_, keys)| keys);
        let said = cards.filter_map(|(_, signed)| pb::SignerCard::unverified(signed).ok());
        said.map(|card| card.retires_before).fold(self.oldest_signer, u32::max)
    }

    /// Whether the card of a key after the first epoch, and up to the last, says so.
    pub(crate) fn voids_floors(&self, after: u32, through: u32) -> bool {
        let epochs = self.signers.range(..=through).rev().take_while(|(epoch, _)| **epoch > after);
        let mut cards = epochs.flat_map(|(_, keys)| keys).flat_map(|(_, it)| pb::SignerCard::unverified(it));
        cards.any(|card| card.voids_floors)
    }

    /// The lists of nodes on the latest cards that name any, between those epochs.
    pub(crate) fn nodes_named_last(&self, first: u32, last: u32) -> Vec<Hash> {
        let named = |(_, card): &(PublicKey, pb::Signed)| {
            Hash::parse(&pb::SignerCard::unverified(card).ok()?.nodes).ok()
        };
        let epochs = self.signers.range(..=last).rev().take_while(|(epoch, _)| **epoch >= first);
        let mut lists = epochs.map(|(_, keys)| Vec::from_iter(keys.iter().filter_map(named)));
        lists.find(|lists| !lists.is_empty()).unwrap_or_default()
    }

    /// The epoch up to which someone needs no card, who has one for each up to `complete_through`. For any
    /// other than the first and the retired ones, theirs may be of another key.
    pub fn needless_through(&self, complete_through: u32) -> u32 {
        complete_through.min(self.oldest_signer.max(2) - 1)
    }

    /// Keys with a lower epoch are retired.
    pub fn oldest_signer(&self) -> u32 {
        self.oldest_signer
    }

    pub fn is_retired(&self, epoch: u32) -> bool {
        epoch < self.oldest_signer
    }

    /// For a retirement that was verified before it was stored. None is ever undone.
    pub fn retire_before(&mut self, epoch: u32) {
        self.oldest_signer = self.oldest_signer.max(epoch);
    }

    /// Returns the bulletin if it supersedes the `held` one, and retires the keys that it names.
    ///
    /// A leaked key can neither retire its successors nor outbid their bulletins with a high number.
    pub fn take_bulletin(
        &mut self,
        signed: &pb::Signed,
        held: &pb::Bulletin,
    ) -> Result<Option<pb::Bulletin>, WireError> {
        let bulletin: pb::Bulletin = self.open(signed)?;
        if bulletin.oldest_signer > signed.signer {
            return Err(WireError::RetiredSigner(signed.signer));
        }
        self.retire_before(bulletin.oldest_signer);
        let rank = |bulletin: &pb::Bulletin| (bulletin.oldest_signer.max(1), bulletin.number);
        Ok((rank(&bulletin) > rank(held)).then_some(bulletin))
    }

    /// Checks that the authority signed it, with a key that is not retired.
    pub fn open<T: Signable>(&self, signed: &pb::Signed) -> Result<T, WireError> {
        let keys = self.signers.get(&signed.signer).ok_or(WireError::UnknownSigner(signed.signer))?;
        let mut attempts = keys.iter().map(|(key, _)| T::verify(signed, self.network, key));
        let bad = WireError::BadSignature(T::KIND);
        let opened = attempts.find(|attempt| attempt.as_ref().err() != Some(&bad)).ok_or(bad)??;
        if self.is_retired(signed.signer) { Err(WireError::RetiredSigner(signed.signer)) } else { Ok(opened) }
    }

    /// The partition whose custodians a device is sent to. A phone may hold a card from before a retirement, so
    /// such a card still gets directions, which are public. It proves nothing else.
    pub fn way_for(&self, signed: &pb::Signed, holder: PublicKey) -> Option<Partition> {
        let card = match self.open::<pb::DeviceCard>(signed) {
            Err(WireError::RetiredSigner(_)) => Signable::unverified(signed),
            opened => opened,
        };
        card.ok().filter(|card| card.signing_key == holder.0[..]).map(|card| card.partition)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(epoch: u32) -> SigningKey {
        SigningKey::from_seed([epoch as u8; 32])
    }

    fn signed(epoch: u32, object: &impl Signable) -> pb::Signed {
        object.sign(key(0).public().network(), epoch, &key(epoch))
    }

    fn ring() -> KeyRing {
        let mut ring = KeyRing::new(key(0).public());
        for epoch in [1, 2] {
            ring.add_signer(&signed(
                0,
                &pb::SignerCard { epoch, key: key(epoch).public().to_bytes(), ..Default::default() },
            ))
            .unwrap();
        }
        ring
    }

    fn bulletin(number: u64, oldest_signer: u32) -> pb::Bulletin {
        pb::Bulletin { number, oldest_signer, ..Default::default() }
    }

    #[test]
    fn nothing_opens_under_a_retired_key() {
        let (mut ring, grant) = (ring(), pb::Grant::default());
        assert!(ring.open::<pb::Grant>(&signed(1, &grant)).is_ok());
        ring.take_bulletin(&signed(2, &bulletin(5, 2)), &bulletin(1, 1)).unwrap();
        assert_eq!(ring.open::<pb::Grant>(&signed(1, &grant)), Err(WireError::RetiredSigner(1)));
        assert!(ring.take_bulletin(&signed(1, &bulletin(6, 1)), &bulletin(5, 2)).is_err());
        assert!(ring.open::<pb::Grant>(&signed(2, &grant)).is_ok());
    }

    #[test]
    fn two_keys_of_one_epoch_both_open_and_retire_together() {
        let (mut ring, grant) = (ring(), pb::Grant::default());
        let by_twin = grant.sign(ring.network(), 2, &key(7));
        assert_eq!(ring.open::<pb::Grant>(&by_twin), Err(WireError::BadSignature("grant")));
        ring.add_signer(&signed(
            0,
            &pb::SignerCard { epoch: 2, key: key(7).public().to_bytes(), ..Default::default() },
        ))
        .unwrap();
        assert!(
            ring.open::<pb::Grant>(&by_twin).is_ok() && ring.open::<pb::Grant>(&signed(2, &grant)).is_ok()
        );
        assert_eq!(ring.signers_after(ring.needless_through(2)).len(), 2);
        ring.retire_before(3);
        assert_eq!(ring.open::<pb::Grant>(&by_twin), Err(WireError::RetiredSigner(2)));
        assert_eq!(ring.needless_through(2), 2);
    }

    #[test]
    fn a_leaked_key_cannot_keep_its_retirement_out() {
        let mut ring = ring();
        assert!(ring.take_bulletin(&signed(1, &bulletin(2, 9)), &bulletin(1, 1)).is_err());
        let outbidding = bulletin(u64::MAX, 1);
        assert_eq!(ring.take_bulletin(&signed(2, &bulletin(5, 2)), &outbidding), Ok(Some(bulletin(5, 2))));
        assert_eq!(ring.take_bulletin(&signed(2, &bulletin(6, 1)), &bulletin(5, 2)), Ok(None));
    }
}
