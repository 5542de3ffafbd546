//! `revoke`, `suspend` and `resume`.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};
use postern_admin::{Action, ErrorKind, Request, Restrict, Restricted, Selection, Target, Waiting};
use postern_operator::{Client, NOTHING_TO_DO, authority_time, millis, new_request_id, normal_name, sheet};
use postern_wire::{Hash, Time};
use serde_json::json;

use super::{list_file, revocation};
use crate::context::Context;
use crate::exit::{bad_input, rows_text};
use crate::files::CodePage;
use crate::human::{self, count};
use crate::options::{self, Caution, Past, Vouching, past_moment};
use crate::output::Output;

#[derive(clap::Args)]
pub(crate) struct Options {
    #[command(flatten)]
    selectors: Selectors,
    /// With --issued-by: only what was issued from then on. A date in UTC, or a length such as 12h for that long ago
    #[arg(long, value_name = "WHEN", requires = "issued_by", value_parser = past_moment)]
    since: Option<Past>,
    #[command(flatten)]
    vouching: Vouching,
    /// With --since: also the devices whose earlier invites were still unused then, since the key can fetch those
    #[arg(long, requires = "since")]
    open_invites: bool,
    #[command(flatten)]
    code_page: CodePage,
    /// Go on without the names that the authority does not know
    #[arg(long)]
    skip_unknown: bool,
    #[command(flatten)]
    caution: Caution,
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
struct Selectors {
    /// A device
    #[arg(long = "device", value_name = "NAME", num_args = 1.., value_parser = options::name)]
    devices: Vec<String>,
    /// One direction between two devices
    #[arg(long = "edge", value_name = "FROM:TO", num_args = 1.., value_parser = edge)]
    edges: Vec<Target>,
    /// Every device of a mission
    #[arg(long = "mission", value_name = "MISSION", value_parser = options::name)]
    missions: Vec<String>,
    /// A list of NAME and FROM:TO, or a spreadsheet with a column device, or from and to
    #[arg(long)]
    file: Option<PathBuf>,
    /// Every device that this operator invited, every edge that they granted or renewed, and all else that they opened
    #[arg(long, value_name = "OPERATOR")]
    issued_by: Option<String>,
}

pub(crate) fn run(action: Action, options: Options, context: &Context) -> Result<()> {
    let Options { selectors, since, vouching, open_invites, code_page, skip_unknown, caution } = options;
    let mut targets = selectors.edges;
    targets.extend(selectors.devices.into_iter().map(|name| Target::Device { line: 0, name }));
    targets.extend(selectors.missions.into_iter().map(|name| Target::Mission { line: 0, name }));
    let (mut admin, began) = (context.admin()?, Instant::now());
    let read = |file: PathBuf| anyhow::Ok((code_page.read_sheet(&file, sheet::read_list)?, file));
    let list = selectors.file.map(read).transpose()?;
    let selection = Selection {
        may_be_late: false,
        targets,
        issued_by: selectors.issued_by,
        since: since.map(|since| by_own_clock(since, context)).transpose()?,
        clocks_were_right: since.is_some_and(|since| vouching.covers(since)),
        open_invites,
        open_end: None,
    };
    let reason = caution.consent.reason.clone();
    let mut restrict =
        Restrict { request: new_request_id(), action, selection, reason, skip_unknown, ..Default::default() };
    if list.is_some() || matches!(since, Some(Past::Ago(_))) {
        let mut rough = Restrict { preview: caution.dry_run || !caution.consent.yes, ..restrict.clone() };
        rough.selection.targets.extend(list.iter().flat_map(|(list, _)| list.plain_targets()));
        admin.intend(Some(&Request::Restrict(rough)));
    }
    if let Some((list, file)) = list {
        let listed = list_file::settle(&mut admin, &file, list, context)?;
        ensure!(!listed.targets.is_empty(), bad_input(format!("{} names no device or edge", file.display())));
        restrict.selection.targets.extend(listed.targets);
        restrict.selection.open_end = listed.open_end;
    }
    // A start that is too early would revoke good phones for good, so this machine's clock is not enough.
    if let Some(Past::Ago(length)) = since {
        let now = admin.likely_now()?;
        let waited = Duration::from_secs(began.elapsed().as_secs());
        restrict.selection.since = Some(Time(now.0.saturating_sub(millis(length.saturating_add(waited)))));
    }
    let verb = match action {
        Action::Revoke => "Revoke for good",
        Action::Suspend => "Suspend",
        Action::Resume => "Resume",
    };
    carry_out_with(admin, verb, &caution, context, |admin, preview, shown| {
        Ok(admin.ask(Request::Restrict(Restrict { preview, shown, ..restrict.clone() }))?)
    })
}

fn by_own_clock(since: Past, context: &Context) -> Result<Time> {
    let Past::Ago(length) = since else { return since.time(context) };
    Ok(Time(authority_time(jiff::Timestamp::now()).0.saturating_sub(millis(length))))
}

/// Previews, asks, logs, and waits for the commit. `request` is told whether it is the preview, and else
/// what the preview showed.
pub(super) fn carry_out(
    verb: &str,
    caution: &Caution,
    context: &Context,
    request: impl Fn(&mut Client, bool, Option<Hash>) -> Result<Restricted>,
) -> Result<()> {
    carry_out_with(context.admin()?, verb, caution, context, request)
}

fn carry_out_with(
    mut admin: Client,
    verb: &str,
    caution: &Caution,
    context: &Context,
    request: impl Fn(&mut Client, bool, Option<Hash>) -> Result<Restricted>,
) -> Result<()> {
    let out = context.out;
    if caution.dry_run {
        let preview = request(&mut admin, true, None)?;
        return out.result(&preview, format!("{}\nNothing was changed.", describe(&preview)));
    }
    // With --yes not even a preview stands between the operator and the commit.
    let hit = if caution.consent.yes {
        request(&mut admin, false, None).inspect(|hit| out.note(describe(hit)))?
    } else {
        let ask = |preview: &Restricted| {
            out.note(describe(preview));
            out.confirm(&format!("{verb}?"), false)
        };
        do_as_shown(|shown| request(&mut admin, shown.is_none(), shown), |hit| hit.fingerprint, ask, out)?
    };
    let logged = hit.revocation.context(NOTHING_TO_DO)?;
    if !hit.earlier_parts.is_empty() {
        let numbers = Vec::from_iter(hit.earlier_parts.iter().map(u64::to_string)).join(", ");
        out.note(format!("It is logged in parts, with a report each: {numbers} and {}.", logged.number));
    }
    let status = revocation::follow(&mut admin, logged, context)?;
    let outcome = json!({
        "number": status.number, "state": status.state, "devices": hit.devices, "edges": hit.edges,
        "already": hit.already, "revoked": hit.revoked, "skipped": hit.skipped_count, "undone": hit.undone,
        "withdrawn": hit.withdrawn, "earlier_parts": hit.earlier_parts, "held": hit.held, "still_closed": hit.still_closed,
        "not_undone": hit.not_undone, "waiting_for": status.waiting_for
    });
    out.result(&outcome, revocation::verdict(&status))?;
    revocation::require_committed(&status)
}

/// Does only what `ask` has agreed to, and asks again if that changes meanwhile. `request` previews, unless it
/// is given the fingerprint of a preview.
pub(super) fn do_as_shown<T>(
    mut request: impl FnMut(Option<Hash>) -> Result<T>,
    fingerprint: impl Fn(&T) -> Hash,
    ask: impl Fn(&T) -> Result<()>,
    out: Output,
) -> Result<T> {
    let is_refusal = |error: &postern_admin::Error| error.kind == ErrorKind::Refused;
    let mut preview = request(None)?;
    loop {
        ask(&preview)?;
        let shown = fingerprint(&preview);
        let refusal = match request(Some(shown)) {
            Err(error) if error.downcast_ref().is_some_and(is_refusal) => error,
            outcome => return outcome,
        };
        preview = request(None)?;
        ensure!(fingerprint(&preview) != shown, refusal);
        out.note("What this would hit has changed since it was shown. Nothing is changed yet.");
    }
}

fn describe(hit: &Restricted) -> String {
    let edges: Vec<_> = hit.edge_names.iter().map(|(from, to)| format!("{from}:{to}")).collect();
    let mut text = format!("Selected {} and {}.", count(hit.devices, "device"), count(hit.edges, "edge"));
    for (names, total) in [(&hit.device_names, hit.devices), (&edges, hit.edges)] {
        if total > 0 {
            text += &format!("\n  {}", human::some_of(names, total));
        }
    }
    if hit.moved_back_ms > 0 {
        text += &format!(
            "\nYour time counts as {} earlier, since the network's clocks may have been off by that much then. \
             If you know that it is right as it stands, add --clocks-were-right.",
            human::span_ms(hit.moved_back_ms)
        );
    }
    if hit.withdrawn > 0 {
        text += &format!(
            "\nThe key has touched the explicit grants of {}. Those are withdrawn, and their mail is kept: \
             `postern grant sync` or `postern grant add --regrant` brings the good ones back.",
            count(hit.withdrawn, "edge")
        );
    }
    if hit.undone > 0 {
        let (total, names) = (count(hit.undone, "change"), human::some_of(&hit.undone_names, hit.undone));
        text += &format!("\nAlso {total} that the key made:\n  {names}");
    }
    text.extend(hit.not_undone.iter().map(|it| format!("\nNOT undone: {it}.")));
    if hit.held > 0 {
        text += &format!("\nThat holds {} besides, which nothing else permits.", count(hit.held, "edge"));
    }
    if hit.other_mission_count > 0 {
        let missions: Vec<_> = hit.other_missions.iter().map(ToString::to_string).collect();
        let names = human::some_of(&missions, hit.other_mission_count);
        text += &format!("\nThis also hits {}:\n  {names}", count(hit.other_mission_count, "other mission"));
    }
    let place = if hit.devices > 0 { "Waiting for them" } else { "Waiting on them" };
    for (label, counted) in [(place, hit.waiting), ("That time frees at most", hit.freed)] {
        let Some(Waiting { bundles, files, uncounted_edges }) = counted else { continue };
        text += &format!("\n{label}: {}", human::mail(bundles, files));
        text += &match uncounted_edges {
            0 => ".".to_owned(),
            edges => format!(", and an unknown number on {}.", count(edges, "edge")),
        };
    }
    if let Some(at) = hit.cut_off_at {
        text += &format!(
            "\nThat time is after the phone was cut off, at {}. If it was stolen, this frees all that the thief sent.",
            human::time(at)
        );
    }
    if hit.ended > 0 {
        let ended = human::number(hit.ended as u64);
        text += &format!(
            "\nStill closed afterwards, since they have left or nothing permits them: {ended}. `postern why` says more."
        );
    }
    if hit.still_closed > 0 {
        let names = human::some_of(&hit.still_closed_names, hit.still_closed);
        text += &format!("\nStill closed afterwards, for another reason:\n  {names}");
    }
    if hit.already > 0 {
        text += &format!("\nIn that state already: {}.", human::number(hit.already as u64));
    }
    if hit.revoked > 0 {
        text += &format!("\nLeft out, since revoked for good: {}.", human::number(hit.revoked as u64));
    }
    if let Some(number) = hit.pending {
        text +=
            &format!("\nNumber {number} is still PENDING, so a relay may deliver to what it has cut off.");
    }
    if hit.skipped_count > 0 {
        let rows = rows_text(&hit.skipped, hit.skipped_count);
        text += &format!("\nSkipped {}:{rows}", count(hit.skipped_count, "name"));
    }
    text
}

fn edge(text: &str) -> Result<Target, &'static str> {
    let (from, to) = text.split_once(':').ok_or("write it as FROM:TO")?;
    Ok(Target::Edge { line: 0, from: normal_name(from), to: normal_name(to) })
}
