//! One line of a history.

use serde::{Deserialize, Serialize};

use crate::Account;

/// Unix microseconds on the recording machine. Every `at`, `due_at`, `asked_at` and `expires_at` is one.
pub type Micros = u64;

pub const FILES_LANE: &str = "bulk";
pub const URGENT_LANE: &str = "urgent";
pub const ALERT_LANE: &str = "alert";

/// One observation. `S` is any string type, so that a recorder can borrow its names.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(tag = "ev", rename_all = "snake_case", bound(deserialize = "S: Deserialize<'de>"))]
pub enum Event<S = String> {
    /// The bundle is in the sender's outbox. `n` rises with each bundle that the sender queues.
    Sent {
        at: Micros,
        due_at: Micros,
        id: S,
        from: S,
        to: Vec<S>,
        n: u64,
        expires_at: Micros,
        digest: S,
        /// A file is on [`FILES_LANE`]. It has lines and an id of its own, which its pieces are handed over under.
        /// A bundle on any other lane is urgent.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        lane: Option<S>,
        /// For an alert: `all` or `zone:NAME`. Its sender has been able to write to those from the start.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        audience: Option<S>,
    },
    Accepted {
        at: Micros,
        id: S,
        to: Vec<S>,
    },
    /// The sender has given the bundle up for these recipients.
    Refused {
        at: Micros,
        id: S,
        to: Vec<S>,
        reason: S,
    },
    /// A bundle's bytes reached the device, before any check of its own.
    Handed {
        at: Micros,
        device: S,
        from: S,
        relay: S,
        asked_at: Micros,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        id: Option<S>,
    },
    Delivered {
        at: Micros,
        id: S,
        device: S,
        from: S,
        digest: S,
        /// If it took the device over a second to get here: since when the frames or the poll that led to it had waited.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        slow_since: Option<Micros>,
        /// The application was told that it may be behind a later one.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        late: bool,
        /// Extra: it was told only that nothing shows whether the bundle is behind a later one.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        maybe_late: bool,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        urgent: bool,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        lane: Option<S>,
    },
    /// The application was told of bundles that it will not get.
    Skipped {
        at: Micros,
        device: S,
        from: S,
        count: u64,
        reason: S,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        ids: Vec<S>,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        at_least: bool,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        lane: Option<S>,
    },
    Online {
        at: Micros,
        due_at: Micros,
        device: S,
    },
    Offline {
        at: Micros,
        device: S,
    },
    /// Speaks for all that was accepted before `asked_at`, or else before the device's last `online`.
    CaughtUp {
        at: Micros,
        device: S,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        asked_at: Option<Micros>,
    },
    Granted {
        asked_at: Micros,
        at: Micros,
        edges: Vec<[S; 2]>,
        expires_at: Micros,
    },
    RevokeAsked {
        at: Micros,
        #[serde(flatten)]
        subjects: Subjects<S>,
    },
    RevokeCommitted {
        at: Micros,
        number: u64,
        #[serde(flatten)]
        subjects: Subjects<S>,
    },
    /// Record a fault once it is in force, and its undoing before that begins.
    Fault {
        at: Micros,
        #[serde(default)]
        t: f64,
        action: S,
        target: S,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        ms: Option<i64>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        cpu: Option<f64>,
        /// For a device's rollback: when the snapshot was taken, unless it is the newest.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        to: Option<Micros>,
    },
    Phase {
        at: Micros,
        name: S,
        timed: bool,
    },
    Hostile {
        at: Micros,
        #[serde(default)]
        t: f64,
        devices: Vec<S>,
        mode: S,
    },
    Link {
        at: Micros,
        #[serde(default)]
        t: f64,
        devices: Vec<S>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        kbit_s: Option<f64>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        rtt_ms: Option<f64>,
    },
    Settled {
        at: Micros,
        timed_out: bool,
    },

