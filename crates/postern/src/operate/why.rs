use anyhow::Result;
use postern_admin::{CustodianView, Explanation, Request};

use super::grant::{GRANT_HEADINGS, grant_cells};
use super::status::describe_problems;
use crate::context::Context;
use crate::human::{self, number};
use crate::options;
use crate::table::table;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// The sender
    #[arg(value_parser = options::name)]
    from: String,
    /// The recipient
    #[arg(value_parser = options::name)]
    to: String,
}

pub(crate) fn run(Options { from, to }: Options, context: &Context) -> Result<()> {
    let explanation: Explanation = context.admin()?.ask(Request::Why { from, to: to.clone() })?;
    let Explanation { grant, custodians, obstacles } = &explanation;
    let mut parts: Vec<_> =
        grant.iter().map(|grant| table(GRANT_HEADINGS, [grant_cells(grant)].into_iter())).collect();
    if !custodians.is_empty() {
        let headings = ["custodian", "waiting", "files", "size", "collected", "blocked by"];
        parts.push(table(headings, custodians.iter().map(cells)));
    }
    let waiting = custodians.iter().map(|custodian| custodian.bundles).max().unwrap_or(0);
    let files = custodians.iter().filter_map(|custodian| custodian.files).max().unwrap_or(0);
    let mail = human::mail(waiting, files);
    parts.push(match (&obstacles[..], waiting) {
        ([], 0) if files > 0 => {
            format!("Nothing holds the {mail} back: {to} is connected, and has not fetched all of that yet.")
        }
        ([], 0) => {
            "No bundle waits on this edge. What the sender has not handed in shows in its `postern outbox`."
                .into()
        }
        ([], _) => {
            format!("Nothing holds the {mail} back: {to} is connected and collecting.")
        }
        _ => describe_problems(obstacles),
    });
    context.out.result(&explanation, parts.join("\n\n"))
}

fn cells(custodian: &CustodianView) -> [String; 6] {
    let known = |figure: String| if custodian.answered { figure } else { "?".into() };
    [
        custodian.relay.clone(),
        known(number(custodian.bundles)),
        known(custodian.files.map_or_else(|| "?".into(), number)),
        known(human::bytes(custodian.bundle_bytes.saturating_add(custodian.file_bytes))),
        known(number(custodian.collected)),
        known(human::or_dash(custodian.blocked.as_ref())),
    ]
}
