//! Decides a whole ended edge by one answer. Relays answer only 500 questions a second, and a lost phone may have a
//! hundred thousand bundles waiting.
//!
//! The answer says from when the custodians' logs are complete, and how far the handovers in them go. What it leaves
//! open keeps a question of its own: a bundle that has expired, or one that a backup may have sent at another position
//! while the recipient was still collecting.

use postern_wire::{GrantId, pb};

use super::Outbox;
use super::overdue::question;
use crate::directory::Directory;
use crate::records;
use crate::transaction::Transaction;
use crate::{Result, State};

/// For when no custodian answers.
pub(super) const NOTHING_KNOWN: pb::Handovers = pb::Handovers { known_from: u64::MAX, highest: 0, latest: 0 };

/// What custodians would answer. `is_only_position` says that no copy of this phone can have given it another.
fn never_handed(
    known: pb::Handovers,
    asked: &pb::Cancel,
    is_only_position: bool,
    passed: u64,
) -> Option<bool> {
    let queued_after = asked.expired_and_queued_after? / 1000 * 1000;
    if asked.expires_at <= passed {
        None
    } else if queued_after < known.known_from {
        Some(false)
    } else if is_only_position {
        Some(known.highest < asked.seq)
    } else {
        (known.latest < queued_after).then_some(true)
    }
}

impl Outbox {
    pub(super) fn take_handovers(
        &mut self,
        tx: &mut Transaction,
        directory: &Directory,
        grant: GrantId,
        known: pb::Handovers,
    ) -> Result<()> {
        let passed = tx.clock.passed(tx.now).0;
        for doubt in self.doubts.values_mut().filter(|it| it.grant == grant && it.never_handed.is_none()) {
            doubt.never_handed = never_handed(known, &doubt.question, false, passed);
        }
        self.unplaced.look_again();
        let vouched = self.state_on_dead_edge(directory, grant);
        for entry in tx.records.all(&records::entries().id(&grant.0))? {
            let asked = question(tx, grant, (entry.run, entry.seq), entry.copy)?;
            if let Some(is_vouched) = never_handed(known, &asked, asked.has_one_number, passed) {
                let state = if is_vouched { vouched } else { State::Unknown };
                self.advance(
                    tx,
                    entry.copy,
                    false,
                    |before| if before.is_in_custody() { state } else { before },
                )?;
            }
        }
        self.settle_ended(tx, grant)
    }
}
