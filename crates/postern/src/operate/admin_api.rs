use std::collections::HashSet;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use postern_admin_api::Operator;
use postern_operator::Profile;
use postern_rest::{Listen, Tokens};
use serde_json::json;

use crate::context::Context;
use crate::exit::bad_input;

#[derive(clap::Args)]
pub(crate) struct Options {
    #[command(flatten)]
    listen: Listen,
    /// Each line has a token, and then the admin.toml that it stands for, unless that is --admin
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
}

pub(crate) fn run(Options { listen, token_file }: Options, context: &Context) -> Result<()> {
    let tokens = read_tokens(&token_file, &listen, context)
        .map_err(|error| bad_input(format!("{}: {error:#}", token_file.display())))?;
    let server = listen.bind().map_err(|error| {
        if error.kind() == io::ErrorKind::InvalidInput { bad_input(error) } else { error.into() }
    })?;
    let url = server.url()?;
    context.out.result(&json!({"url": url}), format!("The admin API is described at {url}/openapi.json"))?;
    server.run(postern_admin_api::router(tokens), std::future::pending::<()>());
    Ok(())
}

fn read_tokens(file: &Path, listen: &Listen, context: &Context) -> Result<Tokens<Operator>> {
    let text = std::fs::read_to_string(file)?;
    postern_net::check_private(file)?;
    let (tokens, mut seen) = (Tokens::default(), HashSet::new());
    let mut add = |line: &str| {
        let (token, key) = match line.split_once(char::is_whitespace) {
            Some((token, key)) => (token, file.parent().unwrap_or(file).join(key.trim_start())),
            None => (line, context.admin_file()?.to_owned()),
        };
        listen.check_token(token)?;
        ensure!(seen.insert(token.to_owned()), "an earlier line has the same token");
        tokens.add(token, Operator::new(Profile::load(&key)?, context.timeout()), None);
        Ok(())
    };
    for (number, line) in (1..).zip(text.lines().map(str::trim)) {
        if !line.is_empty() && !line.starts_with('#') {
            add(line).with_context(|| format!("line {number}"))?;
        }
    }
    ensure!(!seen.is_empty(), "it has no token");
    Ok(tokens)
}
