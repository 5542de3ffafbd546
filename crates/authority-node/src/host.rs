//! The thread that owns the sockets and the authority's logic.

use std::collections::BTreeMap;
use std::io;
use std::sync::mpsc as std_mpsc;
use std::time::Duration;

use bytes::Bytes;
use postern_admin::NodeRequest;
use postern_authority::{Authority, Command, NodeList};
use postern_net::{Reactor, Waker};
use postern_wire::{BootTime, LinkId, SigningKey, Statement, pb};
use tokio::sync::{mpsc, oneshot};

use crate::audience::Audience;
use crate::countersigning::Countersigning;
use crate::inquiry::Inquiry;
use crate::raft_links::{Caller, Links};
use crate::roster::Roster;

/// Raft's links are checked for silence this often.
const IDLE_MAX: Duration = Duration::from_millis(250);

type Task = Box<dyn FnOnce(&mut Host) + Send>;

pub(crate) struct Host {
    pub reactor: Reactor,
    pub logic: Authority,
    pub links: Links,
    pub audience: Audience,
    pub inquiry: Inquiry,
    countersigning: Countersigning,
    /// Operators' links with a node request under way, and how to tell its task that they have closed.
    pub watched: BTreeMap<LinkId, oneshot::Sender<()>>,
    tasks: std_mpsc::Receiver<Task>,
    proposals: mpsc::UnboundedSender<Vec<Command>>,
    requests: mpsc::UnboundedSender<(LinkId, NodeRequest, oneshot::Receiver<()>)>,
    keepings: mpsc::UnboundedSender<Vec<(LinkId, Bytes)>>,
}

/// What the host sends to the async side.
pub(crate) struct Outputs {
    pub proposals: mpsc::UnboundedReceiver<Vec<Command>>,
    /// Each with a channel that ends when the operator's link does.
    pub requests: mpsc::UnboundedReceiver<(LinkId, NodeRequest, oneshot::Receiver<()>)>,
    pub callers: mpsc::UnboundedReceiver<Caller>,
    /// Those that are later than the roster.
    pub lists: mpsc::UnboundedReceiver<NodeList>,
    /// See [`Authority::take_keepings`].
    pub keepings: mpsc::UnboundedReceiver<Vec<(LinkId, Bytes)>>,
}

#[derive(Clone)]
pub(crate) struct Handle {
    tasks: std_mpsc::Sender<Task>,
    waker: Waker,
}

impl Host {
    pub(crate) fn new(
        reactor: Reactor,
        logic: Authority,
        roster: Roster,
        key: SigningKey,
    ) -> (Self, Handle, Outputs) {
        let (task_sender, tasks) = std_mpsc::channel();
        let (proposal_sender, proposals) = mpsc::unbounded_channel();
        let (request_sender, requests) = mpsc::unbounded_channel();
        let (caller_sender, callers) = mpsc::unbounded_channel();
        let (list_sender, lists) = mpsc::unbounded_channel();
        let (keeping_sender, keepings) = mpsc::unbounded_channel();
        let handle = Handle { tasks: task_sender, waker: reactor.waker() };
        let host = Self {
            reactor,
            logic,
            links: Links::new(caller_sender),
            audience: Audience::default(),
            inquiry: Inquiry::new(roster, list_sender),
            countersigning: Countersigning::new(key),
            watched: BTreeMap::new(),
            tasks,
            proposals: proposal_sender,
            requests: request_sender,
            keepings: keeping_sender,
        };
        (host, handle, Outputs { proposals, requests, callers, lists, keepings })
    }

    /// Runs until every [`Handle`] is gone.
    pub(crate) fn run(mut self) -> io::Result<()> {
        let mut due = BootTime::now();
        loop {
            self.reactor.wait(due.min(BootTime::now() + IDLE_MAX))?;
            while let Some(event) = self.reactor.next_event() {
                let Some(event) = self.links.take(&mut self.reactor, event) else { continue };
                if let postern_net::Event::Closed { link, .. } = event {
                    self.watched.remove(&link);
                }
                self.audience.observe(&event, &self.logic);
                if let Some(event) = self.inquiry.take(&mut self.reactor, &mut self.logic, event) {
                    event.give_to(&mut self.logic, &mut self.reactor);
                }
            }
            loop {
                match self.tasks.try_recv() {
                    Ok(task) => task(&mut self),
                    Err(std_mpsc::TryRecvError::Empty) => break,
                    Err(std_mpsc::TryRecvError::Disconnected) => return Ok(()),
                }
            }
            self.links.drop_silent(&mut self.reactor);
            if let Some(node) = self.links.take_estranged() {
                self.logic.send_relay_to(&mut self.reactor, &node);
            }
            // Raft's frames leave before the logic's poll, which may be long.
            self.reactor.flush();
            self.countersigning.hear(&mut self.logic);
            due = self.reactor.settle(&mut self.logic);
            let keepings = self.logic.take_keepings();
            if !keepings.is_empty() {
                let _ = self.keepings.send(keepings);
            }
            self.inquiry.check_log(&self.logic);
            if !self.inquiry.is_halted {
                self.pass_on();
            }
        }
    }

    pub(crate) fn countersign(&self, statement: Statement) -> Option<pb::Countersignature> {
        self.logic.countersign(statement, &self.countersigning.key, &self.inquiry.roster.voters)
    }

    /// A closed channel means that the process is ending, and loses nothing that was promised.
    fn pass_on(&mut self) {
        self.countersigning.ask(&mut self.reactor, &mut self.links, &mut self.logic, &self.inquiry.roster);
        let proposals = self.logic.take_proposals();
        if !proposals.is_empty() {
            let _ = self.proposals.send(proposals);
        }
        for (link, request) in self.logic.take_node_requests() {
            let (open, closed) = oneshot::channel();
            self.watched.insert(link, open);
            let _ = self.requests.send((link, request, closed));
        }
    }
}

impl Handle {
    /// Tasks run in the order in which they were sent.
    pub(crate) fn run(&self, task: impl FnOnce(&mut Host) + Send + 'static) {
        if self.tasks.send(Box::new(task)).is_ok() {
            self.waker.wake();
        }
    }

    pub(crate) async fn ask<T: Send + 'static>(
        &self,
        task: impl FnOnce(&mut Host) -> T + Send + 'static,
    ) -> io::Result<T> {
        let (reply, answer) = oneshot::channel();
        self.run(|host| drop(reply.send(task(host))));
        answer.await.map_err(|_| io::Error::other("the network thread has ended"))
    }
}
