//! A device's links over the browser's WebSockets. Each carries the usual handshake and records, so nothing rests
//! on the relay's certificate.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};

use bytes::{Buf, Bytes, BytesMut};
use postern_transport::{Identity, Transport};
use postern_wire::limits::TO_DEVICE_FRAME_BYTES_MAX;
use postern_wire::{Approach, BootTime, LinkId, Network, Node, PublicKey, Service, SigningKey};

use crate::protocol::{Effect, Outcome};

const LENGTH_BYTES: usize = 4;
/// A relay cuts what is long into messages of 2 KiB, and its signs of life are far shorter.
const LONG_MESSAGE_BYTES: usize = 1 << 10;

#[derive(Default)]
pub(crate) struct Sockets {
    identity: Option<Identity>,
    links: BTreeMap<u64, Link>,
    dialled: u64,
    /// Links that have failed where the device could not be told.
    failed: Vec<u64>,
    /// The present turn's.
    pub outcome: Outcome,
}

struct Link {
    transport: Box<dyn Transport>,
    expected_key: Option<PublicKey>,
    is_connected: bool,
    is_held: bool,
    is_open: bool,
    unsealed: Vec<Vec<u8>>,
    inbound: BytesMut,
    heard_at: Option<BootTime>,
    heard_much_at: Option<BootTime>,
}

impl Sockets {
    /// Ends every link. Later ones go by this key.
    pub(crate) fn begin_as(&mut self, key: Option<&SigningKey>) {
        while let Some((&id, _)) = self.links.first_key_value() {
            self.reset(LinkId(id));
        }
        (self.identity, self.failed) = (key.map(Identity::new), Vec::new());
    }

    pub(crate) fn connected(&mut self, node: &mut dyn Node, now: BootTime, id: u64) {
        let Some(link) = self.links.get_mut(&id) else { return };
        link.is_connected = true;
        if link.is_held {
            node.connected(now, LinkId(id));
        }
    }

    pub(crate) fn received(&mut self, node: &mut dyn Node, now: BootTime, id: u64, records: &[u8]) {
        let Some(link) = self.links.get_mut(&id) else { return };
        link.heard_at = Some(now);
        if records.len() >= LONG_MESSAGE_BYTES {
            link.heard_much_at = Some(now);
        }
        let (mut opened, mut frames) = (None, Vec::new());
        let outcome = link.decrypt(records, &mut opened).and(link.cut_frames(&mut frames));
        if let Some((service, peer)) = opened {
            node.opened(self, now, LinkId(id), service, peer);
        }
        frames.into_iter().for_each(|frame| node.frame(self, now, LinkId(id), frame));
        if let Err(error) = outcome {
            self.end(node, now, id, error.kind() == ErrorKind::InvalidData);
        }
    }

    pub(crate) fn last_heard_at(&self) -> Option<BootTime> {
        self.links.values().filter_map(|link| link.heard_at).max()
    }

    /// When a piece of something long last came. The device hears of mail only once a frame is whole.
    pub(crate) fn last_heard_much_at(&self) -> Option<BootTime> {
        self.links.values().filter_map(|link| link.heard_much_at).max()
    }

    pub(crate) fn closed(&mut self, node: &mut dyn Node, now: BootTime, id: u64) {
        self.end(node, now, id, false);
    }

    fn end(&mut self, node: &mut dyn Node, now: BootTime, id: u64, is_garbage: bool) {
        let Some(link) = self.links.get(&id) else { return };
        // The device turns from Noise to TLS only if a refused call is told as garbled.
        let is_refused = link.may_write() && !link.is_open && link.transport.caller().is_some();
        self.reset(LinkId(id));
        if is_garbage || is_refused {
            node.garbled(self, now, LinkId(id));
        } else {
            node.closed(self, now, LinkId(id));
        }
    }

    /// Polls the node and writes what it has sent. Returns when that is next due.
    pub(crate) fn settle(&mut self, node: &mut dyn Node, now: BootTime) -> BootTime {
        let mut due = node.poll(self, now);
        Vec::from_iter(self.links.keys().copied()).into_iter().for_each(|id| self.write(id));
        for id in std::mem::take(&mut self.failed) {
            self.reset(LinkId(id));
            node.closed(self, now, LinkId(id));
            due = now;
        }
        due
    }

    fn write(&mut self, id: u64) {
        let Some(link) = self.links.get_mut(&id).filter(|link| link.may_write()) else { return };
        let Outcome { effects, bytes, .. } = &mut self.outcome;
        let before = bytes.len();
        if link.encrypt(bytes).is_err() {
            self.failed.push(id);
        }
        if bytes.len() > before {
            effects.push(Effect::Transmit { link: id, length: bytes.len() - before });
        }
    }
}

