use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use postern_admin::*;
use postern_operator::{Client, new_request_id, sheet};
use postern_wire::Time;
use serde::Serialize;
use serde_json::json;

use super::listing::Limit;
use super::mapping::{Draft, Meaning};
use super::restrict::do_as_shown;
use super::{ask_in_bulk, mission, revocation};
use crate::context::Context;
use crate::exit::{bad_input, rows_text};
use crate::files::CodePage;
use crate::human::{self, count};
use crate::options::{self, duration_ms, moment, word};
use crate::table::table;

const CHANGES_SHOWN_MAX: usize = 40;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Grant or renew one direction, or all directions within a mission
    Add(Add),
    /// Grant or renew all edges of a spreadsheet with the columns from, to, and valid_for or valid_until, or none
    Import(Import),
    /// Like import, and also withdraw every edge that the file does not list, and shorten those that it ends sooner
    Sync {
        #[command(flatten)]
        import: Import,
        /// More edges than this ending mean that the file is damaged [default: 10% of them]
        #[arg(long, value_name = "COUNT")]
        max_ended: Option<usize>,
        /// Do not ask first
        #[arg(long, short)]
        yes: bool,
    },
    /// Draft a mapping, which says what the columns, statuses and dates of a file of grants mean
    Mapping(Draft),
    /// Extend the grants that `grant list --expiring` shows. It makes none, and leaves those of rules to them
    Renew(Renew),
    /// List grants
    List {
        #[arg(long, value_name = "NAME", value_parser = options::name)]
        from: Option<String>,
        #[arg(long, value_name = "NAME", value_parser = options::name)]
        to: Option<String>,
        /// Of either end
        #[arg(long, value_parser = options::name)]
        mission: Option<String>,
        /// Only those that have lapsed, or will within this time [default: 7d]
        #[arg(long, value_name = "TIME", num_args = 0..=1, default_missing_value = "7d", value_parser = duration_ms)]
        expiring: Option<u64>,
        /// active, lapsed, suspended, revoked or ended
        #[arg(long, value_parser = word::<GrantState>)]
        state: Option<GrantState>,
        #[command(flatten)]
        limit: Limit,
    },
}

#[derive(clap::Args)]
pub(crate) struct Add {
    /// The sender
    #[arg(required_unless_present = "mission", requires = "to", value_parser = options::name)]
    from: Option<String>,
    /// The recipient
    #[arg(value_parser = options::name)]
    to: Option<String>,
    /// Also the other direction
    #[arg(long, requires = "from")]
    both: bool,
    /// In place of FROM and TO: between all of this mission's devices
    #[arg(long, conflicts_with = "from", value_parser = options::name)]
    mission: Option<String>,
    /// How long it lasts from now. A renewal never shortens a grant
    #[arg(long = "for", value_name = "TIME", default_value = "30d", value_parser = duration_ms)]
    for_ms: u64,
    /// When it ends, in UTC unless it has an offset
    #[arg(long, value_name = "DATE", conflicts_with = "for_ms", value_parser = moment)]
    until: Option<Time>,
    #[command(flatten)]
    manner: Manner,
}

#[derive(clap::Args)]
pub(crate) struct Renew {
    /// Those that have lapsed, or will within this time [default: 7d]
    #[arg(long, required = true, value_name = "TIME", num_args = 0..=1, default_missing_value = "7d", value_parser = duration_ms)]
    expiring: u64,
    /// Not those that have lapsed
    #[arg(long)]
    skip_lapsed: bool,
    /// Of either end
    #[arg(long, value_parser = options::name)]
    mission: Option<String>,
    /// How long they last from now
    #[arg(long = "for", value_name = "TIME", default_value = "30d", value_parser = duration_ms)]
    for_ms: u64,
    /// When they end, in UTC unless it has an offset
    #[arg(long, value_name = "DATE", conflicts_with = "for_ms", value_parser = moment)]
    until: Option<Time>,
    /// Only count them
    #[arg(long)]
    dry_run: bool,
}

#[derive(clap::Args)]
pub(crate) struct Import {
    file: PathBuf,
    #[command(flatten)]
    code_page: CodePage,
    #[command(flatten)]
    meaning: Meaning,
    #[command(flatten)]
    manner: Manner,
}

#[derive(clap::Args)]
pub(crate) struct Manner {
    /// Allow edges that were revoked or withdrawn, which takes an admin. What waited on a revoked one stays gone
    #[arg(long)]
    regrant: bool,
    /// Only show what would change
    #[arg(long)]
    dry_run: bool,
}

impl Manner {
    fn request(self, rows: Vec<GrantRow>) -> AddGrants {
        AddGrants { rows, regrant: self.regrant, dry_run: self.dry_run, ..Default::default() }
    }
}

