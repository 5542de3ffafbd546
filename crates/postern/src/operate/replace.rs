//! `device replace`.

use std::path::PathBuf;

use anyhow::{Result, bail};
use postern_admin::{
    CommitState, DeviceDetail, DeviceInfo, DeviceInvite, DeviceReplaced, DeviceState, DevicesAdded, Request,
    SlowReplacement,
};
use postern_operator::{Client, check_same_fate, new_request_id, replaced_already};
use serde_json::json;

use super::{ask_in_bulk, invites, list_file, revocation};
use crate::context::Context;
use crate::files::CodePage;
use crate::human::{self, count};
use crate::options::{self, Consent};

const AGAIN: &str = "pass --again";

#[derive(clap::Args)]
pub(crate) struct Options {
    #[arg(required_unless_present = "file", value_parser = options::name)]
    name: Option<String>,
    /// In place of NAME: the devices of this list that are revoked. The others stay as they are
    #[arg(long, conflicts_with_all = ["name", "qr"])]
    file: Option<PathBuf>,
    #[command(flatten)]
    code_page: CodePage,
    /// Where a list's invites go, readable by you alone [default: NAME.invites.csv beside the file]
    #[arg(long, value_name = "FILE", requires = "file")]
    invites: Option<PathBuf>,
    /// The phone is broken and was not stolen, so what it has sent is still delivered
    #[arg(long, conflicts_with = "file")]
    broken: bool,
    /// Replace it although its name has just had a new phone, so that this looks like a repeat
    #[arg(long, conflicts_with = "file")]
    again: bool,
    /// Only say what would happen
    #[arg(long, conflicts_with = "file")]
    dry_run: bool,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    display: invites::Display,
}

pub(super) fn run(options: Options, context: &Context) -> Result<()> {
    let Options { name, file, code_page, invites, broken, again, dry_run, consent, display } = options;
    match file {
        Some(file) => revoked(
            list_file::devices(&file, &code_page, context)?,
            &invites::File::beside(&file, invites)?,
            consent,
            context,
        ),
        None if dry_run => {
            let DeviceDetail { device, slow_replacement, .. } =
                context.admin()?.ask(Request::preview_replacement(name.unwrap_or_default(), broken))?;
            if let Some(earlier) = slow_replacement.filter(|_| !again) {
                bail!("{}", replaced_already(&device, earlier, AGAIN));
            }
            let plan = json!({"dry_run": true, "name": device.name, "sent": fate_of_sent(broken), "waiting": "dropped"});
            context.out.result(&plan, format!("{}\nNothing was changed.", consequences(&device, broken)))
        }
        None => one(name.unwrap_or_default(), (broken, again), consent, &display, context),
    }
}

fn fate_of_sent(is_broken: bool) -> &'static str {
    if is_broken { "delivered" } else { "quarantined" }
}

fn consequences(DeviceInfo { name, state, .. }: &DeviceInfo, is_broken: bool) -> String {
    let sent = match state {
        _ if is_broken => {
            "is still delivered, if relays have accepted it. If a thief may have the phone, leave out --broken"
        }
        DeviceState::Revoked
        | DeviceState::Suspended
        | DeviceState::RevocationPending
        | DeviceState::SuspensionPending => "is quarantined until `postern quarantine release`",
        _ => "is quarantined until `postern quarantine release`. If the phone is only broken, pass --broken",
    };
    format!(
        "{name}'s present phone is revoked for good.\nWhat it has sent {sent}.\nWhat waits for it is dropped, since \
         no other phone can open it. Each sender is told `recipient_replaced` for those bundles, and can send them again."
    )
}

