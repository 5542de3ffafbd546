//! An authority's keys, and phones whose links the test controls.

use std::collections::BTreeMap;
use std::time::Duration;

use postern_device::{Clocks, Config, Device, Event, MemoryStore, Mode, Outgoing, Sent, Skip, State, Store};
use postern_seal::NamesKey;
pub(crate) use postern_wire::pb::from_device::Kind as Up;
pub(crate) use postern_wire::pb::to_device::Kind as Down;
use postern_wire::{
    Approach, BootId, BootTime, DeviceId, Entropy, Envelope, GrantId, Hash, LinkId, Message, Network, Node,
    Nonce, PublicKey, Service, Signable, SigningKey, Time, merkle, pb,
};

pub(crate) const HOUR: Duration = Duration::from_secs(3600);
pub(crate) const EPOCH: Time = Time(1_800_000_000_000);
pub(crate) const CAUGHT_UP: pb::Reason = pb::Reason::Unspecified;
pub(crate) const ZONES: [&str; 3] = ["north", "south", "west"];

pub(crate) fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub(crate) fn key(label: &str) -> SigningKey {
    SigningKey::from_seed(Hash::of(&[label.as_bytes()]).0)
}

pub(crate) fn relay_key(address: &str) -> PublicKey {
    key(address).public()
}

pub(crate) fn sign<T: Signable>(message: &T) -> pb::Signed {
    message.sign(key("root").public().network(), 1, &key("signer"))
}

#[derive(Default)]
pub(crate) struct Authority {
    pub stepped: Duration,
    pub utc_offset: Duration,
    cards: BTreeMap<DeviceId, pb::DeviceCard>,
    grants: BTreeMap<GrantId, pb::Grant>,
    number: u64,
}

impl Authority {
    pub(crate) fn invite(&mut self, name: &str) -> pb::Invite {
        self.number += 1;
        let (id, names) = (DeviceId(id_of(self.number)), NamesKey::from_bytes([9; 32]));
        let card = pb::DeviceCard {
            number: self.number,
            device: id.to_bytes(),
            sealed_name: names.seal(id, name),
            suite: 1,
            zone: "north".into(),
            ..Default::default()
        };
        self.cards.insert(id, card);
        pb::Invite {
            root_key: key("root").public().to_bytes(),
            subject: id.to_bytes(),
            secret: vec![1; 32].into(),
            names_key: names.as_bytes().to_vec().into(),
            addresses: vec!["north".into(), "authority".into()],
            ..Default::default()
        }
    }

    pub(crate) fn enrol(&mut self, join: &pb::Join) -> pb::Signed {
        let enrolment = pb::Enrolment::unverified(join.enrolment.as_ref().unwrap()).unwrap();
        self.change_card(DeviceId::parse(&enrolment.subject).unwrap(), |card| {
            (card.signing_key, card.sealing_key) = (enrolment.signing_key, enrolment.sealing_key);
            card.reads = enrolment.reads;
        })
    }

    pub(crate) fn change_card(
        &mut self,
        id: DeviceId,
        change: impl FnOnce(&mut pb::DeviceCard),
    ) -> pb::Signed {
        self.number += 1;
        let card = self.cards.get_mut(&id).unwrap();
        card.number = self.number;
        change(card);
        sign(card)
    }

    pub(crate) fn grant(&mut self, sender: DeviceId, recipient: DeviceId, from: Time) -> GrantId {
        self.number += 1;
        let id = GrantId(id_of(self.number));
        let grant = pb::Grant {
            number: self.number,
            grant: id.to_bytes(),
            sender: sender.to_bytes(),
            recipient: recipient.to_bytes(),
            not_before: from.0,
            not_after: (from + 1000 * HOUR).0,
            ..Default::default()
        };
        self.grants.insert(id, grant);
        id
    }

