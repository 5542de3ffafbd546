//! Remembers delivered bundles, as a sender that was restored can put one bundle on two branches.

use postern_wire::limits::VALIDITY_MAX;
use postern_wire::{DeviceId, Header};

use crate::transaction::Transaction;
use crate::{Result, records};

const DAY_MS: u64 = 86_400_000;

/// Notes the bundle, and returns whether it has come before.
///
/// If the backup held it undated, its two envelopes expire at different times. So it is filed under the
/// day after its expiry, and looked for under the days around; on a branch, under all that are possible.
pub(super) fn has_seen(
    tx: &mut Transaction,
    sender: DeviceId,
    header: &Header,
    is_branch: bool,
) -> Result<bool> {
    let key = |until: u64| records::seen().number(until).id(&sender.0).id(&header.bundle().0);
    let day = header.expires_at.0.div_ceil(DAY_MS) + 1;
    let reach = if is_branch { VALIDITY_MAX.as_millis() as u64 / DAY_MS + 2 } else { 1 };
    let days = (day.saturating_sub(reach)..=day + reach).map(|day| day.saturating_mul(DAY_MS));
    // Format 1 filed it under its expiry.
    for until in days.chain([header.expires_at.0]) {
        if tx.records.find(&key(until))?.is_some() {
            return Ok(true);
        }
    }
    tx.records.put(&key(day.saturating_mul(DAY_MS)), &())?;
    Ok(false)
}
