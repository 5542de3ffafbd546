//! Setting up, running and managing the network's own nodes.

pub(crate) mod authority;
mod certifier;
pub(crate) mod init;
pub(crate) mod push_bridge;
pub(crate) mod relay;
mod write_off;

use std::io::IsTerminal;

use tracing_subscriber::EnvFilter;

/// Logs go to standard error, at the levels that `POSTERN_LOG` names.
pub(crate) fn start_logging() {
    let filter =
        EnvFilter::try_from_env("POSTERN_LOG").unwrap_or_else(|_| EnvFilter::new("info,openraft=off"));
    let colour = std::io::stderr().is_terminal();
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr)
        .with_ansi(colour)
        // Or a log on a full disk would end the server, since the complaint goes to the same file and panics.
        .log_internal_errors(false)
        .try_init()
        .ok();
}
