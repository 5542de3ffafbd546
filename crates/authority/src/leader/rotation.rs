//! Carries a change of signing key through, whether or not its operator still waits.
//!
//! 1. Nothing is signed with a key until most relays have saved its card. So any hearing learns of each key that
//!    may have been used, and of what it retires.
//! 2. Relays are all that is left of the directory if the authority is lost, and nothing under a retired key is taken
//!    back from them. So they first save everything under the new key, in as many copies as made it confirmed, and
//!    only then is the old one retired.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_wire::pb::RelayReport;
use postern_wire::{BootTime, RelayId};

use super::proposer::{Proposer, Ticket};
use super::tracker::RelayTracker;
use super::turn::{Turn, audit};
use crate::state::{Change, State};

/// How long a slow relay is waited for. A seized one must not put a retirement off for good.
const PATIENCE: Duration = Duration::from_secs(15);
const PATIENCE_A_SIGNATURE: Duration = Duration::from_micros(100);

#[derive(Default)]
pub(super) struct Rotation {
    /// The epoch up to which each relay has saved the keys' cards.
    cards_saved: BTreeMap<RelayId, u32>,
    slow_relays_due: Option<BootTime>,
    proposed: Ticket,
}

impl Rotation {
    pub(super) fn note_saved(&mut self, relay: RelayId, epoch: u32) {
        self.cards_saved.insert(relay, epoch);
    }

    pub(super) fn is_newest_card_saved(&self, state: &State) -> bool {
        let has_saved =
            |relay| self.cards_saved.get(&relay).is_some_and(|epoch| *epoch >= state.keys.newest());
        state.roster.short_of_majority(has_saved) == 0
    }

    pub(super) fn use_announced(&mut self, turn: &Turn, log: &mut Proposer) {
        if turn.state.keys.is_announcing()
            && log.is_applied(self.proposed)
            && self.is_newest_card_saved(turn.state)
        {
            self.proposed = log.propose(turn.now, vec![Change::UseSigner]);
        }
    }

    pub(super) fn retire_outgoing(&mut self, turn: &mut Turn, log: &mut Proposer, tracker: &RelayTracker) {
        let (state, epoch) = (turn.state, turn.state.keys.outgoing_before());
        if epoch <= state.roster.oldest_signer || !log.is_applied(self.proposed) {
            return;
        }
        let due = *self.slow_relays_due.get_or_insert(turn.now + patience(state));
        if have_saved(state, tracker, turn.now, due, |report| report.signer_saved >= epoch) {
            let audit =
                audit(turn, "authority", "authority retire-keys", format!("epochs before {epoch}"), None);
            self.proposed = log.propose(turn.now, vec![Change::RetireBefore(epoch), audit]);
            self.slow_relays_due = None;
        }
    }
}

/// How long the relays may take to save the directory under a new key.
pub(super) fn patience(state: &State) -> Duration {
    PATIENCE
        + PATIENCE_A_SIGNATURE * (state.directory.devices().len() + state.directory.grants().len()) as u32
}

/// Whether a majority is ready, with two custodians of each partition, and until `due` every other relay that reports.
pub(super) fn have_saved(
    state: &State,
    tracker: &RelayTracker,
    now: BootTime,
    due: BootTime,
    is_ready: impl Fn(&RelayReport) -> bool,
) -> bool {
    let has_saved = |relay| tracker.report(relay, now).is_some_and(|(report, _)| is_ready(report));
    let mut reporting =
        state.roster.in_service().filter(|relay| tracker.recent_report(*relay, now).is_some());
    (now >= due || reporting.all(has_saved))
        && state.roster.short_of_majority(has_saved) == 0
        && state.roster.covers_all_partitions(has_saved)
}
