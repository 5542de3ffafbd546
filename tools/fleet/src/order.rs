//! What a run tells its shards, and what they answer.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use postern_workload::{FaultAction, HostileMode, Lane};
use serde::{Deserialize, Serialize};

use crate::clock::Micros;
use crate::report::Figures;

/// A device's number within its shard.
pub(crate) type Slot = u32;

/// A file's id and a recipient, for whom it was not yet accepted when a rollback made its sender forget it.
/// Its bundle may have come, and the rest of it never will. Only its sender can end it.
pub(crate) type Orphan = ([u8; 16], String);

/// Orphans, each with whether its sender is away. No goal waits for one while that is so.
pub(crate) type Orphans = Vec<(Orphan, bool)>;

/// What a shard starts from.
#[derive(Serialize, Deserialize)]
pub(crate) struct Brief {
    pub history_file: PathBuf,
    /// Each relay's address, and its name in the history.
    pub relays: Vec<(String, String)>,
    pub habits: Habits,
    /// Gets a folder for each device's store, by slot. Without it they are in memory.
    pub homes: Option<PathBuf>,
    /// By a zone and a relay's address: the round trip, if that relay is in another zone.
    pub round_trips: HashMap<String, HashMap<String, Duration>>,
    /// By slot.
    pub devices: Vec<Invited>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Invited {
    pub name: String,
    pub zone: String,
    pub invite: String,
}

/// How every device's application behaves.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Habits {
    pub track_delivery: bool,
    pub restart_after: Option<NonZeroU32>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Order {
    /// Tasks are carried out in order. One with no time starts when the cluster can take more.
    Task {
        due: Option<Micros>,
        slot: Slot,
        action: Action,
    },
    /// The next phase starts at this time.
    Phase(Micros),
    /// Replaces any earlier goal. Answered with [`Note::Reached`].
    Await {
        token: u64,
        goal: Goal,
    },
    /// The device's revocation was asked for, so no goal waits for it.
    Condemned(Slot),
    /// The revocation of the device, or of an edge to it, is committed.
    Committed {
        slot: Slot,
        device: bool,
    },
    Orphans(Orphans),
    /// Answered with [`Note::Figures`].
    Finish,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Action {
    Join,
    /// Connects until the device has heard of this many grants.
    Learn {
        grants: u32,
    },
    Online,
    Offline {
        abrupt: bool,
    },
    Send {
        to: Addressees,
        bytes: u32,
        valid_s: u64,
        count: u32,
        lane: Lane,
    },
    Hostile(HostileMode),
    Link {
        kbit_s: Option<u64>,
        rtt_ms: Option<u64>,
    },
    Fault {
        t: u64,
        action: FaultAction,
        ms: Option<i64>,
    },
    /// Undoes the device's faults and slow link, and brings it online.
    Recover,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Addressees {
    Names(Vec<String>),
    /// With its other devices, but for those whose revocation was due before.
    Audience(String, Vec<String>),
}

/// The mission that is made for an alert's audience.
pub(crate) fn mission_of(audience: &str) -> String {
    format!("alerts to {}", audience.replace(':', " "))
}

/// Each includes that all tasks are done.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Goal {
    Idle,
    /// Online devices have their outboxes answered.
    Answered,
    /// Online devices have asked once more, and are caught up.
    CaughtUp,
    /// Reached at once. It serves to learn who stood in the way of the goal before.
    Abandon,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Note {
    /// The history is flushed. `stragglers` says what some of the devices wait for.
    Reached {
        token: u64,
        stragglers: Vec<String>,
    },
    /// For every shard to hear. It comes before a `Reached`.
    Orphans(Orphans),
    Figures(Figures),
    Failed(String),
}
