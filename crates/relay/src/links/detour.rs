//! Reaches the authority through a peer, the *carrier*, while the direct path fails.
//!
//! The lease link tries the direct path as ever. When that is late, *spare* links are dialled through peers. Nothing
//! is said on a spare, until it has opened and takes the place of a lease link that has not. On a detour, a spare tries
//! the direct path now and then, and takes over in the same way. See `journal/detour.md`.

use std::time::Duration;

use postern_wire::{Approach, BootTime, Entropy, IdMap, IdSet, LinkId, PublicKey, RelayId, Service, pb};

use super::peers::Peers;
use crate::fence::Sockets;
use crate::route::ServerLink;
use crate::view::View;

/// Two handshakes in turn, and the carrier's own connection between them.
const SPARE_LIFE: Duration = Duration::from_secs(4);
/// Between spares, and between those after the first few, which mostly meet an outage of the authority itself.
const SPARE_INTERVAL: Duration = Duration::from_millis(300);
const SLOW_SPARE_INTERVAL: Duration = Duration::from_secs(1);
const QUICK_SPARES: usize = 12;
/// One in so many goes through the carrier that has last worked, since most others may be cut off too.
const PROVEN_EVERY: usize = 3;
/// Between tries of the direct path. It doubles with each return that does not last, as over a path that passes
/// handshakes and nothing else.
const RETURN_INTERVAL: Duration = Duration::from_secs(2);
const RETURN_INTERVAL_MAX: Duration = Duration::from_secs(64);
/// A shorter detour may only have passed a node that was starting.
const REPORTED_AFTER: Duration = Duration::from_secs(4);

/// A path to one of the authority's nodes.
#[derive(Clone)]
pub(super) struct Way {
    pub(super) node: pb::Contact,
    pub(super) carrier: Option<RelayId>,
}

impl Way {
    pub(super) fn dial(
        &self,
        net: &mut Sockets,
        view: View,
        entropy: &mut Entropy,
        service: Service,
    ) -> Option<ServerLink> {
        let node = PublicKey::parse(&self.node.key).ok()?;
        let Some(carrier) = self.carrier else {
            return Some(net.dial_by(Approach::Plain, service, &self.node.address, node));
        };
        let member = view.layout.members.get(&carrier).filter(|_| view.is_member(carrier))?;
        let knock = view.pass_key.map(|key| key.knock(view.own, member.key, entropy.bytes()));
        Some(net.dial_by(Approach::Through { carrier: member.key, knock }, service, &member.address, node))
    }
}

pub(super) struct Spare {
    pub(super) link: ServerLink,
    pub(super) way: Way,
    dialled_at: BootTime,
    is_open: bool,
    /// It takes over from a lease link that works, too.
    is_better: bool,
}

#[derive(Default)]
pub(super) struct Detours {
    spares: Vec<Spare>,
    /// When a spare was last dialled through a peer, and when the direct path is next tried.
    tried_at: BootTime,
    return_at: BootTime,
    review_at: BootTime,
    /// The spares through each carrier since the last lease, or the last detour that opened.
    tries: IdMap<RelayId, usize>,
    /// The node to which the lease link has last failed to open, unless one has opened since.
    missed: Option<pb::Contact>,
    /// When a spare through a peer took over, unless a direct link has opened since.
    since: Option<BootTime>,
    /// The detour that has last opened, likewise.
    proven: Option<Way>,
    /// That one has given a lease. If it fails, its node may be dead, while one that has only named no leader is not.
    has_led: bool,
    /// How often the direct path has taken over without lasting, and when it last did.
    returns: (u32, BootTime),
}

impl Detours {
    pub(super) fn is_spare(&self, link: LinkId) -> bool {
        self.spares.iter().any(|spare| spare.link.id() == link)
    }

    /// Whether the direct path has failed so lately that it gets no head start.
    pub(super) fn is_path_in_doubt(&self) -> bool {
        self.missed.is_some() || self.since.is_some()
    }

    pub(super) fn has_lasted(&self, now: BootTime) -> bool {
        self.since.is_some_and(|since| now - since >= REPORTED_AFTER)
    }

    pub(super) fn missed(&self) -> Option<&pb::Contact> {
        self.missed.as_ref()
    }

    pub(super) fn note_missed(&mut self, node: pb::Contact) {
        self.missed = Some(node);
    }

    pub(super) fn note_spare_opened(&mut self, link: LinkId) {
        self.spares.iter_mut().for_each(|spare| spare.is_open |= spare.link.id() == link);
    }

    /// For the lease link.
    pub(super) fn note_opened(&mut self, net: &mut Sockets, way: &Way, now: BootTime) {
        (self.missed, self.proven) = (None, way.carrier.map(|_| way.clone()));
        self.has_led = false;
        if way.carrier.is_some() {
            self.end_spares(net, |_| true);
            self.tries.clear();
            if *self.since.get_or_insert(now) == now {
                tracing::warn!(carrier = ?way.carrier, "the authority does not answer, so it is reached through a peer");
            }
            let interval = RETURN_INTERVAL * (1 << self.returns.0.min(8));
            self.return_at = now + interval.min(RETURN_INTERVAL_MAX);
        } else {
            // This may be a follower, and a spare on its way to a leader that is out of reach.
            self.end_spares(net, |spare| spare.way.node == way.node);
            if self.since.take().is_some() {
                tracing::info!("the authority answers directly again");
                self.returns = (self.returns.0 + 1, now);
            }
        }
    }

