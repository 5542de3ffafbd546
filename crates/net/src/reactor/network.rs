//! The reactor as protocol logic sees it.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use postern_wire::{Approach, BootTime, DeviceId, LinkId, Network, Node, PublicKey, Service};

use super::{Event, Reactor};
use crate::Dial;
use crate::link::Ending;
use crate::schedule::Class;

/// How long a closed link has to send its last frames and see the peer hang up.
const CLOSE_TIME_MAX: Duration = Duration::from_secs(3);
const FORESEEN_MAX: usize = 32;

impl Reactor {
    /// [`deliver`](Self::deliver), then [`settle`](Self::settle). Pass in what the last turn returned, or
    /// the present time if the node has been changed since.
    pub fn turn(&mut self, node: &mut (impl Node + ?Sized), due: BootTime) -> io::Result<BootTime> {
        self.deliver(node, due)?;
        Ok(self.settle(node))
    }

    /// Waits, no longer than until `due`, and gives the node one batch of events.
    pub fn deliver(&mut self, node: &mut (impl Node + ?Sized), due: BootTime) -> io::Result<()> {
        self.wait(due)?;
        let mut foreseen = (None, 0);
        while let Some(event) = self.next_event_judging(&mut Some(&mut *node)) {
            let Some(event) = self.pass_on_carried(event) else { continue };
            if let Event::Frame { link, .. } = event {
                let is_shown = foreseen.0 == Some(link) && foreseen.1 > 1;
                foreseen = (Some(link), if is_shown { foreseen.1 - 1 } else { self.show_coming(link, node) });
            }
            event.give_to(node, self);
        }
        Ok(())
    }

    /// Returns how many frames it has shown.
    fn show_coming(&self, id: LinkId, node: &(impl Node + ?Sized)) -> usize {
        let mut frames = [&[][..]; FORESEEN_MAX];
        let coming = self.links.get(&id).into_iter().flat_map(|link| link.coming_frames());
        let count = frames.iter_mut().zip(coming).map(|(slot, frame)| *slot = frame).count();
        if count > 1 {
            node.foresee(id, &frames[..count]);
        }
        count
    }

    /// Polls the node and writes what it has sent. Returns when it is next due.
    pub fn settle(&mut self, node: &mut (impl Node + ?Sized)) -> BootTime {
        let due = node.poll(self, BootTime::now());
        self.flush();
        due
    }
}

impl Event {
    pub fn link(&self) -> LinkId {
        let (Self::Connected { link }
        | Self::Opened { link, .. }
        | Self::Frame { link, .. }
        | Self::Drained { link }
        | Self::Closed { link, .. }) = self;
        *link
    }

    /// Calls the node's method for this event.
    pub fn give_to(self, node: &mut (impl Node + ?Sized), net: &mut dyn Network) {
        let now = BootTime::now();
        match self {
            Self::Connected { link } => node.connected(now, link),
            Self::Opened { link, service, peer } => node.opened(net, now, link, service, peer),
            Self::Frame { link, frame, .. } => node.frame(net, now, link, frame),
            Self::Drained { link } => node.drained(net, now, link),
            Self::Closed { link, error } if error.kind() == io::ErrorKind::InvalidData => {
                node.garbled(net, now, link)
            }
            Self::Closed { link, .. } => node.closed(net, now, link),
        }
    }
}

impl Network for Reactor {
    fn dial_by(
        &mut self,
        approach: Approach,
        service: Service,
        address: &str,
        key: Option<PublicKey>,
    ) -> LinkId {
        self.dial_as(Dial { approach, ..Dial::new(&self.identity.clone(), service, address, key) })
    }

    fn prepare_to_dial(&mut self, address: &str) {
        self.look_up_ahead(address);
    }

    fn caller(&self, link: LinkId) -> Option<DeviceId> {
        self.links.get(&link)?.transport.caller()
    }

    fn hold(&mut self, id: LinkId) {
        self.set_held(id, true);
    }

    fn release(&mut self, id: LinkId) {
        self.set_held(id, false);
    }

