//! A second, silent link for a device that only listens.
//!
//! A relay that dies in silence is otherwise found at the next ping, up to 10 s later. The *lookout*, another custodian,
//! gets the same mail and pings that relay anyway. It raises an alarm if mail comes while the relay does not answer.
//! The link costs an idle phone less than the pings that it saves. See `journal/lookout.md`.

use std::time::Duration;

use postern_wire::pb::from_device::Kind;
use postern_wire::pb::to_device::Kind as Frame;
use postern_wire::{BootTime, LinkId, Message, Network, PublicKey, Service, pb};

use super::link::Link;
use super::{Input, approach};
use crate::Config;
use crate::parts::Parts;
use crate::timing::backoff;

/// Before the first dial, and the longest between failed ones. A short visit pays for no second handshake.
const PAUSE_MIN: Duration = Duration::from_secs(30);
const PAUSE_MAX: Duration = Duration::from_secs(3_600);
const ANSWER_TIME: Duration = Duration::from_secs(30);
/// Between these two, the link is kept along with a ping, for which the radio wakes anyway.
const KEEP_FROM: Duration = Duration::from_secs(90);
const KEEP_BY: Duration = Duration::from_secs(110);

#[derive(Default)]
pub(super) struct Lookout {
    /// The serving link that it is for.
    beside: Option<LinkId>,
    post: Option<Post>,
    dial_at: Option<BootTime>,
    failures: u32,
}

struct Post {
    id: LinkId,
    relay: PublicKey,
    asked_at: BootTime,
    is_answered: bool,
    has_failed: bool,
}

impl Lookout {
    pub(super) fn owns(&self, id: LinkId) -> bool {
        self.post.as_ref().is_some_and(|post| post.id == id)
    }

    pub(super) fn take(&mut self, input: &Input, serving: Option<&mut Link>) {
        let (Some(post), Some(serving)) = (&mut self.post, serving) else { return };
        match input {
            Input::Frame(Frame::Alarm(is_alarm), _) => {
                (post.is_answered, serving.has_lookout, self.failures) = (true, true, 0);
                serving.is_alarmed |= is_alarm;
            }
            Input::Connected | Input::Opened(_) | Input::Unknown(_) => {}
            Input::Frame(..) | Input::Parcels(..) | Input::Garbage | Input::Closed => post.has_failed = true,
        }
    }

    pub(super) fn end(&mut self, net: &mut dyn Network) {
        std::mem::take(self).post.into_iter().for_each(|post| net.reset(post.id));
    }

    /// `listening` is the serving link, if it collects with no byte budget. Returns when to be called again.
    pub(super) fn pump(
        &mut self,
        parts: &mut Parts,
        net: &mut dyn Network,
        listening: Option<&mut Link>,
    ) -> Option<BootTime> {
        let config = &parts.tx.config;
        // An application that has asked for rarer pings than usual is in no hurry.
        let is_wanted = !config.connects_are_dear && config.idle_ping <= Config::default().idle_ping;
        if !is_wanted || self.beside != listening.as_ref().map(|link| link.id) {
            self.end(net);
        }
        let (now, serving) = (parts.tx.now, listening.filter(|_| is_wanted)?);
        let watched = serving.peer?;
        self.beside = Some(serving.id);
        let is_over = |post: &mut Post| {
            post.has_failed
                || !post.is_answered && now - post.asked_at >= ANSWER_TIME
                || !parts.directory.relays().iter().any(|it| it.custodian && it.key == post.relay)
        };
        if let Some(post) = self.post.take_if(is_over) {
            net.reset(post.id);
            (serving.has_lookout, self.failures) = (false, self.failures + 1);
        }
        let Some(post) = &mut self.post else { return self.dial(parts, net, watched) };
        let age = now - post.asked_at;
        if age >= KEEP_BY || age >= KEEP_FROM && serving.uplink.pinged_at == now {
            ask(net, post.id, watched);
            (post.asked_at, post.is_answered) = (now, false);
        }
        Some(post.asked_at + if post.is_answered { KEEP_BY } else { ANSWER_TIME })
    }

    fn dial(
        &mut self,
        Parts { tx, directory, .. }: &mut Parts,
        net: &mut dyn Network,
        watched: PublicKey,
    ) -> Option<BootTime> {
        let pause = || tx.now + backoff(&mut tx.entropy, PAUSE_MIN, PAUSE_MAX, self.failures);
        let dial_at = *self.dial_at.get_or_insert_with(pause);
        if tx.now < dial_at {
            return Some(dial_at);
        }
        let others = directory.relays().iter().filter(|it| it.custodian && it.key != watched);
        let others = Vec::from_iter(others.filter(|it| !directory.is_revoked_relay(it.key)));
        // A handshake over TLS costs as much as twenty pings.
        let Some(call) = approach::call(tx).filter(|_| !others.is_empty()) else {
            return Some(*self.dial_at.insert(tx.now + PAUSE_MAX));
        };
        let relay = others[tx.entropy.below(others.len() as u64) as usize];
        let id = net.dial_by(call, Service::Device, &relay.address, Some(relay.key));
        ask(net, id, watched);
        self.post =
            Some(Post { id, relay: relay.key, asked_at: tx.now, is_answered: false, has_failed: false });
        self.dial_at = None;
        Some(tx.now + ANSWER_TIME)
    }
}

fn ask(net: &mut dyn Network, id: LinkId, watched: PublicKey) {
    net.send(id, &pb::FromDevice { kind: Some(Kind::Lookout(watched.to_bytes())) }.encode_to_vec());
}