    /// Extra: `told` lines are recorded. Senders that follow no receipts hear only of what they give up.
    Outcomes {
        at: Micros,
        receipts: bool,
    },
    /// Extra: the sender was told how the bundle ended for one recipient: `delivered`, `expired`, ...
    Told {
        at: Micros,
        id: S,
        to: S,
        state: S,
    },
    /// Extra: the sender asked to take the bundle back from one recipient.
    CancelAsked {
        at: Micros,
        id: S,
        to: S,
    },
    /// Extra: nodes' files and logs were searched for the payloads' marker. `found` names the hits.
    Searched {
        at: Micros,
        bytes: u64,
        found: Vec<S>,
    },
    /// Extra: a sender has learnt the time, and dates a bundle whose `sent` has the expiry that was asked for.
    /// Only the expiry in `sent` counts. A bundle with two such lines may follow its own notice.
    Dated {
        at: Micros,
        id: S,
        expires_at: Micros,
    },
    /// Extra: a bundle with a key for the latest value has left its sender.
    Offered {
        at: Micros,
        id: S,
        to: S,
        /// Only its header has left, which nobody can open.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        shrunk: bool,
    },
    /// Extra: its sender has queued another with the same key. That replaces it only if it has not left.
    Replaced {
        at: Micros,
        id: S,
        to: S,
    },
    /// Extra: the recorder has seen that the sender cannot tell when it queued the bundle. The phone rebooted before and
    /// after, with no contact between, or had only slow answers.
    Undatable {
        at: Micros,
        id: S,
    },
    /// Extra: a recorder could not watch its sockets. What it dates in this span may have come as early as `since`.
    Unwatched {
        at: Micros,
        since: Micros,
    },
    /// Extra.
    SuspendAsked {
        at: Micros,
        #[serde(flatten)]
        subjects: Subjects<S>,
    },
    /// Extra.
    SuspendCommitted {
        at: Micros,
        #[serde(flatten)]
        subjects: Subjects<S>,
    },
    /// Extra: no lease is in force, and the next leader cannot miss the open revocation or suspension of these.
    Kept {
        at: Micros,
        #[serde(flatten)]
        subjects: Subjects<S>,
    },
    /// Extra.
    ResumeAsked {
        at: Micros,
        #[serde(flatten)]
        subjects: Subjects<S>,
    },
    /// Extra.
    ResumeCommitted {
        at: Micros,
        #[serde(flatten)]
        subjects: Subjects<S>,
    },
    /// Extra: an operator asked to release what these revoked devices had sent before `before`.
    ReleaseAsked {
        at: Micros,
        devices: Vec<S>,
        before: Micros,
    },
    /// Extra: the bundle is an order for this mission. Its `sent` line names all who got a copy, also the late joiners.
    Ordered {
        at: Micros,
        id: S,
        mission: S,
    },
    /// Extra: the sender has given a late joiner a copy of the order.
    Addressed {
        at: Micros,
        id: S,
        to: S,
        /// When the sender last read a greeting from a relay whose lease was stale by the recorder's own clock.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        stale_at: Option<Micros>,
    },
    /// Extra: the bundle was queued from its ticket later than its `sent` line says, as by a standby.
    Repeated {
        at: Micros,
        id: S,
        to: S,
    },
    /// Extra.
    LeaveAsked {
        at: Micros,
        device: S,
        mission: S,
    },
    /// Extra.
    LeaveCommitted {
        at: Micros,
        device: S,
        mission: S,
    },
    /// Extra.
    ReturnAsked {
        at: Micros,
        device: S,
        mission: S,
    },
    /// Extra.
    ReturnCommitted {
        at: Micros,
        device: S,
        mission: S,
    },
    /// Extra: a revocation's report was read.
    Reported {
        at: Micros,
        #[serde(flatten)]
        account: Account,
    },
    /// A kind of line that this release does not know.
    #[serde(other)]
    Unknown,
}

/// Whom a revocation or a suspension hits.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(bound(deserialize = "S: Deserialize<'de>"))]
pub struct Subjects<S = String> {
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub devices: Vec<S>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub edges: Vec<[S; 2]>,
}

impl<S> Event<S> {
    /// Extras lie outside the format that other checkers read, and are kept in files of their own.
    pub fn is_extra(&self) -> bool {
        matches!(
            self,
            Self::Outcomes { .. }
                | Self::Told { .. }
                | Self::CancelAsked { .. }
                | Self::Searched { .. }
                | Self::Dated { .. }
                | Self::Undatable { .. }
                | Self::Offered { .. }
                | Self::Replaced { .. }
                | Self::Unwatched { .. }
                | Self::SuspendAsked { .. }
                | Self::SuspendCommitted { .. }
                | Self::Kept { .. }
                | Self::ResumeAsked { .. }
                | Self::ResumeCommitted { .. }
                | Self::ReleaseAsked { .. }
                | Self::Ordered { .. }
                | Self::Addressed { .. }
                | Self::Repeated { .. }
                | Self::LeaveAsked { .. }
                | Self::LeaveCommitted { .. }
                | Self::ReturnAsked { .. }
                | Self::ReturnCommitted { .. }
                | Self::Reported { .. }
        )
    }
}
