//! Asks relays who the nodes are, before the logic hears them.
//!
//! A node whose folder is old does not know that another has been replaced. It may never hear a leader that does, or
//! even elect one. But relays dial the nodes that their placement names, and can show that placement.
//!
//! Only a node in doubt asks, and it takes a list only if the nodes that it knows have signed the way there.

use std::collections::BTreeMap;

use postern_authority::{Authority, Contact, NodeList};
use postern_net::{Event, Reactor};
use postern_wire::pb::{lease_reply, lease_request};
use postern_wire::{BootTime, Hash, LinkId, Message, Network, Node, PublicKey, Service, pb};
use tokio::sync::mpsc;

use crate::roster::Roster;

/// Far more than a network has relays. Strangers can have them asked again, and no more.
const ANSWERS_KEPT: usize = 8_192;

pub(crate) struct Inquiry {
    pub roster: Roster,
    pub is_in_doubt: bool,
    /// A later list names other nodes, and the node has yet to act on that. Nothing is heard or proposed meanwhile.
    pub is_halted: bool,
    /// Lease links that have yet to say Hello or to answer, and the placement that each was asked for.
    links: BTreeMap<LinkId, (PublicKey, Option<Hash>)>,
    /// The placement that each relay has answered about.
    answered: BTreeMap<PublicKey, Hash>,
    lists: mpsc::UnboundedSender<NodeList>,
}

impl Inquiry {
    pub(crate) fn new(roster: Roster, lists: mpsc::UnboundedSender<NodeList>) -> Self {
        Self {
            roster,
            is_in_doubt: true,
            is_halted: false,
            links: BTreeMap::new(),
            answered: BTreeMap::new(),
            lists,
        }
    }

    /// Gives the event back unless it belongs to an inquiry.
    pub(crate) fn take(
        &mut self,
        reactor: &mut Reactor,
        logic: &mut Authority,
        event: Event,
    ) -> Option<Event> {
        match &event {
            Event::Opened { link, service: Service::Lease, peer } => {
                _ = self.links.insert(*link, (*peer, None))
            }
            Event::Closed { link, .. } => _ = self.links.remove(link),
            Event::Frame { link, frame, .. } => {
                let Some((relay, asked)) = self.links.remove(link) else { return Some(event) };
                let kind = pb::LeaseRequest::decode(frame.clone()).ok().and_then(|request| request.kind);
                match (asked, kind) {
                    _ if self.is_halted => end(reactor, logic, *link),
                    (None, Some(lease_request::Kind::Hello(hello)))
                        if self.may_know_better(relay, &hello) =>
                    {
                        self.links.insert(*link, (relay, Some(Hash::of(&[&hello.placement_signature]))));
                        ask(reactor, logic, *link, relay);
                    }
                    (None, _) => return Some(event),
                    (Some(asked), Some(lease_request::Kind::Recalled(recalled))) => {
                        if self.answered.len() >= ANSWERS_KEPT {
                            self.answered.clear();
                        }
                        self.answered.insert(relay, asked);
                        self.consider(logic.node_list_in(relay, &recalled, self.roster.number));
                        // The relay dials again, and the logic then hears its Hello.
                        end(reactor, logic, *link);
                    }
                    (Some(_), _) => _ = self.links.insert(*link, (relay, asked)),
                }
                return None;
            }
            _ => {}
        }
        Some(event)
    }

    /// A closed log may have taken a placement from relays that only the root key has vouched for.
    pub(crate) fn check_log(&mut self, logic: &Authority) {
        if logic.is_closed() {
            self.consider(logic.proven_node_list(self.roster.number));
        }
    }

    fn may_know_better(&self, relay: PublicKey, hello: &pb::RelayHello) -> bool {
        let number = self.roster.number;
        self.is_in_doubt
            && hello.placement_epoch > 0
            && (hello.placement_epoch > number.epoch || hello.signer > number.signer)
            && self.answered.get(&relay) != Some(&Hash::of(&[&hello.placement_signature]))
    }

    fn consider(&mut self, list: Option<NodeList>) {
        if let Some(list) = list.filter(|list| self.is_in_doubt && list.number > self.roster.number) {
            self.is_halted |= !Contact::are_same(&list.nodes, &self.roster.voters);
            self.roster.number = list.number;
            // A closed channel means that the process is ending.
            let _ = self.lists.send(list);
        }
    }
}

fn ask(reactor: &mut Reactor, logic: &Authority, link: LinkId, relay: PublicKey) {
    if logic.serves_relay(relay) {
        reactor.trust(link);
    }
    let recall = pb::Recall { revocations_after: u64::MAX, placement_after: 0, directory_after: u64::MAX };
    reactor.send(link, &pb::LeaseReply { kind: Some(lease_reply::Kind::Recall(recall)) }.encode_to_vec());
}

fn end(reactor: &mut Reactor, logic: &mut Authority, link: LinkId) {
    reactor.close(link);
    logic.closed(reactor, BootTime::now(), link);
}
