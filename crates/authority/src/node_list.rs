//! Who the authority's nodes are, as a placement says. That is the one signed and numbered record of it, which
//! relays, backups and the nodes' folders all keep.

use std::collections::BTreeSet;

use postern_wire::{Hash, PublicKey, Signable, digest_of_nodes, pb};
use serde::{Deserialize, Serialize};

use crate::Contact;

/// Of a placement. A later key's is the newer whatever its epoch, so a leaked key cannot outbid its successor.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ListNumber {
    pub signer: u32,
    pub epoch: u64,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct NodeList {
    pub number: ListNumber,
    pub nodes: Vec<Contact>,
}

impl ListNumber {
    /// For a placement that was verified before it was stored.
    pub fn of(signed: &pb::Signed) -> Self {
        Self { signer: signed.signer, epoch: pb::Placement::unverified(signed).map_or(0, |it| it.epoch) }
    }
}

impl NodeList {
    pub(crate) fn of(signer: u32, placement: &pb::Placement) -> Option<Self> {
        let contact = |node: &pb::Contact| {
            let key = PublicKey::parse(&node.key).ok()?;
            Some(Contact { zone: node.zone.clone(), address: node.address.clone(), key })
        };
        let nodes: Vec<_> = placement.authorities.iter().map(contact).collect::<Option<_>>()?;
        let number = ListNumber { signer, epoch: placement.epoch };
        Contact::are_settled(&nodes).then_some(Self { number, nodes })
    }
}

impl Contact {
    /// Whether each zone has one node. For a moment of a replacement, the old node and the new one both vote.
    pub fn are_settled(nodes: &[Self]) -> bool {
        !nodes.is_empty() && BTreeSet::from_iter(nodes.iter().map(|node| &node.zone)).len() == nodes.len()
    }

    pub fn digest(nodes: &[Self]) -> Hash {
        digest_of_nodes(&Vec::from_iter(nodes.iter().map(Into::into)))
    }

    /// In any order.
    pub fn are_same(one: &[Self], other: &[Self]) -> bool {
        one.len() == other.len() && one.iter().all(|node| other.contains(node))
    }
}
