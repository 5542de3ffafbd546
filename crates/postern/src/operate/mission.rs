use anyhow::{Result, bail};
use postern_admin::*;
use postern_operator::Client;
use postern_wire::{Hash, Time};
use serde::Serialize;

use super::listing::Limit;
use super::restrict::do_as_shown;
use super::{ask_in_bulk, revocation};
use crate::context::Context;
use crate::human::{self, count};
use crate::options::{self, Caution, duration_ms, moment, word};
use crate::table::table;

const CHANGES_SHOWN_MAX: usize = 40;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Say who may send to whom within missions. Edges that nothing permits any longer end, and their mail is held. It asks before that
    Set(Set),
    /// Put devices into a mission, beside those that they are in
    Join {
        #[arg(value_parser = options::name)]
        mission: String,
        #[command(flatten)]
        joining: Joining,
    },
    /// Take devices out of a mission, and wait until that is committed
    Leave {
        #[arg(value_parser = options::name)]
        mission: String,
        #[arg(required = true, value_name = "NAME", value_parser = options::name)]
        names: Vec<String>,
        #[command(flatten)]
        caution: Caution,
    },
    /// Leave one mission and join another at once, so that edges which both permit keep their queues
    Move {
        #[arg(value_parser = options::name)]
        from: String,
        #[arg(value_parser = options::name)]
        to: String,
        #[command(flatten)]
        joining: Joining,
    },
    /// List or search missions. `postern device list --mission M` lists the members of one
    List {
        /// Part of a name
        search: Vec<String>,
        #[command(flatten)]
        limit: Limit,
    },
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
pub(crate) struct Set {
    #[arg(required = true, value_name = "MISSION", value_parser = options::name)]
    missions: Vec<String>,
    /// all, leads (to and from every member), announce (from leads only) or none (only by explicit grants)
    #[arg(long, group = "change", value_parser = word::<Talk>)]
    talk: Option<Talk>,
    /// Keep the mission filled with all devices, or with those of zone:NAME. `named` ends that. With
    /// `--talk leads`, all of them may write to its leads
    #[arg(long, requires = "talk", value_name = "WHO")]
    members: Option<Fill>,
    /// When the mission ends, in UTC unless it has an offset
    #[arg(long, group = "change", value_name = "DATE", value_parser = moment)]
    until: Option<Time>,
    /// Take the mission's end away
    #[arg(long, group = "change", conflicts_with = "until")]
    open_ended: bool,
    /// How long each of the rule's grants lasts until it is renewed [default: 30d]
    #[arg(long, group = "change", value_name = "TIME", value_parser = duration_ms)]
    term: Option<u64>,
    #[command(flatten)]
    caution: Caution,
}

#[derive(clap::Args)]
pub(crate) struct Joining {
    #[arg(required = true, value_name = "NAME", value_parser = options::name)]
    names: Vec<String>,
    /// As leads
    #[arg(long)]
    lead: bool,
    /// As plain members, even those that lead the mission now
    #[arg(long, conflicts_with = "lead")]
    no_lead: bool,
    #[command(flatten)]
    caution: Caution,
}

pub(crate) fn run(command: Command, context: &Context) -> Result<()> {
    let join = |leave, mission, Joining { names, lead, no_lead, caution }| {
        let leads = (lead || no_lead).then_some(lead);
        change(
            ChangeMembers { names, join: Some(mission), leads, leave, ..Default::default() },
            &caution,
            context,
        )
    };
    match command {
        Command::Set(options) => set(options, context),
        Command::Join { mission, joining } => join(None, mission, joining),
        Command::Move { from, to, joining } => join(Some(from), to, joining),
        Command::Leave { mission, names, caution } => {
            change(ChangeMembers { names, leave: Some(mission), ..Default::default() }, &caution, context)
        }
        Command::List { search, limit } => {
            let request =
                move |paging| Request::ListMissions(SearchQuery { search: Some(search.join(" ")), paging });
            limit.print(context, request, HEADINGS, cells)
        }
    }
}

