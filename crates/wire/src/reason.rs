use std::fmt;

use crate::limits::{
    EDGE_QUEUE_BUNDLES_MAX, EDGE_QUEUE_BYTES_MAX, ENVELOPES_A_FRAME_MAX, PAYLOAD_BYTES_MAX, RECIPIENTS_MAX,
    VALIDITY_MAX,
};
use crate::pb::Reason;

impl Reason {
    /// Whether asking again can never help.
    pub fn is_final(self) -> bool {
        (1..32).contains(&(self as i32))
    }

    /// Whether another custodian may do better.
    pub fn concerns_relay(self) -> bool {
        self as i32 >= 64
    }

    /// A stable name for programs, such as `checkpoint_stale`.
    pub fn code(self) -> String {
        self.as_str_name().trim_start_matches("REASON_").to_lowercase()
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::PayloadTooLarge => {
                return write!(f, "the payload is over the limit of {} MiB", PAYLOAD_BYTES_MAX >> 20);
            }
            Self::TooManyRecipients => {
                return write!(
                    f,
                    "over the limit of {RECIPIENTS_MAX} recipients, or {ENVELOPES_A_FRAME_MAX} in one frame"
                );
            }
            Self::ValidityTooLong => {
                return write!(
                    f,
                    "the validity is over the limit of {} days",
                    VALIDITY_MAX.as_secs() / 86_400
                );
            }
            Self::QuotaExceeded => {
                let gib = EDGE_QUEUE_BYTES_MAX >> 30;
                return write!(
                    f,
                    "the sender has used its share of a relay's disk, or the edge's queue is at its limit of \
                     {gib} GiB or {EDGE_QUEUE_BUNDLES_MAX} bundles"
                );
            }
            Self::Unspecified => "no reason was given",
            Self::Malformed => "the request is malformed",
            Self::SenderRevoked => "the sender is revoked",
            Self::RecipientRevoked => "the recipient is revoked",
            Self::EdgeRevoked => "the edge is revoked",
            Self::InviteRefused => "the invite is unknown, expired or used",
            Self::PositionTaken => "another copy of the sender has used this position",
            Self::Suspended => "the device or the edge is suspended",
            Self::EdgeHeld => "no mission, rule or grant permits the edge any more",
            Self::BundleMissing => "an earlier bundle is missing, and its sender has yet to account for it",
            Self::GrantLapsed => "the grant has lapsed",
            Self::BodyMissing => "the relay lacks part of the body",
            Self::Quarantined => "the sender is revoked, so its bundles are quarantined",
            Self::NotMember => "the sender or the recipient has left the mission",
            Self::Starting => "the relay has had no checkpoint since it started",
            Self::CheckpointStale => "the relay's checkpoint is stale",
            Self::NoSecondZone => "no custodian in a second zone answers",
            Self::NotWhole => "the custodians in reach may lack bundles",
            Self::DirectoryBehind => "the relay lacks the latest grants",
            Self::DiskFull => "the relay's disk is full",
            Self::Busy => "the relay is overloaded",
            Self::NotCustodian => "the relay does not keep this mailbox",
            Self::UnknownRevocation => "the relay is too old to understand a revocation",
            Self::TimeUncertain => "the relay cannot tell yet whether a bundle has expired",
            Self::AuthorityUnreachable => "the relay cannot reach the authority",
            Self::Superseded => "another connection of this device is collecting",
            Self::RelaysOutdated => "the relays must be upgraded first",
            Self::UpdateNeeded => "the device's application must be updated, and its mail waits until then",
        })
    }
}
