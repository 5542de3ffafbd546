use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use postern_device::{Client, Delivery, Pending, SyncLimits, Synced};
use postern_wire::{BundleId, Time};
use serde::Serialize;

use crate::context::Context;
use crate::human;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// Connect first, to submit what is queued and fetch receipts
    #[arg(long)]
    sync: bool,
}

#[derive(Serialize)]
struct Row {
    id: BundleId,
    to: String,
    state: &'static str,
    /// Unknown once the bundle is forgotten.
    expires_at: Option<Time>,
    waits_for: String,
    #[serde(skip)]
    why: String,
    #[serde(skip)]
    number: u64,
}

pub(crate) fn run(options: Options, context: &Context) -> Result<()> {
    let device = super::open(context)?;
    let synced = if options.sync { sync(&device, context.timeout())? } else { Synced::Done };
    let row = |Pending { sent, to, state, waits_for }| Row {
        id: sent.id,
        to,
        state: state.code(),
        expires_at: Some(sent.expires_at),
        waits_for: waits_for.code(),
        why: waits_for.to_string(),
        number: sent.number,
    };
    let mut rows = Vec::new();
    // A failure must not leave the list as a delivery does, so it stays until `recv` has told it.
    for Delivery { id, to, state } in device.outcomes()?.into_iter().filter(|it| !it.state.is_in_custody()) {
        let Some(why) = super::failure(state) else { continue };
        let sent = device.sent(id)?;
        let (expires_at, number) = (sent.map(|sent| sent.expires_at), sent.map_or(0, |sent| sent.number));
        rows.push(Row {
            id,
            to,
            state: state.code(),
            expires_at,
            waits_for: "recv".into(),
            why: why.into(),
            number,
        });
    }
    let ended = BTreeSet::from_iter(rows.iter().map(|row| (row.id, row.to.clone())));
    let pending = device.outbox()?.into_iter().map(row);
    rows.extend(pending.filter(|row| !ended.contains(&(row.id, row.to.clone()))));
    rows.sort_by_key(|row| row.number);
    context.out.list(&rows, ["bundle", "to", "state", "expires", "why"], |row| {
        [
            row.id.to_string(),
            row.to.clone(),
            row.state.into(),
            human::or_dash(row.expires_at.map(human::time)),
            row.why.clone(),
        ]
    })?;
    match synced {
        Synced::OutOfTime(delay) => Err(device.timed_out(delay).into()),
        _ => Ok(()),
    }
}

fn sync(device: &Client, timeout: Duration) -> Result<Synced> {
    if device.outbox()?.is_empty() && device.sent_files()?.iter().all(|file| file.outcome.is_some()) {
        return Ok(Synced::Done);
    }
    Ok(device.sync(SyncLimits { timeout, bytes: None, collect: false })?)
}