fn set(options: Set, context: &Context) -> Result<()> {
    let Set { missions, talk, members, until, open_ended, term, caution: Caution { dry_run, consent } } =
        options;
    let (mut admin, size) = (context.admin()?, missions.len());
    let mut request = SetMissions {
        missions,
        talk,
        members,
        until,
        open_ended,
        term_ms: term,
        reason: consent.reason,
        dry_run,
        ..Default::default()
    };
    if !consent.yes && Request::SetMissions(request.clone()).cuts_off() {
        let preview = Request::SetMissions(SetMissions { dry_run: true, ..request.clone() });
        let preview: MissionsSet = ask_in_bulk(&mut admin, "Checking", size, preview)?;
        if preview.edges.ended > 0 {
            context.out.note(describe_rules(&preview));
            context.out.confirm("Go ahead?", false)?;
        }
        request.ended_max = Some(preview.edges.ended);
    }
    let set: MissionsSet = ask_in_bulk(&mut admin, "Granting", size, Request::SetMissions(request))?;
    conclude(&mut admin, &set, describe_rules(&set), set.revocation, dry_run, context)
}

fn describe_rules(set: &MissionsSet) -> String {
    let mut text = table(HEADINGS, set.missions.iter().take(CHANGES_SHOWN_MAX).map(cells));
    if set.missions.len() > CHANGES_SHOWN_MAX {
        text += &format!("\n... {} in all.", count(set.missions.len(), "mission"));
    }
    text + &endings(&set.edges)
}

fn change(request: ChangeMembers, caution: &Caution, context: &Context) -> Result<()> {
    let mut admin = context.admin()?;
    let request = ChangeMembers { reason: caution.consent.reason.clone(), ..request };
    let takes_away = request.leave.is_some() || request.leads == Some(false);
    let ask = |dry_run, shown| -> Result<MembersChanged> {
        Ok(admin.ask(Request::ChangeMembers(ChangeMembers { dry_run, shown, ..request.clone() }))?)
    };
    let changed = with_consent(ask, takes_away, |changed| (changed, describe(changed)), caution, context)?;
    conclude(&mut admin, &changed, describe(&changed), changed.revocation, caution.dry_run, context)
}

/// Shows what would be taken away and asks, unless the operator has said not to. `request` is told whether it
/// is a dry run, and else what the preview showed.
pub(super) fn with_consent<T>(
    mut request: impl FnMut(bool, Option<Hash>) -> Result<T>,
    may_take_away: bool,
    show: impl Fn(&T) -> (&MembersChanged, String),
    caution: &Caution,
    context: &Context,
) -> Result<T> {
    if caution.dry_run || caution.consent.yes || !may_take_away {
        return request(caution.dry_run, None);
    }
    let ask = |preview: &T| {
        let (changed, text) = show(preview);
        if let Some(objection) = &changed.objection {
            context.out.note(text);
            bail!("nothing was changed, since {objection}");
        } else if changed.left
            + changed.revoked
            + changed.edges.ended
            + changed.edges.left_open * changed.kept_out
            == 0
        {
            return Ok(());
        }
        context.out.note(text);
        context.out.confirm("Go ahead?", false)
    };
    do_as_shown(|shown| request(shown.is_none(), shown), |it| show(it).0.fingerprint, ask, context.out)
}

/// Waits until what has ended is committed, and prints the outcome.
pub(super) fn conclude(
    admin: &mut Client,
    outcome: &impl Serialize,
    mut text: String,
    revocation: Option<u64>,
    dry_run: bool,
    context: &Context,
) -> Result<()> {
    #[derive(Serialize)]
    struct Line<'a, T> {
        dry_run: bool,
        #[serde(flatten)]
        outcome: &'a T,
        /// Null if relays had nothing to be told.
        number: Option<u64>,
        state: Option<CommitState>,
    }
    let status = revocation.map(|number| revocation::follow_number(admin, number, context)).transpose()?;
    text.extend(status.iter().map(|status| format!("\n{}", revocation::verdict(status))));
    text.extend(dry_run.then_some("\nNothing was changed."));
    let state = (!dry_run).then(|| status.as_ref().map_or(CommitState::Committed, |status| status.state));
    context.out.result(&Line { dry_run, outcome, number: revocation, state }, text)?;
    status.as_ref().map_or(Ok(()), revocation::require_committed)
}

