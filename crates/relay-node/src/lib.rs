//! The relay as a process. A supervisor keeps one worker running, since the worker has the kernel kill it
//! when it cannot fence in time.

mod checker;
mod dead_man;
mod disk_watch;
mod encoders;
mod folder;
mod keeper;
mod known_nodes;
mod log_pipe;
mod memory;
mod metrics;
mod notes;
mod supervisor;
mod webhook;
mod worker;

use std::net::SocketAddr;
use std::path::Path;

pub use folder::{RelayConfig, init};
pub use webhook::WakeUrl;

/// Runs the relay in `dir` until SIGTERM or SIGINT. The addresses override the configuration's for this run.
///
/// Call it from the main thread. The worker is this program started again with the same arguments, which
/// must lead it here too.
pub fn run(dir: &Path, listen: Option<SocketAddr>, metrics: Option<SocketAddr>) -> anyhow::Result<()> {
    // The supervisor reads the folder too, so that a mistake in it is reported once, and at once.
    let mut folder = folder::Folder::open(dir)?;
    folder.config.listen = listen.unwrap_or(folder.config.listen);
    folder.config.metrics = metrics.unwrap_or(folder.config.metrics);
    if supervisor::bind_to_supervisor()? {
        return worker::run(dir, folder);
    }
    // A worker does without, so that one which starts during a renewal still serves the other phones.
    folder.config.wss.iter().try_for_each(postern_net::CertificateFiles::check)?;
    supervisor::run()
}
