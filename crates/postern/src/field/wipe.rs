use anyhow::Result;
use serde_json::json;

use crate::context::Context;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// Do not ask first
    #[arg(long)]
    yes: bool,
}

pub(crate) fn run(Options { yes }: Options, context: &Context) -> Result<()> {
    let device = super::open(context)?;
    let name = device.status().name.unwrap_or_default();
    context.out.confirm(&format!("Erase the keys, inbox and outbox of {name} for good?"), yes)?;
    device.wipe()?;
    context.out.result(&json!({"name": name, "state": "wiped"}), format!("Wiped {name}."))
}