    /// Revokes a grant at one time, and replaces it at another.
    pub(crate) fn regrant(&mut self, old: GrantId, revoked_at: Time, from: Time) -> GrantId {
        self.revoke(old);
        let ends = [&self.grants[&old].sender, &self.grants[&old].recipient];
        let [sender, recipient] = ends.map(|id| DeviceId::parse(id).unwrap());
        let id = self.grant(sender, recipient, from);
        let grant = self.grants.get_mut(&id).unwrap();
        (grant.follows, grant.follows_at) = (old.to_bytes(), revoked_at.0);
        grant.stepped_ms = self.stepped.as_millis() as u64;
        grant.stepped_before_ms = grant.stepped_ms;
        id
    }

    /// Moves a grant to the phone that has taken its recipient's place.
    pub(crate) fn replace(&mut self, old: GrantId, phone: DeviceId, at: Time) {
        let replaced = DeviceId::parse(&self.grants[&old].recipient).unwrap();
        self.change_card(replaced, |card| card.set_standing(pb::Standing::Replaced));
        let id = self.regrant(old, at, at);
        self.grants.get_mut(&id).unwrap().recipient = phone.to_bytes();
    }

    /// The recipient's, whose orders the edge then takes.
    pub(crate) fn name_missions(&mut self, id: GrantId, missions: &[&str]) {
        self.number += 1;
        let (grant, names) = (self.grants.get_mut(&id).unwrap(), NamesKey::from_bytes([9; 32]));
        grant.missions = Some(missions.iter().flat_map(|name| names.mission_tag(name).0).collect());
        let missions = missions.iter().map(|name| name.to_string());
        let recipient = DeviceId::parse(&grant.recipient).unwrap();
        grant.sealed_missions = names.seal_missions(recipient, missions.collect());
        grant.number = self.number;
    }

    /// The recipient comes into its only mission.
    pub(crate) fn join_mission(&mut self, id: GrantId, mission: &str, at: Time) {
        self.name_missions(id, &[mission]);
        let grant = self.grants.get_mut(&id).unwrap();
        grant.arrived = vec![pb::Joining { mission: grant.missions.clone().unwrap(), at: at.0 }];
    }

    /// As the authority signs a grant whose edge has ended, before it has published that end.
    pub(crate) fn withhold_missions(&mut self, id: GrantId) {
        self.number += 1;
        let grant = self.grants.get_mut(&id).unwrap();
        (grant.number, grant.missions, grant.sealed_missions) = (self.number, None, Default::default());
    }

    pub(crate) fn hold(&mut self, id: GrantId, is_held: bool) {
        self.number += 1;
        let grant = self.grants.get_mut(&id).unwrap();
        (grant.number, grant.is_held) = (self.number, is_held);
    }

    pub(crate) fn revoke(&mut self, id: GrantId) {
        self.number += 1;
        let grant = self.grants.get_mut(&id).unwrap();
        (grant.number, grant.standing) = (self.number, pb::Standing::Revoked.into());
    }

    pub(crate) fn directory(&self) -> Down {
        let (cards, grants) =
            (self.cards.values().map(sign).collect(), self.grants.values().map(sign).collect());
        Down::Directory(pb::Directory { cards, grants, through: self.number })
    }

    pub(crate) fn welcome(&self, address: &str, time: Time) -> pb::Welcome {
        self.welcome_for(Nonce([2; 16]), address, time)
    }

    /// From a relay that admits the age of its lease.
    pub(crate) fn stale_welcome(&self, address: &str, signed_at: Time, now: Time) -> pb::Welcome {
        pb::Welcome { time_early: now.0, time_late: now.0, ..self.welcome(address, signed_at) }
    }

    /// With a lease that answers the challenge.
    pub(crate) fn proof(&self, challenge: Nonce, address: &str, time: Time) -> pb::Welcome {
        let nonce = Nonce(merkle::challenge_leaf(challenge).first_half());
        pb::Welcome {
            unasked: true,
            proof: Some(Default::default()),
            ..self.welcome_for(nonce, address, time)
        }
    }