impl Import {
    /// `intend` says what the reading leads up to.
    fn request(
        self,
        admin: &mut Client,
        intend: impl FnOnce(&mut Client, &[u8], &sheet::Mapping),
        context: &Context,
    ) -> Result<AddGrants> {
        let mapping = self.meaning.read()?;
        let bytes = self.code_page.read_text(&self.file)?;
        intend(admin, &bytes, &mapping);
        let read = sheet::read_grants(&bytes, &mapping, admin.timestamp()?);
        let sheet::Grants { rows, ended, open_end } =
            read.map_err(|problems| crate::files::bad_sheet(&self.file, problems))?;
        if ended > 0 {
            context.out.hint(format!("Not in force, says the file: {}.", count(ended, "edge")));
        }
        let problems = admin.check_open_end(open_end, |_| false)?;
        ensure!(problems.0.is_empty(), crate::files::bad_sheet(&self.file, problems));
        Ok(self.manner.request(rows))
    }
}

impl Add {
    fn request(self) -> AddGrants {
        let validity = self.until.map_or(Validity::ForMs(self.for_ms), Validity::Until);
        let there = self.from.zip(self.to);
        let back = there.clone().filter(|_| self.both).map(|(from, to)| (to, from));
        let rows = there.into_iter().chain(back).map(|(from, to)| GrantRow { line: 0, from, to, validity });
        let mission = self.mission.map(|mission| MissionGrant { mission, validity });
        AddGrants { mission, is_by_hand: true, ..self.manner.request(rows.collect()) }
    }
}

pub(crate) fn run(command: Command, context: &Context) -> Result<()> {
    if let Command::Mapping(draft) = &command {
        return draft.print(sheet::Kind::Grants, context);
    }
    let (mut admin, out) = (context.admin()?, context.out);
    match command {
        Command::Mapping(_) => unreachable!("it needs no network, and is done above"),
        Command::Add(add) => apply(&mut admin, add.request(), context),
        Command::Import(import) => {
            let request = import.request(&mut admin, |_, _, _| {}, context)?;
            apply(&mut admin, request, context)
        }
        Command::Sync { import, max_ended, yes } => {
            let (is_confirmed, mut list) = (yes && !import.manner.dry_run, None);
            let rows = import.request(
                &mut admin,
                |admin, bytes, mapping| {
                    list = admin.intend_grant_sync((bytes, mapping), max_ended, is_confirmed)
                },
                context,
            )?;
            let request = AddGrants { sync: Some(new_request_id()), list, ended_max: max_ended, ..rows };
            ensure!(!request.rows.is_empty(), bad_input(postern_operator::EMPTY_SYNC));
            if yes || request.dry_run {
                return apply(&mut admin, request, context);
            }
            let confirm = |preview: &GrantsAdded| {
                if preview.withdrawn == 0 {
                    return Ok(());
                }
                out.note(describe(preview, true));
                if let Some(objection) = &preview.objection {
                    bail!("nothing was changed, since {objection}");
                }
                out.confirm(&format!("Withdraw {}?", count(preview.withdrawn, "edge")), false)
            };
            let sync = |shown: Option<_>| {
                ask(&mut admin, AddGrants { dry_run: shown.is_none(), shown, ..request.clone() })
            };
            let added = do_as_shown(sync, |added| added.fingerprint, confirm, out)?;
            conclude(&mut admin, &added, false, context)
        }
        Command::Renew(options) => renew(&mut admin, options, context),
        Command::List { from, to, mission, expiring, state, limit } => {
            let query =
                GrantQuery { from, to, mission, expiring_within_ms: expiring, state, ..Default::default() };
            let request = move |paging| Request::ListGrants(GrantQuery { paging, ..query.clone() });
            limit.print(context, request, GRANT_HEADINGS, grant_cells)
        }
    }
}

fn renew(admin: &mut Client, options: Renew, context: &Context) -> Result<()> {
    let Renew { expiring, skip_lapsed, mission, for_ms, until, dry_run } = options;
    let validity = until.map_or(Validity::ForMs(for_ms), Validity::Until);
    let request = RenewGrants { expiring_within_ms: expiring, skip_lapsed, mission, validity, dry_run };
    let GrantsRenewed { renewed, lapsed, parted, expires_at } =
        ask_in_bulk(admin, "Renewing", 0, Request::RenewGrants(request))?;
    let verb = if dry_run { "Would renew" } else { "Renewed" };
    let mut text = format!("{verb} {} until {}.", count(renewed, "grant"), human::time(expires_at));
    if lapsed > 0 {
        text += &format!(" Of these, {} had lapsed.", human::number(lapsed as u64));
    }
    if parted > 0 {
        text += &format!(
            " Passed over, since one end has left its mission: {}. `postern grant add` renews such an edge.",
            count(parted, "grant")
        );
    }
    context.out.result(
        &json!({"dry_run": dry_run, "renewed": renewed, "lapsed": lapsed, "parted": parted, "expires_at": expires_at}),
        text,
    )
}

