use anyhow::Result;
use postern_device::{Client, Error};
use serde_json::json;

use crate::context::Context;
use crate::files::read_file;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// From `postern device add`, or - to read it from standard input
    invite: String,
}

pub(crate) fn run(Options { mut invite }: Options, context: &Context) -> Result<()> {
    if invite == "-" {
        invite = String::from_utf8_lossy(&read_file(invite.as_ref())?).into_owned();
    }
    let home = context.home()?;
    let status = match Client::join(home, &invite, &super::options(context)?, context.timeout()) {
        Err(error @ (Error::WrongKey | Error::AlreadyJoined | Error::Damaged(_))) => {
            return Err(super::naming(error, home, context));
        }
        joined => joined?.status(),
    };
    let name = status.name.unwrap_or_default();
    context
        .out
        .result(&json!({"name": name, "id": status.id, "state": "joined"}), format!("Joined as {name}."))
}
