//! The names by which programs and people learn of states, skips and delays.

use std::fmt;

use crate::{Cancelled, Delay, Skip, State, Wait};

impl State {
    /// A stable name for programs.
    pub fn code(self) -> &'static str {
        match self {
            Self::Queued => "queued",
            Self::Accepted => "accepted",
            Self::Delivered => "delivered",
            Self::Expired => "expired",
            Self::Withheld => "withheld",
            Self::RecipientReplaced => "recipient_replaced",
            Self::Unopenable => "unopenable",
            Self::Unknown => "unknown",
            Self::NoGrant => "no_grant",
            Self::InDoubt => "in_doubt",
            Self::NotMember => "not_member",
            Self::Held => "held",
            Self::Superseded => "superseded",
            Self::Cancelled => "cancelled",
        }
    }
}

impl Cancelled {
    /// A stable name for programs.
    pub fn code(self) -> &'static str {
        match self {
            Self::Yes => "cancelled",
            Self::Maybe => "maybe",
            Self::TooLate => "too_late",
            Self::Pending => "pending",
            Self::Barred => "barred",
            Self::OverLimit => "over_limit",
            Self::Unknown => "unknown",
        }
    }
}

impl fmt::Display for Cancelled {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Yes => "cancelled",
            Self::Maybe => "maybe; relays hand it over no more, but may have done so",
            Self::TooLate => "too late; it was delivered",
            Self::Pending => "pending",
            Self::Barred => "not cancelled; this device is revoked or suspended",
            Self::OverLimit => "not cancelled; the edge is at its limit of cancelled bundles",
            Self::Unknown => "unknown; this device was revoked or suspended before relays had answered",
        })
    }
}

impl Skip {
    /// A stable name for programs.
    pub fn code(self) -> &'static str {
        match self {
            Self::Expired => "expired",
            Self::Unopenable => "unopenable",
            Self::Abandoned => "abandoned",
            Self::Restored => "restored",
            Self::Branched => "branched",
            Self::Revoked => "revoked",
            Self::Quarantined => "quarantined",
            Self::Damaged => "damaged",
            Self::Lost => "lost",
            Self::Unknown => "unknown",
            Self::NotMember => "not_member",
            Self::Cancelled => "cancelled",
        }
    }
}

impl Delay {
    /// A stable name for programs.
    pub fn code(self) -> String {
        match self {
            Self::Unreachable => "unreachable".into(),
            Self::Collecting => "collecting".into(),
            Self::Relay(reason) => reason.code(),
            Self::Store => "store".into(),
            Self::DiskFull => "disk_full".into(),
        }
    }
}

impl fmt::Display for Delay {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unreachable => f.write_str("no custodian is in reach"),
            Self::Collecting => f.write_str("the custodian has not finished"),
            Self::Relay(reason) => reason.fmt(f),
            Self::Store => f.write_str("the device's store cannot be written"),
            Self::DiskFull => f.write_str("the device's disk is too full for what is waiting"),
        }
    }
}

impl Wait {
    /// A stable name for programs.
    pub fn code(self) -> String {
        match self {
            Self::Connection => "connection".into(),
            Self::Grant => "grant".into(),
            Self::RecipientToJoin => "recipient_to_join".into(),
            Self::Custodians => "custodians".into(),
            Self::Relay => "relay".into(),
            Self::Retry(reason) => reason.code(),
            Self::RecipientToCollect => "recipient_to_collect".into(),
            Self::Members => "members".into(),
            Self::Held => "held".into(),
        }
    }
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Connection => f.write_str("the device is not connected"),
            Self::Grant => f.write_str("no grant to that name is known"),
            Self::RecipientToJoin => f.write_str("the recipient has not joined"),
            Self::Custodians => f.write_str("it cannot go, and relays have yet to confirm that it never did"),
            Self::Relay => f.write_str("the relay has not answered yet"),
            Self::Retry(reason) => reason.fmt(f),
            Self::RecipientToCollect => f.write_str("the recipient has not collected it"),
            Self::Members => f.write_str("an order waits for a relay to tell who is in its mission now"),
            Self::Held => f.write_str("the edge is held, since nothing permits it at present"),
        }
    }
}
