//! The thread that owns the authority's logic, and every socket but Raft's.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use postern_admin::NodeRequest;
use postern_authority::{Authority, Command, NodeList};
use postern_net::{Event, Reactor};
use postern_wire::{BootTime, LinkId, Service, SigningKey, Statement, pb};
use tokio::sync::{mpsc, oneshot};

use crate::audience::Audience;
use crate::countersigning::Countersigning;
use crate::handle::{Handle, Tasks};
use crate::inquiry::Inquiry;
use crate::raft_links::Links;
use crate::roster::Roster;

const IDLE_MAX: Duration = Duration::from_millis(250);

pub(crate) struct Host {
    pub reactor: Reactor,
    pub logic: Authority,
    links: Handle<Links>,
    pub audience: Audience,
    pub inquiry: Inquiry,
    countersigning: Countersigning,
    /// Operators' links with a node request under way, and how to tell its task that they have closed.
    pub watched: BTreeMap<LinkId, oneshot::Sender<()>>,
    proposals: mpsc::UnboundedSender<Vec<Command>>,
    requests: mpsc::UnboundedSender<(LinkId, NodeRequest, oneshot::Receiver<()>)>,
    keepings: mpsc::UnboundedSender<Vec<(LinkId, Bytes)>>,
}

/// What the host sends to the async side.
pub(crate) struct Outputs {
    pub proposals: mpsc::UnboundedReceiver<Vec<Command>>,
    /// Each with a channel that ends when the operator's link does.
    pub requests: mpsc::UnboundedReceiver<(LinkId, NodeRequest, oneshot::Receiver<()>)>,
    /// Those that are later than the roster.
    pub lists: mpsc::UnboundedReceiver<NodeList>,
    /// See [`Authority::take_keepings`].
    pub keepings: mpsc::UnboundedReceiver<Vec<(LinkId, Bytes)>>,
}

impl Host {
    pub(crate) fn new(
        reactor: Reactor,
        logic: Authority,
        roster: Roster,
        key: SigningKey,
        links: Handle<Links>,
    ) -> (Self, Outputs) {
        let (proposal_sender, proposals) = mpsc::unbounded_channel();
        let (request_sender, requests) = mpsc::unbounded_channel();
        let (list_sender, lists) = mpsc::unbounded_channel();
        let (keeping_sender, keepings) = mpsc::unbounded_channel();
        let host = Self {
            reactor,
            logic,
            links,
            audience: Audience::default(),
            inquiry: Inquiry::new(roster, list_sender),
            countersigning: Countersigning::new(key),
            watched: BTreeMap::new(),
            proposals: proposal_sender,
            requests: request_sender,
            keepings: keeping_sender,
        };
        (host, Outputs { proposals, requests, lists, keepings })
    }

    /// Runs until every [`Handle`] is gone.
    pub(crate) fn run(mut self, tasks: &Tasks<Self>) -> io::Result<()> {
        let mut due = BootTime::now();
        loop {
            self.reactor.wait(due.min(BootTime::now() + IDLE_MAX))?;
            while let Some(event) = self.reactor.next_event() {
                if let Event::Opened { link, service: Service::Raft, peer } = event {
                    let opened = self.reactor.hand_over(link);
                    opened
                        .into_iter()
                        .for_each(|opened| self.links.run(move |links| links.accept(opened, peer)));
                    continue;
                }
                if let Event::Closed { link, .. } = event {
                    self.watched.remove(&link);
                }
                self.audience.observe(&event, &self.logic);
                if let Some(event) = self.inquiry.take(&mut self.reactor, &mut self.logic, event) {
                    event.give_to(&mut self.logic, &mut self.reactor);
                }
            }
            if !tasks.run_on(&mut self) {
                return Ok(());
            }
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
        self.countersigning.ask(&self.links, &mut self.logic, &self.inquiry.roster);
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
