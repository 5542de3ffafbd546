//! The only way out to a device. A bundle is handed over when its bytes leave this host, which can be long
//! after the write. So each write is remembered until the kernel is done with it, and the connection is reset
//! if the gate would no longer allow it. A relay that is frozen, and cannot do that, is killed by a timer.

mod encoding;
mod outlet;
mod sockets;

use std::time::Duration;

use postern_gate::{EXPIRY_MARGIN, Gate, Lease, Permitted};
use postern_wire::limits::LEASE_AGE_MAX;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{BootTime, BundleId, GrantId, IdMap, LinkId, Time, pb};

use self::outlet::Outlet;
use crate::custody::Directory;
use crate::effect::{Effect, Effects};

pub use self::encoding::{Batch, Encoded, Encoders};
pub(crate) use self::sockets::Sockets;

/// How often outlets forget what has left, while nothing in any of them is near its end.
const TIDY_INTERVAL: Duration = Duration::from_millis(500);
/// A slow link empties its socket in about this time, and an inquiry waits for longer.
const DRAIN_TIME_MAX: Duration = Duration::from_secs(3);

/// A timer that has the kernel kill the process, even a frozen one, and with it every connection.
pub trait DeadMan {
    /// Replaces any earlier deadline.
    fn arm(&mut self, deadline: BootTime);
    fn disarm(&mut self);
}

/// A call for a link that is gone does nothing. Each link that the fence ends is an [`Effect::SessionEnded`].
pub(crate) struct Fence {
    outlets: IdMap<LinkId, Outlet>,
    /// Nothing that may still be in a socket expires before this.
    exposed_until: Option<Time>,
    encoders: Option<Box<dyn Encoders>>,
    dead_man: Box<dyn DeadMan>,
    /// The timer's deadline. While there is one, connections may hold released bytes.
    kill_at: Option<BootTime>,
    tidy_at: BootTime,
    next_tick: BootTime,
}

impl Fence {
    pub(crate) fn new(dead_man: Box<dyn DeadMan>) -> Self {
        let (outlets, tidy_at, next_tick) = Default::default();
        Self { outlets, exposed_until: None, encoders: None, dead_man, kill_at: None, tidy_at, next_tick }
    }

    pub(crate) fn encode_on(&mut self, encoders: Box<dyn Encoders>) {
        self.encoders = Some(encoders);
    }

    pub(crate) fn open(&mut self, link: LinkId) {
        self.outlets.insert(link, Outlet::new(link));
    }

    pub(crate) fn is_open(&self, link: LinkId) -> bool {
        self.outlets.contains_key(&link)
    }

    /// Takes the device's own limit on the bytes that are written to it.
    pub(crate) fn set_credit(&mut self, link: LinkId, bytes: u64) {
        self.outlets.entry(link).and_modify(|outlet| outlet.credit = bytes);
    }

    /// Takes the form in which the device wants its parcels.
    pub(crate) fn shorten(&mut self, link: LinkId, collect: &pb::Collect) {
        self.outlets.entry(link).and_modify(|outlet| outlet.shorten(collect));
    }

    pub(crate) fn set_ordinary_credit(&mut self, link: LinkId, bytes: u64) {
        self.outlets.entry(link).and_modify(|outlet| outlet.ordinary_credit = bytes);
    }

    pub(crate) fn ordinary_credit_left(&self, link: LinkId) -> u64 {
        self.outlets.get(&link).map_or(0, Outlet::ordinary_credit_left)
    }

    pub(crate) fn credit_left(&self, link: LinkId) -> u64 {
        self.outlets.get(&link).map_or(0, Outlet::credit_left)
    }

    /// A device sets no limit on a link that it takes to be fast.
    pub(crate) fn is_unlimited(&self, link: LinkId) -> bool {
        self.outlets.get(&link).is_some_and(Outlet::is_unlimited)
    }

    pub(crate) fn date_writes(&mut self, next_tick: BootTime) {
        self.next_tick = next_tick;
    }

    /// The tick that follows the last write to the link.
    pub(crate) fn quiet_since(&self, link: LinkId) -> BootTime {
        self.outlets.get(&link).map_or(self.next_tick, |outlet| outlet.quiet_since)
    }

