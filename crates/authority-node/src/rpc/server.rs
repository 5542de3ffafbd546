//! The answering side, which also keeps from Raft what a node that may have forgotten must not do.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, ready};
use futures_util::stream::FuturesOrdered;
use futures_util::{FutureExt, StreamExt};
use openraft::raft::{AppendEntriesRequest, AppendError};
use postern_wire::{BootTime, Message, Network, Statement, Time, pb};
use tokio::task::{block_in_place, unconstrained};
use tokio::time::timeout;

use super::messages::{ProbeAnswer, Request, Response, UNREADABLE, encode};
use crate::node::{Node, Raft, read_metrics};
use crate::raft_links::Caller;
use crate::restart::Restart;
use crate::stage::Stage;
use crate::storage::write_record;
use crate::types::{LogId, Snapshot, Types, Vote, node_id};

/// More than a leader has under way, with its requests for signatures.
const UNANSWERED_MAX: usize = 2_048;
const HOST_TIME_MAX: Duration = Duration::from_secs(1);

/// Answers keep their order, but no append waits for the one before it to be saved. So one sync saves them all.
pub(crate) async fn serve(node: Arc<Node>, Caller { link, key, mut frames }: Caller) {
    let mut session = Session { node: &node, caller: node_id(key), arriving: None };
    let mut answers = FuturesOrdered::new();
    loop {
        tokio::select! {
            // Each append thus reaches Raft before the next frame is read.
            biased;
            Some(response) = answers.next() => {
                let response: io::Result<Response> = response;
                let frame = encode(&response.unwrap_or_else(|error| Response::Unavailable(error.to_string())));
                node.links.run(move |links| links.reactor.send(link, &frame));
            }
            frame = frames.recv(), if answers.len() < UNANSWERED_MAX => {
                let Some(frame) = frame else { return };
                let answer = session.take(&frame).await;
                answers.push_back(answer.unwrap_or_else(|error| ready(Err(error)).boxed()));
            }
        }
    }
}

type Answer = BoxFuture<'static, io::Result<Response>>;

struct Session<'a> {
    node: &'a Node,
    caller: u64,
    /// A snapshot, and how many of its records have come.
    arriving: Option<(File, u64)>,
}

