//! Callers that have said what they want, and wait for the public-key work of a handshake.
//!
//! Each lane has a pace. A caller that turns out to be welcome gives its turn back, so only refused ones use it up.

use postern_wire::limits::{CALLERS_WAITING_MAX, LAST_HANDSHAKES, STRANGER_HANDSHAKES};
use postern_wire::{BootTime, Knock, LinkId, Pace, Service};
use rustls::server::Acceptor;

use crate::line::{Line, Source};
use crate::tunnel::WSS_ALPN;

/// Several times a usual ClientHello. A longer one is taken for a stranger's, unread.
pub(crate) const CLIENT_HELLO_BYTES_MAX: usize = 4 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lane {
    /// Relays without a good knock.
    Peers,
    Strangers,
    /// The outer handshake of `wss`, which comes before any pass can be shown.
    Tunnels,
    Last,
}

const LANES: [Lane; 4] = [Lane::Peers, Lane::Strangers, Lane::Tunnels, Lane::Last];

impl Lane {
    fn pace(self) -> Pace {
        if self == Self::Last { LAST_HANDSHAKES } else { STRANGER_HANDSHAKES }
    }
}

/// What a ClientHello asks for. One that cannot be read asks for nothing.
#[derive(Default)]
pub(crate) struct Wish {
    pub(crate) service: Option<Service>,
    pub(crate) knock: Option<Knock>,
    /// It names HTTP, or like some WebSocket libraries no protocol at all.
    pub(crate) is_web: bool,
}

impl Wish {
    /// `None` while more is to come. The service is the one that the handshake would agree on.
    pub(crate) fn parse(mut bytes: &[u8], services: &[Service]) -> Option<Self> {
        let (mut acceptor, may_grow) = (Acceptor::default(), bytes.len() < CLIENT_HELLO_BYTES_MAX);
        while !bytes.is_empty() && acceptor.read_tls(&mut bytes).is_ok_and(|count| count > 0) {}
        let accepted = match acceptor.accept() {
            Ok(Some(accepted)) => accepted,
            Ok(None) if may_grow => return None,
            _ => return Some(Self::default()),
        };
        let hello = accepted.client_hello();
        let names = || hello.alpn().into_iter().flatten();
        Some(Self {
            service: services.iter().copied().find(|service| names().any(|name| name == service.alpn())),
            knock: names().find_map(Knock::from_alpn),
            is_web: hello.alpn().is_none() || names().any(|name| name == WSS_ALPN),
        })
    }
}

#[derive(Default)]
struct Queue {
    waiting: Line,
    paid_until: BootTime,
}

#[derive(Default)]
pub(crate) struct Door([Queue; LANES.len()]);

impl Door {
    pub(crate) fn line_up(&mut self, lane: Lane, link: LinkId, source: Source, accepted_at: BootTime) {
        self.0[lane as usize].waiting.join(link, source, accepted_at);
    }

    /// A caller whose turn has come, and when it was accepted.
    pub(crate) fn let_in(&mut self, now: BootTime) -> Option<(LinkId, BootTime)> {
        LANES.into_iter().zip(&mut self.0).find_map(|(lane, queue)| {
            let is_due = queue.waiting.len() > 0 && lane.pace().spend(&mut queue.paid_until, now);
            is_due.then(|| queue.waiting.call_next())?
        })
    }

    pub(crate) fn next_at(&self) -> Option<BootTime> {
        let busy = LANES.into_iter().zip(&self.0).filter(|(_, queue)| queue.waiting.len() > 0);
        busy.map(|(lane, queue)| lane.pace().next_at(queue.paid_until)).min()
    }

    pub(crate) fn refund(&mut self, lane: Lane) {
        lane.pace().refund(&mut self.0[lane as usize].paid_until);
    }

    pub(crate) fn remove(&mut self, link: LinkId) {
        self.0.iter_mut().for_each(|queue| _ = queue.waiting.remove(link));
    }

    pub(crate) fn waiting(&self) -> usize {
        self.0.iter().map(|queue| queue.waiting.len()).sum()
    }

    pub(crate) fn is_overfull(&self) -> bool {
        self.waiting() > CALLERS_WAITING_MAX
    }

    /// Of the longest lane.
    pub(crate) fn first_to_go(&self) -> Option<LinkId> {
        self.0.iter().max_by_key(|queue| queue.waiting.len())?.waiting.first_to_go()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_refused_callers_use_up_a_lane_and_only_their_own() {
        let (mut door, now) = (Door::default(), BootTime(std::time::Duration::from_secs(100)));
        let burst = u64::from(STRANGER_HANDSHAKES.burst);
        (0..2 * burst).for_each(|link| door.line_up(Lane::Strangers, LinkId(link), Source::default(), now));
        assert_eq!(std::iter::from_fn(|| door.let_in(now)).count() as u64, burst);
        door.line_up(Lane::Peers, LinkId(9_000), Source::default(), now);
        assert_eq!(door.first_to_go(), Some(LinkId(burst)));
        assert_eq!(door.let_in(now), Some((LinkId(9_000), now)));
        door.refund(Lane::Strangers);
        assert_eq!([door.let_in(now), door.let_in(now)], [Some((LinkId(burst), now)), None]);
        assert_eq!(door.next_at(), Some(now + STRANGER_HANDSHAKES.interval));
    }
}
