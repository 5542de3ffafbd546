use anyhow::{Result, bail};
use postern_device::{Cancellation, Cancelled};
use postern_operator::normal_name;
use postern_wire::BundleId;
use serde_json::json;

use crate::context::Context;
use crate::exit::unfinished;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// The bundle's id, as `send` and `outbox` print it
    id: BundleId,
    /// Only for these recipients
    #[arg(long, value_name = "NAME", num_args = 1..)]
    to: Vec<String>,
}

pub(crate) fn run(Options { id, to }: Options, context: &Context) -> Result<()> {
    let to: Vec<_> = to.iter().map(|name| normal_name(name)).collect();
    let answers = super::open(context)?.cancel(id, &to, context.timeout())?;
    for Cancellation { to, answer } in &answers {
        context
            .out
            .result(&json!({"id": id, "to": to, "state": answer.code()}), format!("{to}: {answer}"))?;
    }
    let count = |wanted: Cancelled| answers.iter().filter(|it| it.answer == wanted).count();
    let unblocked = count(Cancelled::Barred) + count(Cancelled::OverLimit);
    match (count(Cancelled::Pending), answers.len() - count(Cancelled::Yes)) {
        _ if unblocked > 0 => {
            bail!(
                "it is not blocked for {unblocked} of {} recipients, and may still be delivered",
                answers.len()
            )
        }
        (0, 0) => Ok(()),
        (0, missed) => bail!("{missed} of {} recipients have it, or may have", answers.len()),
        _ => Err(unfinished(
            "not every custodian has answered; the request stays, and goes with the next connection",
        )),
    }
}