    fn welcome_for(&self, nonce: Nonce, address: &str, time: Time) -> pb::Welcome {
        let boot = BootId([1; 16]);
        let checkpoint = pb::Checkpoint {
            number: time.0,
            time_early: time.0,
            time_late: time.0,
            directory: self.number,
            stepped_ms: self.stepped.as_millis() as u64,
            utc_offset_ms: self.utc_offset.as_millis() as u64,
            nonce_root: merkle::leaf(relay_key(address), boot, nonce).to_bytes(),
            ..Default::default()
        };
        let signer =
            pb::SignerCard { epoch: 1, key: key("signer").public().to_bytes(), ..Default::default() };
        let lease = pb::Lease {
            checkpoint: Some(sign(&checkpoint)),
            boot: boot.to_bytes(),
            nonce: nonce.to_bytes(),
            ..Default::default()
        };
        pb::Welcome {
            lease: Some(lease),
            signers: vec![signer.sign(key("root").public().network(), 0, &key("root"))],
            custodians: ZONES.map(contact).into(),
            serving: true,
            marks_ends: true,
            time_early: time.0,
            time_late: time.0,
            ..Default::default()
        }
    }
}

pub(crate) fn contact(address: &str) -> pb::Contact {
    pb::Contact { address: address.into(), key: relay_key(address).to_bytes(), zone: address.into() }
}

/// Alice may send to Bob. Both are offline, and know it.
pub(crate) fn pair() -> (Authority, Phone, Phone, GrantId) {
    let mut authority = Authority::default();
    let (mut alice, mut bob) = (Phone::join(&mut authority, "alice"), Phone::join(&mut authority, "bob"));
    let grant = authority.grant(alice.device.id(), bob.device.id(), EPOCH);
    for phone in [&mut alice, &mut bob] {
        phone.connect(&authority, Mode::SendOnly);
        phone.set_mode(Mode::Offline);
    }
    (authority, alice, bob, grant)
}

#[derive(Default)]
pub(crate) struct Wires {
    /// Every address dialled, by link id.
    pub dialled: Vec<String>,
    pub approaches: Vec<Approach>,
    pub expected_keys: Vec<Option<PublicKey>>,
    /// The frames that may ride in a call.
    pub early: Vec<Up>,
    /// Links that have yet to greet, and whether they have connected.
    pub held: BTreeMap<LinkId, bool>,
    /// Addresses that answer no connect. All others do at once, as behind a proxy.
    pub unreachable: Vec<&'static str>,
    pub heard: BTreeMap<LinkId, BootTime>,
    pub open: BTreeMap<LinkId, Vec<Up>>,
    pub acknowledgements: usize,
}

impl Network for Wires {
    fn dial_by(&mut self, approach: Approach, _: Service, address: &str, key: Option<PublicKey>) -> LinkId {
        assert_eq!(
            key.is_none(),
            matches!(approach, Approach::Throwaway(_)),
            "it would tell anyone who it is"
        );
        self.approaches.push(approach);
        self.expected_keys.push(key);
        let id = LinkId(self.dialled.len() as u64);
        self.dialled.push(address.into());
        self.open.insert(id, Vec::new());
        id
    }

    fn hold(&mut self, link: LinkId) {
        self.open.remove(&link);
        self.held.insert(link, false);
    }

    fn release(&mut self, link: LinkId) {
        assert_eq!(self.held.remove(&link), Some(true));
        self.open.insert(link, Vec::new());
    }

    fn heard_at(&self, link: LinkId) -> Option<BootTime> {
        self.heard.get(&link).copied()
    }

    fn send(&mut self, link: LinkId, frame: &[u8]) {
        let frame = pb::FromDevice::decode(frame).unwrap().kind.unwrap();
        self.acknowledgements += usize::from(matches!(frame, Up::Acknowledge(_)));
        self.open.get_mut(&link).unwrap().push(frame);
    }

    fn send_early(&mut self, link: LinkId, frame: &[u8]) {
        self.early.extend(pb::FromDevice::decode(frame).unwrap().kind);
        self.send(link, frame);
    }

    fn backlog(&self, _: LinkId) -> usize {
        0
    }

    fn unconfirmed(&self, _: LinkId) -> usize {
        0
    }

    fn trust(&mut self, _: LinkId) {}

    fn close(&mut self, link: LinkId) {
        self.open.remove(&link);
    }

    fn reset(&mut self, link: LinkId) {
        self.held.remove(&link);
        self.open.remove(&link);
    }
}

