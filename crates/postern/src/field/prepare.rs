use anyhow::Result;
use postern_device::{Error, Recipients};
use serde_json::json;

use super::contacts;
use super::draft::{Draft, Ready, refusal};
use crate::context::Context;
use crate::exit::bad_input;

#[derive(clap::Args)]
#[command(
    override_usage = "postern prepare <--to <NAME>... | --mission <MISSION>> [OPTIONS] <TEXT | --file <FILE>>",
    mut_arg("attach", |option| option.hide(true))
)]
pub(crate) struct Options {
    #[command(flatten)]
    draft: Draft,
}

pub(crate) fn run(Options { draft }: Options, context: &Context) -> Result<()> {
    let Ready { device, to, mission, payload, paths, valid_for, deadline, urgent, .. } =
        draft.open(context, false)?;
    if !paths.is_empty() {
        return Err(bad_input("a ticket cannot have files"));
    }
    if device.time().is_none() {
        contacts::refresh(&device, context)?;
    }
    if deadline.is_none() {
        device.refine_time(context.timeout())?;
    }
    let deadline = deadline.or(device.time().map(|now| now + valid_for)).ok_or(Error::TimeUnknown)?;
    let to = mission.as_deref().map_or(Recipients::Names(&to), Recipients::Mission);
    let ticket = device
        .prepare(to, &payload, deadline)
        .map_err(|it| refusal(it, Some(deadline)))?
        .with_urgency(urgent);
    let (text, recipients) = (ticket.to_string(), Vec::from_iter(ticket.recipients()));
    let described = json!({"ticket": text, "id": ticket.id(), "expires_at": ticket.expires_at(), "recipients": recipients});
    context.out.result(&described, text)
}