fn one(
    name: String,
    (is_broken, again): (bool, bool),
    Consent { reason, yes }: Consent,
    display: &invites::Display,
    context: &Context,
) -> Result<()> {
    let (mut admin, out) = (context.admin()?, context.out);
    if yes {
        admin.intend_replacement(name.clone(), is_broken);
    }
    let detail: DeviceDetail = admin.ask(Request::preview_replacement(name.clone(), is_broken))?;
    if let Some(earlier) = detail.slow_replacement.filter(|_| !again) {
        check_same_fate(&detail.device, earlier, is_broken, AGAIN)?;
        if is_broken && !earlier.delivers_sent {
            out.note("Whatever the old phone has sent is quarantined all the same, until `postern quarantine release`.");
        }
        return finish(&mut admin, detail, earlier, display, context);
    }
    let device = detail.device;
    out.note(consequences(&device, is_broken));
    out.confirm(&format!("Replace {name}'s phone?"), yes)?;
    let DeviceReplaced { invite, revocation, grants, suspended, was_cut_off, .. } =
        admin.ask(Request::ReplaceDevice {
            request: new_request_id(),
            name,
            reason,
            shown: Some(device.id),
            is_broken,
        })?;
    if was_cut_off {
        out.note(
            "The old phone was cut off a moment before, so what it has sent is quarantined all the same.",
        );
    }
    let status = revocation::follow_number(&mut admin, revocation, context)?;
    let DeviceInvite { name, id, invite: text, expires_at, .. } = &invite;
    let replaced = json!({
        "name": name, "id": id, "invite": text, "expires_at": expires_at, "grants": grants,
        "suspended": suspended, "sent": fate_of_sent(is_broken && !was_cut_off), "waiting": "dropped",
        "number": status.number, "state": status.state
    });
    display.show(&invite, &replaced, out)?;
    let held = if suspended > 0 {
        format!(", and {} once resumed", count(suspended, "suspended edge"))
    } else {
        String::new()
    };
    out.hint(format!(
        "The new phone takes over {}{held}. {}",
        count(grants, "grant"),
        revocation::verdict(&status)
    ));
    revocation::require_committed(&status)
}

/// For what may be the repeat of a replacement that exited with 3.
fn finish(
    admin: &mut Client,
    DeviceDetail { device, grant_count, .. }: DeviceDetail,
    earlier: SlowReplacement,
    display: &invites::Display,
    context: &Context,
) -> Result<()> {
    let note = replaced_already(&device, earlier, AGAIN);
    let Some(invite) = admin.finish_replacement(&device, earlier)? else {
        if !admin.is_held_up(earlier)? {
            revocation::require_committed(&revocation::follow_number(admin, earlier.revocation, context)?)?;
        }
        bail!("{note}");
    };
    context.out.note(format!("{note}."));
    if !earlier.is_unfinished {
        context.out.note("Its earlier invite stops working.");
    }
    let status = revocation::follow_number(admin, earlier.revocation, context)?;
    let replaced = json!({
        "name": device.name, "id": device.id, "invite": invite.invite, "expires_at": invite.expires_at,
        "grants": grant_count, "repeat": true, "sent": fate_of_sent(earlier.delivers_sent),
        "number": status.number, "state": status.state
    });
    display.show(&invite, &replaced, context.out)?;
    context.out.hint(revocation::verdict(&status));
    revocation::require_committed(&status)
}

fn revoked(
    names: Vec<String>,
    invites_file: &invites::File,
    consent: Consent,
    context: &Context,
) -> Result<()> {
    let size = names.len();
    let question = format!("Invite a new phone for each of {} that is revoked?", count(size, "device"));
    context.out.confirm(&question, consent.yes)?;
    let request = Request::ReplaceRevoked { request: new_request_id(), names, reason: consent.reason };
    let mut admin = context.admin()?;
    let DevicesAdded { added, unchanged, invites, members, .. } =
        ask_in_bulk(&mut admin, "Replacing", size, request)?;
    let mut text = format!(
        "Replaced {}; {} not revoked, and unchanged.",
        count(added, "device"),
        human::number(unchanged as u64)
    );
    let saved = invites_file.save(&invites, &mut text, context)?;
    let status = members
        .revocation
        .map(|number| revocation::follow_number(&mut admin, number, context))
        .transpose()?;
    text.extend(status.iter().map(|status| format!("\n{}", revocation::verdict(status))));
    let state = status.as_ref().map_or(CommitState::Committed, |status| status.state);
    let replaced = json!({"replaced": added, "unchanged": unchanged, "invites_file": saved, "state": state});
    context.out.result(&replaced, text)?;
    status.as_ref().map_or(Ok(()), revocation::require_committed)
}