pub(crate) struct Phone {
    /// The bundles that its custodians do not vouch for.
    pub handed: Vec<postern_device::BundleId>,
    /// Otherwise its custodians keep each mark at once, and have none to find.
    pub leaves_marks_to_test: bool,
    pub device: Device,
    pub store: MemoryStore,
    pub wires: Wires,
    /// The link that `hear` and `said` use.
    pub link: LinkId,
    pub now: BootTime,
    /// How long after the epoch its monotonic clock began.
    pub booted_after: Duration,
    pub network_lags_by: Duration,
    /// The number of the last Collect that `said` came across.
    pub request: u64,
    due: BootTime,
    starts: u64,
}

impl Phone {
    pub(crate) fn join(authority: &mut Authority, name: &str) -> Self {
        let invite = authority.invite(name);
        Self::redeem(authority, &invite, None)
    }

    pub(crate) fn redeem(
        authority: &mut Authority,
        invite: &pb::Invite,
        store: Option<Box<dyn Store>>,
    ) -> Self {
        let mut phone = Self::invited(invite, store);
        phone.show_the_way(authority);
        let Up::Join(join) = phone.said().remove(0) else { panic!("the first frame is not a Join") };
        phone.answer(Down::Welcome(authority.welcome("north", EPOCH)));
        phone.hear(Down::Joined(pb::Joined { card: Some(authority.enrol(&join)) }));
        assert_eq!(phone.events(), [Event::Joined]);
        phone.set_mode(Mode::Offline);
        phone
    }

    /// Answers a dial to an address whose key the phone does not know, and goes on to the dial that follows.
    pub(crate) fn show_the_way(&mut self, authority: &Authority) {
        self.answer(Down::Welcome(authority.welcome(&self.wires.dialled[self.link.0 as usize], self.time())));
        self.link = self.newest_link();
    }

    pub(crate) fn invited(invite: &pb::Invite, store: Option<Box<dyn Store>>) -> Self {
        let (memory, now, starts) =
            (MemoryStore::new(), BootTime::default(), u64::from(invite.subject[0]) << 32);
        let store = store.unwrap_or_else(|| Box::new(memory.clone()));
        let device =
            Device::create(store, invite, Config::default(), Entropy::from_seed(starts), clocks(now))
                .unwrap();
        let mut phone = Self {
            device,
            store: memory,
            wires: Wires::default(),
            link: LinkId(0),
            now,
            booted_after: Duration::ZERO,
            network_lags_by: Duration::ZERO,
            request: 0,
            handed: Vec::new(),
            leaves_marks_to_test: false,
            due: now,
            starts,
        };
        phone.set_mode(Mode::SendOnly);
        phone
    }

    /// Starts another process on `store`, with nothing of the old one's memory.
    pub(crate) fn restart_on(&mut self, store: MemoryStore, clocks: Clocks) {
        self.starts += 1;
        self.device =
            Device::open(Box::new(store.clone()), Config::default(), Entropy::from_seed(self.starts), clocks)
                .unwrap();
        (self.store, self.now) = (store, clocks.now);
        self.wires.open.clear();
        self.wires.held.clear();
    }

    pub(crate) fn restore(&mut self, backup: MemoryStore) {
        self.restart_on(backup, clocks(self.now));
    }

    /// Starts on a copy of `snapshot`. Two starts with one seed have the same memory, like a machine that is rolled back.
    pub(crate) fn resume(&mut self, snapshot: &MemoryStore, seed: u64) {
        let starts = std::mem::replace(&mut self.starts, seed);
        self.restore(snapshot.snapshot());
        self.starts = starts;
    }

    /// Answers every Watch that awaits an answer, as one relay that has no further receipts, and vouches for every
    /// bundle that is asked about. Returns all that it said.
    pub(crate) fn answer_watches(&mut self) -> Vec<Up> {
        let (mut frames, mut next) = (self.drain(), 0);
        while let Some(frame) = frames.get(next) {
            match frame {
                &Up::Watch(pb::Watch { request: request @ 1.., .. }) => {
                    self.hear(Down::Watched(pb::Watched { request, answers: 1, ..Default::default() }))
                }
                Up::Cancel(cancel) if cancel.expired_and_queued_after.is_some() => {
                    let never_handed = self.handed.iter().all(|id| cancel.bundle != id.0[..]);
                    let cancel = Some(cancel.clone());
                    self.hear(Down::CancelAnswer(pb::CancelAnswer {
                        cancel,
                        never_handed,
                        last_position: Some(if never_handed { 0 } else { u64::MAX }),
                        ..Default::default()
                    }))
                }
                _ => {}
            }
            frames.extend(self.drain());
            next += 1;
        }
        frames
    }

