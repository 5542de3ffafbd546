//! Second links of devices that listen at another custodian. They carry no mail, only an alarm when some has come while
//! that custodian does not answer. So only the devices that have mail leave a dead relay at once.

use std::collections::VecDeque;
use std::time::Duration;

use postern_wire::limits::DEVICE_SILENCE_MAX;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::{BootTime, DeviceId, GrantId, IdMap, LinkId, PublicKey, RelayId, WireError};

use super::{Delivering, Sessions};
use crate::fence::Sockets;

/// Longer than it takes to find a peer silent, so mail that came as it died raises an alarm too.
const MAIL_REMEMBERED: Duration = Duration::from_secs(3);
const ALARM_INTERVAL: Duration = Duration::from_secs(2);
const SWEEP_INTERVAL: Duration = Duration::from_secs(10);

struct Lookout {
    link: LinkId,
    /// The custodian that serves the device.
    watched: RelayId,
    heard_at: BootTime,
    alarm_from: BootTime,
}

#[derive(Default)]
pub(super) struct Lookouts {
    all: IdMap<DeviceId, Lookout>,
    links: IdMap<LinkId, DeviceId>,
    /// For each watched custodian: the devices for which mail has come lately, the oldest first.
    mail: IdMap<RelayId, VecDeque<(BootTime, DeviceId)>>,
    sweep_at: BootTime,
}

impl Lookouts {
    pub(super) fn forget(&mut self, link: LinkId) {
        self.links.remove(&link).and_then(|device| self.all.remove(&device));
    }
}

impl Sessions {
    pub(crate) fn is_lookout(&self, link: LinkId) -> bool {
        self.lookouts.links.contains_key(&link)
    }
}

impl Delivering<'_> {
    /// For a session's first frame. The link is then no session any more.
    pub(super) fn post_lookout(
        &mut self,
        net: &mut Sockets,
        link: LinkId,
        watched: &[u8],
    ) -> Result<(), WireError> {
        let device = self.sessions.all.get(&link).and_then(|session| session.caller);
        let device = device.filter(|device| !self.view.gate.revocations.is_device_revoked(*device));
        let watched = self.view.member_with(PublicKey::parse(watched)?);
        let (device, watched) = device.zip(watched).ok_or(WireError::Malformed("lookout"))?;
        if let Some(earlier) = self.sessions.lookouts.all.get(&device) {
            self.reset(net, earlier.link);
        }
        if !net.tolerate(link) {
            self.reset(net, link);
            return Ok(());
        }
        self.sessions.remove(link);
        let now = self.view.now;
        self.sessions.lookouts.all.insert(device, Lookout { link, watched, heard_at: now, alarm_from: now });
        self.sessions.lookouts.links.insert(link, device);
        self.fence.tell(net, link, ToDevice::Alarm(false));
        Ok(())
    }

    /// For each later frame. They come over a minute apart.
    pub(crate) fn keep_lookout(&mut self, net: &mut Sockets, link: LinkId) -> Result<(), WireError> {
        let Lookouts { all, links, .. } = &mut self.sessions.lookouts;
        let lookout = links.get(&link).and_then(|device| all.get_mut(device));
        let lookout = lookout.filter(|it| self.view.now - it.heard_at >= ALARM_INTERVAL);
        lookout.ok_or(WireError::Malformed("lookout"))?.heard_at = self.view.now;
        self.fence.tell(net, link, ToDevice::Alarm(false));
        Ok(())
    }

    pub(crate) fn note_mail_for_lookout(&mut self, grant: GrantId) {
        let Lookouts { all, mail, .. } = &mut self.sessions.lookouts;
        if !all.is_empty()
            && let Some(device) = self.custody.directory().edge(grant).map(|edge| edge.terms.recipient)
            && let Some(lookout) = all.get(&device)
        {
            let mail = mail.entry(lookout.watched).or_default();
            mail.pop_back_if(|(_, last)| *last == device);
            mail.push_back((self.view.now, device));
        }
    }

    pub(crate) fn tick_lookouts(&mut self, net: &mut Sockets) {
        let (now, Lookouts { all, mail, sweep_at, .. }) = (self.view.now, &mut self.sessions.lookouts);
        let revocations = &self.view.gate.revocations;
        let is_shut_out =
            |device| revocations.is_device_revoked(device) || revocations.is_device_suspended(device);
        for (watched, mail) in mail.iter_mut() {
            while mail.pop_front_if(|(at, _)| now - *at >= MAIL_REMEMBERED).is_some() {}
            // A stale relay may have missed a revocation, and a thief is not to learn when mail comes.
            if self.peers.is_healthy(*watched, now) || self.view.gate.open(now).is_err() {
                continue;
            }
            for (_, device) in mail.drain(..).filter(|(_, device)| !is_shut_out(*device)) {
                if let Some(lookout) =
                    all.get_mut(&device).filter(|it| it.watched == *watched && now >= it.alarm_from)
                {
                    lookout.alarm_from = now + ALARM_INTERVAL;
                    self.fence.tell(net, lookout.link, ToDevice::Alarm(true));
                }
            }
        }
        mail.retain(|_, mail| !mail.is_empty());
        if now >= *sweep_at {
            *sweep_at = now + SWEEP_INTERVAL;
            let over = all.iter().filter(|(device, it)| {
                now - it.heard_at >= DEVICE_SILENCE_MAX || revocations.is_device_revoked(**device)
            });
            Vec::from_iter(over.map(|(_, it)| it.link)).into_iter().for_each(|link| self.reset(net, link));
        }
    }
}
