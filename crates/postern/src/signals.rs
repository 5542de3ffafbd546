//! What signals do to a command, where the kernel's defaults are not what operators expect.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::flag;

use crate::Command;
use crate::nodes::{authority, push_bridge, relay};

pub(crate) fn prepare_for(command: &Command) -> std::io::Result<()> {
    let (is_server, stops_by_itself) = match command {
        Command::Relay(relay::Command::Run(_)) | Command::Gateway(_) => (true, true),
        Command::Authority(authority::Command::Run { .. })
        | Command::PushBridge(push_bridge::Command::Run { .. })
        | Command::App(_)
        | Command::AdminApi(_) => (true, false),
        Command::Desk(options) => (options.is_server(), false),
        Command::Demo | Command::Dev(_) => (false, true),
        _ => (false, false),
    };
    // Tools that rotate logs or renew certificates send SIGHUP, and mean a server to go on.
    if is_server {
        flag::register(SIGHUP, Arc::default())?;
    }
    // The kernel gives a container's first process only the signals that it has a handler for.
    if std::process::id() == 1 && !stops_by_itself {
        for signal in [SIGINT, SIGTERM] {
            flag::register_conditional_shutdown(signal, 128 + signal, Arc::new(AtomicBool::new(true)))?;
        }
    }
    Ok(())
}