    pub(crate) fn restart(&mut self) {
        self.restore(self.store.clone());
    }

    pub(crate) fn time(&self) -> Time {
        (EPOCH + self.booted_after + self.now.0).before(self.network_lags_by)
    }

    pub(crate) fn poll(&mut self) {
        self.due = self.device.poll(&mut self.wires, self.now);
        assert!(self.due > self.now, "the device asks to be polled again at once");
        let Wires { held, dialled, unreachable, .. } = &mut self.wires;
        let is_reachable = |link: &LinkId| !unreachable.contains(&&dialled[link.0 as usize][..]);
        if let Some((link, connected)) = held.iter_mut().find(|(link, done)| !**done && is_reachable(link)) {
            *connected = true;
            self.device.connected(self.now, *link);
            self.poll();
        }
        let is_for_marks = |frame: &mut Up| !self.leaves_marks_to_test && matches!(frame, Up::GiveUps(_));
        let frames = self.wires.open.get_mut(&self.link);
        if let Some(Up::GiveUps(mut asked)) = frames.and_then(|all| all.extract_if(.., is_for_marks).next()) {
            asked.give_ups.iter_mut().for_each(|it| it.is_kept = it.until > 0);
            asked.slips.iter_mut().for_each(|it| it.are_kept = true);
            self.hear(Down::GiveUps(asked));
        }
    }

    /// Polls only when the device has asked for it.
    pub(crate) fn wait(&mut self, span: Duration) {
        let until = self.now + span;
        while self.due <= until {
            self.now = self.due.max(self.now);
            self.poll();
        }
        self.now = until;
    }

    pub(crate) fn set_mode(&mut self, mode: Mode) {
        self.device.set_mode(mode);
        self.poll();
        self.link = self.wires.open.keys().next().copied().unwrap_or(self.link);
    }

    pub(crate) fn connect(&mut self, authority: &Authority, mode: Mode) {
        self.set_mode(mode);
        self.welcome(authority, self.link);
    }

    pub(crate) fn welcome(&mut self, authority: &Authority, link: LinkId) {
        self.link = link;
        if matches!(self.wires.approaches[link.0 as usize], Approach::Throwaway(_)) {
            self.show_the_way(authority);
        }
        let link = self.link;
        let welcome = authority.welcome(&self.wires.dialled[link.0 as usize], self.time());
        self.answer(Down::Welcome(pb::Welcome { salt: link.0, ..welcome }));
        self.answer_challenge(authority);
        self.hear_directory(authority);
        self.answer_ping();
    }

    /// All of it, with its end.
    pub(crate) fn hear_directory(&mut self, authority: &Authority) {
        self.hear(authority.directory());
        self.hear(Down::Synced(pb::Synced {}));
    }

    /// The oldest one, if there is any.
    pub(crate) fn answer_ping(&mut self) {
        let frames = self.wires.open.get_mut(&self.link).unwrap();
        if let Some(index) = frames.iter().position(|frame| matches!(frame, Up::Ping(_)))
            && let Up::Ping(ping) = frames.remove(index)
        {
            self.hear(Down::Pong(ping));
        }
    }

    /// Returns whether there was one.
    pub(crate) fn answer_challenge(&mut self, authority: &Authority) -> bool {
        let frames = self.wires.open.get_mut(&self.link).unwrap();
        let is_challenge = |frame: &mut Up| matches!(frame, Up::Hello(hello) if !hello.challenge.is_empty());
        let Some(Up::Hello(hello)) = frames.extract_if(.., is_challenge).last() else { return false };
        let (address, time) = (&self.wires.dialled[self.link.0 as usize], self.time());
        let proof = authority.proof(Nonce::parse(&hello.challenge).unwrap(), address, time);
        self.hear_all([authority.welcome(address, time), proof].map(Down::Welcome));
        true
    }

