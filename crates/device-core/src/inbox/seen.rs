//! Remembers what became of bundles, as a sender that was restored can put one bundle on two branches.

use postern_wire::limits::{SLIP_AFTERLIFE, VALIDITY_MAX};
use postern_wire::{BundleId, DeviceId, GrantId, Header, Time};

use crate::Result;
use crate::records::{self, Key};
use crate::transaction::Transaction;

const DAY_MS: u64 = 86_400_000;

#[derive(Clone, Copy)]
pub(super) enum Fate {
    Delivered,
    /// It has had a notice.
    Expired,
    /// That notice went by a date which its sender could not be sure of.
    Outlived,
}

/// Files the bundle under the day after its expiry, or after today if that is later.
pub(super) fn note_seen(tx: &mut Transaction, sender: DeviceId, header: &Header, fate: Fate) -> Result<()> {
    let day = day_after(header.expires_at.max(tx.clock.passed(tx.now)));
    tx.records.put(&key(day.saturating_mul(DAY_MS), sender, header, fate), &())
}

/// If the backup held it undated, its two envelopes expire at different times. So it is looked for under the
/// days around its own; on a branch, under all that are possible.
pub(super) fn has_seen(
    tx: &mut Transaction,
    sender: DeviceId,
    header: &Header,
    fate: Fate,
    is_branch: bool,
) -> Result<bool> {
    let day = day_after(header.expires_at);
    let reach = if is_branch { VALIDITY_MAX.as_millis() as u64 / DAY_MS + 2 } else { 1 };
    let days = (day.saturating_sub(reach)..=day + reach).map(|day| day.saturating_mul(DAY_MS));
    // Format 1 filed it under its expiry.
    for until in days.chain([header.expires_at.0]) {
        if tx.records.find(&key(until, sender, header, fate))?.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A file is remembered for as long as its slip can last.
pub(crate) fn file_key(grant: GrantId, file: BundleId, expires_at: Time) -> Key<()> {
    records::seen()
        .number(day_after(expires_at + SLIP_AFTERLIFE).saturating_mul(DAY_MS))
        .id(&grant.0)
        .id(&file.0)
}

fn day_after(time: Time) -> u64 {
    time.0.div_ceil(DAY_MS) + 1
}

fn key(until: u64, sender: DeviceId, header: &Header, fate: Fate) -> Key<()> {
    let key = records::seen().number(until).id(&sender.0).id(&header.bundle().0);
    match fate {
        Fate::Delivered => key,
        Fate::Expired => key.id(b"x"),
        Fate::Outlived => key.id(b"o"),
    }
}
