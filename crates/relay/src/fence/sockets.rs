//! The network as the relay's parts see it. Outside this folder it can write only to a [`ServerLink`].

use std::cell::RefCell;
use std::time::Duration;

use bytes::Bytes;
use postern_wire::{Approach, BootTime, DeviceId, Knock, LinkId, Message, Network, PublicKey, Service};

use crate::route::ServerLink;

const FRAME_BYTES_KEPT: usize = 1 << 20;

thread_local! {
    /// Every frame is encoded here, which saves an allocation and stays in the processor's cache.
    static FRAME: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub(crate) struct Sockets<'a>(&'a mut dyn Network);

impl<'a> Sockets<'a> {
    pub(crate) fn new(net: &'a mut dyn Network) -> Self {
        Self(net)
    }

    pub(crate) fn dial_peer(&mut self, address: &str, key: PublicKey, knock: Option<Knock>) -> ServerLink {
        let approach = knock.map_or(Approach::Plain, Approach::Knocking);
        ServerLink::dialled(self.0.dial_by(approach, Service::Peer, address, Some(key)))
    }

    pub(crate) fn dial_by(
        &mut self,
        approach: Approach,
        service: Service,
        address: &str,
        key: PublicKey,
    ) -> ServerLink {
        ServerLink::dialled(self.0.dial_by(approach, service, address, Some(key)))
    }

    pub(crate) fn carry(&mut self, link: LinkId, address: &str) {
        self.0.carry(link, address);
    }

    pub(crate) fn prepare_to_dial(&mut self, address: &str) {
        self.0.prepare_to_dial(address);
    }

    pub(crate) fn caller(&self, link: LinkId) -> Option<DeviceId> {
        self.0.caller(link)
    }

    pub(crate) fn excuse(&mut self, link: LinkId, handshakes: u32) {
        self.0.excuse(link, handshakes);
    }

    pub(crate) fn send(&mut self, link: ServerLink, message: &impl Message) {
        self.write(link.id(), message);
    }

    pub(crate) fn heard_at(&self, link: LinkId) -> Option<BootTime> {
        self.0.heard_at(link)
    }

    pub(crate) fn frame_budget(&self) -> usize {
        self.0.frame_budget()
    }

    pub(crate) fn backlog(&self, link: LinkId) -> usize {
        self.0.backlog(link)
    }

    pub(crate) fn delay(&self, now: BootTime) -> Duration {
        self.0.delay(now)
    }

    pub(crate) fn is_crowded(&self) -> bool {
        self.0.is_crowded()
    }

    pub(crate) fn is_backed_up(&self) -> bool {
        self.0.is_backed_up()
    }

    pub(crate) fn has_unread(&self, link: LinkId) -> bool {
        self.0.has_unread(link)
    }

    pub(crate) fn trust(&mut self, link: LinkId) {
        self.0.trust(link);
    }

    pub(crate) fn tolerate(&mut self, link: LinkId) -> bool {
        self.0.tolerate(link)
    }

    pub(crate) fn favour(&mut self, link: LinkId) {
        self.0.favour(link);
    }

    pub(crate) fn pause(&mut self, link: LinkId) {
        self.0.pause(link);
    }

    pub(crate) fn resume(&mut self, link: LinkId) {
        self.0.resume(link);
    }

    pub(crate) fn reset(&mut self, link: LinkId) {
        self.0.reset(link);
    }

    /// Returns the bytes that the frame takes on the link.
    pub(super) fn write(&mut self, link: LinkId, message: &impl Message) -> usize {
        FRAME.with_borrow_mut(|frame| {
            message.encode(frame).expect("a vector grows");
            self.0.send(link, frame);
            let bytes = frame.len() + size_of::<u32>();
            frame.clear();
            frame.shrink_to(FRAME_BYTES_KEPT);
            bytes
        })
    }

    pub(super) fn write_stretch(&mut self, link: LinkId, frames: Bytes) {
        self.0.send_stretch(link, frames);
    }

    pub(super) fn announce(&mut self, link: LinkId, bytes: usize) {
        self.0.announce(link, bytes);
    }

    pub(super) fn unconfirmed(&self, link: LinkId) -> usize {
        self.0.unconfirmed(link)
    }

    pub(super) fn close(&mut self, link: LinkId) {
        self.0.close(link);
    }
}
