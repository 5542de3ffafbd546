//! The lines of `events.jsonl`. `t` is milliseconds from the start of the phase.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize};

use crate::Target;

/// A sender's and a recipient's names.
pub type Edge = (String, String);

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Event {
    Phase {
        name: String,
        #[serde(default = "yes")]
        timed: bool,
    },
    Online {
        #[serde(default, deserialize_with = "whole")]
        t: u64,
        devices: Vec<String>,
    },
    Offline {
        #[serde(default, deserialize_with = "whole")]
        t: u64,
        devices: Vec<String>,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        abrupt: bool,
    },
    Send(Send),
    Alert(Alert),
    Grant {
        #[serde(default, deserialize_with = "whole")]
        t: u64,
        edges: Vec<Edge>,
        #[serde(deserialize_with = "whole")]
        valid_s: u64,
    },
    Revoke {
        #[serde(default, deserialize_with = "whole")]
        t: u64,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        devices: Vec<String>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        edges: Vec<Edge>,
    },
    Hostile {
        #[serde(default, deserialize_with = "whole")]
        t: u64,
        devices: Vec<String>,
        mode: HostileMode,
    },
    Link {
        #[serde(default, deserialize_with = "whole")]
        t: u64,
        devices: Vec<String>,
        #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "whole_or_null")]
        kbit_s: Option<u64>,
        #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "whole_or_null")]
        rtt_ms: Option<u64>,
    },
    Fault(Fault),
    Settle {
        #[serde(deserialize_with = "whole")]
        timeout_s: u64,
    },
    AwaitRepair {
        #[serde(deserialize_with = "whole")]
        timeout_s: u64,
    },
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Send {
    #[serde(default, deserialize_with = "whole")]
    pub t: u64,
    pub from: String,
    pub to: Vec<String>,
    pub bytes: u32,
    #[serde(deserialize_with = "whole")]
    pub valid_s: u64,
    #[serde(default = "one", skip_serializing_if = "is_one")]
    pub count: u32,
    #[serde(default, skip_serializing_if = "Lane::is_normal")]
    pub lane: Lane,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Lane {
    #[default]
    Normal,
    Urgent,
    /// The bytes are a file, attached to a small bundle.
    Bulk,
}

impl Lane {
    fn is_normal(&self) -> bool {
        *self == Self::Normal
    }
}

/// One order to every other device of the audience.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Alert {
    #[serde(default, deserialize_with = "whole")]
    pub t: u64,
    pub from: String,
    /// `all`, or `zone:NAME`.
    pub audience: String,
    pub bytes: u32,
    #[serde(deserialize_with = "whole")]
    pub valid_s: u64,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    #[serde(default, deserialize_with = "whole")]
    pub t: u64,
    pub action: FaultAction,
    pub target: Target,
    /// For `skew` alone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ms: Option<i64>,
    /// For `throttle` alone: the cores that the node's whole process tree may use.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cpu: Option<f64>,
    /// For `throttle` alone: the share of a core that each of its threads may use.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub thread_cpu: Option<f64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    Kill,
    Start,
    Pause,
    Resume,
    Wipe,
    Snapshot,
    Rollback,
    Corrupt,
    Cut,
    CutAuthority,
    CutDirect,
    Heal,
    Skew,
    Throttle,
    Unthrottle,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HostileMode {
    Greedy,
    Stall,
}

impl Event {
    /// `None` for the events that follow whatever came before them.
    pub fn t(&self) -> Option<u64> {
        match self {
            Self::Phase { .. } | Self::Settle { .. } | Self::AwaitRepair { .. } => None,
            Self::Online { t, .. }
            | Self::Offline { t, .. }
            | Self::Grant { t, .. }
            | Self::Revoke { t, .. }
            | Self::Hostile { t, .. }
            | Self::Link { t, .. }
            | Self::Alert(Alert { t, .. })
            | Self::Send(Send { t, .. })
            | Self::Fault(Fault { t, .. }) => Some(*t),
        }
    }
}

impl Fault {
    pub fn new(t: u64, action: FaultAction, target: Target) -> Self {
        Self { t, action, target, ms: None, cpu: None, thread_cpu: None }
    }
}

impl FaultAction {
    pub fn applies_to_devices(self) -> bool {
        matches!(self, Self::Kill | Self::Start | Self::Snapshot | Self::Rollback | Self::Skew)
    }
}

impl fmt::Display for FaultAction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl fmt::Display for HostileMode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// More than this many seconds or milliseconds would overflow a count of microseconds.
const NUMBER_MAX: f64 = 1e12;

/// JSON has one kind of number, and writers in other languages produce `1500.0` or `0.25` freely.
fn whole_or_null<'de, D: Deserializer<'de>>(from: D) -> Result<Option<u64>, D::Error> {
    match Option::<f64>::deserialize(from)? {
        Some(number) if !(0.0..=NUMBER_MAX).contains(&number) => {
            Err(serde::de::Error::custom(format!("{number} is not between 0 and {NUMBER_MAX}")))
        }
        number => Ok(number.map(|number| number.ceil() as u64)),
    }
}

fn whole<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
    whole_or_null(from)?.ok_or_else(|| serde::de::Error::custom("expected a number, found null"))
}

fn yes() -> bool {
    true
}

fn one() -> u32 {
    1
}

fn is_one(count: &u32) -> bool {
    *count == 1
}
