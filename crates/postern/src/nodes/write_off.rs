use std::path::PathBuf;

use anyhow::{Context as _, Result};
use postern_admin::{Attested, Request, WriteOff, WrittenOff};

use crate::context::Context;
use crate::files::read_root;
use crate::human::count;
use crate::options::Caution;

#[derive(clap::Args)]
pub(crate) struct Options {
    #[arg(required = true, value_name = "NAME")]
    relays: Vec<String>,
    /// The root.key that `postern init` made. Needed only while most relays are dead
    #[arg(long, value_name = "FILE")]
    root_key: Option<PathBuf>,
    #[command(flatten)]
    caution: Caution,
}

pub(super) fn run(Options { relays, root_key, caution }: Options, context: &Context) -> Result<()> {
    let mut admin = context.admin()?;
    let root = root_key.map(|path| read_root(&path, &admin)).transpose()?;
    // A restored authority may not know the operator's own key until it has heard the relays that are gone.
    root.iter().for_each(|root| admin.act_as(root));
    let mut request =
        WriteOff { relays, reason: caution.consent.reason, preview: true, ..Default::default() };
    let preview: WrittenOff = admin.ask(Request::WriteOff(request.clone()))?;
    let risk = match preview.partitions_at_risk {
        0 => "Each keeps two whole copies, so no accepted bundle is lost.".into(),
        partitions => format!(
            "Fewer than two whole copies are left of {}, so accepted bundles for {} MAY BE LOST.",
            count(partitions, "partition"),
            count(preview.devices_at_risk, "device"),
        ),
    };
    let (partitions, bundles) = (count(preview.partitions, "partition"), count(preview.bundles, "bundle"));
    let stakes = if preview.lacks_reports {
        format!(
            "This gives up copies of {partitions}, of which the authority has no reports yet.\n\
             Where fewer than two whole copies are left, accepted bundles MAY BE LOST.\n\
             If any other machine is on an old disk, so may a committed revocation: repeat any that is in doubt first."
        )
    } else {
        format!("This gives up one copy of {partitions}, with {bundles} at the last report.\n{risk}")
    };
    if caution.dry_run {
        return context.out.result(&preview, stakes);
    }
    context.out.note(stakes);
    if preview.needs_root {
        let root = root.context(if preview.lacks_reports {
            "the authority has yet to hear most relays, or one that may alone have a confirmed change: start them, or pass --root-key FILE if they are dead"
        } else {
            "most relays are dead, so this needs the root key: pass --root-key FILE"
        })?;
        request.root_order = Some(Attested::by_root(&preview.order, &root));
    }
    let relays = count(request.relays.len(), "relay");
    context.out.confirm(&format!("Write off {relays} for good?"), caution.consent.yes)?;
    request.shown_at_risk = (!caution.consent.yes).then_some(preview.partitions_at_risk);
    let done: WrittenOff = admin.ask(Request::WriteOff(WriteOff { preview: false, ..request }))?;
    context.out.result(&done, format!("Wrote off {relays}."))
}
