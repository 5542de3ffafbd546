//! What takes the own keys of most authority nodes: a lease, a placement, and a new list of nodes.
//!
//! Every node and every backup has the signing key, so that alone must not make a relay fresh. A node's own key is
//! nowhere else, and the others stop signing for a node once it is replaced.
//!
//! A node signs for whoever leads, and that may be a seized node. So each signature also covers the signer's own [`Floor`].

use std::collections::BTreeSet;

use bytes::Bytes;
use prost::Message;
use serde::{Deserialize, Serialize};

use crate::{Hash, KeyRing, NetworkId, PublicKey, SigningKey, pb};

const KIND: &str = "countersignature";

/// Stands for a list of nodes, with their zones and addresses, in any order.
pub fn digest_of_nodes(nodes: &[pb::Contact]) -> Hash {
    let encoded = BTreeSet::from_iter(nodes.iter().map(Message::encode_length_delimited_to_vec));
    Hash::of(&[b"postern/1/nodes", &Vec::from_iter(encoded).concat()])
}

/// The revocations that one node knows to be committed. Its signature counts only for a list that begins with them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Floor {
    /// The signing key that was in use.
    pub signer: u32,
    pub revocation: u64,
    /// The list's running hash after that one.
    pub hash: Hash,
}

impl Floor {
    /// By a list under that signing key. `starts_with` takes a length and a running hash.
    ///
    /// A restore can lose a committed revocation along with every relay that had it. Only the root key may say that the
    /// network goes on regardless, and it does so on a new signing key's card. No other card does, since
    /// the leader gets each new key first.
    pub fn is_met(self, keys: &KeyRing, signer: u32, starts_with: impl FnOnce(u64, Hash) -> bool) -> bool {
        self.revocation == 0
            || starts_with(self.revocation, self.hash)
            || keys.voids_floors(self.signer, signer)
    }
}

impl pb::Countersignature {
    pub fn floor(&self) -> Floor {
        let hash = Hash::parse(&self.revocation_hash).unwrap_or_default();
        Floor { signer: self.signer, revocation: self.revocation, hash }
    }
}

/// What a leader asks the nodes to sign.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Statement {
    /// The nonces under this root have reached the node that the signer follows.
    Nonces(Hash),
    /// One list of nodes has followed another.
    Succession { from: Hash, to: Hash },
    /// The node that the signer follows has made the placement with these bytes, which names these nodes.
    Placement { body: Hash, nodes: Hash },
}

impl Statement {
    /// `body` is the encoded placement, without its countersignatures.
    pub fn of_placement(body: &[u8], nodes: &[pb::Contact]) -> Self {
        Self::Placement { body: Hash::of(&[body]), nodes: digest_of_nodes(nodes) }
    }

    /// Only for the node that this one follows. `own_list` is the digest of the nodes as the signer knows them.
    pub fn countersign(
        self,
        key: &SigningKey,
        network: NetworkId,
        own_list: Hash,
        floor: Floor,
    ) -> Option<pb::Countersignature> {
        if matches!(self, Self::Succession { to: nodes, .. } | Self::Placement { nodes, .. } if nodes != own_list)
        {
            return None;
        }
        Some(pb::Countersignature {
            key: key.public().to_bytes(),
            signature: Bytes::copy_from_slice(&key.sign_as(KIND, network, &[&self.content(floor)])),
            signer: floor.signer,
            revocation: floor.revocation,
            revocation_hash: floor.hash.to_bytes(),
        })
    }

    pub fn is_signed(self, by: &pb::Countersignature, network: NetworkId) -> bool {
        PublicKey::parse(&by.key)
            .is_ok_and(|key| key.verifies_as(KIND, network, &[&self.content(by.floor())], &by.signature))
    }

    pub fn is_signed_by_most(
        self,
        nodes: &[pb::Contact],
        signatures: &[pb::Countersignature],
        network: NetworkId,
    ) -> bool {
        are_most(nodes, |key| {
            signatures.iter().find(|by| by.key == key).is_some_and(|by| self.is_signed(by, network))
        })
    }

    fn content(self, floor: Floor) -> Vec<u8> {
        let statement = match self {
            Self::Nonces(root) => [&[0][..], &root.0].concat(),
            Self::Succession { from, to } => [&[1][..], &from.0, &to.0].concat(),
            Self::Placement { body, nodes } => [&[2][..], &body.0, &nodes.0].concat(),
        };
        [&statement[..], &floor.signer.to_be_bytes(), &floor.revocation.to_be_bytes(), &floor.hash.0].concat()
    }
}