    /// How many bytes have been written to the link, and how many of those have left this host.
    pub(crate) fn progress(&self, net: &Sockets, link: LinkId) -> (u64, u64) {
        self.outlets.get(&link).map_or((0, 0), |outlet| (outlet.written(), outlet.left(net)))
    }

    /// Whether a worker has frames of the link, which do not count as written yet.
    pub(crate) fn is_encoding(&self, link: LinkId) -> bool {
        self.outlets.get(&link).is_some_and(Outlet::is_encoding)
    }

    /// For frames that carry nothing of a bundle.
    pub(crate) fn tell(&mut self, net: &mut Sockets, link: LinkId, frame: ToDevice) {
        if let Some(outlet) = self.outlets.get_mut(&link) {
            outlet.tell(net, frame);
            outlet.quiet_since = self.next_tick;
        }
    }

    /// A parcel may wait for others to share its frame, so [`Self::flush`] must follow.
    pub(crate) fn hand_over(
        &mut self,
        net: &mut Sockets,
        now: BootTime,
        link: LinkId,
        bundle: BundleId,
        permitted: Permitted<'_>,
    ) {
        if let Some(outlet) = self.outlets.get_mut(&link) {
            outlet.hand_over(net, now, bundle, permitted, self.encoders.is_some());
            outlet.quiet_since = self.next_tick;
            self.exposed_until = self.exposed_until.into_iter().chain(outlet.deadline()).min();
        }
    }

    pub(crate) fn flush(&mut self, net: &mut Sockets, link: LinkId) {
        self.outlets.entry(link).and_modify(|outlet| outlet.flush(net, self.encoders.as_mut()));
    }

    /// Writes what workers have encoded. A link that has been fenced meanwhile has no outlet.
    pub(crate) fn take_encoded(&mut self, net: &mut Sockets) {
        while let Some(encoded) = self.encoders.as_mut().and_then(|encoders| encoders.next_done()) {
            if let Some(outlet) = self.outlets.get_mut(&encoded.link) {
                outlet.take_encoded(net, encoded);
                outlet.flush(net, self.encoders.as_mut());
            }
        }
    }

    /// Ends the link, with the `last` frame if no bundle is waiting in front of that.
    pub(crate) fn close(&mut self, net: &mut Sockets, link: LinkId, last: ToDevice, effects: &mut Effects) {
        if let Some(mut outlet) = self.outlets.remove(&link) {
            outlet.close(net, last);
            effects.push_back(Effect::SessionEnded(link));
        }
    }

    /// Ends the link, and discards what its socket holds.
    pub(crate) fn reset(&mut self, net: &mut Sockets, link: LinkId, effects: &mut Effects) {
        if self.outlets.remove(&link).is_some() {
            net.reset(link);
            effects.push_back(Effect::SessionEnded(link));
        }
    }

    /// Ends the link if its socket still holds a bundle that is picked. The gate knows nothing of single bundles.
    pub(crate) fn take_back(
        &mut self,
        net: &mut Sockets,
        link: LinkId,
        is_picked: impl Fn(GrantId, BundleId) -> bool,
        effects: &mut Effects,
    ) {
        if self.outlets.get_mut(&link).is_some_and(|outlet| outlet.holds(net, is_picked)) {
            self.reset(net, link, effects);
        }
    }

    /// Whether the link's socket holds a picked bundle, and is spared a reset for the sake of others that it holds.
    pub(crate) fn lets_drain(
        &mut self,
        net: &Sockets,
        link: LinkId,
        is_picked: impl Fn(GrantId, BundleId) -> bool,
        waited: Duration,
    ) -> bool {
        let outlet = self.outlets.get_mut(&link).filter(|_| waited < DRAIN_TIME_MAX);
        outlet.is_some_and(|it| it.holds(net, &is_picked) && it.holds(net, |grant, id| !is_picked(grant, id)))
    }

    pub(crate) fn reset_all(&mut self, net: &mut Sockets, effects: &mut Effects) {
        self.links().into_iter().for_each(|link| self.reset(net, link, effects));
    }

    pub(crate) fn links(&self) -> Vec<LinkId> {
        self.outlets.keys().copied().collect()
    }

