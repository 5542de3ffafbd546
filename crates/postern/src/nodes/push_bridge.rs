use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;

use anyhow::{Context as _, Result};
use postern_push::{Bridge, Contact, Origin, VapidKey};
use serde_json::json;

use crate::context::Context;
use crate::exit::bad_input;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Make the bridge's key unless the file is there, and print the public key that phones subscribe with
    Key { file: PathBuf },
    /// Pass the relays' wake calls on to phones' push services
    Run {
        /// The file from `push-bridge key`
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// How push services can reach you, such as mailto:ops@example.org
        #[arg(long, value_name = "URL")]
        contact: Contact,
        /// A push service that it may call, such as https://ntfy.example.org or https://*.push.apple.com. Repeat it for each
        #[arg(long, value_name = "ORIGIN", required = true)]
        allow: Vec<Origin>,
        /// Only relays should reach it
        #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7480")]
        listen: SocketAddr,
    },
}

pub(crate) fn run(command: Command, context: &Context) -> Result<()> {
    match command {
        Command::Key { file } => {
            let public_key = VapidKey::read_or_make(&file)?.public();
            Ok(context.out.result(&json!({"public_key": public_key}), &public_key)?)
        }
        Command::Run { key, contact, allow, listen } => {
            super::start_logging();
            let key = VapidKey::read(&key).map_err(|error| bad_input(format!("{error:#}")))?;
            let bridge = Bridge::new(key, contact, allow)?;
            let listener = TcpListener::bind(listen).with_context(|| format!("cannot listen on {listen}"))?;
            let url = format!("http://{}/wake/{{token}}", listener.local_addr()?);
            let text = format!("The bridge is ready. In each relay.toml, put:\n\n  wake_url = \"{url}\"");
            context.out.result(&json!({"event": "ready", "wake_url": url}), text)?;
            bridge.serve(listener)
        }
    }
}
