//! Keeps the roster the newest that is known: from the log, from the other nodes, and from relays.
//!
//! Raft trusts its log to say who votes, but a restore or a rollback may have brought a replaced node back there.
//! So a node that learns of other nodes from a later placement starts again, and `histories` sees to its log.

use std::sync::Arc;
use std::time::Duration;

use postern_authority::{Contact, NodeList};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::sleep;

use crate::error::Error;
use crate::health::is_in_touch;
use crate::node::{Node, Raft, read_metrics};
use crate::restart::Restart;
use crate::roster::Roster;
use crate::stage::Stage;

const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Also ends the node's doubt, once a leader that has heard the relays signs checkpoints. The doubt is back whenever
/// the node is out of touch, since it may then miss a replacement.
pub(crate) async fn follow_log(node: Arc<Node>, raft: Raft) -> Result<(), Error> {
    // The last checkpoint when the node was first found current. Any up to it may be an earlier leader's.
    let mut earlier = None;
    loop {
        let was_current = is_current(&node, &raft);
        let asked =
            node.host.ask(|host| (host.logic.node_list(), host.logic.reach(), host.logic.is_closed()));
        let (list, reach, is_closed) = asked.await?;
        node.note_reach(reach);
        if must_not_vote(&node, &raft) {
            return leave_outdated_log(&node).await;
        } else if !was_current {
            earlier = None;
            node.set_doubt(true);
        } else if reach.checkpoint > *earlier.get_or_insert(reach.checkpoint) && !is_closed {
            node.set_doubt(false);
        }
        take_from_log(&node, &raft)?;
        // Under the log's number, other nodes than the log's could never be superseded.
        if let Some(NodeList { number, .. }) = list.filter(|_| !is_closed && !log_names_others(&node, &raft))
        {
            // Without doubt, a higher number than the log's is a seized node's or a lost log's.
            let floor = |roster: &Roster| if node.is_in_doubt() { roster.number } else { number };
            node.change_roster(|roster| Roster { number: number.max(floor(&roster)), ..roster })?;
        }
        sleep(CHECK_INTERVAL).await;
    }
}

/// The roster can overtake the log at any moment, and also between a node's start and its admission.
fn must_not_vote(node: &Node, raft: &Raft) -> bool {
    node.stage() == Stage::Member
        && node.is_in_doubt()
        && log_names_others(node, raft)
        && node.is_log_outdated()
}

fn log_names_others(node: &Node, raft: &Raft) -> bool {
    let own = node.roster();
    let logged = read_metrics(raft, |metrics| Roster::of(&metrics.membership_config, own.number));
    logged.is_some_and(|logged| !Contact::are_same(&logged.voters, &own.voters))
}

/// Never returns.
pub(crate) async fn leave_outdated_log<T>(node: &Node) -> T {
    tracing::warn!("the log names other authority nodes than members.toml, and is the older; starting again");
    node.restart(Restart::AsItIs).await
}

/// Whether the node has applied an entry of a leader that it is in touch with.
fn is_current(node: &Node, raft: &Raft) -> bool {
    node.stage() == Stage::Member
        && read_metrics(raft, |metrics| {
            let is_of_term =
                metrics.last_applied.is_some_and(|applied| applied.leader_id == metrics.vote.leader_id);
            is_of_term && is_in_touch(metrics)
        })
}

fn take_from_log(node: &Node, raft: &Raft) -> Result<(), Error> {
    let (is_current, membership) =
        (is_current(node, raft), read_metrics(raft, |it| it.membership_config.clone()));
    let (own, is_current) = (node.roster(), is_current && !must_not_vote(node, raft));
    // An old membership that a node meets while it catches up must not shut the leader out.
    match Roster::of(&membership, own.number) {
        Some(logged) if is_current || (logged.since > own.since && !node.is_log_outdated()) => {
            node.change_roster(|roster| Roster { number: roster.number, ..logged })
        }
        _ => Ok(()),
    }
}

/// `is_member` says whether the other node has caught up since its start. If so, and this one has no doubt either, they
/// share a log, which tells more exactly.
pub(crate) async fn take_from_peer(node: &Node, mut theirs: Roster, is_member: bool) -> Result<(), Error> {
    let own = node.roster();
    if !node.is_in_doubt() && (is_member || !own.is_superseded_by(&theirs)) {
        theirs.number = theirs.number.min(own.number);
    }
    take(node, theirs).await
}

/// A roster's term may be of a lost history, and then makes a log that has the next replacement look the older. A peer
/// that has no doubt tells them apart. The next placement would too, but that needs this node's signature.
pub(crate) fn vindicate_log(node: &Node, theirs: &Roster) -> Result<(), Error> {
    let is_logs = |logged: Roster| Contact::are_same(&logged.voters, &theirs.voters);
    if node.is_log_outdated() && node.logged_roster().is_some_and(is_logs) {
        node.change_roster(|own| if theirs.number >= own.number { theirs.clone() } else { own })?;
    }
    Ok(())
}

pub(crate) async fn take_from_relays(
    node: Arc<Node>,
    mut lists: UnboundedReceiver<NodeList>,
) -> Result<(), Error> {
    while let Some(NodeList { number, nodes }) = lists.recv().await {
        // A placement can come moments after the replacement that it tells of.
        node.raft.get().map_or(Ok(()), |raft| take_from_log(&node, raft))?;
        take(&node, Roster { number, since: (0, 0), voters: nodes, learners: Vec::new() }).await?;
        let is_last = lists.is_empty();
        node.host.run(move |host| host.inquiry.is_halted &= !is_last);
    }
    Ok(())
}

async fn take(node: &Node, other: Roster) -> Result<(), Error> {
    if node.roster().is_superseded_by(&other) {
        let nodes: Vec<_> = other.voters.iter().map(|it| format!("{} at {}", it.zone, it.address)).collect();
        tracing::warn!(?nodes, "a later placement names other authority nodes");
        if node.raft.get().is_some() {
            return node.restart(Restart::With(other)).await;
        }
    }
    node.change_roster(|roster| roster.or_newer(other))
}
