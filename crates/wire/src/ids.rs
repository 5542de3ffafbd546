use aws_lc_rs::digest;

/// Its order of iteration repeats from run to run. Only for keys that no device can choose.
#[expect(clippy::disallowed_types, reason = "its hasher is fixed")]
pub type IdMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
#[expect(clippy::disallowed_types, reason = "its hasher is fixed")]
pub type IdSet<K> = std::collections::HashSet<K, foldhash::fast::FixedState>;

/// A share of the mailboxes that is placed and moved as a whole.
pub type Partition = u32;
/// Stands for the partition on a card that every relay keeps.
pub const COMMON: Partition = Partition::MAX;

macro_rules! byte_string {
    ($(#[$doc:meta])* $name:ident, $len:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
        pub struct $name(pub [u8; $len]);

        impl $name {
            pub fn parse(bytes: &[u8]) -> Result<Self, $crate::WireError> {
                bytes.try_into().map(Self).map_err(|_| $crate::WireError::Malformed(stringify!($name)))
            }

            pub fn to_bytes(self) -> bytes::Bytes {
                bytes::Bytes::copy_from_slice(&self.0)
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.pad(&hex::encode(&self.0[..4]))
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::WireError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                Self::parse(&hex::decode(text).map_err(|_| $crate::WireError::Malformed(stringify!($name)))?)
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                if to.is_human_readable() { to.collect_str(self) } else { self.0.serialize(to) }
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                if from.is_human_readable() {
                    String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
                } else {
                    <[u8; $len]>::deserialize(from).map(Self)
                }
            }
        }
    };
}
pub(crate) use byte_string;

byte_string!(
    /// The first half of the root key's hash.
    NetworkId, 16
);
byte_string!(DeviceId, 16);
byte_string!(
    /// Names one directional edge for as long as it is not revoked.
    GrantId, 16
);
byte_string!(
    /// The first half of the sealed body's hash.
    BundleId, 16
);
byte_string!(
    /// Stands for a mission where relays can see it: a keyed hash of the mission's name.
    MissionTag, 8
);
byte_string!(RelayId, 16);
byte_string!(OperatorId, 16);
byte_string!(
    /// One life of a relay's process.
    BootId, 16
);
byte_string!(Nonce, 16);
byte_string!(
    /// Makes repeating an operator's request harmless.
    RequestId, 16
);
byte_string!(
    /// SHA-256.
    Hash, 32
);

impl Hash {
    /// Hashes the parts end to end.
    pub fn of(parts: &[&[u8]]) -> Self {
        let digest = if let [whole] = parts {
            // This needs no context on the heap, which for an order is a third of the cost.
            digest::digest(&digest::SHA256, whole)
        } else {
            let mut context = digest::Context::new(&digest::SHA256);
            parts.iter().for_each(|part| context.update(part));
            context.finish()
        };
        Self::parse(digest.as_ref()).expect("SHA-256 gives 32 bytes")
    }

    pub fn first_half(&self) -> [u8; 16] {
        *self.0.first_chunk().expect("a hash is longer")
    }
}

impl MissionTag {
    /// Reads tags that lie end to end, as on a grant.
    pub fn list(bytes: &[u8]) -> impl Iterator<Item = Self> {
        bytes.as_chunks().0.iter().copied().map(Self)
    }
}

impl crate::pb::Grant {
    /// Whether it takes new orders for the mission.
    pub fn lists(&self, mission: MissionTag) -> bool {
        MissionTag::list(self.missions()).any(|it| it == mission)
    }

    /// The missions that its sender has first joined since it was made, and when.
    pub fn joinings(&self) -> impl Iterator<Item = (MissionTag, crate::Time)> {
        self.joined.iter().filter_map(crate::pb::Joining::parse)
    }

    pub fn arrivals(&self) -> impl Iterator<Item = (MissionTag, crate::Time)> {
        self.arrived.iter().filter_map(crate::pb::Joining::parse)
    }
}

impl crate::pb::Joining {
    fn parse(&self) -> Option<(MissionTag, crate::Time)> {
        Some((MissionTag::parse(&self.mission).ok()?, crate::Time(self.at)))
    }
}
