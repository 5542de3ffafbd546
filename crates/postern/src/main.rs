//! The `postern` command: nodes, operators' tasks, and a device for the terminal.

mod context;
mod exit;
mod field;
mod files;
mod human;
mod local;
mod nodes;
mod operate;
mod options;
mod output;
mod signals;
mod table;

use std::io::Write;

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};
use postern_admin::Action;

use crate::context::Context;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const AFTER_HELP: &str = "Start with `postern demo`.

Exit codes: 0 done, 1 failed or refused, 2 wrong usage or bad input,
3 not finished within --timeout (pending, queued or delayed; safe to ask again).";

/// Carries sealed bundles between devices that are often offline, and never to a revoked one
#[derive(Parser)]
#[command(name = "postern", version, after_help = AFTER_HELP, max_term_width = 110)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    context: Context,
}

#[derive(Subcommand)]
enum Command {
    /// Tell the story of a stolen phone on a real cluster, in a temporary folder
    Demo,
    /// Run a cluster on this machine, for development
    Dev(local::dev::Options),

    /// Make a network's keys and its authority nodes' folders
    Init(nodes::init::Options),
    /// Run and manage the authority's nodes
    #[command(subcommand)]
    Authority(nodes::authority::Command),
    /// Run and manage relays
    #[command(subcommand)]
    Relay(nodes::relay::Command),
    /// Wake phones by Web Push or UnifiedPush
    #[command(subcommand)]
    PushBridge(nodes::push_bridge::Command),

    /// Show the leader, the relays, and whatever needs mending
    Status,
    /// Invite, list and replace devices
    #[command(subcommand)]
    Device(operate::device::Command),
    /// Change who is in a mission, and who may send to whom in it
    #[command(subcommand)]
    Mission(operate::mission::Command),
    /// Say who may send to whom
    #[command(subcommand)]
    Grant(operate::grant::Command),
    /// Cut devices or edges off for good, and wait until that is committed
    Revoke(operate::restrict::Options),
    /// Cut devices or edges off until they are resumed, keeping their queues
    Suspend(operate::restrict::Options),
    /// Lift a suspension
    Resume(operate::restrict::Options),
    /// Follow revocations, and report what the revoked devices got
    #[command(subcommand)]
    Revocation(operate::revocation::Command),
    /// See and release what revoked devices had sent
    #[command(subcommand)]
    Quarantine(operate::quarantine::Command),
    /// Explain where an edge's bundles are, and what holds them
    Why(operate::why::Options),
    /// Manage operators' keys
    #[command(subcommand)]
    Operator(operate::operator::Command),
    /// Show who did what, when and why
    Audit(operate::audit::Options),
    /// Serve the web console on loopback, and print a one-time login link
    Console(operate::console::Options),
    /// Serve the operators' commands over HTTP
    AdminApi(operate::admin_api::Options),

    /// Make this device's keys and enrol it
    Join(field::join::Options),
    /// Queue a bundle, and wait until it is accepted
    Send(field::send::Options),
    /// Print a ticket, from which this device or its standby can send one bundle
    Prepare(field::prepare::Options),
    /// List whom this device may reach, with their missions
    Contacts,
    /// Take back a bundle that has not been collected
    Cancel(field::cancel::Options),
    /// List the bundles that could not be sent and are still kept, or discard one
    Unsent(field::unsent::Options),
    /// Send such a bundle again, with its files
    Resend(field::resend::Options),
    /// Print what has come, until caught up
    Recv(field::recv::Options),
    /// Erase what `recv` has printed into a pipe, up to a number
    Confirm(field::confirm::Options),
    /// Show the bundles that recipients have not signed for, and why
    Outbox(field::outbox::Options),
    /// Show the files that are on their way, to and from this device, or decline some
    Files(field::files::Options),
    /// Count a sent bundle's recipients by state, or list those that lack it
    Deliveries(field::deliveries::Options),
    /// Let other programs send and receive as this device, over HTTP
    Gateway(field::gateway::Options),
    /// Serve the duty desk: a web page for several officers, beside a gateway
    Desk(field::desk::Options),
    /// Serve the web app's files to phones
    App(field::app::Options),
    /// List or remove the gateway's named consumers
    Consumers(field::consumers::Options),
    /// Show or change this device's stored settings
    Settings(field::settings::Options),
    /// Erase this device's keys and messages
    Wipe(field::wipe::Options),

    /// Print a completion script for a shell
    Completions { shell: clap_complete::Shell },
}

fn main() {
    let Cli { command, context } = Cli::parse();
    let code = run(command, &context).map_or_else(|error| exit::report(&error, context.out), |()| 0);
    // Nobody is left to tell if this fails.
    let _ = std::io::stdout().flush();
    // Probes of the other authority nodes may still be running.
    postern_sys::exit_at_once(code)
}

fn run(command: Command, context: &Context) -> Result<()> {
    signals::prepare_for(&command)?;
    match command {
        Command::Demo => local::demo::run(context),
        Command::Dev(options) => local::dev::run(options, context),
        Command::Init(options) => nodes::init::run(options, context),
        Command::Authority(command) => nodes::authority::run(command, context),
        Command::Relay(command) => nodes::relay::run(command, context),
        Command::PushBridge(command) => nodes::push_bridge::run(command, context),
        Command::Status => operate::status::run(context),
        Command::Device(command) => operate::device::run(command, context),
        Command::Mission(command) => operate::mission::run(command, context),
        Command::Grant(command) => operate::grant::run(command, context),
        Command::Revoke(options) => operate::restrict::run(Action::Revoke, options, context),
        Command::Suspend(options) => operate::restrict::run(Action::Suspend, options, context),
        Command::Resume(options) => operate::restrict::run(Action::Resume, options, context),
        Command::Revocation(command) => operate::revocation::run(command, context),
        Command::Quarantine(command) => operate::quarantine::run(command, context),
        Command::Why(options) => operate::why::run(options, context),
        Command::Operator(command) => operate::operator::run(command, context),
        Command::Audit(options) => operate::audit::run(options, context),
        Command::Console(options) => operate::console::run(options, context),
        Command::AdminApi(options) => operate::admin_api::run(options, context),
        Command::Join(options) => field::join::run(options, context),
        Command::Send(options) => field::send::run(options, context),
        Command::Prepare(options) => field::prepare::run(options, context),
        Command::Contacts => field::contacts::run(context),
        Command::Cancel(options) => field::cancel::run(options, context),
        Command::Unsent(options) => field::unsent::run(options, context),
        Command::Resend(options) => field::resend::run(options, context),
        Command::Recv(options) => field::recv::run(options, context),
        Command::Confirm(options) => field::confirm::run(options, context),
        Command::Outbox(options) => field::outbox::run(options, context),
        Command::Files(options) => field::files::run(options, context),
        Command::Deliveries(options) => field::deliveries::run(options, context),
        Command::Gateway(options) => field::gateway::run(options, context),
        Command::Consumers(options) => field::consumers::run(options, context),
        Command::Desk(options) => field::desk::run(options, context),
        Command::App(options) => field::app::run(options, context),
        Command::Settings(options) => field::settings::run(options, context),
        Command::Wipe(options) => field::wipe::run(options, context),
        Command::Completions { shell } => {
            // The generator panics on a closed pipe, so it writes to memory.
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "postern", &mut script);
            Ok(std::io::stdout().write_all(&script)?)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_options_are_consistent() {
        Cli::command().debug_assert();
    }
}
