//! The options that every command takes.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::Result;
use postern_operator::{Budget, Client, parse_duration};

use crate::exit::bad_input;
use crate::output::Output;

/// Long enough to wait out a silent relay after a change of leader.
const TIMEOUT_DEFAULT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[command(next_help_heading = "Options of all commands")]
pub(crate) struct Context {
    #[command(flatten)]
    pub(crate) out: Output,
    /// The operator's key file, for operators' commands
    #[arg(long, global = true, env = "POSTERN_ADMIN", value_name = "FILE")]
    admin: Option<PathBuf>,
    /// The device's folder, for join, send, contacts, recv, confirm and outbox
    #[arg(long, global = true, env = "POSTERN_HOME", value_name = "DIR")]
    home: Option<PathBuf>,
    /// A file with the key that encrypts the device's store, from join on: 32 bytes, or 64 hexadecimal digits
    #[arg(long, global = true, env = "POSTERN_STORE_KEY_FILE", value_name = "FILE")]
    pub(crate) store_key_file: Option<PathBuf>,
    /// A device connects in a WebSocket, for networks that pass only HTTPS. `dev` lets such devices and browsers in
    #[arg(long, global = true, env = "POSTERN_WSS", value_parser = clap::builder::BoolishValueParser::new())]
    pub(crate) wss: bool,
    /// A device connects through this HTTP proxy: http://[USER:PASSWORD@]HOST:PORT
    #[arg(long, global = true, env = "POSTERN_PROXY", hide_env_values = true, value_name = "URL")]
    pub(crate) proxy: Option<String>,
    /// How long to wait before exiting with 3, such as 90s or 5m [default: 30s]
    #[arg(long = "timeout", global = true, value_name = "TIME", value_parser = seconds_or_duration)]
    pub(crate) chosen_timeout: Option<Duration>,
    #[arg(skip)]
    budget: OnceLock<Budget>,
}

impl Context {
    pub(crate) fn timeout(&self) -> Duration {
        self.chosen_timeout.unwrap_or(TIMEOUT_DEFAULT)
    }

    pub(crate) fn admin_file(&self) -> Result<&Path> {
        self.admin
            .as_deref()
            .ok_or_else(|| bad_input("name your admin.toml with --admin FILE or POSTERN_ADMIN"))
    }

    pub(crate) fn admin(&self) -> Result<Client> {
        let mut client = Client::open(self.admin_file()?).map_err(bad_input)?;
        client.share_timeout(self.timeout(), self.budget.get_or_init(|| Budget::new(self.timeout())).clone());
        Ok(client)
    }

    pub(crate) fn home(&self) -> Result<&Path> {
        self.home
            .as_deref()
            .ok_or_else(|| bad_input("name the device's folder with --home DIR or POSTERN_HOME"))
    }
}

fn seconds_or_duration(text: &str) -> Result<Duration, String> {
    const LONGEST: Duration = Duration::from_secs(u32::MAX as u64);
    let length = match text.trim_end_matches('s').parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).map_err(|error| error.to_string()),
        Err(_) => parse_duration(text),
    };
    Ok(length?.min(LONGEST))
}
