use anyhow::Result;
use postern_admin::{AuditEntry, AuditQuery, Request};

use super::listing::Limit;
use crate::context::Context;
use crate::human;
use crate::options::{Past, past_moment};

#[derive(clap::Args)]
pub(crate) struct Options {
    /// Words from the operator, action, subject or reason, or from the names and missions that were restricted
    search: Vec<String>,
    #[arg(long, value_name = "NAME")]
    operator: Option<String>,
    /// A date in UTC, or a length such as 12h for that long ago
    #[arg(long, value_name = "WHEN", value_parser = past_moment)]
    since: Option<Past>,
    #[command(flatten)]
    limit: Limit,
}

pub(crate) fn run(Options { search, operator, since, limit }: Options, context: &Context) -> Result<()> {
    let since = since.map(|since| since.time(context)).transpose()?;
    let query = AuditQuery { operator, since, search: Some(search.join(" ")), ..AuditQuery::default() };
    limit.print(
        context,
        move |paging| Request::Audit(AuditQuery { paging, ..query.clone() }),
        ["when", "operator", "action", "subject", "number", "reason"],
        |entry: &AuditEntry| {
            let AuditEntry { at, operator, action, subject, reason, revocation } = entry.clone();
            [
                human::time(at),
                operator,
                action,
                subject,
                human::or_dash(revocation),
                human::or_dash(Some(reason)),
            ]
        },
    )
}
