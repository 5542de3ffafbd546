use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// What a fault hits.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Target {
    /// The index counts from 0 within the zone.
    Relay {
        zone: String,
        index: usize,
    },
    /// A zone's relays and its authority node.
    Zone(String),
    Authority(String),
    AuthorityLeader,
    AuthorityAll,
    All,
    Device(String),
}

impl FromStr for Target {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let relay = |rest: &str| {
            let (zone, index) = rest.rsplit_once(':')?;
            Some(Self::Relay { zone: zone.into(), index: index.parse().ok()? })
        };
        match text.split_once(':') {
            None if text == "all" => Some(Self::All),
            Some(("relay", rest)) => relay(rest),
            Some(("zone", zone)) => Some(Self::Zone(zone.into())),
            Some(("authority", "leader")) => Some(Self::AuthorityLeader),
            Some(("authority", "all")) => Some(Self::AuthorityAll),
            Some(("authority", zone)) => Some(Self::Authority(zone.into())),
            Some(("device", name)) => Some(Self::Device(name.into())),
            _ => None,
        }
        .ok_or_else(|| {
            format!(
                "{text:?} is not a target; use relay:ZONE:INDEX, zone:ZONE, authority:ZONE, \
                 authority:leader, authority:all, all or device:NAME"
            )
        })
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Relay { zone, index } => write!(f, "relay:{zone}:{index}"),
            Self::Zone(zone) => write!(f, "zone:{zone}"),
            Self::Authority(zone) => write!(f, "authority:{zone}"),
            Self::AuthorityLeader => f.write_str("authority:leader"),
            Self::AuthorityAll => f.write_str("authority:all"),
            Self::All => f.write_str("all"),
            Self::Device(name) => write!(f, "device:{name}"),
        }
    }
}

impl TryFrom<String> for Target {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Target> for String {
    fn from(target: Target) -> Self {
        target.to_string()
    }
}
