use anyhow::{Context as _, Result};
use postern_gateway::ConsumerRow;
use serde_json::json;

use crate::context::Context;
use crate::human::count;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// Remove this consumer, and erase the events that only it has yet to confirm
    #[arg(long, value_name = "NAME")]
    remove: Option<String>,
}

pub(crate) fn run(Options { remove }: Options, context: &Context) -> Result<()> {
    let device = super::open(context)?;
    if let Some(name) = remove {
        device.remove_consumer(&name).with_context(|| format!("{name:?}"))?;
        return context.out.result(&json!({"removed": name}), format!("The consumer {name} is removed."));
    }
    let consumers = ConsumerRow::all(&device)?;
    if consumers.is_empty() {
        context.out.note("This device has no consumers. `postern gateway --consumer NAME` adds one.");
    }
    for ConsumerRow { name, confirmed, unconfirmed, .. } in consumers {
        let text = format!("{name} has {} to confirm.", count(unconfirmed, "event"));
        context
            .out
            .result(&json!({"name": name, "confirmed": confirmed, "unconfirmed": unconfirmed}), text)?;
    }
    Ok(())
}
