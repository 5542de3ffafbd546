//! Lets one header stand for a stretch of positions that have expired on the device.
//!
//! A header stands for all its ancestors once its horizon has passed, and relays drop expired ones for that reason. So
//! those need not travel, and the recipient gets one notice that counts them all.

use postern_wire::{Envelope, GrantId};

use super::Sender;
use super::custody::{accept_next, lapse};
use super::edges::entry_key;
use crate::records::Sending;
use crate::{Error, Result};

/// Takes for accepted all of the edge's first positions that a later, expired one stands for.
pub(super) fn pass_over(s: &mut Sender, grant: GrantId) -> Result<()> {
    let Sending { accepted, submitted, tip, .. } = *s.edges.get(grant);
    let (mut last, mut are_own) = (accepted, true);
    while last < tip.seq {
        let entry = s.tx.records.get(&entry_key(grant, last + 1))?;
        let header = *Envelope::parse(entry.envelope).map_err(Error::damaged)?.header();
        // A bundle of unknown age has a notice of its own, since it may have been valid.
        if entry.lineage.is_none()
            || header.may_outlast_expiry()
            || header.expires_at.max(header.horizon) > s.passed()
        {
            break;
        }
        (last, are_own) = (last + 1, are_own && s.edges.is_own_run(grant, entry.run));
    }
    if last <= accepted + 1 {
        return Ok(());
    }
    // A header names only its run and that one's parent, so the count is exact only if the stretch is one run. Another
    // process's runs stay, since a backup's original may have had receipts for those.
    let has_key = s.directory.peer(s.directory.edge(grant).recipient).keys.is_some();
    if are_own && has_key && submitted <= accepted {
        s.edges.move_to_new_run(s.tx, s.directory, grant, accepted + 1)?;
    }
    s.edges.note_submitted(grant, last - 1);
    for seq in accepted + 1..last {
        lapse(s, grant, seq)?;
        accept_next(s, grant)?;
    }
    Ok(())
}
