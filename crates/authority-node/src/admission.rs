//! How a node comes to vote after it starts.
//!
//! Raft is safe only if no node forgets a vote or an entry, and a node cannot always tell that it has.
//! But whatever it promised, it promised to one of the other two, which had it first. So it asks them,
//! takes the highest of their votes, and acts as a voter whose log is as long as the longest of theirs.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::future::join_all;
use openraft::storage::RaftLogStorage;
use postern_authority::{Contact, NodeNews};
use postern_wire::{BootTime, PublicKey, Time};
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use crate::audience::Rivalry;
use crate::error::Error;
use crate::histories::{self, Course, Holding, Standing};
use crate::membership;
use crate::node::{Node, Raft};
use crate::raft_links::Links;
use crate::restart::Restart;
use crate::rpc::{ProbeAnswer, probe};
use crate::stage::Stage;
use crate::storage::{self, Position};
use crate::types::{LogId, Term, Vote, node_id};

const PROBE_TIME_MAX: Duration = Duration::from_millis(1_500);
const RETRY_AFTER: Duration = Duration::from_millis(100);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Raft does not notice a host that hangs. It serves no relay, so after three such rounds the leader hands over.
const HOST_HANGS_AFTER: Duration = Duration::from_secs(10);

/// Returns, before Raft starts, once enough nodes have answered.
pub(crate) async fn hear_peers(node: &Node) -> Result<Option<LogId>, Error> {
    let mut warned = BootTime::now();
    let round = loop {
        let round = ask_all(node).await?;
        let own = node.log.position();
        if !node.log.is_rejoining() && round.answers.iter().any(|answer| own.is_behind(&answer.yours)) {
            tracing::error!(
                "this node's data is older than another node remembers; repairing from the other nodes"
            );
            node.log.set_rejoining(true).await?;
        }
        if round.is_enough(node) && settle_history(node, &round).await? {
            break round;
        }
        let silent_zones: Vec<_> = round.silent.into_iter().map(|peer| peer.zone).collect();
        if BootTime::now() - warned > Duration::from_secs(10) {
            tracing::warn!(
                ?silent_zones,
                rejoining = node.log.is_rejoining(),
                "waiting for other authority nodes"
            );
            warned = BootTime::now();
        }
        node.set_stage(Stage::Asking { silent_zones });
        sleep(RETRY_AFTER).await;
    };
    let (floor, own) = (round.longest_log(node), node.log.position());
    // Raft founds a log only on a node that has never voted. Where no log is left, no vote binds anyone.
    if floor.is_none() && own.last.is_none() {
        if own.vote.is_some() {
            return node.restart(Restart::Empty).await;
        }
    } else {
        take_highest_vote(node, &round).await?;
    }
    node.set_stage(Stage::CatchingUp { floor });
    Ok(floor)
}

async fn take_highest_vote(node: &Node, round: &Round) -> Result<(), Error> {
    // A snapshot that has outlasted its log comes with no vote, and no term may start below that of its last entry.
    let restored = node.log.position().last.map(|last| last.leader_id);
    for leader in
        round.answers.iter().filter_map(|answer| Some(answer.position.vote?.leader_id)).chain(restored)
    {
        // Whether that vote won is for its leader to say.
        let vote = Vote::new(leader.term, leader.node_id);
        if node.log.position().vote < Some(vote) {
            node.log.clone().save_vote(&vote).await?;
        }
    }
    Ok(())
}

/// Returns whether Raft may start on the node's data as it is.
async fn settle_history(node: &Node, round: &Round) -> Result<bool, Error> {
    let (own, roster) = (node.standing(), node.roster());
    let may_begin = round.silent.is_empty() && roster.is_voter(node.key);
    let is_rejoining = node.log.is_rejoining();
    let course = histories::choose(own, &Vec::from_iter(round.standings(node)), may_begin, is_rejoining);
    match course {
        Course::Join => Ok(true),
        Course::Wait => Ok(false),
        Course::DropBackup => {
            tracing::info!("another node's log is as new as the backup; going on from that");
            block_in_place(|| storage::drop_backup(&node.data))?;
            node.backup.send_replace(None);
            Ok(true)
        }
        Course::DropLog => {
            tracing::error!("another node's log may be of a later history; setting this node's data aside");
            node.restart(Restart::Empty).await
        }
        Course::MakeBackup => {
            tracing::warn!("the log names a node that has been replaced; going on from it as from a backup");
            node.restart(Restart::FromOwnState).await
        }
        Course::Begin => {
            tracing::info!("no node has anything newer than the backup; going on from that");
            let positions = || round.answers.iter().map(|answer| answer.position);
            let backups = node.backup.borrow().and_then(|backup| backup.last);
            let ids = || positions().filter_map(|it| it.last).chain(backups);
            let leaders =
                positions().filter_map(|it| Some(it.vote?.leader_id)).chain(ids().map(|id| id.leader_id));
            let terms = leaders.map(|leader| leader.term).chain([Term(roster.since.0)]);
            let first = histories::first_id(node.key, terms, ids().map(|id| id.index).max().unwrap_or(0));
            node.restart(Restart::Begin(first)).await
        }
    }
}

