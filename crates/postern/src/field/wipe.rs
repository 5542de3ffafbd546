//! `wipe`. The store is opened only to say what is in it, so a store that cannot be opened is wiped all the same.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use postern_device::{Client, Error, FileState, State};
use serde_json::json;

use crate::context::Context;
use crate::human::count;
use crate::output::shell_word;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// Do not ask first
    #[arg(long)]
    yes: bool,
}

struct Contents {
    name: String,
    /// Bundles that no relay has accepted for some recipient.
    unsent: usize,
    /// Bundles and notices that were collected, and never shown.
    unread: u64,
    /// Files that relays lack a part of, or that have come and are not removed.
    files: usize,
}

pub(crate) fn run(Options { yes }: Options, context: &Context) -> Result<()> {
    let (home, contents) = (context.home()?, look_inside(context));
    context.out.note(match &contents {
        Ok(Contents { name, unsent, unread, files }) => format!(
            "This destroys the keys of {name}, {} that no relay has, {}, and {}.\nWhat waits for it on relays can never be \
             opened. Nobody is told: `postern device replace {}` revokes it, and invites a new phone.",
            count(*unsent, "bundle"),
            count(*unread, "unread item"),
            count(*files, "unsent or collected file"),
            shell_word(name)
        ),
        Err(error) => format!(
            "The store cannot be read ({error:#}).\nThis destroys any keys, unsent bundles, files and unread items in it. \
             Nobody is told, so an operator must still revoke or replace the device."
        ),
    });
    let contents = contents.ok();
    let what = contents.as_ref().map_or_else(|| home.display().to_string(), |it| it.name.clone());
    context.out.confirm(&format!("Wipe {what} for good?"), yes)?;
    match Client::wipe_folder(home) {
        Err(Error::NotJoined) => bail!("there is no device in {}", home.display()),
        outcome => outcome?,
    }
    let (name, unsent, unread, files) = match contents {
        Some(Contents { name, unsent, unread, files }) => {
            (Some(name), Some(unsent), Some(unread), Some(files))
        }
        None => Default::default(),
    };
    let wiped = json!({"name": name, "state": "wiped", "unsent": unsent, "unread": unread, "files": files});
    context.out.result(&wiped, format!("Wiped {what}."))
}

fn look_inside(context: &Context) -> Result<Contents> {
    let device = super::open(context)?;
    let queued = device.outbox()?.into_iter().filter(|pending| pending.state == State::Queued);
    let unsent_files = device.sent_files()?.into_iter().filter(|file| file.state == FileState::Queued);
    let unsent_files = BTreeSet::from_iter(unsent_files.map(|file| (file.bundle, file.index)));
    let collected_files = device.files()?.into_iter().filter(|file| file.state == FileState::Delivered);
    Ok(Contents {
        files: unsent_files.len() + collected_files.count(),
        name: device.status().name.unwrap_or_default(),
        unsent: queued
            .map(|it| it.sent.id)
            .chain(device.unsent()?.iter().map(|it| it.id))
            .collect::<BTreeSet<_>>()
            .len(),
        unread: device.unconfirmed()?,
    })
}