impl Link {
    fn may_write(&self) -> bool {
        self.is_connected && !self.is_held
    }

    fn decrypt(&mut self, mut records: &[u8], opened: &mut Option<(Service, PublicKey)>) -> io::Result<()> {
        while !records.is_empty() {
            let received = self.transport.receive(&mut records, &mut self.inbound);
            // A goodbye can come with the handshake's end.
            let is_sound = received.as_ref().err().is_none_or(|it| it.kind() == ErrorKind::UnexpectedEof);
            if is_sound
                && !self.is_open
                && let Some((service, peer)) = self.transport.outcome().transpose()?
            {
                if self.expected_key.is_some_and(|expected| expected != peer) {
                    return Err(ErrorKind::PermissionDenied.into());
                }
                (self.is_open, *opened) = (true, Some((service, peer)));
            }
            received?;
        }
        Ok(())
    }

    fn cut_frames(&mut self, frames: &mut Vec<Bytes>) -> io::Result<()> {
        while let Some(length) = self.inbound.first_chunk().filter(|_| self.is_open) {
            let length = u32::from_be_bytes(*length) as usize;
            if length > TO_DEVICE_FRAME_BYTES_MAX {
                return Err(ErrorKind::InvalidData.into());
            } else if self.inbound.len() < LENGTH_BYTES + length {
                break;
            }
            self.inbound.advance(LENGTH_BYTES);
            // An empty one is only a sign of life.
            frames.extend((length > 0).then(|| self.inbound.split_to(length).freeze()));
        }
        Ok(())
    }

    fn encrypt(&mut self, records: &mut Vec<u8>) -> io::Result<()> {
        if self.is_open {
            self.unsealed.drain(..).try_for_each(|frame| self.transport.seal(&frame))?;
        }
        while self.transport.wants_write() {
            self.transport.write_to(records)?;
        }
        Ok(())
    }
}

fn framed(frame: &[u8]) -> Vec<u8> {
    [&(frame.len() as u32).to_be_bytes(), frame].concat()
}

impl Network for Sockets {
    fn dial_by(
        &mut self,
        approach: Approach,
        service: Service,
        address: &str,
        key: Option<PublicKey>,
    ) -> LinkId {
        self.dialled += 1;
        let id = self.dialled;
        let Some(Ok(transport)) = self.identity.as_ref().map(|it| it.approach(approach, service, key)) else {
            self.failed.push(id);
            return LinkId(id);
        };
        let link = Link {
            transport,
            expected_key: key,
            is_connected: false,
            is_held: false,
            is_open: false,
            unsealed: Vec::new(),
            inbound: BytesMut::new(),
            heard_at: None,
            heard_much_at: None,
        };
        self.links.insert(id, link);
        self.outcome.effects.push(Effect::Dial { link: id, url: format!("wss://{address}/postern") });
        LinkId(id)
    }

    fn hold(&mut self, link: LinkId) {
        self.links.entry(link.0).and_modify(|link| link.is_held = true);
    }

    fn release(&mut self, link: LinkId) {
        self.links.entry(link.0).and_modify(|link| link.is_held = false);
    }

    fn heard_at(&self, link: LinkId) -> Option<BootTime> {
        self.links.get(&link.0)?.heard_at
    }

    fn send(&mut self, link: LinkId, frame: &[u8]) {
        self.links.entry(link.0).and_modify(|link| link.unsealed.push(framed(frame)));
    }

    fn send_early(&mut self, link: LinkId, frame: &[u8]) {
        let (Some(link), frame) = (self.links.get_mut(&link.0), framed(frame)) else { return };
        if link.is_open || !link.unsealed.is_empty() || !link.transport.take_early(&frame) {
            link.unsealed.push(frame);
        }
    }

    fn backlog(&self, link: LinkId) -> usize {
        self.links.get(&link.0).map_or(0, |link| link.unsealed.iter().map(Vec::len).sum())
    }

    /// A browser does not tell what its kernel holds.
    fn unconfirmed(&self, _: LinkId) -> usize {
        usize::MAX
    }

    fn trust(&mut self, _: LinkId) {}

    fn close(&mut self, link: LinkId) {
        self.write(link.0);
        self.reset(link);
    }

    /// What the browser has been given may still leave.
    fn reset(&mut self, link: LinkId) {
        if self.links.remove(&link.0).is_some() {
            self.outcome.effects.push(Effect::HangUp { link: link.0 });
        }
    }
}