pub(crate) async fn catch_up(node: &Node, raft: &Raft, mut floor: Option<LogId>) -> Result<(), Error> {
    while node.log.durable_position().last < floor {
        // The longest log may have been that of a node that has since been lost.
        let round = ask_all(node).await?;
        if round.is_enough(node) {
            floor = floor.min(round.longest_log(node));
            if floor.is_none() && node.log.position().last.is_none() {
                return node.restart(Restart::AsItIs).await;
            }
            node.set_stage(Stage::CatchingUp { floor });
        }
        sleep(RETRY_AFTER).await;
    }
    let roster = node.roster();
    // The log that it meant to follow is gone.
    if node.is_log_outdated() {
        return membership::leave_outdated_log(node).await;
    }
    if node.log.position().last.is_none() && roster.is_voter(node.key) {
        if node.log.is_rejoining() {
            tracing::error!(
                "every authority node has lost its data; starting again from what the relays hold"
            );
        }
        // Every founder writes the same first entry. This fails only if another has been quicker.
        if let Err(error) = raft.initialize(roster.voters_by_id()).await {
            tracing::debug!(%error, "another node has founded the log");
        }
    }
    if node.log.is_rejoining() {
        node.log.set_rejoining(false).await?;
        tracing::info!("caught up; voting again");
    }
    node.set_stage(Stage::Member);
    raft.runtime_config().elect(true);
    Ok(())
}

/// Keeps up what the nodes know of each other: positions, wall clocks, audiences and the roster.
pub(crate) async fn keep_in_touch(node: Arc<Node>, raft: Raft) -> Result<(), Error> {
    let (mut silent, mut rivalry) = (Vec::new(), Rivalry::default());
    loop {
        let (round, ()) = tokio::join!(ask_all(&node), sleep(PROBE_INTERVAL));
        let round = round?;
        let roster = node.roster();
        for (answer, key) in round.answers.iter().zip(&round.answered) {
            let Some(peer) = roster.all().find(|peer| peer.key == *key).cloned() else { continue };
            let is_astray = answer.roster.is_superseded_by(&roster);
            node.links.run(move |links| links.note_answer(peer, is_astray));
        }
        if let Some(estranged) = node.links.ask(Links::take_estranged).await? {
            node.host.run(move |host| host.logic.send_relay_to(&mut host.reactor, &estranged));
        }
        let own =
            timeout(HOST_HANGS_AFTER, node.host.ask(|host| host.audience.size())).await.unwrap_or(Ok(0))?;
        let answers = round.answers.iter().zip(round.answered);
        let able = answers.filter(|(answer, key)| {
            raft.is_leader() && answer.durable.is_some() && node.roster().is_voter(*key)
        });
        if let Some(successor) = rivalry.successor(own, able.map(|(answer, key)| (answer.audience, key))) {
            tracing::warn!("more relays reach another authority node than this one; handing over to it");
            raft.trigger().transfer_leader(node_id(successor)).await.map_err(Error::stopped)?;
        }
        let before = std::mem::replace(&mut silent, round.silent);
        for peer in silent.iter().filter(|peer| !before.contains(peer)) {
            tracing::warn!(zone = peer.zone, address = peer.address, "an authority node does not answer");
        }
        for peer in before.iter().filter(|peer| !silent.contains(peer) && node.roster().is_voter(peer.key)) {
            tracing::info!(zone = peer.zone, "an authority node answers again");
        }
    }
}

struct Round {
    answers: Vec<ProbeAnswer>,
    /// Who gave each.
    answered: Vec<PublicKey>,
    /// Voters that did not answer.
    silent: Vec<Contact>,
}

