//! Decides which relays keep each partition. [`plan`] is pure: the same situation gives the same answer.
//!
//! Safety does not rest on the choices made here but on the two traces that every change leaves:
//! the new custodian's `since`, and the replaced custodian among the partition's `former`s.

// The rules are in `clippy.toml`.
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod balance;
mod boots;
mod disk;
mod first;
mod heirs;
mod layout;
mod peers;
mod repair;
mod strain;
mod traffic;
mod trim;
mod unplaced;
mod vacancy;

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::{RelayId, pb};

pub use boots::BootRecord;
pub use disk::{DiskRecord, Pace};
use layout::Layout;
pub use peers::PEERS_MAX;
pub use strain::{Strain, StrainRecord};
pub use traffic::Traffic;
pub use unplaced::Unplaced;
pub use vacancy::VACATE_AFTER;

/// A custodian that the leader and its peers have missed for this long is replaced. So is one whose disk is stuck.
pub const REPLACE_AFTER: Duration = Duration::from_secs(60);
/// A disk that has finished no write for this long is stuck.
pub const STUCK_AFTER: Duration = Duration::from_secs(5);
/// The first placement waits this long after the last enrolment for relays that are only invited.
const INVITED_WAIT: Duration = Duration::from_secs(10);
/// An epoch restarts unfinished catch-ups, so what is not urgent waits this long for them.
const WAVE_WAIT: Duration = Duration::from_secs(30);

const ZONES: usize = 3;

/// What operators have decided about a relay.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Duty {
    Active,
    /// Keeps its partitions however long it is away, and gets no more.
    Maintenance,
    /// Hands its partitions over.
    Draining,
    /// Removed or revoked. It is replaced at once, but its copies still count as needed.
    Gone,
    /// Gone, and nobody is to wait for its copies.
    WrittenOff,
}

impl Duty {
    fn is_gone(self) -> bool {
        matches!(self, Self::Gone | Self::WrittenOff)
    }
}

/// One enrolled relay, as the leader sees it.
#[derive(Debug, Clone)]
pub struct Relay<'a> {
    pub card: &'a pb::RelayCard,
    pub duty: Duty,
    /// Since the leader last heard from it, or since the leader's term began if that is later.
    /// So an outage of the authority counts against no relay.
    pub silent_for: Duration,
    /// Since it came back, if this leader has ever missed it for as long as a lease lasts.
    pub back_for: Option<Duration>,
    /// Its latest report to this leader.
    pub report: Option<&'a pb::RelayReport>,
    pub pace: Pace,
    pub strain: Strain,
}

#[derive(Debug, Clone)]
pub struct Situation<'a> {
    pub placement: Option<&'a pb::Placement>,
    pub effective_epoch: u64,
    /// Since the present placement was logged, or since the leader's term began if that is later.
    pub unchanged_for: Duration,
    /// In order of name, which the first placement follows. A relay that the placement names and
    /// this list lacks counts as [`Duty::Gone`].
    pub relays: &'a [Relay<'a>],
    pub authorities: &'a [pb::Contact],
    pub traffic: &'a Traffic,
    /// For the first placement: how many partitions to make.
    pub partitions: u32,
    /// For the first placement: while relay invites are open, the time since a relay last enrolled.
    pub invited_for: Option<Duration>,
}

#[derive(Debug, Clone, Default, PartialEq)]
pub struct Plan {
    /// The next placement, if anything should change.
    pub next: Option<pb::Placement>,
    /// By the relay that has to keep them for now.
    pub unplaced: BTreeMap<RelayId, Unplaced>,
}

/// Call it a few times a second.
pub fn plan(situation: &Situation) -> Plan {
    let Some(present) = situation.placement else {
        let waiting = situation.invited_for.is_some_and(|waited| waited < INVITED_WAIT);
        return Plan { next: if waiting { None } else { first::place(situation) }, ..Plan::default() };
    };
    let Some(mut layout) = Layout::read(situation, present) else { return Plan::default() };
    layout.forget_written_off();
    repair::replace_urgently(&mut layout);
    heirs::hand_back(&mut layout);
    heirs::seat(&mut layout);
    if !layout.is_catching_up() || situation.unchanged_for >= WAVE_WAIT {
        layout.finish_transfers();
        repair::replace_missed(&mut layout);
        balance::drain(&mut layout);
        // Seats that are only lent say nothing of how loads and links will be.
        if !layout.shares.iter().any(|share| share.has_resting_heir) {
            // A relay needs a while to show whether the last wave was enough.
            if situation.unchanged_for >= WAVE_WAIT {
                strain::shed(&mut layout);
            }
            balance::even_out(&mut layout);
            trim::trim_links(&mut layout);
        }
    }
    vacancy::update(&mut layout);
    let next = layout.write(situation.authorities);
    let same = next.partitions == present.partitions
        && next.relays == present.relays
        && next.written_off == present.written_off
        && next.authorities == present.authorities;
    Plan { next: (!same).then_some(next), unplaced: unplaced::find(&layout) }
}
