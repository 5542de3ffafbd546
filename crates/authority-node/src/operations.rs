//! Operators' requests about the nodes themselves. The logic has checked who asks.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use openraft::ChangeMembers;
use postern_admin::{Error, ErrorKind, Member, NodeRequest, Reply, Response};
use postern_authority::Contact;
use postern_wire::{LinkId, Network};
use tokio::sync::oneshot;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use crate::node::{Node, Raft, read_metrics};
use crate::rpc::probe;
use crate::snapshots;
use crate::storage::Machine;
use crate::types::{Peer, node_id};

const CHUNK_BYTES: usize = 128 << 10;
const BACKLOG_BYTES_MAX: usize = 2 << 20;
const RETRY_AFTER: Duration = Duration::from_millis(10);
const SAVE_TIME_MAX: Duration = Duration::from_secs(10);
const NEWCOMER_SILENCE_MAX: Duration = Duration::from_secs(5);

pub(crate) async fn answer(
    node: Arc<Node>,
    raft: Raft,
    machine: Machine,
    link: LinkId,
    request: NodeRequest,
    closed: oneshot::Receiver<()>,
) {
    let outcome = match request {
        NodeRequest::List => Ok(members(&raft)),
        // It goes on if the operator hangs up, so that no change is left half made.
        NodeRequest::Replace { zone, address, key, only_checks } => {
            replace(&node, &raft, Contact { zone, address, key }, only_checks).await
        }
        NodeRequest::Backup => tokio::select! {
            outcome = back_up(&node, &raft, &machine, link) => outcome,
            _ = closed => return,
        },
    };
    node.host.run(move |host| {
        host.watched.remove(&link);
        host.logic.answer_node(&mut host.reactor, link, &outcome.into());
    });
}

fn unavailable(cause: impl Display) -> Error {
    Error::new(ErrorKind::Unavailable, cause.to_string())
}

fn members(raft: &Raft) -> Response {
    read_metrics(raft, |metrics| {
        let member = |(id, Peer(contact)): (&u64, &Peer)| {
            let matched = metrics.replication.as_ref().and_then(|replication| *replication.get(id)?);
            Member {
                zone: contact.zone.clone(),
                address: contact.address.clone(),
                key: contact.key,
                leader: metrics.current_leader == Some(*id),
                voter: metrics.membership_config.voter_ids().any(|voter| voter == *id),
                behind: matched
                    .zip(metrics.last_log_index)
                    .map(|(matched, last)| last.saturating_sub(matched.index)),
            }
        };
        let mut members: Vec<_> = metrics.membership_config.nodes().map(member).collect();
        members.sort_by(|a, b| a.zone.cmp(&b.zone));
        Response::Members(members)
    })
}

/// Each step may be repeated, so asking again finishes what a lost leader began.
async fn replace(node: &Node, raft: &Raft, new: Contact, only_checks: bool) -> Result<Response, Error> {
    let present = read_metrics(raft, |metrics| metrics.membership_config.clone());
    let in_zone = |id: &u64| present.get_node(id).is_some_and(|peer| peer.0.zone == new.zone);
    let id = node_id(new.key);
    if !present.voter_ids().any(|voter| in_zone(&voter)) {
        return Err(Error::new(
            ErrorKind::NotFound,
            format!("the authority has no node in the zone {:?}", new.zone),
        ));
    }
    if present.get_node(&id).is_some_and(|known| known.0.zone != new.zone || known.0.key != new.key) {
        return Err(Error::new(ErrorKind::Refused, "that key belongs to another zone's node"));
    }
    if !matches!(timeout(NEWCOMER_SILENCE_MAX, probe(&node.links, &new)).await, Ok(Ok(_))) {
        return Err(unavailable(format!("no node with that key answers at {}; start it first", new.address)));
    }

    if !present.voter_ids().any(|voter| present.get_node(&voter).is_some_and(|known| known.0 == new)) {
        check_room(node, &new).await?;
        check_succession(node, &new).await?;
    }
    if only_checks {
        return Ok(members(raft));
    }

    tracing::info!(zone = new.zone, address = new.address, "replacing an authority node");
    let peer = Peer(new.clone());
    if present.get_node(&id).is_some_and(|known| *known != peer) {
        let moved = ChangeMembers::SetNodes(BTreeMap::from([(id, peer.clone())]));
        raft.change_membership(moved, false).await.map_err(unavailable)?;
    }
    if !present.voter_ids().any(|voter| voter == id) {
        raft.add_learner(id, peer, true).await.map_err(unavailable)?;
    }
    let voters: BTreeSet<_> = present.voter_ids().filter(|voter| !in_zone(voter)).chain([id]).collect();
    let abandoned = present
        .membership()
        .non_write_voter_ids()
        .filter(|learner| *learner != id && in_zone(learner))
        .collect();
    let changes = vec![ChangeMembers::RemoveNodes(abandoned), ChangeMembers::ReplaceAllVoters(voters)];
    raft.change_membership(ChangeMembers::Batch(changes), false).await.map_err(unavailable)?;
    let pending =
        |_| unavailable("the node is replaced, but that is pending until most relays have saved it");
    timeout(SAVE_TIME_MAX, await_relays(node, new)).await.map_err(pending)??;
    Ok(members(raft))
}