impl Session<'_> {
    async fn take(&mut self, frame: &[u8]) -> io::Result<Answer> {
        let request = postcard::from_bytes(frame);
        let response = match request.map_err(|error| io::Error::other(format!("{UNREADABLE}{error}")))? {
            Request::Probe => Response::Probed(Box::new(self.answer_probe().await?)),
            Request::PreVote(request) => {
                let answer =
                    self.voter_for(request.last_log_id)?.pre_vote(request).await.map_err(io::Error::other)?;
                self.node.log.check_vote_has_had_its_time()?;
                Response::Voted(answer)
            }
            Request::Vote(request) => Response::Voted(
                self.voter_for(request.last_log_id)?.vote(request).await.map_err(io::Error::other)?,
            ),
            Request::TakeOver(request) => {
                // Only a node that could vote for itself may stand.
                let raft = self.voter_for(self.node.log.position().last)?;
                Response::TakingOver(raft.handle_transfer_leader(request).await.map_err(io::Error::other)?)
            }
            Request::Countersign(statement) => {
                Response::Countersigned(self.countersign(statement).await?.encode_to_vec().into())
            }
            Request::TradeMarks => return Err(io::Error::other("this release keeps no marks")),
            Request::Kept(so_far) => {
                let is_leader =
                    self.node.log.position().vote.is_some_and(|vote| vote.leader_id.node_id == self.caller);
                let kept = self.node.host.ask(move |host| host.logic.kept_beyond(&so_far, is_leader)).await?;
                Response::Kept(kept.iter().map(|it| it.encode_to_vec().into()).collect())
            }
            Request::Append(request) => return self.append(request),
            Request::SnapshotRecord { number, body } => {
                self.raft()?;
                if number == 0 {
                    self.arriving = Some((self.node.snapshots.scratch()?, 0));
                }
                let mut file = self.take_arriving(number)?;
                block_in_place(|| write_record(&mut file, &body))?;
                self.arriving = Some((file, number + 1));
                Response::Received
            }
            Request::InstallSnapshot { vote, meta, records } => {
                self.check_history(vote, meta.last_log_id)?;
                self.check_snapshot(vote, meta.last_log_id)?;
                let (snapshot, raft) = (self.take_arriving(records)?, self.raft()?);
                let bytes = snapshot.metadata()?.len();
                if !block_in_place(|| self.node.room.fits_copy(bytes)) {
                    return Err(io::ErrorKind::StorageFull.into());
                }
                block_in_place(|| self.node.snapshots.prepare_copy(&meta, &snapshot))?;
                let installed =
                    raft.install_full_snapshot(vote, Snapshot { meta: meta.clone(), snapshot }).await;
                self.node.snapshots.drop_unused_copy(&meta);
                Response::Installed(installed.map_err(io::Error::other)?.vote)
            }
        };
        Ok(ready(Ok(response)).boxed())
    }

    async fn answer_probe(&self) -> io::Result<ProbeAnswer> {
        let known = self
            .node
            .host
            .ask(|host| (host.audience.size(), host.logic.kept_time(BootTime::now()), host.logic.is_new()));
        // A probe that waited for a long command would have the caller end all its links.
        let (audience, kept_time, is_new) =
            timeout(HOST_TIME_MAX, known).await.unwrap_or(Ok((0, None, false)))?;
        let (log, roster, standing) = (&self.node.log, self.node.roster(), self.node.standing());
        Ok(ProbeAnswer {
            position: log.position(),
            durable: (self.node.stage() == Stage::Member).then(|| log.durable_position()),
            yours: log.remembered(self.caller),
            list_number: roster.number,
            roster,
            holding: standing.holding,
            checkpoint: standing.checkpoint,
            was_in_use: self.node.was_in_use(),
            wall_clock: Time::wall_clock(),
            kept_time,
            audience,
            version: env!("CARGO_PKG_VERSION").to_owned(),
            uptime: BootTime::now() - self.node.started,
            is_new,
            is_sure: self.node.stage() == Stage::Member && !self.node.is_in_doubt(),
            sync_time: log.sync_time(),
            last_bytes: self.node.last_bytes(),
            trades_marks: false,
            misses: self.node.misses.borrow().clone(),
        })
    }

    async fn countersign(&self, statement: Statement) -> io::Result<pb::Countersignature> {
        if self.node.log.position().vote.is_none_or(|vote| vote.leader_id.node_id != self.caller) {
            return Err(io::Error::other("the node follows another leader"));
        }
        let signed = self.node.host.ask(move |host| host.countersign(statement)).await?;
        signed.ok_or_else(|| io::Error::other("the node knows other nodes than those"))
    }

    fn take_arriving(&mut self, records: u64) -> io::Result<File> {
        let arriving = self.arriving.take().filter(|(_, arrived)| *arrived == records);
        arriving.map(|(file, _)| file).ok_or_else(|| io::Error::other("part of the snapshot is missing"))
    }

    fn raft(&self) -> io::Result<&Raft> {
        self.node.raft.get().ok_or_else(|| io::Error::other("the node is waiting to hear from the others"))
    }

    fn voter_for(&self, candidates_last: Option<LogId>) -> io::Result<&Raft> {
        if self.node.stage().may_vote_for(candidates_last) {
            self.raft()
        } else {
            Err(io::Error::other("the node has not caught up"))
        }
    }

    fn append(&self, request: AppendEntriesRequest<Types>) -> io::Result<Answer> {
        let ids = request.entries.iter().map(|entry| entry.log_id);
        self.check_history(request.vote, ids.chain(request.prev_log_id).chain(request.leader_commit))?;
        let raft = self.raft()?.clone();
        let appended = async move {
            Ok(match raft.append_entries(request).await.map_err(io::Error::other)? {
                Ok(last) => Response::Appended(last),
                Err(AppendError::Conflict { log_id, hint }) => {
                    Response::Conflict { at: log_id, hint: hint.map(|hint| hint.log_ids) }
                }
                Err(AppendError::HigherVote(vote)) => Response::HigherVote(vote),
            })
        };
        // If Tokio made it yield at its first poll, the next one could overtake it.
        Ok(unconstrained(appended).boxed())
    }

    /// A leader's log holds all that was ever committed, unless the nodes that elected it were rolled
    /// back. Raft assumes that this cannot happen, and would go on with two different states.
    fn check_history(&self, leader: Vote, ids: impl IntoIterator<Item = LogId>) -> io::Result<()> {
        let (vote, committed) = read_metrics(self.raft()?, |metrics| (metrics.vote, metrics.local_committed));
        let Some(committed) = committed.filter(|_| leader >= vote) else { return Ok(()) };
        let contradicts = |id: LogId| {
            id.cmp(&committed) != id.index.cmp(&committed.index)
                || (id.index < committed.index && self.node.log.id_at(id.index).is_some_and(|own| own != id))
        };
        if ids.into_iter().any(contradicts) { self.part() } else { Ok(()) }
    }

    /// Raft cannot put a snapshot of a lower term after the end of its log.
    fn check_snapshot(&self, leader: Vote, id: Option<LogId>) -> io::Result<()> {
        let own = self.node.log.position();
        let is_foreign = id.zip(own.last).is_some_and(|(id, last)| id < last && id.index >= last.index);
        if is_foreign && Some(leader) >= own.vote { self.part() } else { Ok(()) }
    }

    fn part(&self) -> io::Result<()> {
        tracing::error!(
            "the leader's log is of another history, as after a rollback; setting this node's data aside"
        );
        self.node.wish_restart(Restart::Empty);
        Err(io::Error::other("the node's history differs from the leader's"))
    }
}
