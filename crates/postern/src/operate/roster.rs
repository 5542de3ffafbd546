//! `device sync`.

use anyhow::Result;
use postern_admin::{DevicesAdded, Error, Housekeeping, Request, SyncPolicy, SyncRoster, Talk};
use postern_operator::Client;
use postern_operator::sheet::Roster;
use serde_json::json;

use super::roster_file::{RosterFile, describe_people, summary};
use super::{ask_in_bulk, mission};
use crate::context::Context;
use crate::human::{count, some_of};
use crate::options::{self, Caution, duration_ms, word};
use crate::output::shell_word;

#[derive(clap::Args)]
pub(crate) struct Options {
    #[command(flatten)]
    roster: RosterFile,
    /// More leavers than this mean that the file is cut short [default: 2% of the devices, or 2]
    #[arg(long, value_name = "COUNT")]
    max_leavers: Option<usize>,
    /// More edges than this ending mean that the file is damaged [default: 10% of them]
    #[arg(long, value_name = "COUNT")]
    max_ended: Option<usize>,
    /// No name ever passes to another person, so a file without ids may give phones other missions
    #[arg(long)]
    move_by_name: bool,
    #[command(flatten)]
    policy: Policy,
    #[command(flatten)]
    caution: Caution,
}

#[derive(clap::Args)]
struct Policy {
    /// A server that leads each mission that the file makes. Repeat it for several
    #[arg(long, value_name = "NAME", value_parser = options::name)]
    default_lead: Vec<String>,
    /// The rule of each mission that the file makes: all, leads, announce or none [default with a lead: leads]
    #[arg(long, value_name = "WHO", value_parser = word::<Talk>)]
    default_talk: Option<Talk>,
    /// Revoke the phones of those who have been off the roster for this long, so that their apps erase themselves
    #[arg(long, value_name = "TIME", value_parser = duration_ms)]
    revoke_after: Option<u64>,
    /// Have `status` report it if no further sync succeeds within this time [default: twice the longest recent gap]
    #[arg(long, value_name = "TIME", value_parser = duration_ms)]
    next_within: Option<u64>,
}

pub(super) fn run(options: Options, context: &Context) -> Result<()> {
    let Options { roster, max_leavers, max_ended, move_by_name, policy, caution } = options;
    let is_confirmed = caution.consent.yes && !caution.dry_run;
    let ((bytes, mut mapping), mut admin) = (roster.load()?, context.admin()?);
    mapping.moves_by_name |= move_by_name;
    let sync = SyncRoster {
        wants_plan: true,
        invite_valid_ms: roster.life.invite_for,
        leavers_max: max_leavers,
        ended_max: max_ended,
        meant_missions: Some(roster.new_mission.clone()),
        policy: SyncPolicy {
            default_talk: policy.default_talk,
            default_leads: policy.default_lead,
            revoke_after_ms: policy.revoke_after,
            next_within_ms: policy.next_within,
        },
        reason: caution.consent.reason.clone(),
        ..Default::default()
    };
    let sync = admin.intend_sync((&bytes, &mapping), roster.same_people, sync, is_confirmed);
    let attempt = |admin: &mut Client| {
        let Roster { rows, ends_abruptly, addresses, .. } =
            roster.read(admin, (&bytes, mapping.clone()), Ok, context)?;
        let (invites_file, size) = (roster.invites_file()?, rows.len());
        let sync = SyncRoster { rows, ends_abruptly, ..sync };
        let ask = |dry_run, shown| {
            let doing = if dry_run { "Checking" } else { "Syncing" };
            ask_in_bulk(
                admin,
                doing,
                size,
                Request::SyncRoster(SyncRoster { dry_run, shown, ..sync.clone() }),
            )
        };
        let mut synced = mission::with_consent(
            ask,
            true,
            |it: &DevicesAdded| (&it.members, describe(it)),
            &caution,
            context,
        )?;
        roster.address(&mut synced.invites, &addresses);
        anyhow::Ok((synced, invites_file))
    };
    let (synced, invites_file) =
        attempt(&mut admin).map_err(|error| match error.downcast_ref::<Error>() {
            Some(failure) if is_confirmed => {
                admin.hold_leavers(failure.clone(), (&bytes, mapping), max_leavers).into()
            }
            _ => error,
        })?;

    let mut text = describe(&synced);
    let saved =
        if caution.dry_run { None } else { invites_file.save(&synced.invites, &mut text, context)? };
    let (members, edges) = (&synced.members, &synced.members.edges);
    let own = json!({
        "joined": members.joined, "left": members.left, "recast": members.recast, "leavers": members.leavers,
        "changes": members.changes, "new_missions": members.new_missions, "objection": members.objection,
        "ended": edges.ended, "waiting": edges.waiting, "waiting_on_open": edges.waiting_on_open,
        "waiting_files": edges.waiting_files, "waiting_files_on_open": edges.waiting_files_on_open,
        "left_open": edges.left_open, "untagged": edges.untagged, "untagged_edges": edges.untagged_edges,
        "reopened": edges.reopened, "kept": edges.kept, "kept_in_doubt": members.kept_in_doubt,
        "revoked": members.revoked, "housekeeping": synced.housekeeping
    });
    mission::conclude(
        &mut admin,
        &summary(&synced, saved, own),
        text,
        members.revocation,
        caution.dry_run,
        context,
    )?;
    Ok(postern_operator::check_none_kept_out(&synced, caution.dry_run)?)
}

fn describe(synced: &DevicesAdded) -> String {
    let DevicesAdded { added, corrected, unchanged, members, .. } = synced;
    let counts = [count(*added, "joiner"), count(members.leavers, "leaver"), count(*corrected, "new zone")];
    let mut text = format!("{}; {} unchanged.", counts.join(", "), count(*unchanged, "device"));
    text.extend(
        synced.people.kept_out.iter().map(|it| format!("\n  Kept out, line {}: {}", it.line, it.message)),
    );
    text += &describe_people(synced);
    text += &describe_housekeeping(&synced.housekeeping, members.revoked);
    format!("{text}\n{}", mission::describe(members))
}

fn describe_housekeeping(housekeeping: &Housekeeping, revoked_count: usize) -> String {
    let Housekeeping { spared, never_listed, founded, leads_out_of_use, revoked, new_phones } = housekeeping;
    let defaults = match leads_out_of_use[..] {
        [] => "New missions, with the default rule and leads",
        _ => "New missions, with the default rule",
    };
    let lines = [
        ("Not listed, and spared as servers", spared, spared.len()),
        (defaults, founded, founded.len()),
        ("Default leads that are OUT OF USE, and send no orders", leads_out_of_use, leads_out_of_use.len()),
        ("Off the roster for too long, and REVOKED for good", revoked, revoked_count),
        ("Back after their phones were revoked, and invited anew", new_phones, new_phones.len()),
        ("CUT OFF, though no roster has ever listed them", never_listed, never_listed.len()),
    ];
    let lines = lines.into_iter().filter(|(.., total)| *total > 0);
    let advice = never_listed.first().map(|name| {
        format!(
            ". If one is a server, mark it as in `postern device mark-server {}`, which gives it its missions back",
            shell_word(name)
        )
    });
    lines.map(|(what, names, total)| format!("\n  {what}: {}", some_of(names, total))).chain(advice).collect()
}