fn ask(admin: &mut Client, request: AddGrants) -> Result<GrantsAdded> {
    let doing = if request.dry_run { "Checking" } else { "Granting" };
    ask_in_bulk(admin, doing, request.rows.len(), Request::AddGrants(request))
}

fn apply(admin: &mut Client, request: AddGrants, context: &Context) -> Result<()> {
    let dry_run = request.dry_run;
    let added = ask(admin, request)?;
    conclude(admin, &added, dry_run, context)
}

fn conclude(admin: &mut Client, added: &GrantsAdded, dry_run: bool, context: &Context) -> Result<()> {
    #[derive(Serialize)]
    struct Outcome<'a> {
        dry_run: bool,
        #[serde(flatten)]
        added: &'a GrantsAdded,
        /// Of the revocation that withdraws or reopens.
        #[serde(skip_serializing_if = "Option::is_none")]
        state: Option<CommitState>,
    }
    let withdrawal =
        added.revocation.map(|number| revocation::follow_number(admin, number, context)).transpose()?;
    let text = [describe(added, dry_run)].into_iter().chain(withdrawal.as_ref().map(revocation::verdict));
    let outcome = Outcome { dry_run, added, state: withdrawal.as_ref().map(|status| status.state) };
    context.out.result(&outcome, text.collect::<Vec<_>>().join("\n"))?;
    withdrawal.as_ref().map_or(Ok(()), revocation::require_committed)
}

fn describe(added: &GrantsAdded, dry_run: bool) -> String {
    let counts = [
        (added.granted, "granted"),
        (added.renewed, "renewed"),
        (added.regranted, "granted again"),
        (added.withdrawn, "withdrawn"),
        (added.shortened, "shortened"),
        (added.unchanged, "unchanged"),
    ];
    let total: usize = counts.iter().map(|(edges, _)| edges).sum();
    let parts = counts
        .iter()
        .filter(|(edges, _)| *edges > 0)
        .map(|(edges, what)| format!("{} {what}", count(*edges, "edge")));
    let summary = if total == 0 { "No edges".into() } else { parts.collect::<Vec<_>>().join(", ") };
    let mut summary = if dry_run {
        format!("Nothing is changed yet. It would leave: {summary}.")
    } else {
        format!("{summary}.")
    };
    if added.withdrawn > 0 {
        summary += &format!(" {}", mission::held_mail(added.waiting, added.waiting_files));
    }
    summary.extend(added.earlier_run.iter().map(super::roster_file::describe_earlier_run));
    summary.extend(
        added.objection.iter().map(|objection| format!(" This would be refused, since {objection}.")),
    );
    if added.suspended > 0 {
        summary += &format!(" Suspended until `postern resume`: {}.", count(added.suspended, "edge"));
    }
    if added.skipped_count > 0 {
        summary += &format!(
            "\nSkipped {}:{}",
            count(added.skipped_count, "row"),
            rows_text(&added.skipped, added.skipped_count)
        );
    }

    // What is taken away matters most, and what stays as it is least.
    let mut changes: Vec<_> = added.changes.iter().collect();
    changes.sort_by_key(|edge| (edge.change != ChangeKind::Withdrawn, edge.change == ChangeKind::Unchanged));
    changes.truncate(CHANGES_SHOWN_MAX);
    if changes.is_empty() || (!dry_run && total > CHANGES_SHOWN_MAX) {
        return summary;
    }
    let more = if total > changes.len() { "\n..." } else { "" };
    let rows = changes.iter().map(|edge| {
        [edge.from.clone(), edge.to.clone(), human::word(&edge.change), human::time(edge.expires_at)]
    });
    format!("{}{more}\n{summary}", table(["from", "to", "change", "ends"], rows))
}

pub(super) const GRANT_HEADINGS: [&str; 6] = ["from", "to", "state", "ends", "issued by", "issued"];

pub(super) fn grant_cells(grant: &GrantInfo) -> [String; 6] {
    let GrantInfo { from, to, state, expires_at, by_rule, issued_by, issued_at, .. } = grant;
    [
        from.clone(),
        to.clone(),
        human::word(state),
        human::time(*expires_at),
        if *by_rule { format!("{issued_by} (rule)") } else { issued_by.clone() },
        human::time(*issued_at),
    ]
}
