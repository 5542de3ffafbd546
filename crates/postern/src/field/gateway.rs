use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result};
use postern_device::Error;
use postern_rest::{Listen, Tokens};
use serde_json::json;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::context::Context;
use crate::exit::bad_input;

/// So that the first callers find the missions and the time known. Without a relay it serves all the same.
const FIRST_LINK_TIME_MAX: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub(crate) struct Options {
    #[command(flatten)]
    listen: Listen,
    /// Each line is a token, with which a caller can send and read as this device
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
}

pub(crate) fn run(Options { listen, token_file }: Options, context: &Context) -> Result<()> {
    crate::nodes::start_logging();
    let tokens = read_tokens(&token_file, &listen)
        .map_err(|error| bad_input(format!("{}: {error:#}", token_file.display())))?;
    postern_net::grow_descriptor_table();
    let blame = |it: io::Error| if it.kind() == ErrorKind::InvalidInput { bad_input(it) } else { it.into() };
    let (server, device) = (listen.bind().map_err(blame)?, Arc::new(super::open(context)?));
    device.sign_once_confirmed()?;
    device.follow()?;
    match device.wait_for_contacts(FIRST_LINK_TIME_MAX) {
        // Its callers can still read what had come.
        Ok(_) | Err(Error::Revoked) => {}
        Err(error) => return Err(error.into()),
    }
    let (mut signals, stopped) = (Signals::new([SIGINT, SIGTERM])?, device.clone());
    std::thread::spawn(move || signals.forever().for_each(|_| stopped.stop()));
    let url = server.url()?;
    let text = format!("The gateway is ready at {url}. Its calls are in {url}/openapi.json");
    context.out.result(&json!({"event": "ready", "url": url}), text)?;
    Ok(postern_gateway::serve(device, server, tokens, context.timeout())?)
}

fn read_tokens(path: &Path, listen: &Listen) -> Result<Tokens<()>> {
    postern_net::check_private(path)?;
    let (text, tokens) = (std::fs::read_to_string(path)?, Tokens::default());
    let lines = (1..).zip(text.lines().map(str::trim));
    let lines = Vec::from_iter(lines.filter(|(_, line)| !line.is_empty() && !line.starts_with('#')));
    anyhow::ensure!(!lines.is_empty(), "it has no token; `openssl rand -hex 32` makes one");
    for (number, token) in lines {
        listen.check_token(token).with_context(|| format!("line {number}"))?;
        tokens.add(token, (), None);
    }
    Ok(tokens)
}
