use anyhow::{Result, bail};
use postern_device::{Cancellation, Cancelled};
use postern_operator::normal_name;
use postern_wire::BundleId;
use serde_json::json;

use super::files::Row;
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
    let device = super::open(context)?;
    let (answers, files) = (device.cancel(id, &to, context.timeout())?, device.file_deliveries(id)?);
    for Cancellation { to, answer } in &answers {
        let files = || files.iter().filter(|file| file.to == *to);
        let mut result = json!({"id": id, "to": to, "state": answer.code()});
        if files().next().is_some() {
            result["files"] = json!(Vec::from_iter(files().map(Row::from)));
        }
        let of_files = String::from_iter(files().map(|file| match file.outcome.is_some() {
            true => format!("\n  {}: {}", file.info.name, file.state),
            false => format!("\n  {}: it may have come, or may yet", file.info.name),
        }));
        context.out.result(&result, format!("{to}: {answer}{of_files}"))?;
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
        _ => Err(unfinished(device.with_link_failure(
            "not every custodian has answered; the request stays, and goes with the next connection",
        ))),
    }
}