    /// Must end each turn, since the turn's frames leave after it. A relay that freezes is then killed before its
    /// lease, or anything in its sockets, runs out.
    pub(crate) fn set_dead_man(&mut self, now: BootTime, gate: &Gate) {
        let Some(lease) = gate.lease().filter(|lease| now < lease.stale_at()) else { return };
        let deadline = lease.kill_at(self.exposed_until);
        match self.kill_at.replace(deadline) {
            Some(earlier) if earlier == deadline => return,
            Some(_) => {}
            None => tracing::info!(checkpoint = lease.checkpoint().number, "the checkpoint is fresh"),
        }
        self.dead_man.arm(deadline);
    }
}

/// The fence, with what it needs to take back what was written.
pub(crate) struct Fencing<'a> {
    pub(crate) fence: &'a mut Fence,
    pub(crate) now: BootTime,
    pub(crate) gate: &'a mut Gate,
    pub(crate) directory: &'a Directory,
    pub(crate) effects: &'a mut Effects,
}

impl Fencing<'_> {
    /// Opens the gate under a lease that has been vetted.
    pub(crate) fn extend(&mut self, net: &mut Sockets, lease: Lease) {
        self.fence_if_stale(net);
        self.gate.extend(lease);
        // Authority time may have jumped past an expiry.
        self.fence_expiring(net);
        self.fence.set_dead_man(self.now, self.gate);
    }

    /// Closes the gate until the next lease.
    pub(crate) fn void_lease(&mut self, net: &mut Sockets) {
        if let Some(void) = self.gate.lease().map(Lease::voided) {
            self.gate.extend(void);
            self.fence_if_stale(net);
        }
    }

    /// Once the lease is stale, no connection may hold released bytes. Only then is the timer not needed.
    pub(crate) fn fence_if_stale(&mut self, net: &mut Sockets) {
        if self.fence.kill_at.is_some() && self.gate.lease().is_none_or(|lease| self.now >= lease.stale_at())
        {
            tracing::warn!("the checkpoint is stale; releases wait");
            self.fence_all(net);
            self.fence.dead_man.disarm();
            self.fence.kill_at = None;
        }
    }

    /// Resets every connection that still holds bytes which the gate would refuse now.
    pub(crate) fn fence_all(&mut self, net: &mut Sockets) {
        for link in self.unpermitted(net, |_| true) {
            self.fence.reset(net, link, self.effects);
        }
        // What is still permitted may now end sooner.
        self.fence.exposed_until = self.fence.outlets.values().filter_map(Outlet::deadline).min();
    }

    /// Like [`Self::fence_all`], for connections with bytes that are about to expire.
    pub(crate) fn fence_expiring(&mut self, net: &mut Sockets) {
        let late = self.gate.time(self.now).unwrap_or_default().late;
        let is_any_near = self.fence.exposed_until.is_some_and(|until| until <= late + LEASE_AGE_MAX);
        if !is_any_near && self.now < self.fence.tidy_at {
            return;
        }
        self.fence.tidy_at = self.now + TIDY_INTERVAL;
        let tidy = |outlet: &mut Outlet| {
            outlet.tidy(net, self.now, late);
            outlet.deadline()
        };
        let mut exposed_until = self.fence.outlets.values_mut().filter_map(tidy).min();
        if exposed_until.is_some_and(|until| until <= late + EXPIRY_MARGIN) {
            for link in self.unpermitted(net, |outlet| outlet.expires_by(late + EXPIRY_MARGIN)) {
                self.effects.push_back(Effect::CutOffByExpiry(link));
                self.fence.reset(net, link, self.effects);
            }
            exposed_until = self.fence.outlets.values().filter_map(Outlet::deadline).min();
        }
        self.fence.exposed_until = exposed_until;
    }

    /// The affected links whose sockets hold bytes that the gate would refuse now.
    fn unpermitted(&mut self, net: &Sockets, is_affected: impl Fn(&Outlet) -> bool) -> Vec<LinkId> {
        let mut fenced = Vec::new();
        for (link, outlet) in &mut self.fence.outlets {
            if is_affected(outlet) && !outlet.is_still_permitted(net, self.now, self.gate, self.directory) {
                tracing::debug!(?link, "fenced");
                fenced.push(*link);
            }
        }
        fenced
    }
}
