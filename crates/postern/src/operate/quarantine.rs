use std::path::PathBuf;

use anyhow::Result;
use postern_admin::{DiscardQuarantine, QuarantinedEdge, ReleaseQuarantine, Request};
use postern_operator::new_request_id;

use super::list_file;
use super::listing::Limit;
use crate::context::Context;
use crate::files::CodePage;
use crate::human;
use crate::options::{self, Caution, Past, Vouching, past_moment};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// List the edges on which the bundles and files of revoked devices, and of those that have left, wait
    List {
        /// Only this sender's
        #[arg(long, value_name = "NAME", value_parser = options::name)]
        device: Option<String>,
        /// Only of the senders that this revocation hit
        #[arg(long, value_name = "N")]
        revocation: Option<u64>,
        #[command(flatten)]
        limit: Limit,
    },
    /// Deliver what revoked devices had sent before a time, or the last reports of devices that have left
    Release {
        /// A sender that is revoked or has left. Of several phones of that name, the one that it had at --before
        #[arg(long = "device", value_name = "NAME", num_args = 1.., required_unless_present = "file", value_parser = options::name)]
        devices: Vec<String>,
        /// A list of them, as for `revoke --file`
        #[arg(long)]
        file: Option<PathBuf>,
        #[command(flatten)]
        code_page: CodePage,
        /// The last moment at which it was surely in its owner's hands. A date in UTC, or a length such as 12h for that long ago
        #[arg(long, value_name = "WHEN", value_parser = past_moment)]
        before: Past,
        #[command(flatten)]
        vouching: Vouching,
        /// Only what they had sent to these from release 0.2.0, which is held since either end left a mission
        #[arg(long, value_name = "NAME", num_args = 1.., value_parser = options::name)]
        untagged_to: Vec<String>,
        #[command(flatten)]
        caution: Caution,
    },
    /// Delete what revoked devices had sent, for good, and free its space
    Discard {
        /// A revoked sender. It covers every revoked phone that has had the name
        #[arg(long = "device", value_name = "NAME", num_args = 1.., required_unless_present = "file", value_parser = options::name)]
        devices: Vec<String>,
        /// A list of them, as for `revoke --file`
        #[arg(long)]
        file: Option<PathBuf>,
        #[command(flatten)]
        code_page: CodePage,
        /// Only the phones that this revocation hit, as `quarantine list` shows it
        #[arg(long, value_name = "N")]
        revocation: Option<u64>,
        /// Also delete what is released and not yet collected
        #[arg(long)]
        released_too: bool,
        #[command(flatten)]
        caution: Caution,
    },
}

pub(crate) fn run(command: Command, context: &Context) -> Result<()> {
    match command {
        Command::List { device, revocation, limit } => {
            let request =
                move |paging| Request::ListQuarantine { device: device.clone(), revocation, paging };
            let headings = ["from", "to", "bundles", "files", "revocation", "released before"];
            limit.print(context, request, headings, |edge: &QuarantinedEdge| {
                let [bundles, files] =
                    [edge.bundles, edge.files].map(|it| it.map_or_else(|| "unknown".into(), human::number));
                let released = human::or_dash(edge.released_before.map(human::time));
                let from = format!(
                    "{}{}",
                    edge.from,
                    if edge.has_left && !edge.is_pending { " (has left)" } else { "" }
                );
                [
                    from,
                    edge.to.clone(),
                    bundles,
                    files,
                    edge.revocation.to_string() + if edge.is_pending { " (PENDING)" } else { "" },
                    released,
                ]
            })
        }
        Command::Discard { mut devices, file, code_page, revocation, released_too, caution } => {
            if let Some(file) = file {
                devices.extend(list_file::devices(&file, &code_page, context)?);
            }
            let (request, reason) = (new_request_id(), caution.consent.reason.clone());
            let discard = DiscardQuarantine {
                request,
                devices,
                revocation,
                released_too,
                reason,
                ..Default::default()
            };
            let verb = "Delete all that waits on these edges, for good";
            super::restrict::carry_out(verb, &caution, context, |admin, preview, shown| {
                Ok(admin.ask(Request::DiscardQuarantine(DiscardQuarantine {
                    preview,
                    shown,
                    ..discard.clone()
                }))?)
            })
        }
        Command::Release { mut devices, file, code_page, before, vouching, untagged_to, caution } => {
            let clocks_were_right = vouching.covers(before);
            let (is_list, before) = (file.is_some(), before.time(context)?);
            if let Some(file) = file {
                devices.extend(list_file::devices(&file, &code_page, context)?);
            }
            let reason = caution.consent.reason.clone();
            let release = ReleaseQuarantine {
                request: new_request_id(),
                devices,
                before,
                clocks_were_right,
                is_list,
                untagged_to,
                reason,
                ..Default::default()
            };
            let verb = format!("Deliver what reached a relay before {}", human::time(before));
            super::restrict::carry_out(&verb, &caution, context, |admin, preview, shown| {
                Ok(admin.ask(Request::ReleaseQuarantine(ReleaseQuarantine {
                    preview,
                    shown,
                    ..release.clone()
                }))?)
            })
        }
    }
}