    /// Finishes the handshake, and sends the first frame.
    pub(crate) fn answer(&mut self, frame: Down) {
        self.shake_hands();
        self.hear(frame);
    }

    pub(crate) fn shake_hands(&mut self) {
        let key = relay_key(&self.wires.dialled[self.link.0 as usize]);
        self.device.opened(&mut self.wires, self.now, self.link, Service::Device, key);
        self.poll();
    }

    pub(crate) fn hear(&mut self, frame: Down) {
        self.hear_all([frame]);
    }

    pub(crate) fn hear_all(&mut self, frames: impl IntoIterator<Item = Down>) {
        for frame in frames {
            let frame = pb::ToDevice { kind: Some(frame) }.encode_to_vec();
            self.device.frame(&mut self.wires, self.now, self.link, frame.into());
        }
        self.poll();
    }

    pub(crate) fn break_link(&mut self, link: LinkId) {
        self.wires.open.remove(&link);
        self.device.closed(&mut self.wires, self.now, link);
        self.poll();
    }

    /// The frames since the last call, with the pings left unanswered.
    pub(crate) fn said(&mut self) -> Vec<Up> {
        let frames = self.wires.open.get_mut(&self.link).map(std::mem::take).unwrap_or_default();
        for frame in &frames {
            if let Up::Collect(collect) = frame {
                self.request = collect.request;
            }
        }
        frames
    }

    /// Answers pings until the device has no more to say.
    pub(crate) fn drain(&mut self) -> Vec<Up> {
        let mut all = Vec::new();
        loop {
            let frames = self.said();
            if frames.is_empty() {
                return all;
            }
            for frame in frames {
                match frame {
                    Up::Ping(ping) => self.hear(Down::Pong(ping)),
                    frame => all.push(frame),
                }
            }
        }
    }

    pub(crate) fn submits(&mut self) -> Vec<pb::Submit> {
        self.answer_watches()
            .into_iter()
            .filter_map(|frame| if let Up::Submit(submit) = frame { Some(submit) } else { None })
            .collect()
    }

    pub(crate) fn receipts(&mut self) -> pb::Receipts {
        let frames = self.drain().into_iter();
        let lists = frames
            .filter_map(|frame| if let Up::Acknowledge(list) = frame { Some(list.receipts) } else { None });
        pb::Receipts { receipts: lists.flatten().collect() }
    }

    pub(crate) fn stored(&mut self, submits: &[pb::Submit]) {
        let stored =
            submits.iter().flat_map(|submit| &submit.envelopes).map(|ticketed| ticketed.ticket).collect();
        self.hear(Down::Answers(pb::Answers { stored, ..Default::default() }));
    }

    pub(crate) fn refuse(&mut self, submit: &pb::Submit, reason: pb::Reason, next_chunk: u32) {
        let refused = vec![pb::Refusal {
            ticket: submit.envelopes[0].ticket,
            reason: reason.into(),
            next_chunk,
            is_everywhere: false,
        }];
        self.hear(Down::Answers(pb::Answers { refused, ..Default::default() }));
    }

    /// Answers the latest Collect, and returns what the device said before.
    pub(crate) fn verdict(&mut self, delayed: pb::Reason) -> Vec<Up> {
        let frames = self.drain();
        self.hear(Down::Verdict(pb::Verdict {
            request: self.request,
            delayed: delayed.into(),
            ..Default::default()
        }));
        frames
    }

    pub(crate) fn send_for(&mut self, to: &[&str], payload: &[u8], valid_for: Duration) -> Sent {
        let to: Vec<_> = to.iter().map(|name| name.to_string()).collect();
        let sent =
            self.device.send(self.now, Outgoing { to: &to, payload, valid_for, idempotency_key: None });
        self.poll();
        sent.unwrap()
    }

    pub(crate) fn send(&mut self, text: &str) -> Sent {
        self.send_for(&["bob"], text.as_bytes(), HOUR)
    }