impl pb::Placement {
    /// Whether most of the nodes that it names have signed the `payload` that it was decoded from. [`KnownNodes`] says
    /// whether those are the true nodes, and whether one of release 0.4.0 will do, which none has signed.
    pub(crate) fn is_signed_by_its_nodes(&self, payload: &[u8], network: NetworkId) -> bool {
        // The bytes are taken as they came, since decoding drops a later release's fields.
        let end = Self { countersignatures: self.countersignatures.clone(), ..Self::default() };
        !self.is_countersigned
            || payload.strip_suffix(&end.encode_to_vec()[..]).is_some_and(|body| {
                let statement = Statement::of_placement(body, &self.authorities);
                statement.is_signed_by_most(&self.authorities, &self.countersignatures, network)
            })
    }
}

/// Whether the keys that count are a majority of the nodes. It asks about no more keys than it must.
pub fn are_most(nodes: &[pb::Contact], counts: impl Fn(&Bytes) -> bool) -> bool {
    let keys = BTreeSet::from_iter(nodes.iter().map(|node| &node.key));
    keys.into_iter().filter(|key| counts(key)).nth(nodes.len() / 2).is_some()
}

impl pb::Succession {
    pub fn is_signed(&self, network: NetworkId) -> bool {
        Hash::parse(&self.to).is_ok_and(|to| {
            let statement = Statement::Succession { from: digest_of_nodes(&self.from), to };
            statement.is_signed_by_most(&self.from, &self.signatures, network)
        })
    }
}

/// The list of nodes that someone believes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownNodes {
    /// The cards up to this epoch have had their say.
    pub signer: u32,
    pub digest: Hash,
    /// Of those that signed the way to this list. A seized leader can have nodes of its own voted in, and these bind them.
    pub floors: BTreeSet<Floor>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "neither most of the authority nodes that are known here nor the root key have signed the placement's list of \
     nodes; if those are yours, run `postern authority rotate-key --root-key FILE --vouch-for FOLDER FOLDER FOLDER`"
)]
pub struct UnprovenNodes;

impl KnownNodes {
    /// For a placement that was believed before it was stored. Release 0.4.0's say nothing.
    pub fn of(signer: u32, placement: &pb::Placement) -> Option<Self> {
        placement.is_countersigned.then(|| Self {
            signer,
            digest: digest_of_nodes(&placement.authorities),
            floors: BTreeSet::new(),
        })
    }

    /// What is known after a placement under that signing key. Its list must follow from the known one, or from
    /// the one that the root key has put on a later card.
    ///
    /// A network that began before release 0.5.0 has no such beginning. Whoever knows no list takes the first on the
    /// signing key's word, as that release took everything, and never goes back.
    pub fn after(
        known: Option<&Self>,
        keys: &KeyRing,
        signer: u32,
        placement: &pb::Placement,
    ) -> Result<Option<Self>, UnprovenNodes> {
        let mut reached = match known {
            Some(known) => keys.nodes_named_last(known.signer.saturating_add(1), signer),
            None => keys.nodes_named_last(1, u32::MAX),
        };
        let mut floors = BTreeSet::new();
        if reached.is_empty() {
            let Some(known) = known else { return Ok(Self::of(signer, placement)) };
            reached.push(known.digest);
            floors.clone_from(&known.floors);
        }
        let new = Self::of(signer.max(known.map_or(0, |it| it.signer)), placement).ok_or(UnprovenNodes)?;
        let ends =
            |step: &pb::Succession| (digest_of_nodes(&step.from), Hash::parse(&step.to).unwrap_or_default());
        let steps = Vec::from_iter(placement.successions.iter().map(|step| (ends(step), step)));
        while !reached.contains(&new.digest) {
            let next = steps.iter().find(|((from, to), _)| reached.contains(from) && !reached.contains(to));
            // Stopping at the first bad one bounds the signature checks that a forger can cause.
            let ((_, to), step) =
                next.filter(|(_, step)| step.is_signed(keys.network())).ok_or(UnprovenNodes)?;
            reached.push(*to);
            floors.extend(step.signatures.iter().map(pb::Countersignature::floor));
        }
        Ok(Some(Self { floors, ..new }))
    }

    /// For a restored log, which may be of another history than a relay's placement. So a chain from the root key's
    /// last word before that placement will also do.
    pub fn may_follow(known: Option<&Self>, keys: &KeyRing, signer: u32, placement: &pb::Placement) -> bool {
        let is_before_chain = known.is_none() && keys.nodes_named_last(1, signer).is_empty();
        let follows = |known: &Self| Self::after(Some(known), keys, signer, placement).is_ok();
        is_before_chain || known.is_some_and(follows) || follows(&Self::default())
    }
}
