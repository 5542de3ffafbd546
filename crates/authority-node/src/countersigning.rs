//! Gets the nodes' own signatures for the leader.
//!
//! A request goes out on the log's link, ahead of the entry that needs it, and answers keep their order. So whoever has
//! confirmed a checkpoint's entry has signed its nonces already, and a lease waits for nothing more.

use bytes::Bytes;
use postern_authority::Authority;
use postern_wire::{PublicKey, SigningKey, Statement};
use tokio::sync::oneshot::{self, error::TryRecvError};

use crate::handle::Handle;
use crate::raft_links::{Lane, Links};
use crate::roster::Roster;
use crate::rpc::{countersignature_in, countersigning_request};

pub(crate) struct Countersigning {
    pub key: SigningKey,
    asked: Vec<(Statement, PublicKey, oneshot::Receiver<Bytes>)>,
}

impl Countersigning {
    pub(crate) fn new(key: SigningKey) -> Self {
        Self { key, asked: Vec::new() }
    }

    /// Call it before the logic's proposals are passed on.
    pub(crate) fn ask(&mut self, links: &Handle<Links>, logic: &mut Authority, roster: &Roster) {
        for statement in logic.take_statements() {
            let request = countersigning_request(statement);
            for peer in roster.voters.iter().filter(|peer| peer.key != self.key.public()) {
                let (reply, answer) = oneshot::channel();
                self.asked.push((statement, peer.key, answer));
                let (peer, request) = (peer.clone(), request.clone());
                links.run(move |links| links.call(peer, Lane::Log, &request, reply));
            }
            logic
                .countersign(statement, &self.key, &roster.voters)
                .inspect(|by| logic.hear_countersignature(statement, by));
        }
    }

    /// Call it before the logic is polled.
    pub(crate) fn hear(&mut self, logic: &mut Authority) {
        self.asked.retain_mut(|(statement, peer, answer)| match answer.try_recv() {
            Ok(frame) => {
                countersignature_in(&frame, *peer).inspect(|by| logic.hear_countersignature(*statement, by));
                false
            }
            Err(error) => error == TryRecvError::Empty,
        });
    }
}
