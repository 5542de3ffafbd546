use std::time::{Duration, Instant};

use anyhow::Result;
use postern_device::{Client, Contact, SyncLimits, Synced};
use postern_wire::Time;
use serde::Serialize;

use crate::context::Context;
use crate::human;

/// After this long the device is taken to be offline.
const REFRESH_TIME_MAX: Duration = Duration::from_secs(3);
/// Unless this much has come in that time, as of a long directory.
const FLOWING_BYTES: u64 = 32 << 10;

#[derive(Serialize)]
struct Row {
    name: String,
    missions: Vec<String>,
    until: Option<Time>,
    joined: bool,
}

pub(crate) fn run(context: &Context) -> Result<()> {
    let device = super::open(context)?;
    refresh(&device, context)?;
    let row =
        |Contact { name, missions, until, has_joined }| Row { name, missions, until, joined: has_joined };
    let rows: Vec<_> = device.contacts()?.into_iter().map(row).collect();
    context.out.list(&rows, ["device", "missions", "until", "joined"], |row| {
        let (missions, until) = (Some(row.missions.join(", ")), row.until.map(human::time));
        [
            row.name.clone(),
            human::or_dash(missions),
            human::or_dash(until),
            if row.joined { "yes" } else { "no" }.into(),
        ]
    })
}

/// Fetches the latest grants if a relay is in reach. Returns what is left of the timeout.
pub(super) fn refresh(device: &Client, context: &Context) -> Result<Duration> {
    refresh_by(device, context, |timeout| {
        Ok(device.sync(SyncLimits { timeout, bytes: None, collect: false })? == Synced::Done)
    })
}

pub(super) fn refresh_by(
    device: &Client,
    context: &Context,
    is_fresh: impl Fn(Duration) -> postern_device::Result<bool>,
) -> Result<Duration> {
    let began = Instant::now();
    loop {
        let (left, traffic) =
            (context.timeout().saturating_sub(began.elapsed()), device.status().traffic_bytes);
        if is_fresh(left.min(REFRESH_TIME_MAX))? {
            break;
        } else if left <= REFRESH_TIME_MAX || device.status().traffic_bytes < traffic + FLOWING_BYTES {
            let cause = device.with_link_failure("The relays did not answer in time");
            context.out.note(format!("{cause}, so this goes by the grants that the device has."));
            break;
        }
    }
    Ok(context.timeout().saturating_sub(began.elapsed()))
}
