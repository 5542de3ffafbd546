//! Operators' commands about devices, grants and revocations.

pub(crate) mod admin_api;
pub(crate) mod audit;
pub(crate) mod console;
pub(crate) mod device;
pub(crate) mod grant;
mod invites;
mod list_file;
mod listing;
mod mailbox;
mod mapping;
pub(crate) mod mission;
pub(crate) mod operator;
pub(crate) mod quarantine;
mod replace;
pub(crate) mod report;
pub(crate) mod restrict;
pub(crate) mod revocation;
mod roster;
mod roster_file;
pub(crate) mod status;
pub(crate) mod why;

use anyhow::Result;
use postern_admin::Request;
use postern_operator::{Answer, Client};

use crate::output::progress;

/// Asks with a progress bar over `rows`.
fn ask_in_bulk<T: Answer>(
    admin: &mut Client,
    doing: &'static str,
    rows: usize,
    request: Request,
) -> Result<T> {
    let bar = progress(doing, Some(rows));
    Ok(admin.ask_watching(request, |done, total| {
        bar.set_length(total);
        bar.set_position(done);
    })?)
}
