use anyhow::Result;
use serde::Serialize;

use crate::context::Context;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// The number of the last line of `recv` that is stored or handled
    number: u64,
}

#[derive(Serialize)]
struct Confirmed {
    confirmed: u64,
    unconfirmed: u64,
}

pub(crate) fn run(Options { number }: Options, context: &Context) -> Result<()> {
    let device = super::open(context)?;
    device.confirm(number)?;
    let unconfirmed = device.unconfirmed()?;
    let text = format!("Confirmed up to {number}, with {unconfirmed} left.");
    context.out.result(&Confirmed { confirmed: number, unconfirmed }, text)
}
