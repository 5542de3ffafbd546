//! The calling side.

use std::fs::File;
use std::io::{self, BufReader};
use std::sync::Arc;

use futures_util::stream::FuturesOrdered;
use futures_util::{Stream, StreamExt};
use openraft::base::{BoxFuture, BoxStream};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{RPCOption, RaftNetworkFactory, RaftNetworkV2};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::vote::RaftTerm;
use postern_authority::{Contact, KeptSoFar};
use postern_wire::{Message, PublicKey, Statement, pb};
use tokio::sync::oneshot;
use tokio::task::block_in_place;

use super::messages::{ProbeAnswer, Request, Response, UNREADABLE, encode};
use crate::handle::Handle;
use crate::node::Node;
use crate::raft_links::{Lane, Links};
use crate::storage::read_record;
use crate::types::{Peer, Snapshot, Types, Vote, node_id};

/// A snapshot's records under way, so that a long round trip does not limit the rate.
const WINDOW: usize = 32;
/// Enough for two slow syncs. An entry that had to wait here would miss a third.
const APPENDS_UNDER_WAY_MAX: usize = 1_024;

pub(crate) async fn probe(links: &Handle<Links>, peer: &Contact) -> io::Result<ProbeAnswer> {
    match call(links, peer, Lane::Probe, &Request::Probe).await? {
        Response::Probed(mut answer) => {
            answer.roster.number = answer.list_number;
            Ok(*answer)
        }
        _ => Err(unexpected()),
    }
}

/// A node on release 0.6.0 cannot read the question, and keeps none.
pub(crate) async fn fetch_kept(
    links: &Handle<Links>,
    peer: &Contact,
    so_far: KeptSoFar,
) -> io::Result<Vec<pb::KeptRequest>> {
    match call(links, peer, Lane::Kept, &Request::Kept(so_far)).await {
        Ok(Response::Kept(all)) => {
            all.into_iter().map(|it| Message::decode(it).map_err(io::Error::other)).collect()
        }
        Ok(_) => Err(unexpected()),
        Err(error) if error.to_string().starts_with(UNREADABLE) => Ok(Vec::new()),
        Err(error) => Err(error),
    }
}

pub(crate) fn countersigning_request(statement: Statement) -> Vec<u8> {
    encode(&Request::Countersign(statement))
}

pub(crate) fn countersignature_in(frame: &[u8], peer: PublicKey) -> Option<pb::Countersignature> {
    let Ok(Response::Countersigned(encoded)) = postcard::from_bytes(frame) else { return None };
    pb::Countersignature::decode(encoded).ok().filter(|by| by.key == peer.0[..])
}

/// Sends the request now, whenever the future is first polled.
fn call(
    links: &Handle<Links>,
    peer: &Contact,
    lane: Lane,
    request: &Request,
) -> impl Future<Output = io::Result<Response>> + use<> {
    let (reply, response) = oneshot::channel();
    let (peer, frame) = (peer.clone(), encode(request));
    links.run(move |links| links.call(peer, lane, &frame, reply));
    async move {
        let frame = response.await.map_err(|_| io::Error::other("no answer"))?;
        match postcard::from_bytes(&frame).map_err(io::Error::other)? {
            Response::Unavailable(why) => Err(io::Error::other(why)),
            response => Ok(response),
        }
    }
}

/// A peer from another history may name this node as the leader of a term that it has not reached. Raft would take that
/// vote for its own, and neither lead nor make way. Any higher vote has it step down.
fn disown(node: &Node, peer: PublicKey, vote: Vote) -> Vote {
    let own = node.log.position().vote.map(|own| own.leader_id);
    let is_foreign = vote.leader_id.node_id == node_id(node.key) && own < Some(vote.leader_id);
    if is_foreign { Vote::new(vote.leader_id.term.next(), node_id(peer)) } else { vote }
}

fn unexpected() -> io::Error {
    io::Error::other("the response does not fit the request")
}

fn unreachable<E: From<Unreachable<Types>>>(error: io::Error) -> E {
    Unreachable::new(&error).into()
}

pub(crate) struct Connector(pub Arc<Node>);

