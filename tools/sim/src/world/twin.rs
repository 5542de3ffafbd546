//! A snapshot of a phone's memory, taken at any moment.
//!
//! A device cannot be cloned. So a twin starts beside it, on a copy of its store and with the same random numbers, and is
//! given all that the device is given. Once the twin is left alone, it is the snapshot, with the links that were open then.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};

use bytes::Bytes;
use postern_device::{Device, MemoryStore};
use postern_wire::pb::to_device::Kind;
use postern_wire::{Approach, BootTime, LinkId, Message, Network, Node, PublicKey, Service, pb};

use super::phone::Phone;

const ECHOES_MAX: usize = 4;

pub(crate) struct Twin {
    pub(crate) device: Device,
    pub(crate) store: MemoryStore,
    pub(crate) is_frozen: bool,
    /// The first pongs and answers that the device has read since. TCP may bring them once more, to the twin.
    pub(crate) echoes: Vec<(LinkId, Bytes)>,
}

/// Notes what the device does with the network, or, with none, plays its part for the twin.
#[derive(Default)]
struct Tape<'a> {
    net: Option<&'a mut dyn Network>,
    dialled: VecDeque<LinkId>,
    heard: RefCell<VecDeque<Option<BootTime>>>,
    sent: DefaultHasher,
}

impl Network for Tape<'_> {
    fn dial_by(
        &mut self,
        approach: Approach,
        service: Service,
        address: &str,
        key: Option<PublicKey>,
    ) -> LinkId {
        let Some(net) = &mut self.net else { return self.dialled.pop_front().unwrap_or(LinkId(0)) };
        let link = net.dial_by(approach, service, address, key);
        self.dialled.push_back(link);
        link
    }

    fn send(&mut self, link: LinkId, frame: &[u8]) {
        // An opening draws from the system, so only the lengths are the same.
        (link.0, frame.len()).hash(&mut self.sent);
        self.net.iter_mut().for_each(|net| net.send(link, frame));
    }

    fn send_early(&mut self, link: LinkId, frame: &[u8]) {
        (link.0, frame.len()).hash(&mut self.sent);
        self.net.iter_mut().for_each(|net| net.send_early(link, frame));
    }

    fn hold(&mut self, link: LinkId) {
        self.net.iter_mut().for_each(|net| net.hold(link));
    }

    fn release(&mut self, link: LinkId) {
        self.net.iter_mut().for_each(|net| net.release(link));
    }

    fn heard_at(&self, link: LinkId) -> Option<BootTime> {
        let mut heard = self.heard.borrow_mut();
        let Some(net) = &self.net else { return heard.pop_front().flatten() };
        heard.push_back(net.heard_at(link));
        net.heard_at(link)
    }

    fn backlog(&self, _link: LinkId) -> usize {
        unreachable!("a device goes by its pongs")
    }

    fn unconfirmed(&self, link: LinkId) -> usize {
        self.backlog(link)
    }

    fn trust(&mut self, _link: LinkId) {}

    fn close(&mut self, link: LinkId) {
        self.net.iter_mut().for_each(|net| net.close(link));
    }

    fn reset(&mut self, link: LinkId) {
        self.net.iter_mut().for_each(|net| net.reset(link));
    }
}

impl Phone {
    /// For every call of the application that changes the device. `None` while it does not run.
    pub(crate) fn act<T>(&mut self, call: impl Fn(&mut Device) -> T) -> Option<T> {
        self.twin.iter_mut().filter(|twin| !twin.is_frozen).for_each(|twin| _ = call(&mut twin.device));
        self.logic.as_mut().map(call)
    }

    fn act_on<T>(&mut self, net: &mut dyn Network, call: impl Fn(&mut Device, &mut dyn Network) -> T) -> T {
        let device = self.logic.as_mut().expect("only a running phone has turns");
        let Some(twin) = self.twin.as_mut().filter(|twin| !twin.is_frozen) else { return call(device, net) };
        let mut own = Tape { net: Some(net), ..Tape::default() };
        let result = call(device, &mut own);
        let mut twins = Tape { dialled: own.dialled, heard: own.heard, ..Tape::default() };
        call(&mut twin.device, &mut twins);
        assert_eq!(own.sent.finish(), twins.sent.finish(), "the twin has missed a call");
        result
    }
}

impl Node for Phone {
    fn connected(&mut self, now: BootTime, link: LinkId) {
        self.act(|device| device.connected(now, link));
    }

    fn opened(
        &mut self,
        net: &mut dyn Network,
        now: BootTime,
        link: LinkId,
        service: Service,
        peer: PublicKey,
    ) {
        self.act_on(net, |device, net| device.opened(net, now, link, service, peer));
    }

    fn frame(&mut self, net: &mut dyn Network, now: BootTime, link: LinkId, frame: Bytes) {
        if let Some(twin) = self.twin.as_mut().filter(|twin| twin.is_frozen && twin.echoes.len() < ECHOES_MAX)
            && let Ok(Some(Kind::Pong(_) | Kind::Answers(_))) =
                pb::ToDevice::decode(frame.clone()).map(|it| it.kind)
        {
            twin.echoes.push((link, frame.clone()));
        }
        self.meter.iter_mut().for_each(|meter| meter.note_read(link, &frame));
        self.intake.note_read(link, &frame, self.restores, self.meter.is_some());
        self.act_on(net, |device, net| device.frame(net, now, link, frame.clone()));
    }

    fn closed(&mut self, net: &mut dyn Network, now: BootTime, link: LinkId) {
        self.act_on(net, |device, net| device.closed(net, now, link));
    }

    fn garbled(&mut self, net: &mut dyn Network, now: BootTime, link: LinkId) {
        self.act_on(net, |device, net| device.garbled(net, now, link));
    }

    fn poll(&mut self, net: &mut dyn Network, now: BootTime) -> BootTime {
        self.act_on(net, |device, net| device.poll(net, now))
    }
}
