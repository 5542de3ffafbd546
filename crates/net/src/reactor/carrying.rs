//! A detour's two connections at the relay that carries it. What comes on one leaves on the other.

use postern_wire::{LinkId, Network, Service};

use super::{Event, Reactor};
use crate::Dial;
use crate::link::Link;
use crate::transport::detour::Onward;

/// Beyond this, the connection that brings the bytes is not read until they have left.
const BACKLOG_BYTES_MAX: usize = 256 << 10;

/// What a connection of a detour is joined to.
#[derive(Clone, Copy)]
pub(super) enum OtherEnd {
    Node(LinkId),
    Relay(LinkId),
}

impl Reactor {
    pub(super) fn join_to_node(&mut self, link: LinkId, address: &str) {
        if self.links.contains_key(&link) && !self.carried.contains_key(&link) {
            let identity = self.identity.clone();
            let dial = Dial::new(&identity, Service::Detour, address, None);
            let onward = self.dial_with(dial, |_, _, dial| Ok(Link::dialled(dial, Box::<Onward>::default())));
            self.carried.extend([(link, OtherEnd::Node(onward)), (onward, OtherEnd::Relay(link))]);
        }
    }

    /// Returns the event unless it is a detour's. Of those, the node hears only that the accepted link has ended.
    pub(super) fn pass_on_carried(&mut self, event: Event) -> Option<Event> {
        let Some(&other_end) = self.carried.get(&event.link()) else { return Some(event) };
        let (OtherEnd::Node(other) | OtherEnd::Relay(other)) = other_end;
        match event {
            Event::Frame { link, frame, .. } => {
                self.send_early(other, &frame);
                if self.backlog(other) > BACKLOG_BYTES_MAX {
                    self.pause(link);
                }
            }
            Event::Drained { .. } => self.resume(other),
            Event::Closed { link, error } => {
                self.carried.retain(|id, _| ![link, other].contains(id));
                // The last bytes may say where the leader is, or hand a lease back.
                self.close(other);
                let link = if matches!(other_end, OtherEnd::Node(_)) { link } else { other };
                return Some(Event::Closed { link, error });
            }
            Event::Connected { .. } | Event::Opened { .. } => {}
        }
        None
    }

    pub(super) fn reset_other_end(&mut self, link: LinkId) {
        if let Some(OtherEnd::Node(other) | OtherEnd::Relay(other)) = self.carried.remove(&link) {
            self.reset(other);
        }
    }
}
