use std::marker::PhantomData;

use postern_wire::{
    Entropy, Hash, KeyRing, Message, NetworkId, PublicKey, Signable, SigningKey, WireError, pb,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A document that can be signed as JSON text.
pub trait Attestable: Serialize + DeserializeOwned {
    const KIND: &'static str;
}

impl Attestable for crate::RevocationReport {
    const KIND: &'static str = "report";
}

impl Attestable for crate::WitnessWriteOff {
    const KIND: &'static str = "write-off";
}

/// A signed document that anyone with the root's public key can check.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Attested<T> {
    /// JSON. The signature is Ed25519 over: "postern/1/" kind 0x00 network-id text.
    pub text: String,
    #[serde(with = "hex")]
    pub signature: Vec<u8>,
    /// The signing key's card, as an encoded `Signed`. Empty if the root key itself signed.
    #[serde(with = "hex")]
    pub signer_card: Vec<u8>,
    #[serde(skip)]
    document: PhantomData<T>,
}

impl<T: Attestable> Attested<T> {
    pub fn by_root(document: &T, root: &SigningKey) -> Self {
        Self::sign(document, root.public().network(), root, Vec::new())
    }

    pub fn by_signer(document: &T, network: NetworkId, key: &SigningKey, card: &pb::Signed) -> Self {
        Self::sign(document, network, key, card.encode_to_vec())
    }

    /// Checks that the root key, or a key that it certified, signed it. Only the authority knows whether
    /// that key is retired.
    pub fn verify(&self, root: PublicKey) -> Result<T, WireError> {
        if self.signer_card.is_empty() {
            return self.verify_root(root);
        }
        let card =
            pb::SignerCard::verify(&pb::Signed::decode(&self.signer_card[..])?, root.network(), &root)?;
        self.verify_under(root.network(), PublicKey::parse(&card.key)?)
    }

    /// The epoch of the key that it claims to be signed with, unless that is the root key.
    pub fn signer(&self) -> Option<u32> {
        let card = pb::SignerCard::unverified(&pb::Signed::decode(&self.signer_card[..]).ok()?).ok()?;
        Some(card.epoch).filter(|_| !self.signer_card.is_empty())
    }

    /// Checks that the root key itself signed it.
    pub fn verify_root(&self, root: PublicKey) -> Result<T, WireError> {
        self.verify_under(root.network(), root)
    }

    fn sign(document: &T, network: NetworkId, key: &SigningKey, signer_card: Vec<u8>) -> Self {
        let text = serde_json::to_string(document).expect("documents have only text keys");
        let signature = key.sign(&Self::signing_input(network, &text)).to_vec();
        Self { text, signature, signer_card, document: PhantomData }
    }

    fn verify_under(&self, network: NetworkId, key: PublicKey) -> Result<T, WireError> {
        if !key.verifies(&Self::signing_input(network, &self.text), &self.signature) {
            return Err(WireError::BadSignature(T::KIND));
        }
        serde_json::from_str(&self.text).map_err(|_| WireError::Malformed(T::KIND))
    }

    fn signing_input(network: NetworkId, text: &str) -> Vec<u8> {
        [b"postern/1/", T::KIND.as_bytes(), &[0], &network.0, text.as_bytes()].concat()
    }
}

/// A signing key for the authority, with the root key's word for it.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewSigner {
    #[serde(with = "hex")]
    seed: [u8; 32],
    #[serde(with = "hex")]
    card: Vec<u8>,
}

impl NewSigner {
    /// Epochs count from 1, without gaps. Relays believe the list whose digest is `nodes`, so that must not rest on a node's word.
    pub fn certify(
        root: &SigningKey,
        epoch: u32,
        key: &SigningKey,
        retires_older: bool,
        nodes: Option<Hash>,
    ) -> Self {
        let nodes = nodes.map(Hash::to_bytes).unwrap_or_default();
        let retires_before = if retires_older { epoch } else { 0 };
        let card = pb::SignerCard {
            epoch,
            key: key.public().to_bytes(),
            retires_before,
            nodes,
            voids_floors: false,
        };
        Self::with_card(root, key, &card)
    }