    pub(super) fn note_lease(&mut self, net: &mut Sockets, now: BootTime) {
        self.end_spares(net, |spare| !spare.is_better);
        self.has_led = true;
        self.tries.clear();
        if self.since.is_none() && now - self.returns.1 >= RETURN_INTERVAL_MAX {
            self.returns.0 = 0;
        }
    }

    pub(super) fn end_spares(&mut self, net: &mut Sockets, is_over: impl Fn(&Spare) -> bool) {
        self.spares.extract_if(.., |spare| is_over(spare)).for_each(|spare| net.reset(spare.link.id()));
    }

    /// One that is no better than the lease link takes over only if that `is_stuck`.
    pub(super) fn take_open(&mut self, net: &mut Sockets, now: BootTime, is_stuck: bool) -> Option<Spare> {
        self.end_spares(net, |spare| now - spare.dialled_at >= SPARE_LIFE);
        let takes_over = |spare: &Spare| spare.is_open && (is_stuck || spare.is_better);
        self.spares.iter().position(takes_over).map(|index| self.spares.remove(index))
    }

    pub(super) fn try_direct(
        &mut self,
        net: &mut Sockets,
        view: View,
        entropy: &mut Entropy,
        node: &pb::Contact,
    ) {
        if view.now >= self.return_at {
            self.return_at = view.now + RETURN_INTERVAL;
            self.dial(net, view, entropy, Way { node: node.clone(), carrier: None }, true);
        }
    }

    /// Looks for another carrier if the present one is `unfit`: its death is when a lease would be most pressing.
    pub(super) fn shun_carriers(
        &mut self,
        net: &mut Sockets,
        view: View,
        entropy: &mut Entropy,
        peers: &Peers,
        present: &Way,
        unfit: impl FnOnce() -> IdSet<RelayId>,
    ) {
        if view.now < self.review_at {
            return;
        }
        self.review_at = view.now + SLOW_SPARE_INTERVAL;
        let unfit = unfit();
        if present.carrier.is_some_and(|carrier| unfit.contains(&carrier))
            && let carrier @ Some(_) = self.next_carrier(view, entropy, peers, &unfit)
        {
            self.dial(net, view, entropy, Way { node: present.node.clone(), carrier }, true);
        }
    }

    /// `node` is the one that is late. On a detour that may be a leader that has died, so the nodes take turns.
    pub(super) fn try_carrier(
        &mut self,
        net: &mut Sockets,
        view: View,
        entropy: &mut Entropy,
        peers: &Peers,
        node: &pb::Contact,
    ) {
        let tries = self.tries.values().sum::<usize>();
        let interval = if tries < QUICK_SPARES { SPARE_INTERVAL } else { SLOW_SPARE_INTERVAL };
        if view.now - self.tried_at < interval || self.spares.iter().any(|spare| spare.is_open) {
            return;
        }
        self.tried_at = view.now;
        let proven = self.proven.as_ref().and_then(|way| way.carrier);
        let is_due = |it: &RelayId| {
            tries % PROVEN_EVERY == 0 && view.is_member(*it) && peers.is_worth_trying(*it, view.now)
        };
        let carrier =
            proven.filter(is_due).or_else(|| self.next_carrier(view, entropy, peers, &IdSet::default()));
        let Some(carrier) = carrier else { return };
        let (nodes, turn) = (&view.layout.authorities, self.tries.entry(carrier).or_default());
        let last = self.proven.as_ref().and_then(|way| nodes.iter().position(|it| *it == way.node));
        // Either that carrier or that node has failed, so each is first tried without the other.
        let node = last.map_or(node, |last| {
            &nodes[(last + *turn + usize::from(self.has_led && proven == Some(carrier))) % nodes.len()]
        });
        *turn += 1;
        self.dial(net, view, entropy, Way { node: node.clone(), carrier: Some(carrier) }, false);
    }

    /// A cut tends to hit a whole zone, so the zones take turns, and the relay's own comes last.
    fn next_carrier(
        &self,
        view: View,
        entropy: &mut Entropy,
        peers: &Peers,
        unfit: &IdSet<RelayId>,
    ) -> Option<RelayId> {
        let zone = |relay: &RelayId| view.layout.members.get(relay).map(|member| &member.zone);
        let tries_in = |wanted| {
            self.tries.iter().filter(|(it, _)| zone(it) == wanted).map(|(_, tries)| tries).sum::<usize>()
        };
        let others =
            view.layout.members.keys().filter(|relay| **relay != view.own && view.is_member(**relay));
        others.copied().filter(|relay| !unfit.contains(relay)).min_by_key(|relay| {
            let (tries, is_doubted) = (self.tries.get(relay), !peers.is_worth_trying(*relay, view.now));
            (tries, is_doubted, tries_in(zone(relay)), zone(relay) == zone(&view.own), entropy.number())
        })
    }

    fn dial(&mut self, net: &mut Sockets, view: View, entropy: &mut Entropy, way: Way, is_better: bool) {
        let link = way.dial(net, view, entropy, Service::Lease);
        self.spares.extend(link.map(|link| Spare {
            link,
            way,
            dialled_at: view.now,
            is_open: false,
            is_better,
        }));
    }
}
