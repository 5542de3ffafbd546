//! What a node cannot do to its data while Raft or the log's writer uses it. It does that, and starts again.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::{env, io, process};

use postern_wire::{BootTime, PublicKey};

use crate::error::{Error, about};
use crate::node::Node;
use crate::roster::Roster;
use crate::storage;
use crate::types::{LogId, SnapshotMeta};

#[derive(Clone)]
pub(crate) enum Restart {
    AsItIs,
    /// With a roster that names other nodes.
    With(Roster),
    /// As if wiped.
    Empty,
    /// As if restored, from all that its log has.
    FromOwnState,
    /// With its backup as a new history's first entry.
    Begin(LogId),
}

/// Runs the process's own command line anew, under the same process id. Returns only if that fails.
pub(crate) async fn carry_out(
    node: &Node,
    data: &Path,
    root: PublicKey,
    restart: Restart,
) -> Result<(), Error> {
    if let Some(raft) = node.raft.get() {
        raft.shutdown().await.map_err(Error::stopped)?;
    }
    // Queued behind any write that could bring the log's file back.
    node.log.check_files().await?;
    // Nothing else may write to `data` from here on.
    let _kept = node.saved_requests.lock().await;
    match restart {
        Restart::AsItIs => {}
        Restart::With(newer) => node.change_roster(|roster| roster.or_newer(newer))?,
        Restart::Empty => storage::abandon(data)?,
        Restart::FromOwnState => {
            // Entries that were never committed do no harm in a history that has yet to begin.
            let commands = node.log.commands_after(node.snapshots.last_id());
            let state = node.host.ask(move |host| {
                let applied =
                    commands.iter().try_for_each(|command| host.logic.apply(BootTime::now(), command));
                applied.map(|()| host.logic.snapshot())
            });
            let state = state.await?.map_err(|error| io::Error::other(format!("in a log entry: {error}")))?;
            let meta = SnapshotMeta { last_log_id: node.log.position().last, ..Default::default() };
            storage::keep_as_backup(data, root, &meta, &state)?;
        }
        Restart::Begin(first) => storage::begin_history(data, root, first, &node.roster())?,
    }
    let mut arguments = env::args_os();
    let name = arguments.next().unwrap_or_default();
    let error =
        env::current_exe().map(|program| process::Command::new(program).arg0(name).args(arguments).exec());
    Err(about("cannot start again")(error.unwrap_or_else(|error| error)).into())
}
