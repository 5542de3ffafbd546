use std::io::{self, Write};

use anyhow::Result;
use postern_admin::{AuditEntry, AuditLine, AuditQuery, ErrorKind, Request};

use super::listing::Limit;
use crate::context::Context;
use crate::human;
use crate::options::{Past, past_moment};
use crate::output::json_lines;
use crate::table::Table;

const HEADINGS: [&str; 7] = ["entry", "when", "operator", "action", "subject", "revocation", "reason"];

#[derive(clap::Args)]
pub(crate) struct Options {
    /// Words from the operator, action, subject or reason, or from the names and missions that were restricted
    search: Vec<String>,
    #[arg(long, value_name = "NAME")]
    operator: Option<String>,
    /// A date in UTC, or a length such as 12h for that long ago
    #[arg(long, value_name = "WHEN", value_parser = past_moment)]
    since: Option<Past>,
    /// Only the entries after the one with this number, the oldest first. 0 means all
    #[arg(long, value_name = "NUMBER")]
    after: Option<u64>,
    /// Print the oldest first, and go on printing new entries, also after an outage
    #[arg(long, conflicts_with_all = ["limit", "offset"])]
    follow: bool,
    #[command(flatten)]
    limit: Limit,
}

pub(crate) fn run(options: Options, context: &Context) -> Result<()> {
    let Options { search, operator, since, after, limit, .. } = options;
    let since = since.map(|since| since.time(context)).transpose()?;
    let query =
        AuditQuery { operator, since, after, search: Some(search.join(" ")), ..AuditQuery::default() };
    if options.follow {
        return follow(query, context);
    }
    limit.print(
        context,
        move |paging| Request::Audit(AuditQuery { paging, ..query.clone() }),
        HEADINGS,
        cells,
    )
}

fn follow(mut query: AuditQuery, context: &Context) -> Result<()> {
    let (mut admin, mut table, out) = (context.admin()?, Table::new(HEADINGS), context.out);
    admin.set_timeout(context.timeout());
    (query.after, query.paging.limit) = (query.after.or(Some(0)), Some(usize::MAX));
    loop {
        let lines = match admin.await_audit(&query, context.timeout()) {
            Err(error) if error.kind == ErrorKind::Unavailable => {
                out.note(format!("Still waiting: {error}"));
                continue;
            }
            page => page?.items,
        };
        let Some(last) = lines.last() else { continue };
        query.after = Some(last.number);
        let text = if out.json { json_lines(&lines)? } else { table.lines(lines.iter().map(cells)) };
        io::stdout().write_all(text.as_bytes())?;
    }
}

fn cells(line: &AuditLine) -> [String; 7] {
    let AuditEntry { at, operator, action, subject, reason, revocation } = line.entry.clone();
    let (revocation, reason) = (human::or_dash(revocation), human::or_dash(Some(reason)));
    [line.number.to_string(), human::time(at), operator, action, subject, revocation, reason]
}
