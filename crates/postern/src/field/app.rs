//! `postern app`: serves the web app's files to phones.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use postern_app_server::Site;
use postern_rest::Listen;

use super::serving::{announce, bind};
use crate::context::Context;
use crate::exit::bad_input;

#[derive(Args)]
pub(crate) struct Options {
    #[command(flatten)]
    listen: Listen,
    /// The app's files. The default is where the Debian package has them
    #[arg(long, value_name = "DIR", default_value = "/usr/share/postern/app")]
    dir: PathBuf,
    /// The push bridge's public key, with which the app offers notifications
    #[arg(long, value_name = "KEY")]
    push_key: Option<String>,
}

pub(crate) fn run(Options { listen, dir, push_key }: Options, context: &Context) -> Result<()> {
    crate::nodes::start_logging();
    let advice = "Install the Debian package, or run app/build and pass --dir target/app";
    let mut site =
        Site::read(&dir).map_err(|why| bad_input(format!("{}: {why:#}. {advice}", dir.display())))?;
    if let Some(key) = push_key {
        site.set_push_key(&key).map_err(|why| bad_input(format!("--push-key: {why}")))?;
    }
    let server = bind(&listen)?;
    announce("The app", &server, context)?;
    site.serve(server);
    Ok(())
}
