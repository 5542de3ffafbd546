//! Following a revocation to its commit.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use postern_admin::*;
use postern_operator::Client;

use super::listing::Limit;
use super::report;
use crate::context::Context;
use crate::exit::unfinished;
use crate::human::{self, count};
use crate::output::{inert, progress};
use crate::table::table;

const USUAL_COMMIT_TIME: Duration = Duration::from_millis(200);
const WAIT_NOTE_EVERY: Duration = Duration::from_secs(2);

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// List revocations and suspensions, the newest first
    List {
        /// Words from the names, missions, operator or reason
        search: Vec<String>,
        #[command(flatten)]
        limit: Limit,
    },
    /// Show which relays a revocation still waits for. Exits with 3 while it is pending
    Status {
        number: u64,
        /// Wait for it to be committed
        #[arg(long)]
        wait: bool,
    },
    /// Show what each revoked device collected, may have collected, and never got
    Report(report::Fetch),
    /// Check a saved report's signature and show it. With --root it needs no network
    Verify(report::Verify),
}

pub(crate) fn run(command: Command, context: &Context) -> Result<()> {
    let out = context.out;
    match command {
        Command::List { search, limit } => {
            let request = move |paging| {
                Request::ListRevocations(SearchQuery { search: Some(search.join(" ")), paging })
            };
            limit.print(context, request, HEADINGS, cells)
        }
        Command::Status { number, wait } => {
            let mut admin = context.admin()?;
            let status =
                if wait { follow_number(&mut admin, number, context)? } else { look_up(&mut admin, number)? };
            out.result(&status, describe(&status))?;
            require_committed(&status)
        }
        Command::Report(options) => report::fetch(options, context),
        Command::Verify(options) => report::verify(options, context),
    }
}

/// For a request that is answered with a revocation and nothing else.
pub(crate) fn commit_one(request: Request, context: &Context) -> Result<()> {
    let mut admin = context.admin()?;
    let logged = admin.ask(request)?;
    let status = follow(&mut admin, logged, context)?;
    context.out.result(&status, verdict(&status))?;
    require_committed(&status)
}

pub(super) fn follow_number(admin: &mut Client, number: u64, context: &Context) -> Result<RevocationStatus> {
    let logged = look_up(admin, number)?;
    follow(admin, logged, context)
}

/// Waits for the commit, showing what it waits for. What it returns may still be pending.
pub(super) fn follow(
    admin: &mut Client,
    logged: RevocationStatus,
    context: &Context,
) -> Result<RevocationStatus> {
    let (began, mut noted, mut spinner) = (Instant::now(), Instant::now(), None);
    Ok(admin.await_commit(logged, context.timeout(), |status| {
        if began.elapsed() < USUAL_COMMIT_TIME {
            return;
        }
        let spinner = spinner.get_or_insert_with(|| progress("", None));
        spinner.set_message(inert(&verdict(status)).into_owned());
        if spinner.is_hidden() && noted.elapsed() >= WAIT_NOTE_EVERY {
            context.out.note(verdict(status));
            noted = Instant::now();
        }
    })?)
}

pub(super) fn require_committed(RevocationStatus { number, state, .. }: &RevocationStatus) -> Result<()> {
    let message = format!("not committed yet, but it goes on: postern revocation status {number} --wait");
    ensure!(*state == CommitState::Committed, unfinished(message));
    Ok(())
}

/// One line.
pub(super) fn verdict(status: &RevocationStatus) -> String {
    let title = format!("Number {} ({})", status.number, status.summary);
    if status.state == CommitState::Committed {
        return format!("{title} is committed.");
    }
    let mut waits = Vec::new();
    if let Some(longest) = status.waiting_for.iter().map(|relay| relay.remaining_ms).max() {
        let names: Vec<_> = status.waiting_for.iter().map(|relay| relay.relay.clone()).collect();
        waits.push(format!("{} (at most {})", human::some_of(&names, names.len()), human::span_ms(longest)));
    }
    if status.takeover_wait_ms > 0 {
        waits.push(format!("an earlier leader's leases ({})", human::span_ms(status.takeover_wait_ms)));
    }
    if status.witnesses_missing > 0 {
        waits.push(format!("{} to save it", count(status.witnesses_missing, "more relay")));
    }
    if status.awaits_restore {
        waits.push("the restored authority to open, before which nothing is delivered".to_owned());
    }
    if status.awaits_repeat {
        waits.push("deliveries to open, for which `postern status` names the next step".to_owned());
    }
    if waits.is_empty() {
        format!("{title} is pending.")
    } else {
        format!("{title} is pending, and waits for {}.", waits.join("; "))
    }
}

fn look_up(admin: &mut Client, number: u64) -> Result<RevocationStatus> {
    Ok(admin.ask(Request::RevocationStatus { number, wait_ms: 0 })?)
}

const HEADINGS: [&str; 8] = ["number", "state", "what", "by", "issued", "committed", "reason", "who"];

fn cells(status: &RevocationStatus) -> [String; 8] {
    [
        status.number.to_string(),
        human::word(&status.state),
        status.summary.clone(),
        status.issued_by.clone(),
        human::time(status.issued_at),
        human::or_dash(status.committed_at.map(human::time)),
        human::or_dash(Some(&status.reason)),
        status.names.to_string(),
    ]
}

fn describe(status: &RevocationStatus) -> String {
    let mut parts = vec![table(HEADINGS, [cells(status)].into_iter())];
    if !status.waiting_for.is_empty() {
        let row =
            |relay: &Awaited| [relay.relay.clone(), relay.zone.clone(), human::span_ms(relay.remaining_ms)];
        parts.push(table(["waits for", "zone", "waited out in"], status.waiting_for.iter().map(row)));
    }
    parts.push(verdict(status));
    parts.join("\n\n")
}
