//! The start and the end of a session: who the device is, where it belongs, and enrolment.

use std::time::Duration;

use postern_wire::limits::{DEVICE_LINKS_MAX, ENROLMENT_BYTES_MAX, KNOCKS};
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::pb::{self, Reason};
use postern_wire::{
    DEVICE_VERSION, DeviceId, GrantId, LinkId, Nonce, Pace, Partition, PublicKey, Signable, WireError,
};

use super::sending_on::move_time;
use super::session::Stage;
use super::{Delivering, Sessions};
use crate::custody::SignedKind;
use crate::effect::Effect;
use crate::fence::Sockets;
use crate::pacing::Paces;

/// Each can cost the authority a check of a signature, and then as much as a joining.
const RAISES: Paces = Paces {
    each: Pace { interval: Duration::from_secs(10), burst: 1 },
    all: Pace { interval: Duration::from_millis(10), burst: 100 },
};

fn is_short(signed: &&pb::Signed) -> bool {
    signed.payload.len() + signed.signature.len() <= ENROLMENT_BYTES_MAX
}

/// Why a Welcome is sent.
enum Occasion {
    Asked,
    News,
    Proof(pb::ChallengeProof),
}

impl Sessions {
    /// Has the devices of the `changed` partitions welcomed again.
    pub(crate) fn welcome_again(&mut self, changed: &dyn Fn(Partition) -> bool) {
        let concerned =
            self.all.iter().filter(|(_, session)| session.served().is_some_and(|(_, own)| changed(own)));
        for link in Vec::from_iter(concerned.map(|(link, _)| *link)) {
            self.wake(link).into_iter().for_each(|session| session.is_welcome_due = true);
        }
    }
}