impl Round {
    /// A node with no reason to doubt its disk goes on with one answer, or the loss of one node and
    /// the restart of another would stop the authority. Relays are the witnesses against that risk.
    fn is_enough(&self, node: &Node) -> bool {
        let must_hear_all = node.log.is_rejoining() && node.roster().is_voter(node.key);
        !self.answers.is_empty() && (self.silent.is_empty() || !must_hear_all)
    }

    fn standings(&self, node: &Node) -> impl Iterator<Item = Standing> {
        let roster = node.roster();
        self.answers.iter().zip(&self.answered).map(move |(answer, key)| {
            // It has yet to learn that its log is outdated.
            let holding =
                if answer.roster.is_superseded_by(&roster) { Holding::Outdated } else { answer.holding };
            Standing { key: *key, holding, checkpoint: answer.checkpoint, last: answer.position.last }
        })
    }

    fn longest_log(&self, node: &Node) -> Option<LogId> {
        self.standings(node).filter(|it| it.holding == Holding::Log).filter_map(|it| it.last).max()
    }
}

async fn ask_all(node: &Node) -> Result<Round, Error> {
    let (key, now, reading) = (node.key, BootTime::now(), Time::wall_clock());
    let (uptime, sync_time, last_bytes) = (now - node.started, node.log.sync_time(), node.last_bytes());
    node.host.run(move |host| {
        host.logic.hear_sync_time(key, sync_time);
        host.logic.hear_disk(key, last_bytes);
        host.logic.wall_clock(key, reading, now, BootTime::now());
        host.logic.hear_uptime(key, uptime, now);
    });

    let peers: Vec<_> = node.roster().all().filter(|peer| peer.key != node.key).cloned().collect();
    let outcomes = join_all(peers.iter().map(|peer| ask(node, peer))).await;
    let answered = peers.iter().zip(outcomes).filter_map(|(peer, answer)| Some((peer.key, answer?)));
    let (keys, answers): (Vec<_>, Vec<_>) = answered.unzip();
    for (key, answer) in keys.iter().zip(&answers) {
        if let Some(position) =
            answer.durable.filter(|position| *position != node.log.remembered(node_id(*key)))
        {
            node.log.remember(node_id(*key), position)?;
        }
        if answer.was_in_use {
            node.note_use();
        } else if answer.is_new {
            node.host.run(|host| host.logic.note_new());
        }
        if answer.is_sure {
            membership::vindicate_log(node, &answer.roster)?;
        }
        membership::take_from_peer(node, answer.roster.clone(), answer.durable.is_some()).await?;
    }
    // By the newest roster, which may name nodes that this round did not ask.
    let roster = node.roster();
    let is_listed = |(key, _): &(PublicKey, _)| roster.all().any(|member| member.key == *key);
    let (keys, answers): (Vec<_>, Vec<_>) = keys.into_iter().zip(answers).filter(is_listed).unzip();
    let mut silent = roster.voters;
    silent.retain(|voter| voter.key != node.key && !keys.contains(&voter.key));
    node.misses.send_replace(silent.iter().map(|voter| voter.key).collect());
    node.probe_rounds.fetch_add(1, Ordering::Relaxed);
    Ok(Round { answers, answered: keys, silent })
}

async fn ask(node: &Node, peer: &Contact) -> Option<ProbeAnswer> {
    let asked = BootTime::now();
    let answer = timeout(PROBE_TIME_MAX, probe(&node.links, peer)).await.ok().and_then(Result::ok);
    let index = |position: Position| position.last.map_or(0, |last| last.index);
    let news = answer.as_ref().map(|it| NodeNews {
        version: it.version.clone(),
        saved: it.durable.map(index),
        misses: it.misses.clone(),
    });
    let (key, own_saved) = (peer.key, index(node.log.durable_position()));
    node.host.run(move |host| host.logic.hear_node(key, news, own_saved, BootTime::now()));
    let answer = answer?;
    let (reading, kept, uptime, now) = (answer.wall_clock, answer.kept_time, answer.uptime, BootTime::now());
    node.host.run(move |host| {
        host.logic.hear_uptime(key, uptime, now);
        host.logic.hear_sync_time(key, answer.sync_time);
        host.logic.hear_disk(key, answer.last_bytes);
        host.logic.wall_clock(key, reading, asked, now);
        kept.into_iter().for_each(|kept| host.logic.keep_time(kept, asked, now));
    });
    Some(answer)
}
