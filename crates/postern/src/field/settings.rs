use anyhow::Result;
use clap::builder::BoolishValueParser;
use postern_device::{Settings, SyncLimits, Synced};
use serde_json::json;

use crate::context::Context;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// Let a copy of this folder take over: receipts wait until `recv` has confirmed, and an order
    /// with a ticket from `prepare` comes once, whichever copy sends it
    #[arg(long, value_name = "on|off", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    failover: Option<bool>,
    /// What relays pass to their webhook when mail waits for this device
    #[arg(long, value_name = "TOKEN", allow_hyphen_values = true)]
    wake_token: Option<String>,
    /// Take the token back
    #[arg(long, conflicts_with = "wake_token")]
    no_wake_token: bool,
}

pub(crate) fn run(options: Options, context: &Context) -> Result<()> {
    let device = super::open(context)?;
    let tells_relays = options.wake_token.is_some() || options.no_wake_token;
    if tells_relays {
        device.set_wake_token(options.wake_token.as_deref())?;
    }
    options.failover.map(|failover| device.set_failover(failover)).transpose()?;
    let Settings { failover, wake_token } = device.settings();
    let wake_token = wake_token.filter(|token| !token.is_empty());
    let text = format!(
        "Failover is {}. The wake token is {}.",
        if failover { "on" } else { "off" },
        wake_token.as_deref().unwrap_or("not set")
    );
    context.out.result(&json!({"failover": failover, "wake_token": wake_token}), text)?;
    let limits = SyncLimits { timeout: context.timeout(), bytes: None, collect: false };
    match tells_relays.then(|| device.sync(limits)).transpose()? {
        Some(Synced::OutOfTime(delay)) => Err(device.timed_out(delay).into()),
        _ => Ok(()),
    }
}
