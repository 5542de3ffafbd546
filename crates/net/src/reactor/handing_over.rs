//! Moves a link that has just opened to another thread's reactor.

use std::io;
use std::sync::Arc;

use mio::Interest;
use postern_wire::{BootTime, LinkId};

use super::{Reactor, token};
use crate::link::Link;

/// A link between two reactors. To drop it ends it.
pub struct OpenLink(LinkId, Box<Link>);

impl Reactor {
    /// Call it at the link's [`super::Event::Opened`]. No event follows.
    pub fn hand_over(&mut self, id: LinkId) -> Option<OpenLink> {
        let mut link = self.remove(id)?;
        self.poll.registry().deregister(Arc::get_mut(link.socket.as_mut()?)?).ok()?;
        Some(OpenLink(id, link))
    }

    /// The link keeps its id, and the frames that came with its handshake. A stranger has no deadline here.
    pub fn take_over(&mut self, OpenLink(id, mut link): OpenLink) -> io::Result<LinkId> {
        let socket = link.socket.as_mut().and_then(Arc::get_mut).ok_or(io::ErrorKind::NotConnected)?;
        self.poll.registry().register(socket, token(id), Interest::READABLE | Interest::WRITABLE)?;
        (link.scheduled, link.dirty) = (false, false);
        self.links.insert(id, link);
        self.interrupted.insert(id, BootTime::now());
        self.enqueue(id);
        Ok(id)
    }
}