    /// With the root key's word that the network goes on without the committed revocations that it has lost.
    pub fn voiding_floors(root: &SigningKey, epoch: u32, key: &SigningKey, nodes: Option<Hash>) -> Self {
        let nodes = nodes.map(Hash::to_bytes).unwrap_or_default();
        let card = pb::SignerCard {
            epoch,
            key: key.public().to_bytes(),
            retires_before: 0,
            nodes,
            voids_floors: true,
        };
        Self::with_card(root, key, &card)
    }

    fn with_card(root: &SigningKey, key: &SigningKey, card: &pb::SignerCard) -> Self {
        Self { seed: *key.seed(), card: card.sign(root.public().network(), 0, root).encode_to_vec() }
    }

    pub fn names_nodes(&self) -> bool {
        let signed = pb::Signed::decode(&self.card[..]).unwrap_or_default();
        pb::SignerCard::unverified(&signed).is_ok_and(|card| !card.nodes.is_empty())
    }

    /// Checks it, adds it to the ring, and returns its epoch and its key.
    pub fn open(&self, ring: &mut KeyRing) -> Result<(u32, SigningKey), WireError> {
        let signed = pb::Signed::decode(&self.card[..])?;
        let card = pb::SignerCard::verify(&signed, ring.network(), &ring.root())?;
        let key = SigningKey::from_seed(self.seed);
        if card.epoch == 0 || card.retires_before > card.epoch || card.key[..] != key.public().0 {
            return Err(WireError::Malformed("signing key"));
        }
        ring.add_signer(&signed)?;
        Ok((card.epoch, key))
    }
}

/// A signing key's card, as an encoded `Signed`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignerCard(#[serde(with = "hex")] Vec<u8>);

impl SignerCard {
    pub fn of(signed: &pb::Signed) -> Self {
        Self(signed.encode_to_vec())
    }

    pub fn verify(&self, root: PublicKey) -> Result<pb::SignerCard, WireError> {
        pb::SignerCard::verify(&pb::Signed::decode(&self.0[..])?, root.network(), &root)
    }
}

/// The card of a key whose secret is thrown away. It stands for an epoch in which a lost log may have had a key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SkippedSigner(#[serde(with = "hex")] Vec<u8>);

impl SkippedSigner {
    pub fn certify(root: &SigningKey, epoch: u32, entropy: &mut Entropy) -> Self {
        Self(NewSigner::certify(root, epoch, &SigningKey::generate(entropy), false, None).card)
    }

    /// Checks it, adds it to the ring, and returns the card if the ring lacked its epoch.
    pub fn open(&self, ring: &mut KeyRing) -> Result<Option<pb::Signed>, WireError> {
        let signed = pb::Signed::decode(&self.0[..])?;
        let is_next = pb::SignerCard::unverified(&signed)?.epoch == ring.complete_through() + 1;
        Ok((is_next && ring.add_signer(&signed)?).then_some(signed))
    }
}

/// For each epoch from 1, the key that invites are made with once the epochs before it are retired. The root key
/// derives them, so that it can give a restored authority the one that it has lost.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InviteKeys(Vec<Hash>);

impl InviteKeys {
    pub fn derive(root: &SigningKey, through: u32) -> Self {
        let key = |epoch: u32| Hash::of(&[b"postern/1/invite-key", root.seed(), &epoch.to_be_bytes()]);
        Self((1..=through).map(key).collect())
    }

    pub fn of(&self, epoch: u32) -> Option<[u8; 32]> {
        Some(self.0.get(epoch.checked_sub(1)? as usize)?.0)
    }
}

impl std::fmt::Debug for InviteKeys {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("InviteKeys").finish_non_exhaustive()
    }
}

impl std::fmt::Debug for NewSigner {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("NewSigner").finish_non_exhaustive()
    }
}