/// A node that cannot note the new list beside its log would believe the replaced node again after a restore.
async fn check_room(node: &Node, new: &Contact) -> Result<(), Error> {
    let is_full = async |peer: &Contact| {
        if peer.key == node.key {
            return !node.has_room();
        }
        matches!(timeout(NEWCOMER_SILENCE_MAX, probe(&node.links, peer)).await, Ok(Ok(answer)) if answer.last_bytes.is_some())
    };
    let voters = node.roster().voters;
    let staying = Vec::from_iter(voters.iter().filter(|voter| voter.zone != new.zone).chain([new]));
    let Some(full) = join_all(staying.iter().map(|peer| is_full(peer))).await.iter().position(|it| *it)
    else {
        return Ok(());
    };
    let message =
        format!("the disk of the node in {:?} is full; free some room there first", staying[full].zone);
    Err(Error::new(ErrorKind::Refused, message))
}

/// Relays take the new list only from most nodes of the one that they hold, and give no mail out meanwhile.
async fn check_succession(node: &Node, new: &Contact) -> Result<(), Error> {
    let voters = node.roster().voters;
    let placed = node.host.ask(|host| host.logic.node_list()).await.map_err(unavailable)?;
    if Contact::are_settled(&voters)
        && placed.is_some_and(|placed| !Contact::are_same(&placed.nodes, &voters))
    {
        return Err(unavailable(
            "the last change of nodes has yet to reach the relays; see `postern status`",
        ));
    }
    let answers = async |peer: &Contact| {
        peer.key == node.key
            || matches!(timeout(NEWCOMER_SILENCE_MAX, probe(&node.links, peer)).await, Ok(Ok(_)))
    };
    let others = Vec::from_iter(voters.iter().filter(|voter| voter.zone != new.zone));
    let answering =
        join_all(others.iter().map(|peer| answers(peer))).await.into_iter().filter(|it| *it).count();
    // A node that only moves signs too.
    let signers = answering + usize::from(voters.iter().any(|voter| voter.key == new.key));
    if signers <= voters.len() / 2 {
        return Err(unavailable(
            "too few of the other authority nodes answer to sign for the new one; start them first",
        ));
    }
    Ok(())
}

/// Until then a restore could bring the old node back.
async fn await_relays(node: &Node, new: Contact) -> Result<(), Error> {
    loop {
        let new = new.clone();
        match node.host.ask(move |host| host.logic.have_relays_saved(&new)).await.map_err(unavailable)? {
            Some(true) => return Ok(()),
            Some(false) => sleep(RETRY_AFTER).await,
            None => return Err(unavailable("the leader changed")),
        }
    }
}

async fn back_up(node: &Node, raft: &Raft, machine: &Machine, link: LinkId) -> Result<Response, Error> {
    if !snapshots::make(node, raft, machine).await.map_err(unavailable)? {
        let message = "the leader's disk has no room to make a backup; `postern status` names the node, so free some there";
        return Err(Error::new(ErrorKind::Refused, message));
    }
    send_snapshot(node, link).await.map(|()| Response::Done).map_err(unavailable)
}

async fn send_snapshot(node: &Node, link: LinkId) -> io::Result<()> {
    let backup = block_in_place(|| node.snapshots.as_backup())?;
    for chunk in backup.chunks(CHUNK_BYTES).map(Vec::from) {
        node.host.run(move |host| host.logic.answer_node(&mut host.reactor, link, &Reply::Chunk(chunk)));
        while node.host.ask(move |host| host.reactor.backlog(link)).await? > BACKLOG_BYTES_MAX {
            sleep(RETRY_AFTER).await;
        }
    }
    Ok(())
}
