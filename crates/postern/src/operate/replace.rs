//! `device replace`.

use std::path::{Path, PathBuf};

use anyhow::Result;
use postern_admin::{DeviceDetail, DeviceInvite, DeviceReplaced, DevicesAdded, Request};
use postern_operator::new_request_id;
use serde_json::json;

use super::{ask_in_bulk, invites, list_file, revocation};
use crate::context::Context;
use crate::files::CodePage;
use crate::human::{self, count};
use crate::options::{self, Consent};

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
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    display: invites::Display,
}

pub(super) fn run(options: Options, context: &Context) -> Result<()> {
    let Options { name, file, code_page, invites, consent, display } = options;
    match file {
        Some(file) => revoked(
            list_file::devices(&file, &code_page, context)?,
            &invites::file_for(&file, invites)?,
            consent,
            context,
        ),
        None => one(name.unwrap_or_default(), consent, &display, context),
    }
}

fn one(
    name: String,
    Consent { reason, yes }: Consent,
    display: &invites::Display,
    context: &Context,
) -> Result<()> {
    let (mut admin, out) = (context.admin()?, context.out);
    let DeviceDetail { device, .. } = admin.ask(Request::ShowDevice { name: name.clone() })?;
    out.confirm(&format!("Revoke {name}'s present phone for good, and drop what waits for it?"), yes)?;
    let DeviceReplaced { invite, revocation, grants, suspended } = admin.ask(Request::ReplaceDevice {
        request: new_request_id(),
        name,
        reason,
        shown: Some(device.id),
    })?;
    let status = revocation::follow_number(&mut admin, revocation, context)?;
    let DeviceInvite { name, id, invite: text, expires_at } = &invite;
    let replaced = json!({
        "name": name, "id": id, "invite": text, "expires_at": expires_at, "grants": grants,
        "suspended": suspended,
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

fn revoked(names: Vec<String>, invites_file: &Path, consent: Consent, context: &Context) -> Result<()> {
    let size = names.len();
    let question = format!("Invite a new phone for each of {} that is revoked?", count(size, "device"));
    context.out.confirm(&question, consent.yes)?;
    let request = Request::ReplaceRevoked { request: new_request_id(), names, reason: consent.reason };
    let DevicesAdded { added, unchanged, invites, .. } =
        ask_in_bulk(&mut context.admin()?, "Replacing", size, request)?;
    let mut text = format!(
        "Replaced {}; {} not revoked, and unchanged.",
        count(added, "device"),
        human::number(unchanged as u64)
    );
    let saved = (!invites.is_empty()).then_some(invites_file);
    if let Some(path) = saved {
        text += &invites::save(path, &invites)?;
    }
    context.out.result(&json!({"replaced": added, "unchanged": unchanged, "invites_file": saved}), text)
}
