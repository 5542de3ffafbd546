use std::io::{IsTerminal, stdin};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use postern_admin::{AddRelay, RelayChange, RelayInfo, RelayInvite, RelayState, Request, Status};
use postern_relay_node::RelayConfig;
use postern_wire::pb::Invite;

use crate::context::Context;
use crate::exit::{bad_input, unfinished};
use crate::files::read_file;
use crate::human;
use crate::operate::revocation::commit_one;
use crate::operate::status::{RELAY_HEADINGS, relay_cells};
use crate::options::{Consent, duration_ms};
use crate::output::{inert, progress};

const DRAIN_TIMEOUT_DEFAULT: Duration = Duration::from_secs(3600);

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Run one relay. It needs its invite the first time only
    Run(Setup),
    /// Make a relay's key and relay.toml without running it
    #[command(mut_arg("invite", |invite| invite.required(true)))]
    Init(Setup),
    /// Print a one-time invite for a new relay
    Add {
        name: String,
        #[arg(long)]
        zone: String,
        /// As its peers and devices will dial it
        #[arg(long, value_name = "HOST:PORT")]
        address: String,
    },
    /// List the relays
    List,
    /// Move a relay's mailboxes to others, and wait (an hour, unless --timeout) until it holds nothing
    Drain { name: String },
    /// Keep a relay's mailboxes in place while it is down for a reboot
    Maintenance {
        name: String,
        #[arg(long = "for", value_name = "TIME", default_value = "30m", value_parser = duration_ms)]
        for_ms: u64,
    },
    /// Change where a relay's peers and devices dial it
    SetAddress {
        name: String,
        #[arg(value_name = "HOST:PORT")]
        address: String,
    },
    /// End a drain or maintenance
    Activate { name: String },
    /// Forget a relay that holds nothing
    Remove { name: String },
    /// Have peers, the authority and devices refuse a seized relay, for good
    Revoke {
        name: String,
        #[command(flatten)]
        consent: Consent,
    },
    /// Give up dead relays and their copies, for good. Says first what may be lost
    WriteOff(super::write_off::Options),
}

#[derive(clap::Args)]
pub(crate) struct Setup {
    /// Holds the relay's key, relay.toml and data
    #[arg(long)]
    dir: PathBuf,
    /// From `postern relay add`, or - to read it from standard input, which keeps it out of `ps` and logs
    #[arg(long, env = "POSTERN_INVITE", hide_env_values = true)]
    invite: Option<String>,
    /// Where it listens, if not at the port of its address
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where it serves metrics
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
}

impl Setup {
    fn take_invite(&self) -> Result<()> {
        let Some(invite) = &self.invite else { return Ok(()) };
        let invite = if invite == "-" { read_invite()? } else { invite.clone() };
        // A relay's worker is this command again, with no input.
        if invite.is_empty() && RelayConfig::read(&self.dir).is_ok() {
            return Ok(());
        }
        Invite::from_text(&invite).map_err(bad_input)?;
        postern_relay_node::init(&self.dir, &invite, self.listen, self.metrics)
    }
}

fn read_invite() -> Result<String> {
    if !stdin().is_terminal() {
        return Ok(String::from_utf8_lossy(&read_file("-".as_ref())?).into_owned());
    }
    eprint!("Paste the invite: ");
    Ok(stdin().lines().next().transpose()?.unwrap_or_default())
}

pub(crate) fn run(command: Command, context: &Context) -> Result<()> {
    let out = context.out;
    match command {
        Command::Run(setup) => {
            super::start_logging();
            setup.take_invite()?;
            postern_relay_node::run(&setup.dir, setup.listen, setup.metrics)
        }
        Command::Init(setup) => {
            setup.take_invite()?;
            let text =
                format!("Made {}. Start it with `postern relay run --dir FOLDER`.", setup.dir.display());
            out.result(&serde_json::json!({"dir": setup.dir}), text)
        }
        Command::Add { name, zone, address } => {
            let invites: Vec<RelayInvite> =
                context.admin()?.ask(Request::AddRelays(vec![AddRelay { name, zone, address }]))?;
            let invite = invites.first().context("the authority gave no invite")?;
            out.result(invite, &invite.invite)?;
            let until = human::time(invite.expires_at);
            out.hint(format!("By {until}, run this on its machine, and paste the invite: postern relay run --dir DIR --invite -"));
            Ok(())
        }
        Command::List => out.list(
            &context.admin()?.ask::<Vec<RelayInfo>>(Request::ListRelays)?,
            RELAY_HEADINGS,
            relay_cells,
        ),
        Command::Drain { name } => drain(name, context),
        Command::Maintenance { name, for_ms } => change(name, RelayChange::Maintenance { for_ms }, context),
        Command::SetAddress { name, address } => change(name, RelayChange::Address(address), context),
        Command::Activate { name } => change(name, RelayChange::Activate, context),
        Command::Remove { name } => change(name, RelayChange::Remove, context),
        Command::Revoke { name, consent: Consent { reason, yes } } => {
            out.confirm(&format!("Revoke the relay {name} for good?"), yes)?;
            commit_one(Request::RevokeRelay { name, reason }, context)
        }
        Command::WriteOff(options) => super::write_off::run(options, context),
    }
}

fn change(name: String, change: RelayChange, context: &Context) -> Result<()> {
    show(&context.admin()?.ask(Request::ChangeRelay { name, change })?, context)
}

fn show(relay: &RelayInfo, context: &Context) -> Result<()> {
    context.out.result(relay, format!("{}: {}, at {}", relay.name, human::word(&relay.state), relay.address))
}

fn drain(name: String, context: &Context) -> Result<()> {
    let mut admin = context.admin()?;
    let mut relay: RelayInfo = admin.ask(Request::ChangeRelay { name, change: RelayChange::Drain })?;
    let left = |relay: &RelayInfo| {
        let (partitions, bundles) =
            (human::count(relay.partitions, "partition"), human::count(relay.bundles, "bundle"));
        format!("{} still has {partitions} and {bundles}", inert(&relay.name))
    };
    let waiting = progress(left(&relay), None);
    admin.await_status(context.chosen_timeout.unwrap_or(DRAIN_TIMEOUT_DEFAULT), |status: &Status| {
        if let Some(latest) = status.relays.iter().find(|other| other.id == relay.id) {
            relay = latest.clone();
        }
        waiting.set_message(left(&relay));
        relay.state != RelayState::Draining
    })?;
    drop(waiting);
    show(&relay, context)?;
    ensure!(relay.state != RelayState::Draining, unfinished(format!("{}; the drain goes on", left(&relay))));
    ensure!(relay.state == RelayState::Drained, "another request ended the drain");
    Ok(())
}
