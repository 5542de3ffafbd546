//! Saves the restrictions that operators leave with this node, and has a leader fetch those that the other nodes keep.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use postern_authority::Contact;
use postern_wire::LinkId;
use tokio::sync::mpsc::{self, UnboundedReceiver};
use tokio::task::{JoinSet, block_in_place};
use tokio::time::sleep;

use crate::node::Node;
use crate::{rpc, storage};

const FETCH_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) async fn answer_operators(node: Arc<Node>, mut keepings: UnboundedReceiver<Vec<(LinkId, Bytes)>>) {
    while let Some(waiting) = keepings.recv().await {
        let is_saved =
            save(&node).await.inspect_err(|error| tracing::error!(%error, "cannot keep a request")).is_ok();
        for (link, id) in waiting {
            let id = if is_saved { id } else { Bytes::new() };
            node.host.run(move |host| host.logic.answer_keeping(&mut host.reactor, link, id));
        }
    }
}

/// After an error the requests stay in memory, and the next call tries again.
pub(crate) async fn save(node: &Node) -> io::Result<()> {
    let mut saved = node.saved_requests.lock().await;
    let kept = node.host.ask(|host| host.logic.kept()).await?;
    let outline = |it: &postern_wire::pb::KeptRequest| (it.id.clone(), it.signed.len());
    if !kept.iter().map(outline).eq(saved.iter().map(outline)) {
        block_in_place(|| storage::write_kept(&node.data, &kept))?;
        *saved = kept;
    }
    Ok(())
}

/// Fetches from the other nodes for as long as it is kept.
pub(crate) struct Fetching {
    _tasks: JoinSet<()>,
    answers: mpsc::Receiver<()>,
}

impl Fetching {
    pub(crate) fn begin(node: &Arc<Node>) -> Self {
        let ((answered, answers), mut tasks) = (mpsc::channel(1), JoinSet::new());
        // By its place among the voters, so that a node which is replaced meanwhile is followed by its successor.
        for place in 0..node.roster().voters.len() {
            let (node, answered) = (node.clone(), answered.clone());
            tasks.spawn(async move {
                loop {
                    let peer = node.roster().voters.get(place).filter(|it| it.key != node.key).cloned();
                    if let Some(peer) = peer
                        && fetch(&node, &peer).await.is_ok()
                    {
                        let _ = answered.try_send(());
                    }
                    sleep(FETCH_INTERVAL).await;
                }
            });
        }
        Self { _tasks: tasks, answers }
    }

    /// With this node, that one makes a majority. A third that runs answers long before the relays are heard.
    pub(crate) async fn first_answer(&mut self) {
        self.answers.recv().await;
    }
}

async fn fetch(node: &Node, peer: &Contact) -> io::Result<()> {
    let so_far = node.host.ask(|host| host.logic.kept_so_far()).await?;
    let requests = rpc::fetch_kept(&node.links, peer, so_far).await?;
    if !requests.is_empty() {
        node.host.run(|host| host.logic.keep_too(requests));
    }
    Ok(())
}
