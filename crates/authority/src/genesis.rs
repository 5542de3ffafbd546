use postern_admin::NewSigner;
use postern_wire::{Entropy, PublicKey, SigningKey, pb};
use serde::{Deserialize, Serialize};

/// It is fixed for life, and gives each of 1,000 relays twelve.
pub const PARTITIONS_DEFAULT: u32 = 4_096;
pub const PARTITIONS_MAX: u32 = 65_536;

/// What a network starts from. Every authority node has the same, for good. It holds secret keys.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    pub root: PublicKey,
    #[serde(with = "hex")]
    pub names_key: [u8; 32],
    /// Invites' secrets are derived from it.
    #[serde(with = "hex")]
    pub invite_key: [u8; 32],
    /// The first operator, an admin.
    pub operator_name: String,
    pub operator_key: PublicKey,
    pub partitions: u32,
    pub signer: NewSigner,
    pub authorities: Vec<Contact>,
}

/// What a node knows of the network's past, apart from its log. It matters only while the log has no placement.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Past {
    /// A stored copy of a folder looks just like a new one, so the log may be a lost one.
    Unknown,
    /// By the root key's word. That is never stored, since a copy of it would go on saying so.
    New,
    /// The network has had relays.
    InUse,
}

/// An authority node.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    pub zone: String,
    pub address: String,
    pub key: PublicKey,
}

impl Contact {
    /// Into the order in which two lists of the same nodes compare equal.
    pub(crate) fn sort(nodes: &mut [Self]) {
        nodes.sort_by(|a, b| (&a.zone, a.key).cmp(&(&b.zone, b.key)));
    }
}

impl Genesis {
    /// Draws the first signing key and the network's other secrets.
    pub fn new(
        root: &SigningKey,
        operator_name: &str,
        operator_key: PublicKey,
        authorities: Vec<Contact>,
        entropy: &mut Entropy,
    ) -> Self {
        Self {
            root: root.public(),
            names_key: entropy.bytes(),
            invite_key: entropy.bytes(),
            operator_name: operator_name.to_owned(),
            operator_key,
            partitions: PARTITIONS_DEFAULT,
            signer: NewSigner::certify(
                root,
                1,
                &SigningKey::generate(entropy),
                false,
                Some(Contact::digest(&authorities)),
            ),
            authorities,
        }
    }
}

impl From<&Contact> for pb::Contact {
    fn from(contact: &Contact) -> Self {
        Self { address: contact.address.clone(), key: contact.key.to_bytes(), zone: contact.zone.clone() }
    }
}
