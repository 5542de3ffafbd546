use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use postern_device::{Delivery, State, SyncLimits, Synced};
use postern_wire::BundleId;
use serde_json::json;

use crate::context::Context;
use crate::exit::{bad_input, unfinished};
use crate::human;

const LOOK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub(crate) struct Options {
    /// The bundle's id, as `send` prints it
    id: BundleId,
    /// List the recipients that have not signed for it, in place of the counts
    #[arg(long)]
    missing: bool,
    /// Print the counts whenever they change, until every copy has ended or --timeout is over
    #[arg(long, conflicts_with = "missing")]
    follow: bool,
}

pub(crate) fn run(Options { id, missing, follow }: Options, context: &Context) -> Result<()> {
    let (device, began, mut shown) = (super::open(context)?, Instant::now(), BTreeMap::new());
    device.sent(id)?.ok_or_else(|| bad_input("this device has sent no such bundle, or has forgotten it"))?;
    let time_left = || context.timeout().saturating_sub(began.elapsed());
    if follow {
        // That keeps the link, on which relays pass on receipts as they come.
        device.wait_accepted(id, Duration::ZERO)?;
    }
    let timeout = if follow { time_left().min(LOOK_INTERVAL) } else { time_left() };
    let synced = device.sync(SyncLimits { timeout, bytes: None, collect: false })?;
    loop {
        let mut all = device.deliveries(id)?;
        let counts = count_states(&all);
        if missing {
            all.sort_by_cached_key(|it| it.to.to_lowercase());
            let rows = all.iter().filter(|it| it.state != State::Delivered);
            let rows =
                Vec::from_iter(rows.map(|it| BTreeMap::from([("to", &*it.to), ("state", it.state.code())])));
            context.out.list(&rows, ["to", "state"], |row| [row["to"].into(), row["state"].into()])?;
        } else if counts != shown {
            let words = counts.iter().map(|(state, count)| format!("{} {state}", human::number(*count)));
            let line = json!({"id": id, "recipients": all.len(), "states": counts});
            context.out.result(&line, Vec::from_iter(words).join(", "))?;
            shown = counts;
        }
        match synced {
            _ if all.iter().all(|it| it.state != State::Queued && !it.state.is_in_custody()) => return Ok(()),
            _ if follow && time_left().is_zero() => {
                return Err(unfinished(device.with_link_failure("some copies are still on their way")));
            }
            _ if follow => std::thread::sleep(time_left().min(LOOK_INTERVAL)),
            Synced::OutOfTime(delay) => return Err(device.timed_out(delay).into()),
            _ => return Ok(()),
        }
    }
}

fn count_states(deliveries: &[Delivery]) -> BTreeMap<&'static str, u64> {
    let mut counts = BTreeMap::new();
    deliveries.iter().for_each(|it| *counts.entry(it.state.code()).or_default() += 1);
    counts
}