impl Delivering<'_> {
    /// Returns `false` if the Hello tells of a later retirement. The ledger must take that first.
    pub(super) fn take_hello(&mut self, net: &mut Sockets, link: LinkId, hello: pb::Hello) -> bool {
        if hello.retirement.as_ref().is_some_and(|told| self.is_later_retirement(told)) {
            self.effects.push_back(Effect::RetirementTold { link, hello: Box::new(hello) });
            return false;
        }
        self.greet(net, link, &hello);
        true
    }

    /// By its own word, so that the usual Hello costs no signature check.
    fn is_later_retirement(&self, told: &pb::Retirement) -> bool {
        let bulletin = told.bulletin.as_ref().and_then(|signed| pb::Bulletin::unverified(signed).ok());
        bulletin.is_some_and(|bulletin| bulletin.oldest_signer > self.view.keys.oldest_signer())
    }

    pub(crate) fn greet_after_retirement(
        &mut self,
        net: &mut Sockets,
        link: LinkId,
        hello: &pb::Hello,
        is_genuine: bool,
    ) {
        if !is_genuine {
            return self.dismiss_for(net, link, Reason::Malformed);
        }
        self.greet(net, link, hello);
        self.sessions.wake(link);
    }

    fn greet(&mut self, net: &mut Sockets, link: LinkId, hello: &pb::Hello) {
        let Some(session) = self.sessions.all.get_mut(&link) else { return };
        session.has_seen = (self.view.keys.needless_through(hello.signer), hello.bulletin);
        session.directory_through = hello.directory;
        session.has_custodians = hello.custodians;
        session.unlisted_formats = hello.formats.as_ref().filter(is_short).cloned().map(Box::new);
        session.wants_ends = hello.wants_ends;
        session.move_time = move_time(hello);
        session.reminders_from =
            (GrantId::parse(&hello.reminders_from).unwrap_or_default(), hello.reminders_from_seq);
        session.reminder_bytes_left = if hello.reminder_bytes == 0 { u64::MAX } else { hello.reminder_bytes };
        let (key, caller, served) = (session.key, session.caller, session.served());
        let (device, partition) =
            match served.map_or_else(|| self.identify(hello.card.as_ref(), caller, key), Ok) {
                Ok(identity) => identity,
                Err(reason) => return self.dismiss_for(net, link, reason),
            };
        if served.is_none() {
            self.excuse(net, link, device, 1);
        }
        let is_custodian = self.replicas.get(partition).is_some();
        let is_revoked = self.view.gate.revocations.is_device_revoked(device);
        // An old library takes a serving Welcome for success, and would dial again at once. But it needs one to check
        // that it is revoked, and a pointer to the custodians, which have the card that says so.
        let is_to_be_served = served.is_none() && is_custodian && !is_revoked;
        if is_to_be_served && hello.is_below_floor() {
            return self.dismiss_for(net, link, Reason::UpdateNeeded);
        } else if is_to_be_served && self.send_on_at_greeting(net, link, (device, partition), hello) {
            return;
        }
        self.welcome(net, link, Some((device, partition)), Occasion::Asked);
        if !is_custodian {
            return self.set_stage(link, Stage::Redirected);
        }
        if served.is_none() {
            if let [oldest, ..] = self.sessions.links_of(device)[..]
                && self.sessions.links_of(device).len() >= DEVICE_LINKS_MAX
            {
                self.reset(net, oldest);
            }
            self.set_stage(link, Stage::Served { device, partition });
            self.sessions.by_device.entry(device).or_default().push(link);
        }
        if is_revoked {
            return self.dismiss_revoked(net, device);
        }
        net.trust(link);
        self.pass_on_formats(link);
        self.effects.extend(Nonce::parse(&hello.challenge).ok().map(|nonce| Effect::Challenged(link, nonce)));
        let Some(session) = self.sessions.all.get_mut(&link) else { return };
        if self.sessions.debts.is_resting(device) {
            return session.repeated_hello = Some(Box::new(hello.clone()));
        }
        self.sync_directory(net, link, hello.receipt_serial);
        if self.send_papers(net, link) {
            self.send_reminders(net, link);
        }
    }

    /// The authority may be away or deposed before it has logged this, and a server may not greet again for
    /// months. So it is repeated until the card shows it.
    pub(super) fn pass_on_formats(&mut self, link: LinkId) {
        let Some(session) = self.sessions.all.get_mut(&link) else { return };
        let Some(((device, _), formats)) = session.served().zip(session.unlisted_formats.as_deref()) else {
            return;
        };
        let reads = pb::Formats::unverified(formats).map_or(0, |it| it.reads.min(DEVICE_VERSION));
        if self.custody.directory().card(device).is_some_and(|card| card.reads >= reads) {
            session.unlisted_formats = None;
        } else if self.sessions.raises.spend(device, RAISES, self.view.now) {
            let raise = pb::Raise { device: device.to_bytes(), formats: Some(formats.clone()) };
            self.effects.push_back(Effect::tell_authority(pb::feed_request::Kind::Raise(raise)));
        }
    }

    /// The device whose card names the connection's key. A `caller` need not bring its card.
    fn identify(
        &self,
        signed: Option<&pb::Signed>,
        caller: Option<DeviceId>,
        key: PublicKey,
    ) -> Result<(DeviceId, Partition), Reason> {
        if self.view.gate.lease().is_none() || self.view.layout.epoch == 0 {
            return Err(Reason::Starting);
        }
        let Some(signed) = signed else {
            let device = caller.ok_or(Reason::Malformed)?;
            let keeps = |partition| self.replicas.get(partition).is_some();
            let known = self.custody.directory().caller(device, keeps).filter(|(known, _)| *known == key);
            return Ok((device, known.ok_or(Reason::DirectoryBehind)?.1));
        };
        let card = pb::DeviceCard::unverified(signed).map_err(|_| Reason::Malformed)?;
        let device = DeviceId::parse(&card.device).map_err(|_| Reason::Malformed)?;
        match self.custody.directory().card(device) {
            Some(known) if known.key == Some(key) => return Ok((device, known.partition)),
            Some(known) if known.key.is_some() && known.number >= card.number => {
                return Err(Reason::Malformed);
            }
            _ => {}
        }
        match self.view.keys.open::<pb::DeviceCard>(signed) {
            Ok(_) if card.signing_key != key.0[..] => Err(Reason::Malformed),
            Err(WireError::RetiredSigner(_)) => {
                let elsewhere =
                    self.view.keys.way_for(signed, key).filter(|way| self.replicas.get(*way).is_none());
                elsewhere.map(|partition| (device, partition)).ok_or(Reason::DirectoryBehind)
            }
            Ok(_) => Ok((device, card.partition)),
            Err(WireError::UnknownSigner(_)) => Err(Reason::DirectoryBehind),
            Err(_) => Err(Reason::Malformed),
        }
    }

    /// An honest phone without a pass takes nothing from other strangers, unless it keeps dialling.
    fn excuse(&mut self, net: &mut Sockets, link: LinkId, device: DeviceId, handshakes: u32) {
        if !self.view.gate.revocations.is_device_revoked(device)
            && self.sessions.excuses.spend(device, KNOCKS, self.view.now)
        {
            net.excuse(link, handshakes);
        }
    }

    fn set_stage(&mut self, link: LinkId, stage: Stage) {
        if let Some(session) = self.sessions.all.get_mut(&link) {
            session.stage = stage;
        }
    }

    /// The lease that was just taken answers the device's challenge.
    pub(crate) fn prove(&mut self, net: &mut Sockets, link: LinkId, proof: pb::ChallengeProof) {
        if let Some(served) = self.sessions.all.get(&link).and_then(|session| session.served()) {
            self.welcome(net, link, Some(served), Occasion::Proof(proof));
        }
    }

    /// Without a device, it names the custodians of a partition that the key picks.
    fn welcome(
        &mut self,
        net: &mut Sockets,
        link: LinkId,
        device: Option<(DeviceId, Partition)>,
        occasion: Occasion,
    ) {
        let partition = device.map(|(_, partition)| partition);
        let served = device.filter(|(_, partition)| self.replicas.get(*partition).is_some());
        let Some(session) = self.sessions.all.get_mut(&link) else { return };
        // Only TLS has a key exchange that a quantum computer cannot undo, and Noise borrows that through the pass.
        let pass = served
            .filter(|_| session.caller.is_none())
            .filter(|(device, _)| !self.view.gate.revocations.is_device_revoked(*device))
            .zip(self.view.pass_key)
            .map(|((device, _), key)| key.pass(device).to_bytes());
        let time = self.view.gate.time(self.view.now).unwrap_or_default();
        let (signer, bulletin) =
            std::mem::replace(&mut session.has_seen, (self.view.keys.complete_through(), self.view.bulletin));
        let any_partition = || session.key.any_partition(self.view.layout.partitions().end);
        let mut custodians = self.view.layout.contacts(partition.unwrap_or_else(any_partition));
        if served.is_some() && session.has_custodians == pb::Hello::digest_of(&custodians) {
            custodians.clear();
        } else {
            // The device may or may not take these.
            session.has_custodians = 0;
        }
        let welcome = pb::Welcome {
            marks_ends: session.wants_ends,
            lease: self.view.gate.lease().map(|lease| lease.proof().clone()),
            signers: self.view.keys.signers_after(signer),
            bulletin: (bulletin != self.view.bulletin)
                .then(|| self.custody.signed_records().newest(SignedKind::Bulletin))
                .flatten(),
            custodians,
            serving: served.is_some(),
            pass: pass.unwrap_or_default(),
            directions: None,
            salt: served.map_or(0, |_| self.entropy.number()),
            time_early: time.early.0,
            time_late: time.late.0,
            unasked: !matches!(occasion, Occasion::Asked),
            proof: if let Occasion::Proof(proof) = occasion { Some(proof) } else { None },
        };
        self.fence.tell(net, link, ToDevice::Welcome(welcome));
    }

    /// Tells the device what has changed, and sends it away if its partition has moved.
    pub(super) fn repeat_welcome(
        &mut self,
        net: &mut Sockets,
        link: LinkId,
        (device, partition): (DeviceId, Partition),
    ) {
        self.welcome(net, link, Some((device, partition)), Occasion::News);
        if self.replicas.get(partition).is_none() {
            self.dismiss_for(net, link, Reason::NotCustodian);
        }
    }

    pub(super) fn dismiss_revoked(&mut self, net: &mut Sockets, device: DeviceId) {
        for link in self.sessions.links_of(device).to_vec() {
            let card = self
                .custody
                .directory()
                .card(device)
                .filter(|card| card.is_revoked)
                .map(|card| card.record.signed())
                .or_else(|| self.sessions.farewells.card_of(device));
            self.dismiss(
                net,
                link,
                pb::Dismissal { reason: Reason::SenderRevoked.into(), card, ..Default::default() },
            );
        }
    }

    /// Ends the sessions that rest on nothing but the card in their Hello, whose signer may be retired now.
    pub(crate) fn dismiss_unlisted(&mut self, net: &mut Sockets) {
        let listed_key = |device| self.custody.directory().card(device)?.key;
        let unlisted = self.sessions.all.iter().filter(|(_, session)| {
            session.served().is_some_and(|(device, _)| listed_key(device) != Some(session.key))
        });
        for link in unlisted.map(|(link, _)| *link).collect::<Vec<_>>() {
            self.dismiss_for(net, link, Reason::DirectoryBehind);
        }
    }

    pub(super) fn dismiss_for(&mut self, net: &mut Sockets, link: LinkId, reason: Reason) {
        self.dismiss(net, link, pb::Dismissal { reason: reason.into(), ..Default::default() });
    }

    pub(super) fn dismiss(&mut self, net: &mut Sockets, link: LinkId, dismissal: pb::Dismissal) {
        self.fence.close(net, link, ToDevice::Dismissal(dismissal), self.effects);
        self.sessions.remove(link);
    }

    pub(super) fn enrol(
        &mut self,
        net: &mut Sockets,
        link: LinkId,
        join: pb::Join,
        has_feed: bool,
    ) -> Result<(), WireError> {
        let signed = join.enrolment.as_ref().filter(is_short).ok_or(WireError::Malformed("join"))?;
        let enrolment = pb::Enrolment::unverified(signed)?;
        if self.sessions.all.get(&link).is_none_or(|session| enrolment.signing_key != session.key.0[..]) {
            return Err(WireError::Malformed("join"));
        }
        if enrolment.subject.is_empty() {
            self.welcome(net, link, None, Occasion::Asked);
            self.set_stage(link, Stage::Redirected);
        } else if has_feed {
            let enrol = pb::Enrol { request: link.0, enrolment: join.enrolment };
            self.effects.push_back(Effect::tell_authority(pb::feed_request::Kind::Enrol(enrol)));
            self.welcome(net, link, None, Occasion::Asked);
            self.set_stage(link, Stage::Enrolling);
        } else {
            self.dismiss_for(net, link, Reason::AuthorityUnreachable);
        }
        Ok(())
    }

    pub(crate) fn enrolled(&mut self, net: &mut Sockets, enrolled: pb::Enrolled) {
        let link = LinkId(enrolled.request);
        if self.sessions.all.get(&link).is_none_or(|session| session.stage != Stage::Enrolling) {
            return;
        }
        if let Some(card) = &enrolled.card {
            if let Ok(device) =
                pb::DeviceCard::unverified(card).and_then(|card| DeviceId::parse(&card.device))
            {
                // It has asked the way first, on a link of its own.
                self.excuse(net, link, device, 2);
            }
            self.fence.tell(net, link, ToDevice::Joined(pb::Joined { card: enrolled.card }));
            self.set_stage(link, Stage::New);
        } else {
            self.dismiss(
                net,
                link,
                pb::Dismissal { reason: enrolled.refused, detail: enrolled.detail, ..Default::default() },
            );
        }
    }

    pub(crate) fn abandon_enrolments(&mut self, net: &mut Sockets) {
        let enrolling = self.sessions.all.iter().filter(|(_, session)| session.stage == Stage::Enrolling);
        for link in enrolling.map(|(link, _)| *link).collect::<Vec<_>>() {
            self.dismiss_for(net, link, Reason::AuthorityUnreachable);
        }
    }
}
