use anyhow::Result;
use postern_gateway::UnsentRow;
use postern_operator::normal_name;
use postern_wire::BundleId;
use serde_json::json;

use crate::context::Context;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// Erase this bundle's payload and files, so that it cannot be sent again
    #[arg(long, value_name = "ID")]
    discard: Option<BundleId>,
    /// Discard it only for these recipients
    #[arg(long, value_name = "NAME", num_args = 1.., requires = "discard")]
    to: Vec<String>,
}

pub(crate) fn run(Options { discard, to }: Options, context: &Context) -> Result<()> {
    let device = super::open(context)?;
    if let Some(id) = discard {
        device.discard_unsent(id, &Vec::from_iter(to.iter().map(|name| normal_name(name))))?;
        return context.out.result(&json!({"discarded": id}), format!("Discarded {id}."));
    }
    let rows = Vec::from_iter(device.unsent()?.into_iter().map(UnsentRow::from));
    context.out.list(&rows, ["bundle", "to", "state", "files", "revoked"], |row| {
        let revoked = if row.revoked { "yes" } else { "no" };
        [row.id.to_string(), row.to.clone(), row.state.into(), row.files.to_string(), revoked.into()]
    })
}
