//! Tells the logic when it leads, and puts what it proposes through Raft.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::SelectAll;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::WriteOption;
use openraft::{Instant, RaftMetrics};
use postern_authority::{Command, Contact};
use postern_wire::{BootTime, Time};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{sleep, timeout};

use crate::error::Error;
use crate::keeping::Fetching;
use crate::node::{Node, Raft, read_metrics};
use crate::types::{Proposal, Types, Vote};

pub(crate) const ELECTION_TIMEOUT_MIN: Duration = Duration::from_millis(500);
/// A follower stands for election after this long, and then a random time between the two.
pub(crate) const ELECTION_TIMEOUT_MAX: Duration = Duration::from_millis(1_000);
/// A new reign must wait a whole lease out before it commits a revocation, so a leader that has lost
/// touch with both others holds its proposals back for this long before it gives its reign up.
const PATIENCE: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_millis(20);

pub(crate) async fn follow_and_lead(
    node: Arc<Node>,
    raft: Raft,
    mut proposals: UnboundedReceiver<Vec<Command>>,
) -> Result<(), Error> {
    let mut told = None;
    loop {
        let (vote, leads, leader) =
            read_metrics(&raft, |metrics| (metrics.vote, metrics.state.is_leader(), other_leader(metrics)));
        if leads {
            tell_following(&node, &mut told, None);
            tokio::select! {
                () = reign(&node, &raft, vote, &mut proposals) => {}
                () = until(&raft, |metrics| metrics.vote != vote || !metrics.state.is_leader()) => {}
            }
            told = None;
        }
        tell_following(&node, &mut told, leader);
        sleep(RETRY_AFTER).await;
    }
}

fn tell_following(node: &Node, told: &mut Option<Option<Contact>>, leader: Option<Contact>) {
    if told.replace(leader.clone()).as_ref() != Some(&leader) {
        if let Some(leader) = &leader {
            tracing::info!(zone = leader.zone, "following");
        }
        node.host.run(|host| host.logic.following(leader));
    }
}

/// Nobody is sent to a leader that has fallen silent.
fn other_leader(metrics: &RaftMetrics<Types>) -> Option<Contact> {
    let leader = metrics.current_leader.filter(|leader| *leader != metrics.id)?;
    metrics.last_leader_contact.filter(|contact| contact.elapsed() < ELECTION_TIMEOUT_MAX)?;
    metrics.membership_config.get_node(&leader).map(|peer| peer.0.clone())
}

/// Raft refuses proposals once no majority has answered for the longest election timeout.
fn is_in_touch(metrics: &RaftMetrics<Types>) -> bool {
    metrics.last_quorum_acked.is_some_and(|acked| acked.elapsed() < ELECTION_TIMEOUT_MAX * 4 / 5)
}

async fn until(raft: &Raft, condition: impl Fn(&RaftMetrics<Types>) -> bool) {
    let mut metrics = raft.metrics();
    while !condition(&metrics.borrow_watched()) && metrics.changed().await.is_ok() {}
}

/// Ends when a proposal fails, since the logic counts on none being left out.
async fn reign(node: &Arc<Node>, raft: &Raft, vote: Vote, proposals: &mut UnboundedReceiver<Vec<Command>>) {
    let mut fetching = Fetching::begin(node);
    let _ = raft.trigger().heartbeat().await;
    if timeout(ELECTION_TIMEOUT_MAX, until(raft, is_in_touch)).await.is_err() {
        return;
    }
    // The log has all that earlier leaders committed, and ends with an entry of this term that commits the rest.
    let (applied, last) = read_metrics(raft, |metrics| (metrics.last_applied, metrics.last_log_index));
    let unapplied = node.log.commands_after(applied);
    if !node.host.ask(move |host| host.logic.may_lead_before(&unapplied)).await.unwrap_or(false) {
        until(raft, |metrics| metrics.last_applied.map(|id| id.index) >= last).await;
    }
    // That took a round trip, so the answer is there as a rule.
    if timeout(PATIENCE, fetching.first_answer()).await.is_err() {
        tracing::warn!("no other node has said yet which requests it keeps");
    }
    while proposals.try_recv().is_ok() {}
    let (key, term) = (node.key, vote.leader_id.term);
    tracing::info!(term = term.count(), "leading");
    node.host.run(move |host| {
        let asked = BootTime::now();
        host.logic.wall_clock(key, Time::wall_clock(), asked, BootTime::now());
        host.logic.leading(BootTime::now(), term.count());
    });

    let mut outcomes = SelectAll::new();
    loop {
        tokio::select! {
            Some(commands) = proposals.recv() => {
                if timeout(PATIENCE, until(raft, is_in_touch)).await.is_err() {
                    break;
                }
                let option = WriteOption::expect_leader(vote.leader_id);
                match raft.client_write_many(commands.into_iter().map(Proposal), option).await {
                    Ok(outcome) => outcomes.push(outcome),
                    Err(_) => break,
                }
            }
            Some(outcome) = outcomes.next() => if !matches!(outcome, Ok(Ok(_))) {
                break;
            },
            // A logic that waits for its last proposal sends no next one.
            () = sleep(PATIENCE) => if !read_metrics(raft, is_in_touch) {
                break;
            },
        }
    }
    tracing::warn!("no longer leading: a majority does not answer");
}
