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

/// For reminders that were ahead of the device. Returns what to tell the relay.
pub(crate) fn note_lapse(tx: &mut Transaction) -> Result<Option<pb::Forgot>> {
    let (last, now) = (tx.records.find(&records::last_lapse())?, tx.clock.counted(tx.now));
    let reminded = tx.clock.moment(tx.now);
    let may_be_takeover =
        tx.settings.failover && last.as_ref().is_none_or(|it| !tx.clock.is_from_this_process(&it.reminded));
    let takeovers = last.as_ref().map_or(0, |it| it.takeovers);
    if let Some(last) = last.filter(|it| (now - it.told_at).max(it.told_at - now) < TOLD_FOR) {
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
    tx.records.put(
        &records::last_lapse(),
        &Lapse { told_at: now, reminded, learning: Learning::Begun, takeovers },
    )?;
    Ok(Some(pb::Forgot { takeover: if may_be_takeover { takeovers } else { 0 } }))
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