    /// Has the outbox accepted, and returns it as parcels.
    pub(crate) fn post(&mut self, authority: &Authority) -> Vec<Down> {
        self.connect(authority, Mode::SendOnly);
        let parcels = self.post_on_link();
        self.set_mode(Mode::Offline);
        parcels
    }

    /// The same for one edge with long bodies, each of which follows its parcel.
    pub(crate) fn post_with_chunks(&mut self, authority: &Authority) -> Vec<Down> {
        self.connect(authority, Mode::SendOnly);
        let (mut frames, mut chunks) = (Vec::new(), Vec::new());
        while let said @ [_, ..] = &self.answer_watches()[..] {
            for frame in said.iter().cloned() {
                match frame {
                    Up::Upload(pb::Upload { bundle, index, data, mut grants, .. }) => chunks
                        .push(Down::Download(pb::Download { grant: grants.remove(0), bundle, index, data })),
                    Up::Submit(submit) => {
                        let is_whole = envelope(&submit).wrapped_key().is_some();
                        if is_whole && submit.body.is_empty() && chunks.is_empty() {
                            self.refuse(&submit, pb::Reason::BodyMissing, 0);
                        } else {
                            frames.push(parcel(&submit));
                            frames.extend(chunks.drain(..).filter(|_| is_whole));
                            self.stored(&[submit]);
                        }
                    }
                    _ => {}
                }
            }
        }
        self.set_mode(Mode::Offline);
        frames
    }

    /// Stays connected, so that the next bundle goes on with the run.
    pub(crate) fn post_on_link(&mut self) -> Vec<Down> {
        let mut parcels = Vec::new();
        loop {
            let submits = self.submits();
            if submits.is_empty() {
                return parcels;
            }
            self.stored(&submits);
            parcels.extend(submits.iter().map(parcel));
        }
    }

    pub(crate) fn events(&mut self) -> Vec<Event> {
        std::iter::from_fn(|| self.device.next_event().unwrap()).collect()
    }

    /// The events as words, for short assertions.
    pub(crate) fn story(&mut self) -> Vec<String> {
        let word = |event| match event {
            Event::Bundle(bundle) => String::from_utf8_lossy(&bundle.payload).into_owned(),
            Event::Skipped(skipped) => {
                let more = if skipped.at_least { "+" } else { "" };
                format!("{}{more} {}", skipped.count, Skip::code(skipped.reason))
            }
            Event::Delivery(delivery) => delivery.state.code().into(),
            Event::Delayed(delay) => delay.code(),
            other => format!("{other:?}"),
        };
        self.events().into_iter().map(word).collect()
    }

    pub(crate) fn state(&mut self, sent: Sent) -> State {
        self.device.deliveries(sent.id).unwrap()[0].state
    }

    pub(crate) fn open_addresses(&self) -> Vec<&str> {
        self.wires.open.keys().map(|link| &self.wires.dialled[link.0 as usize][..]).collect()
    }

    pub(crate) fn newest_link(&self) -> LinkId {
        *self.wires.open.keys().last().unwrap()
    }
}

pub(crate) fn clocks(now: BootTime) -> Clocks {
    Clocks { now, wall: EPOCH + now.0, boot: Some(BootId([1; 16])) }
}

pub(crate) fn envelope(submit: &pb::Submit) -> Envelope {
    Envelope::parse(submit.envelopes[0].envelope.clone()).unwrap()
}

pub(crate) fn parcel(submit: &pb::Submit) -> Down {
    Down::Parcel(pb::Parcel {
        cancelled: false,
        not_member: false,
        arrived_at: 0,
        envelope: submit.envelopes[0].envelope.clone(),
        body: submit.body.clone(),
        turn: 0,
    })
}

pub(crate) fn shrunk(parcel: &Down) -> Down {
    let Down::Parcel(parcel) = parcel else { panic!("not a parcel") };
    let envelope = Envelope::parse(parcel.envelope.clone()).unwrap().shrunk().bytes().clone();
    Down::Parcel(pb::Parcel { envelope, ..Default::default() })
}

fn id_of(number: u64) -> [u8; 16] {
    let mut id = [number as u8; 16];
    id[0] ^= (number >> 8) as u8;
    id
}