pub(super) fn describe(changed: &MembersChanged) -> String {
    let total = changed.joined + changed.left + changed.recast;
    let shown = changed.changes.iter().take(CHANGES_SHOWN_MAX);
    let rows = shown.map(|it| [it.device.clone(), human::word(&it.change), it.mission.clone()]);
    let mut text = if total == 0 {
        "No known device changes its missions.".into()
    } else {
        table(["device", "change", "mission"], rows)
    };
    if total > CHANGES_SHOWN_MAX {
        let [joined, left, recast] =
            [changed.joined, changed.left, changed.recast].map(|it| human::number(it as u64));
        text += &format!("\n... In all, {joined} join, {left} leave, and {recast} start or stop leading.");
    }
    if changed.kept_out > 0 {
        let devices = count(changed.kept_out, "device");
        text += &format!(
            "\nNot in the mission, and kept from sending or getting its orders until they join: {devices}."
        );
    }
    if !changed.kept_in_doubt.is_empty() {
        let places = human::some_of(&changed.kept_in_doubt, changed.kept_in_doubt.len());
        text += &format!(
            "\nNot listed, so their orders are HELD, since a release before 0.6.0 did not note whether an import or a name put them \
             there: {places}. `postern mission leave` ends a place, and `postern mission join` confirms it."
        );
    }
    if !changed.new_missions.is_empty() {
        let names = human::some_of(&changed.new_missions, changed.new_missions.len());
        text += &format!("\nNew missions, which have no rule yet: {names}");
    }
    text += &endings(&changed.edges);
    if changed.edges.kept > 0 {
        text += &format!(
            "\nStill open by explicit grants: {}. `postern revoke --edge` ends one.",
            count(changed.edges.kept, "edge")
        );
    }
    text.extend(
        changed.objection.iter().map(|objection| format!("\nThis would be refused, since {objection}.")),
    );
    text
}

fn endings(edges: &EdgesChanged) -> String {
    let mut text = String::new();
    if edges.ended > 0 {
        text += &format!(
            "\nThis ends {}. {}",
            count(edges.ended, "edge"),
            held_mail(edges.waiting, edges.waiting_files)
        );
    }
    if let Some(mail) = known_mail(edges.waiting_on_open, edges.waiting_files_on_open) {
        text += &format!(
            "\nOf what waits on edges that stay open ({mail}), orders for a mission that is left are dropped."
        );
    }
    text.extend((edges.left_open > 0).then(|| held_untagged(edges)));
    if edges.ending_later > 0 {
        let edges = count(edges.ending_later, "edge");
        text += &format!(
            "\nLater, when what permits them runs out, it ends {edges}. What waits there then is held."
        );
    }
    if edges.reopened > 0 {
        text += &format!("\nThis reopens {}, with what was held there.", count(edges.reopened, "edge"));
    }
    text
}

/// A relay cannot tell those orders from mail that is sent by name, so only the operator can choose to free both.
fn held_untagged(EdgesChanged { untagged, untagged_edges, .. }: &EdgesChanged) -> String {
    let waiting = match untagged {
        Some(0) => return String::new(),
        Some(bundles) => {
            let edges = human::some_of(untagged_edges, untagged_edges.len());
            format!("Waiting from such phones: {}, on {edges}.", count(*bundles as usize, "bundle"))
        }
        None => "Relays have not said what waits from such phones.".into(),
    };
    format!(
        "\nA sender on release 0.2.0 names no mission, so all that it has sent is held, even on edges that stay open. \
         {waiting} `postern quarantine release --device FROM --untagged-to TO --before now` frees that, orders included."
    )
}

pub(super) fn held_mail(bundles: Option<u64>, files: Option<u64>) -> String {
    match known_mail(bundles, files) {
        Some(mail) => format!("What waits there ({mail}) is held until it expires."),
        None if bundles.and(files).is_some() => "Nothing waits there.".into(),
        None => "What waits there is held until it expires.".into(),
    }
}

fn known_mail(bundles: Option<u64>, files: Option<u64>) -> Option<String> {
    (bundles.max(files) > Some(0)).then(|| human::mail(bundles.unwrap_or(0), files.unwrap_or(0)))
}

const HEADINGS: [&str; 6] = ["mission", "talk", "until", "devices", "leads", "active"];

fn cells(mission: &MissionInfo) -> [String; 6] {
    let [devices, leads, active] =
        [mission.devices, mission.leads, mission.active].map(|it| human::number(it as u64));
    [
        mission.name.clone(),
        human::word(&mission.talk)
            + if mission.rule_suspended { " (suspended)" } else { "" }
            + &human::pending(mission.pending),
        human::or_dash(mission.until.map(human::time)),
        match &mission.members {
            Fill::Named => devices,
            fill => format!("{devices} ({fill})"),
        },
        leads,
        active,
    ]
}
