//! Brings held-up restrictions from data that is replaced into the log that goes on, whichever node's that is.
//!
//! No history changes unless some node rejoins, and that node needs both others anyway. So it first trades marks with
//! each. Every node keeps what it is given until the log has it, and whoever leads logs it before the first lease.

use std::io;
use std::time::Duration;

use futures_util::future::join_all;
use postern_authority::{Contact, Marks};
use tokio::task::block_in_place;
use tokio::time::timeout;

use crate::node::Node;
use crate::{rpc, storage};

const TRADE_TIME_MAX: Duration = Duration::from_secs(20);

/// Returns whether each of them has taken this node's marks, and given its own.
pub(crate) async fn trade_with(node: &Node, peers: impl Iterator<Item = &Contact>) -> bool {
    let trade = async |peer| {
        let own = all_marks(node).await?;
        inherit(node, timeout(TRADE_TIME_MAX, rpc::trade_marks(&node.host, peer, own)).await??).await
    };
    let errors = join_all(peers.map(trade)).await.into_iter().filter_map(Result::err);
    errors.inspect(|error| tracing::warn!(%error, "cannot trade held-up restrictions with a node")).count()
        == 0
}

pub(crate) async fn all_marks(node: &Node) -> io::Result<Marks> {
    let log = node.log.commands_after(node.snapshots.last_id());
    let (applied, mut all) = node.host.ask(|host| (host.logic.marks(), host.logic.legacy().clone())).await?;
    all.extend(&block_in_place(|| applied.after(&log)));
    Ok(all)
}

pub(crate) async fn inherit(node: &Node, marks: Marks) -> io::Result<()> {
    node.host.run(move |host| host.logic.inherit(&marks));
    save(node).await
}

/// On a full disk the marks stay in memory, and the next call tries again.
pub(crate) async fn save(node: &Node) -> io::Result<()> {
    let mut saved = node.saved_legacy.lock().await;
    let marks = node.host.ask(|host| host.logic.legacy().clone()).await?;
    if marks != *saved {
        match block_in_place(|| storage::write_legacy(&node.data, &marks)) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {}
            written => *saved = written.map(|()| marks)?,
        }
    }
    Ok(())
}
