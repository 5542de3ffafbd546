//! Decides when to say that another copy of this device has collected. Saying so twice gets it called a clone.
//!
//! The reminders of one restore or takeover can be spread over links and processes, with delays between. So more of them
//! are a new lapse only once the custodians can have none of the last one left.

use std::time::Duration;

use postern_wire::pb;

use crate::Result;
use crate::records::{self, Lapse, Learning};
use crate::transaction::Transaction;

/// Relays then forget a lapse, so that telling it again raises no alarm.
const TOLD_FOR: Duration = Duration::from_secs(24 * 3600);

/// For reminders that were ahead of the device, whose last receipt had that serial. Returns what to tell the relay.
pub(crate) fn note_lapse(tx: &mut Transaction, serial_before: u64) -> Result<Option<pb::Forgot>> {
    let (last, now) = (tx.records.find(&records::last_lapse())?, tx.clock.counted(tx.now));
    let reminded = tx.clock.moment(tx.now);
    let may_be_takeover =
        tx.settings.failover && last.as_ref().is_none_or(|it| !tx.clock.is_from_this_process(&it.reminded));
    let (takeovers, copy) = last.as_ref().map_or((0, 0), |it| (it.takeovers, it.copy));
    if let Some(last) = last.filter(|it| is_remembered(tx, it)) {
        let learning = match last.learning {
            // A standby that was stopped to be copied cannot tell itself from that copy, whose number it must not use up.
            _ if may_be_takeover => Some(Learning::Begun),
            Learning::Begun => Some(Learning::Begun),
            Learning::AllButThirdCustodian | Learning::FromThirdCustodian => {
                Some(Learning::FromThirdCustodian)
            }
            Learning::Done => None,
        };
        if let Some(learning) = learning {
            return tx
                .records
                .put(&records::last_lapse(), &Lapse { reminded, learning, ..last })
                .map(|()| None);
        }
    }
    let takeovers = takeovers.saturating_add(may_be_takeover.into());
    let copy = if may_be_takeover { u64::from_le_bytes(tx.entropy.bytes()) } else { copy };
    tx.records.put(
        &records::last_lapse(),
        &Lapse { told_at: now, reminded, learning: Learning::Begun, takeovers, copy },
    )?;
    let told = pb::Forgot { takeover: takeovers, copy, serial_before, serial_after: tx.counters.receipts };
    Ok(Some(if may_be_takeover { told } else { pb::Forgot::default() }))
}

/// What a standby calls itself while relays remember its takeover, or 0. That shows it to be running, though it may
/// tell of no further lapse.
pub(super) fn name_of_copy(tx: &mut Transaction) -> Result<u64> {
    let last = if tx.settings.failover { tx.records.find(&records::last_lapse())? } else { None };
    Ok(last.filter(|it| is_remembered(tx, it)).map_or(0, |it| it.copy))
}

fn is_remembered(tx: &Transaction, lapse: &Lapse) -> bool {
    let now = tx.clock.counted(tx.now);
    (now - lapse.told_at).max(lapse.told_at - now) < TOLD_FOR
}

/// Such a verdict follows all the reminders that its relay's comparison has turned up. One of *delayed* need not.
pub(super) fn note_caught_up(tx: &mut Transaction) -> Result<()> {
    let Some(last) = tx.records.find(&records::last_lapse())? else { return Ok(()) };
    let learning = match last.learning {
        Learning::Begun => Learning::AllButThirdCustodian,
        Learning::FromThirdCustodian => Learning::Done,
        Learning::AllButThirdCustodian | Learning::Done => return Ok(()),
    };
    tx.records.put(&records::last_lapse(), &Lapse { learning, ..last })
}
