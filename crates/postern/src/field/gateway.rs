use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use postern_device::Error;
use postern_gateway::Holder;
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
    /// Each line is a token, with which a caller can send and read as this device. `TOKEN NAME` ties it to a consumer
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
    /// Add a consumer, which gets every event. Give it once for each. It stays until `postern consumers --remove`
    #[arg(long = "consumer", value_name = "NAME")]
    consumers: Vec<String>,
}

pub(crate) fn run(Options { listen, token_file, consumers }: Options, context: &Context) -> Result<()> {
    crate::nodes::start_logging();
    let in_token_file = |error: anyhow::Error| bad_input(format!("{}: {error:#}", token_file.display()));
    let lines = read_tokens(&token_file, &listen).map_err(in_token_file)?;
    postern_net::grow_descriptor_table();
    let blame = |it: io::Error| if it.kind() == ErrorKind::InvalidInput { bad_input(it) } else { it.into() };
    let (server, device) = (listen.bind().map_err(blame)?, Arc::new(super::open(context)?));
    // A start that is refused must add no consumer, since one that never reads would keep every event.
    device.open_inbox()?;
    let known = Vec::from_iter(device.consumers()?.into_iter().map(|it| it.name).chain(consumers.clone()));
    let tokens = tie_tokens(lines, &known).map_err(in_token_file)?;
    device.add_consumers(&consumers)?;
    device.sign_once_confirmed()?;
    device.keep_pace_with_pages()?;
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

struct TokenLine {
    number: usize,
    token: String,
    consumer: Option<String>,
}

fn read_tokens(path: &Path, listen: &Listen) -> Result<Vec<TokenLine>> {
    postern_net::check_private(path)?;
    let (text, mut tokens) = (std::fs::read_to_string(path)?, Vec::<TokenLine>::new());
    let lines = (1..).zip(text.trim_start_matches('\u{feff}').lines().map(str::trim));
    for (number, line) in lines.filter(|(_, line)| !line.is_empty() && !line.starts_with('#')) {
        let (token, name) = line.split_once([' ', '\t']).unzip();
        let (token, consumer) = (token.unwrap_or(line).to_owned(), name.map(|it| it.trim().to_owned()));
        listen.check_token(&token).with_context(|| format!("line {number}"))?;
        if let Some(earlier) = tokens.iter().find(|it| it.token == token && it.consumer != consumer) {
            bail!("line {number}: line {} has the same token, with other powers", earlier.number);
        }
        tokens.push(TokenLine { number, token, consumer });
    }
    ensure!(!tokens.is_empty(), "it has no token; `openssl rand -hex 32` makes one");
    Ok(tokens)
}

fn tie_tokens(lines: Vec<TokenLine>, consumers: &[String]) -> Result<Tokens<Holder>> {
    let tokens = Tokens::default();
    for TokenLine { number, token, consumer } in lines {
        // The word is not repeated, since it may be a token that has slipped.
        ensure!(
            consumer.as_ref().is_none_or(|name| consumers.contains(name)),
            "line {number}: what follows the token is no consumer's name; `--consumer NAME` adds one"
        );
        tokens.add(&token, Holder { consumer }, None);
    }
    Ok(tokens)
}