    fn heard_at(&self, id: LinkId) -> Option<BootTime> {
        self.links.get(&id)?.heard_at
    }

    fn excuse(&mut self, id: LinkId, handshakes: u32) {
        self.refund_handshakes(id, handshakes);
    }

    fn send(&mut self, id: LinkId, frame: &[u8]) {
        let Some(link) = self.links.get_mut(&id) else { return };
        link.queue(frame);
        if link.is_stranger {
            self.strangers.charge(id, frame.len());
        }
        if !link.dirty {
            self.enqueue(id);
        }
    }

    fn send_stretch(&mut self, id: LinkId, frames: Bytes) {
        let Some(link) = self.links.get_mut(&id) else { return };
        if link.is_stranger {
            self.strangers.charge(id, frames.len());
        }
        link.queue_stretch(frames);
        self.enqueue(id);
    }

    fn announce(&mut self, id: LinkId, bytes: usize) {
        self.links.entry(id).and_modify(|link| link.announced_bytes = bytes);
    }

    fn send_early(&mut self, id: LinkId, frame: &[u8]) {
        self.links.entry(id).and_modify(|link| link.queue_early(frame));
        self.enqueue(id);
    }

    fn backlog(&self, link: LinkId) -> usize {
        self.links.get(&link).map_or(0, |link| link.backlog())
    }

    fn unconfirmed(&self, link: LinkId) -> usize {
        self.links.get(&link).map_or(0, |link| link.unconfirmed())
    }

    fn delay(&self, now: BootTime) -> Duration {
        self.last_turn.max(now - self.schedule.oldest(Class::Public).unwrap_or(self.turn_began))
    }

    fn is_crowded(&self) -> bool {
        self.tempo.is_crowded()
    }

    fn is_backed_up(&self) -> bool {
        self.has_unwritten || self.schedule.has_known_left()
    }

    fn has_unread(&self, link: LinkId) -> bool {
        self.links.get(&link).is_some_and(|link| link.scheduled)
    }

    fn trust(&mut self, id: LinkId) {
        // More may have been let in at once than there is room for. Those stay strangers, who make way.
        if !self.has_room_for(self.links.get(&id).and_then(|link| link.service)) {
            return;
        }
        let Some(link) = self.links.get_mut(&id) else { return };
        if link.is_stranger && link.ending == Ending::No {
            link.is_stranger = false;
            self.strangers.remove(id);
            self.set_deadline(id, None);
        }
    }

    fn tolerate(&mut self, id: LinkId) -> bool {
        let is_open = self.links.contains_key(&id);
        let has_place = is_open && self.listener.as_mut().is_none_or(|it| it.tolerate(id, self.links.len()));
        if has_place {
            self.trust(id);
        }
        has_place
    }

    fn carry(&mut self, link: LinkId, address: &str) {
        self.join_to_node(link, address);
    }

    fn favour(&mut self, link: LinkId) {
        self.links.entry(link).and_modify(|link| link.is_favoured = !link.is_stranger);
    }

    fn pause(&mut self, link: LinkId) {
        Self::pause(self, link);
    }

    fn resume(&mut self, link: LinkId) {
        Self::resume(self, link);
    }

    /// Until it is gone, the link still counts for `unconfirmed` and can be `reset`.
    fn close(&mut self, id: LinkId) {
        match self.links.get_mut(&id) {
            Some(link) if link.ending == Ending::No => {
                link.ending = Ending::Flushing;
                let deadline = BootTime::now() + CLOSE_TIME_MAX;
                let deadline = link.deadline.map_or(deadline, |earlier| earlier.min(deadline));
                self.set_deadline(id, Some(deadline));
                self.resume(id);
            }
            Some(_) => {}
            None => self.reset(id),
        }
    }

    fn reset(&mut self, id: LinkId) {
        self.reset_other_end(id);
        match self.remove(id) {
            Some(link) => {
                if let Some(address) = &link.awaited_node {
                    self.dial_failures.failed(address, "no answer", BootTime::now());
                }
                link.abort();
            }
            None => self.failed.retain(|(failed, _)| *failed != id),
        }
    }
}
