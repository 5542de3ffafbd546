use anyhow::Result;
use clap::builder::BoolishValueParser;
use postern_device::Settings;
use serde_json::json;

use crate::context::Context;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// Let a copy of this folder take over: receipts wait until `recv` has confirmed, and recipients drop an
    /// order that is sent again with its --idempotency-key
    #[arg(long, value_name = "on|off", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    failover: Option<bool>,
}

pub(crate) fn run(options: Options, context: &Context) -> Result<()> {
    let device = super::open(context)?;
    options.failover.map(|failover| device.set_failover(failover)).transpose()?;
    let Settings { failover, .. } = device.settings();
    context.out.result(
        &json!({"failover": failover}),
        format!("Failover is {}.", if failover { "on" } else { "off" }),
    )
}