impl Connector {
    fn client(&self, peer: &Peer, lane: Lane) -> Client {
        Client { node: self.0.clone(), peer: peer.0.clone(), lane }
    }
}

impl RaftNetworkFactory<Types> for Connector {
    type Network = Client;

    async fn new_client(&mut self, _: u64, peer: &Peer) -> Client {
        self.client(peer, Lane::Log)
    }

    async fn new_heartbeat_client(&mut self, _: u64, peer: &Peer) -> Client {
        self.client(peer, Lane::Heartbeat)
    }
}

pub(crate) struct Client {
    node: Arc<Node>,
    peer: Contact,
    lane: Lane,
}

impl Client {
    fn call(&self, lane: Lane, request: &Request) -> impl Future<Output = io::Result<Response>> + use<> {
        call(&self.node.links, &self.peer, lane, request)
    }

    fn append(
        &self,
        request: AppendEntriesRequest<Types>,
    ) -> impl Future<Output = Result<AppendResult<Types>, RPCError<Types>>> + use<> {
        let (response, node, peer) =
            (self.call(self.lane, &Request::Append(request)), self.node.clone(), self.peer.key);
        async move {
            Ok(match response.await.map_err(unreachable::<RPCError<Types>>)? {
                Response::Appended(last) => Ok(last),
                Response::Conflict { at, hint } => {
                    Err(AppendError::Conflict { log_id: at, hint: hint.map(ConflictHint::new) })
                }
                Response::HigherVote(vote) => Err(AppendError::HigherVote(disown(&node, peer, vote))),
                _ => return Err(unreachable(unexpected())),
            })
        }
    }

    async fn ask_vote(&self, request: Request) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.call(Lane::Heartbeat, &request).await {
            Ok(Response::Voted(response)) => Ok(response),
            other => Err(unreachable(other.err().unwrap_or_else(unexpected))),
        }
    }

    async fn send_snapshot(&self, vote: Vote, Snapshot { meta, snapshot }: Snapshot) -> io::Result<Vote> {
        let records = self.send_records(snapshot).await?;
        match self.call(Lane::Snapshot, &Request::InstallSnapshot { vote, meta, records }).await? {
            Response::Installed(vote) => Ok(disown(&self.node, self.peer.key, vote)),
            _ => Err(unexpected()),
        }
    }

    async fn send_records(&self, file: File) -> io::Result<u64> {
        let (mut file, mut under_way) = (BufReader::new(file), FuturesOrdered::new());
        let (mut number, mut ended) = (0, false);
        while !ended {
            let record =
                block_in_place(|| read_record(&mut file)?.ok_or(io::ErrorKind::UnexpectedEof.into()));
            let body = record.inspect_err(|error: &io::Error| self.node.damage.report_snapshot(error))?;
            ended = body.is_empty();
            under_way
                .push_back(self.call(Lane::Snapshot, &Request::SnapshotRecord { number, body: body.into() }));
            number += 1;
            // The first goes alone, to find out cheaply whether the peer is there.
            while under_way.len() >= if number == 1 || ended { 1 } else { WINDOW } {
                under_way.next().await.transpose()?;
            }
        }
        Ok(number)
    }
}

impl RaftNetworkV2<Types> for Client {
    type SnapshotData = File;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        self.append(request).await
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Result<AppendResult<Types>, RPCError<Types>>>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let responses = requests.map(|request| self.append(request)).buffered(APPENDS_UNDER_WAY_MAX);
        Box::pin(std::future::ready(Ok(responses.boxed())))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_vote(Request::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.node.log.check_vote_has_had_its_time().map_err(unreachable::<RPCError<Types>>)?;
        self.ask_vote(Request::PreVote(request)).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        match self.call(Lane::Heartbeat, &Request::TakeOver(request)).await {
            Ok(Response::TakingOver(response)) => Ok(response),
            other => Err(unreachable(other.err().unwrap_or_else(unexpected))),
        }
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            sent = self.send_snapshot(vote, snapshot) => sent.map(SnapshotResponse::new).map_err(unreachable),
            closed = cancel => Err(closed.into()),
        }
    }
}
