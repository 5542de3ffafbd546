//! The relays, and the links between them. A frame takes one step to arrive.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use postern_relay::{Check, Checked, Checker, DeadMan, Identity, Relay, steps_taken};
use postern_store::{Config, MemoryDisk};
use postern_wire::pb::from_device::Kind as FromDevice;
use postern_wire::pb::lease_request::Kind as LeaseRequest;
use postern_wire::pb::to_device::Kind as ToDevice;
use postern_wire::*;

use crate::authority::{Authority, RELAYS, SENDER, card, directory, key, root};

const STEP: Duration = Duration::from_millis(10);
const STEPS_PER_CHECKPOINT: u64 = 20;
pub(crate) const START: Time = Time(1_700_000_000_000);
pub(crate) const NEXT_DAY: Time = Time(START.0 + 24 * 3_600_000);

#[derive(Default)]
struct Links {
    last: u64,
    dialled: Vec<(LinkId, Service, String)>,
    sent: Vec<(LinkId, Bytes)>,
    ended: Vec<LinkId>,
    paused: BTreeSet<LinkId>,
    callers: BTreeMap<LinkId, postern_wire::DeviceId>,
    heard_at: Option<BootTime>,
    delay: Duration,
    is_backed_up: bool,
    /// The steps without a turn that follow each with one.
    steps_skipped: u64,
    longest_frame: usize,
    /// For a distant device's link, the bytes written in each of the last steps, which are still on this host.
    in_flight: BTreeMap<LinkId, VecDeque<usize>>,
}

impl Network for Links {
    fn dial_by(
        &mut self,
        approach: postern_wire::Approach,
        service: Service,
        address: &str,
        _: Option<PublicKey>,
    ) -> LinkId {
        self.last += 1;
        // The rig has no detours, so a relay that is cut from the authority has no path at all.
        if !matches!(approach, postern_wire::Approach::Through { .. }) {
            self.dialled.push((LinkId(self.last), service, address.into()));
        }
        LinkId(self.last)
    }
    fn send(&mut self, link: LinkId, frame: &[u8]) {
        self.longest_frame = self.longest_frame.max(frame.len());
        self.sent.push((link, Bytes::copy_from_slice(frame)));
        if let Some(newest) = self.in_flight.get_mut(&link).and_then(VecDeque::back_mut) {
            *newest += size_of::<u32>() + frame.len();
        }
    }
    fn backlog(&self, _: LinkId) -> usize {
        0
    }
    fn unconfirmed(&self, link: LinkId) -> usize {
        self.in_flight.get(&link).map_or(0, |steps| steps.iter().sum())
    }
    fn heard_at(&self, _: LinkId) -> Option<BootTime> {
        self.heard_at
    }
    fn delay(&self, _: BootTime) -> Duration {
        self.delay
    }
    fn is_backed_up(&self) -> bool {
        self.is_backed_up
    }
    fn caller(&self, link: LinkId) -> Option<postern_wire::DeviceId> {
        self.callers.get(&link).copied()
    }
    fn trust(&mut self, _: LinkId) {}
    fn pause(&mut self, link: LinkId) {
        self.paused.insert(link);
    }
    fn resume(&mut self, link: LinkId) {
        self.paused.remove(&link);
    }
    fn close(&mut self, link: LinkId) {
        self.ended.push(link);
    }
    fn reset(&mut self, link: LinkId) {
        self.ended.push(link);
    }
}

/// Keeps its deadline, and kills nobody.
#[derive(Clone, Default)]
pub(crate) struct Timer(pub Rc<Cell<Option<BootTime>>>);

impl DeadMan for Timer {
    fn arm(&mut self, deadline: BootTime) {
        self.0.set(Some(deadline));
    }
    fn disarm(&mut self) {
        self.0.set(None);
    }
}

/// What is at the far end of a relay's link.
#[derive(Clone, Copy)]
enum End {
    Peer(u8),
    Lease,
    Feed,
    Device,
}

pub(crate) struct Member {
    pub relay: Relay,
    pub disk: MemoryDisk,
    pub hello: Option<pb::RelayHello>,
    pub is_cut_from_authority: bool,
    /// Answers it in the authority's place.
    pub impostor: Option<Authority>,
    /// The frames of its answers to a recall.
    pub recalled: Vec<pb::Recalled>,
    pub testimony: Option<pb::Testimony>,
    /// The revocation of each testimony that it has sent.
    pub testified: Vec<u64>,
    pub inspection: Option<pb::Inspection>,
    /// The feed links that it has dialled.
    pub feeds: usize,
    /// The length of the first frame on each of them.
    pub first_feed_frames: BTreeMap<LinkId, usize>,
    /// The directory number that it has last called saved.
    pub followed: u64,
    pub followed_unsaved: u64,
    pub testimony_parts: Vec<pb::TestimonyPart>,
    pub raises: Vec<pb::Raise>,
    pub checks: Checks,
    pub timer: Timer,
    ends: BTreeMap<LinkId, End>,
    links: Links,
    waiting: Option<(LinkId, Nonce)>,
}

#[derive(Clone)]
pub(crate) struct Checks {
    relay: u8,
    pub state: Rc<RefCell<ChecksState>>,
}

#[derive(Default)]
pub(crate) struct ChecksState {
    pub is_stalled: bool,
    pub public_key_operations: u64,
    waiting: VecDeque<Check>,
}

impl Checker for Checks {
    fn begin(&mut self, check: Check, _: BootTime) {
        self.state.borrow_mut().waiting.push_back(check);
    }

    fn next_done(&mut self, _: BootTime) -> Option<Checked> {
        let state = &mut *self.state.borrow_mut();
        let checked = state.waiting.pop_front_if(|_| !state.is_stalled)?.run(&key(self.relay));
        state.public_key_operations += checked.public_key_operations;
        Some(checked)
    }
}

impl Member {
    fn boot(
        relay: u8,
        disk: MemoryDisk,
        store: Config,
        steps: u64,
        [invited_by, known_nodes]: [Option<KnownNodes>; 2],
    ) -> Self {
        let authority = pb::Contact { key: root().public().to_bytes(), ..Default::default() };
        let identity = Identity {
            port: 0,
            id: RelayId([relay; 16]),
            key: key(relay).public(),
            root: root().public(),
            authorities: vec![authority],
            invited_by,
            known_nodes,
            enrolment: pb::Signed::default(),
        };
        // Both ends know a link by one id, so each boot of each relay has a range of its own.
        let unique = steps << 8 | u64::from(relay);
        let (entropy, now) = (Entropy::from_seed(unique), BootTime(STEP * steps as u32));
        let checks = Checks { relay, state: Rc::default() };
        let timer = Timer::default();
        let relay = Relay::open(
            identity,
            Box::new(disk.clone()),
            store,
            Box::new(timer.clone()),
            Box::new(checks.clone()),
            entropy,
            now,
        )
        .unwrap();
        assert_eq!(relay.failure(), None);
        let links = Links { last: unique << 24, ..Links::default() };
        Self {
            relay,
            disk,
            timer,
            checks,
            hello: None,
            is_cut_from_authority: false,
            impostor: None,
            recalled: Vec::new(),
            testimony: None,
            testified: Vec::new(),
            inspection: None,
            feeds: 0,
            first_feed_frames: BTreeMap::new(),
            followed: 0,
            followed_unsaved: 0,
            testimony_parts: Vec::new(),
            raises: Vec::new(),
            ends: BTreeMap::new(),
            links,
            waiting: None,
        }
    }

    fn deliver(&mut self, now: BootTime, link: LinkId, frame: &impl Message) {
        self.relay.frame(&mut self.links, now, link, frame.encode_to_vec().into());
    }
}

/// A device's link to one relay.
#[derive(Clone, Copy)]
pub(crate) struct Device(usize, LinkId);

pub(crate) struct Rig {
    pub members: Vec<Member>,
    pub authority: Authority,
    /// Relays keep the nodes that they know apart from their disks.
    pub has_folders: bool,
    /// Peers' frames take so many steps to reach that relay.
    pub far: Option<(u8, u64)>,
    /// Those frames, each with the step in which it arrives.
    travelling: VecDeque<(u64, usize, LinkId, Bytes)>,
    /// For the relays that restart.
    pub invited_by: Option<KnownNodes>,
    /// What the feed brings.
    pub directory: pb::Directory,
    /// What the authority's log has, for any device.
    pub logged_clearances: Vec<pb::Clearance>,
    /// The authority stands in for a second zone when a relay asks it to.
    pub grants_clearances: bool,
    pub leaseless: Vec<Bytes>,
    pub logs_testimony: bool,
    /// The revocations that the authority calls committed when it lists those.
    pub committed: u64,
    /// Authority time at the first step.
    pub start: Time,
    /// The summaries that relays have sent.
    pub summaries: usize,
    /// The bytes of those, and of their answers.
    pub merge_bytes: usize,
    /// The part that is data of long bodies.
    pub merged_chunk_bytes: usize,
    /// What its peers send this relay stays on the way.
    pub unreached: Option<u8>,
    /// This relay's summaries are lost.
    pub unanswered: Option<usize>,
    /// So does what each of these pairs send each other.
    pub apart: Vec<(u8, u8)>,
    /// The devices' frames that each relay has been forwarded.
    pub forwarded: [usize; RELAYS as usize],
    /// No relay gets the notes that a peer sends it unasked.
    pub loses_notes: bool,
    /// The most work that one relay has done for one frame of a device or a peer, or in one turn.
    pub steps_at_once: u64,
    on_the_way: Vec<(usize, LinkId, Bytes)>,
    store: Config,
    steps: u64,
    told: BTreeMap<LinkId, Vec<ToDevice>>,
}

impl Rig {
    /// Runs until all three relays are whole.
    pub(crate) fn new() -> Self {
        let mut rig = Self::cold(MemoryDisk::new(0), Config::tiny());
        rig.run(100);
        assert!((0..3).all(|relay| rig.is_whole(relay)));
        rig
    }

    pub(crate) fn cold(first_disk: MemoryDisk, store: Config) -> Self {
        let disks = [first_disk, MemoryDisk::new(1), MemoryDisk::new(2)];
        Self {
            members: (0..RELAYS)
                .zip(disks)
                .map(|(relay, disk)| Member::boot(relay, disk, store.clone(), 0, [None, None]))
                .collect(),
            authority: Authority::default(),
            has_folders: false,
            invited_by: None,
            directory: directory(),
            logged_clearances: Vec::new(),
            grants_clearances: false,
            logs_testimony: true,
            committed: 0,
            start: START,
            summaries: 0,
            merge_bytes: 0,
            merged_chunk_bytes: 0,
            unreached: None,
            leaseless: Vec::new(),
            unanswered: None,
            apart: Vec::new(),
            forwarded: [0; _],
            loses_notes: false,
            steps_at_once: 0,
            far: None,
            travelling: VecDeque::new(),
            on_the_way: Vec::new(),
            store,
            steps: 0,
            told: BTreeMap::new(),
        }
    }

    pub(crate) fn now(&self) -> BootTime {
        BootTime(STEP * self.steps as u32)
    }

    pub(crate) fn report(&self, relay: usize) -> pb::RelayReport {
        self.members[relay].relay.report(self.now())
    }

    /// Of all that a running relay has sent, to anyone.
    pub(crate) fn longest_frame(&self) -> usize {
        self.members.iter().map(|member| member.links.longest_frame).max().unwrap()
    }

    pub(crate) fn is_whole(&self, relay: usize) -> bool {
        self.report(relay).partitions.iter().any(|partition| partition.whole)
    }

    /// With its host, which forgets the store's mark.
    pub(crate) fn restart(&mut self, relay: usize) {
        self.members[relay].disk.forget_mark();
        self.restart_process(relay);
    }

    /// Like [`Self::restart`], but on that disk, and with the note that its shell would have kept.
    pub(crate) fn restart_with_folder(&mut self, relay: usize, disk: MemoryDisk) {
        self.members[relay].relay.disk_note();
        self.run(5);
        let note = self.members[relay].relay.disk_note().expect("it has saved something");
        disk.set_opening(note.mark);
        self.members[relay].disk = disk;
        self.restart(relay);
        self.members[relay].relay.recall_disk(note);
    }

    pub(crate) fn disk(&self, relay: usize) -> MemoryDisk {
        self.members[relay].disk.clone()
    }

    pub(crate) fn restart_process(&mut self, relay: usize) {
        self.boot_again(relay, self.store.clone());
    }

    pub(crate) fn wipe(&mut self, relay: usize) {
        self.members[relay].disk = MemoryDisk::new(self.steps);
        self.restart(relay);
    }

    pub(crate) fn stop(&mut self, relay: usize) {
        let (now, member) = (self.now(), &mut self.members[relay]);
        member.relay.stop(&mut member.links, now);
    }

    /// The leader takes the lease back at once, and the process ends as soon as the relay lets it.
    pub(crate) fn restart_cleanly(&mut self, relay: usize) {
        self.stop(relay);
        let (now, member) = (self.now(), &mut self.members[relay]);
        let (&link, _) = member.ends.iter().find(|(_, end)| matches!(end, End::Lease)).unwrap();
        member.ends.remove(&link);
        member.relay.closed(&mut member.links, now, link);
        let stopped_at = self.steps;
        while !self.members[relay].relay.has_stopped() {
            assert!(self.steps < stopped_at + 100);
            self.run(1);
        }
        self.restart_process(relay);
    }

    pub(crate) fn restart_with_disk(&mut self, relay: usize, disk_bytes_max: u64) {
        self.boot_again(relay, Config { disk_bytes_max, ..self.store.clone() });
    }

    pub(crate) fn fill_disk_and_restart(&mut self, relay: usize) {
        let disk = &self.members[relay].disk;
        self.boot_again(
            relay,
            Config { disk_bytes_max: disk.used_bytes(), reserve_segments: 100, ..self.store.clone() },
        );
        self.run(100);
        assert_eq!(self.members[relay].relay.accepting(), Err(pb::Reason::DiskFull));
    }

    fn boot_again(&mut self, relay: usize, store: Config) {
        for link in self.members[relay].ends.keys().copied().collect::<Vec<_>>() {
            self.end(relay, link);
        }
        let disk = self.members[relay].disk.clone();
        disk.kill();
        let known_nodes = self.members[relay].relay.known_nodes().filter(|_| self.has_folders).cloned();
        self.members[relay] =
            Member::boot(relay as u8, disk, store, self.steps, [self.invited_by.clone(), known_nodes]);
    }

    /// Brings one relay the present directory unasked.
    pub(crate) fn feed(&mut self, relay: usize) {
        let feed = pb::Feed {
            directory: Some(self.directory.clone()),
            partitions: vec![0],
            names_earlier_phones: true,
            ..Default::default()
        };
        self.tell_feed(relay, pb::feed_reply::Kind::Feed(feed));
    }

    pub(crate) fn tell_feed(&mut self, relay: usize, kind: pb::feed_reply::Kind) {
        let (now, member) = (self.now(), &mut self.members[relay]);
        let (&link, _) = member.ends.iter().find(|(_, end)| matches!(end, End::Feed)).unwrap();
        member.deliver(now, link, &pb::FeedReply { kind: Some(kind) });
    }

    /// Asks a relay for all that it has, as a restored authority does.
    pub(crate) fn recall(&mut self, relay: usize) {
        self.tell_on_lease_link(relay, pb::lease_reply::Kind::Recall(Default::default()));
    }

    pub(crate) fn tell_on_lease_link(&mut self, relay: usize, kind: pb::lease_reply::Kind) {
        let (now, member) = (self.now(), &mut self.members[relay]);
        let (&link, _) = member.ends.iter().find(|(_, end)| matches!(end, End::Lease)).unwrap();
        member.deliver(now, link, &pb::LeaseReply { kind: Some(kind) });
    }

    /// Whichever end has dialled them.
    pub(crate) fn peer_links(&self, relay: usize) -> usize {
        self.members[relay].ends.values().filter(|end| matches!(end, End::Peer(_))).count()
    }

    pub(crate) fn lose_what_is_on_the_way(&mut self) {
        self.on_the_way.clear();
    }

    /// Breaks the links between two relays, and loses what is on them.
    pub(crate) fn sever(&mut self, from: usize, to: u8) {
        let (now, ends) = (self.now(), self.members[from].ends.clone());
        for (link, _) in ends.into_iter().filter(|(_, end)| matches!(end, End::Peer(peer) if *peer == to)) {
            self.end(from, link);
            let Member { relay, links, .. } = &mut self.members[from];
            relay.closed(links, now, link);
        }
    }

    pub(crate) fn connect(&mut self, relay: usize, device: u8) -> Device {
        self.connect_with_directory(relay, device, 0)
    }

    pub(crate) fn connect_with_directory(&mut self, relay: usize, device: u8, directory: u64) -> Device {
        let link = self.open(relay, device);
        self.send(link, FromDevice::Hello(pb::Hello { directory, ..pb::Hello::new(Some(card(device))) }));
        link
    }

    /// As after a call, whose Hello has no card.
    pub(crate) fn connect_by_call(&mut self, relay: usize, device: u8) -> Device {
        let links = &mut self.members[relay].links;
        links.callers.insert(LinkId(links.last + 1), postern_wire::DeviceId([device; 16]));
        let link = self.open(relay, device);
        self.send(link, FromDevice::Hello(pb::Hello::new(None)));
        link
    }

    /// A connection that has yet to say Hello.
    pub(crate) fn open(&mut self, relay: usize, device: u8) -> Device {
        let (now, member) = (self.now(), &mut self.members[relay]);
        member.links.last += 1;
        let link = LinkId(member.links.last);
        member.ends.insert(link, End::Device);
        member.relay.opened(&mut member.links, now, link, Service::Device, key(device).public());

        Device(relay, link)
    }

    /// The relay has it at once. Frames with no step between them share a turn.
    pub(crate) fn send(&mut self, Device(relay, link): Device, kind: FromDevice) {
        self.count_steps(relay, |member, now| {
            member.deliver(now, link, &pb::FromDevice { kind: Some(kind) })
        });
    }

    fn count_steps(&mut self, relay: usize, work: impl FnOnce(&mut Member, BootTime)) {
        let (now, before) = (self.now(), steps_taken());
        work(&mut self.members[relay], now);
        self.steps_at_once = self.steps_at_once.max(steps_taken() - before);
    }

    /// As if the device's own relay were no custodian, and passed the frame on to relay `to`.
    pub(crate) fn forward(&mut self, Device(via, session): Device, sender: u8, to: usize, kind: FromDevice) {
        let (sender, frame) = (DeviceId([sender; 16]).to_bytes(), Some(pb::FromDevice { kind: Some(kind) }));
        self.ask_as_peer(
            via,
            to,
            pb::peer_request::Kind::Forward(pb::Forward { session: session.0, sender, frame }),
        );
    }

    /// The link that relay `via` has dialled.
    pub(crate) fn link_from(&self, via: usize, to: usize) -> Option<LinkId> {
        let peers = self.members[to].ends.iter().filter(|(_, end)| matches!(end, End::Peer(_)));
        peers.map(|(link, _)| *link).find(|link| usize::from((link.0 >> 24) as u8) == via)
    }

    pub(crate) fn ask_as_peer(&mut self, via: usize, to: usize, request: pb::peer_request::Kind) {
        let (now, link) = (self.now(), self.link_from(via, to).unwrap());
        self.members[to].deliver(now, link, &pb::PeerRequest { kind: Some(request) });
    }

    /// What is written to the device from now on stays in the relay's socket for that many steps.
    pub(crate) fn set_distance(&mut self, Device(relay, link): Device, steps: usize) {
        self.members[relay].links.in_flight.insert(link, vec![0; steps].into());
    }

    /// Bytes that end no frame have just come on each of the relay's links.
    pub(crate) fn trickle(&mut self, relay: usize) {
        self.members[relay].links.heard_at = Some(self.now());
    }

    pub(crate) fn set_delay(&mut self, relay: usize, delay: Duration) {
        self.members[relay].links.delay = delay;
    }

    /// Its turns take so many steps, though it still takes frames at once.
    pub(crate) fn set_turn(&mut self, relay: usize, steps: u32) {
        self.members[relay].links.steps_skipped = u64::from(steps - 1);
        self.set_delay(relay, steps * STEP);
    }

    pub(crate) fn set_backed_up(&mut self, relay: usize, is_backed_up: bool) {
        self.members[relay].links.is_backed_up = is_backed_up;
    }

    pub(crate) fn is_connected(&self, Device(relay, link): Device) -> bool {
        self.members[relay].ends.contains_key(&link)
    }

    /// A real network would then hand the relay none of the device's frames.
    pub(crate) fn is_paused(&self, Device(relay, link): Device) -> bool {
        self.members[relay].links.paused.contains(&link)
    }

    pub(crate) fn hang_up(&mut self, Device(relay, link): Device) {
        let now = self.now();
        let Member { relay, links, ends, .. } = &mut self.members[relay];
        ends.remove(&link);
        relay.closed(links, now, link);
    }

    pub(crate) fn submit(&mut self, device: Device, envelopes: &[Envelope], body: &[u8]) {
        let ticketed = |envelope: &Envelope| pb::Ticketed {
            ticket: envelope.header().place.seq,
            envelope: envelope.bytes().clone(),
        };
        let envelopes = envelopes.iter().map(ticketed).collect();
        self.send(
            device,
            FromDevice::Submit(pb::Submit {
                envelopes,
                body: Bytes::copy_from_slice(body),
                ..Default::default()
            }),
        );
    }

    /// What the device has been told since the last call.
    pub(crate) fn told(&mut self, Device(_, link): Device) -> Vec<ToDevice> {
        self.told.remove(&link).unwrap_or_default()
    }

    /// What the relay sends stays on its links until the next step.
    pub(crate) fn turn_alone(&mut self, relay: usize) {
        self.count_steps(relay, |member, now| _ = member.relay.poll(&mut member.links, now));
    }

    pub(crate) fn run(&mut self, steps: u64) {
        for _ in 0..steps {
            self.steps += 1;
            while let Some((_, from, link, frame)) = self.travelling.pop_front_if(|it| it.0 <= self.steps) {
                self.carry_frame(from, link, frame);
            }
            for (from, link, frame) in take(&mut self.on_the_way) {
                self.carry_frame(from, link, frame);
            }
            for relay in 0..self.members.len() {
                if self.steps.is_multiple_of(self.members[relay].links.steps_skipped + 1) {
                    self.turn_alone(relay);
                }
            }
            (0..self.members.len()).for_each(|relay| self.carry(relay));
            if self.steps.is_multiple_of(STEPS_PER_CHECKPOINT) {
                self.checkpoint();
            }
        }
    }

    fn checkpoint(&mut self) {
        let now = self.now();
        for (relay, member) in
            (0..).zip(&mut self.members).filter(|(_, member)| !member.is_cut_from_authority)
        {
            let (Some((link, nonce)), Some(hello)) = (member.waiting.take(), &member.hello) else { continue };
            let boot = BootId::parse(&hello.boot).unwrap();
            for kind in member.impostor.as_ref().unwrap_or(&self.authority).renew(
                relay,
                boot,
                nonce,
                (self.start + now.0).0,
            ) {
                member.deliver(now, link, &pb::LeaseReply { kind: Some(kind) });
            }
        }
    }

    fn carry(&mut self, from: usize) {
        let (now, links) = (self.now(), &mut self.members[from].links);
        for steps in links.in_flight.values_mut() {
            steps.pop_front();
            steps.push_back(0);
        }
        let (dialled, sent, ended) =
            (take(&mut links.dialled), take(&mut links.sent), take(&mut links.ended));
        for (link, service, address) in dialled {
            let end = match service {
                Service::Peer => End::Peer(address.parse().unwrap()),
                Service::Lease => End::Lease,
                _ => End::Feed,
            };
            self.members[from].ends.insert(link, end);
            self.members[from].feeds += usize::from(service == Service::Feed);
            if let End::Peer(to) = end {
                let Member { relay, links, ends, .. } = &mut self.members[usize::from(to)];
                ends.insert(link, End::Peer(from as u8));
                relay.opened(links, now, link, service, key(from as u8).public());
            }
        }
        for (link, frame) in sent {
            match (self.members[from].ends.get(&link), self.far) {
                (Some(End::Peer(to)), Some((far, steps))) if *to == far => {
                    self.travelling.push_back((self.steps + steps, from, link, frame))
                }
                _ => self.carry_frame(from, link, frame),
            }
        }
        ended.into_iter().for_each(|link| self.end(from, link));
    }

    fn carry_frame(&mut self, from: usize, link: LinkId, frame: Bytes) {
        let (now, member) = (self.now(), &mut self.members[from]);
        let is_apart = |to| self.apart.contains(&(from as u8, to)) || self.apart.contains(&(to, from as u8));
        match member.ends.get(&link).copied() {
            Some(End::Peer(to)) if self.unreached == Some(to) || is_apart(to) => {
                self.on_the_way.push((from, link, frame))
            }
            Some(End::Peer(to)) => {
                let request = pb::PeerRequest::decode(frame.clone()).ok().and_then(|request| request.kind);
                let reply = pb::PeerReply::decode(frame.clone()).ok().and_then(|reply| reply.kind);
                let is_summary = matches!(request, Some(pb::peer_request::Kind::Summary(_)));
                let is_lost = self.loses_notes && matches!(request, Some(pb::peer_request::Kind::Notes(_)));
                if is_lost || is_summary && self.unanswered == Some(from) {
                    return;
                }
                self.forwarded[usize::from(to)] +=
                    usize::from(matches!(request, Some(pb::peer_request::Kind::Forward(_))));
                self.summaries += usize::from(is_summary);
                if is_summary || matches!(reply, Some(pb::peer_reply::Kind::Merged(_))) {
                    self.merge_bytes += frame.len();
                }
                if let Some(pb::peer_reply::Kind::Merged(merged)) = reply
                    && let Some(pb::merged::Kind::Chunk(chunk)) = merged.kind
                {
                    self.merged_chunk_bytes += chunk.data.len();
                }
                self.count_steps(to.into(), |member, now| {
                    member.relay.frame(&mut member.links, now, link, frame)
                });
            }
            Some(End::Lease) => match pb::LeaseRequest::decode(frame).unwrap().kind {
                Some(LeaseRequest::Hello(hello)) => member.hello = Some(hello),
                Some(LeaseRequest::Recalled(part)) => member.recalled.push(part),
                // The answer to the first is under way, however late it comes.
                Some(LeaseRequest::Renew(renew)) if member.waiting.is_none_or(|(on, _)| on != link) => {
                    member.waiting = Some((link, Nonce::parse(&renew.nonce).unwrap()))
                }
                _ => {}
            },
            Some(End::Feed) => {
                member.first_feed_frames.entry(link).or_insert(frame.len());
                let request = pb::FeedRequest::decode(frame).unwrap().kind;
                let is_follow = matches!(request, Some(pb::feed_request::Kind::Follow(_)));
                if let Some(pb::feed_request::Kind::ListClearances(asked)) = &request {
                    let logged = pb::LoggedClearances {
                        clearances: self.logged_clearances.clone(),
                        committed: self.committed,
                        leaseless: self.leaseless.clone(),
                        ..asked.clone()
                    };
                    member.deliver(
                        now,
                        link,
                        &pb::FeedReply { kind: Some(pb::feed_reply::Kind::Clearances(logged)) },
                    );
                }
                if let Some(pb::feed_request::Kind::Clear(clear)) = &request
                    && self.grants_clearances
                {
                    let cleared = pb::feed_reply::Kind::Cleared(clear.clone());
                    member.deliver(now, link, &pb::FeedReply { kind: Some(cleared) });
                }
                let testified = match &request {
                    Some(pb::feed_request::Kind::Testimony(whole)) => Some(whole),
                    Some(pb::feed_request::Kind::TestimonyPart(part)) if !part.more => {
                        part.testimony.as_ref()
                    }
                    _ => None,
                };
                member.testified.extend(testified.map(|it| it.revocation));
                if let Some(testimony) = testified.filter(|_| self.logs_testimony) {
                    let logged = pb::feed_reply::Kind::Testified(testimony.revocation);
                    member.deliver(now, link, &pb::FeedReply { kind: Some(logged) });
                }
                match request {
                    Some(pb::feed_request::Kind::Raise(raise)) => member.raises.push(raise),
                    Some(pb::feed_request::Kind::Followed(number)) => member.followed = number,
                    Some(pb::feed_request::Kind::FollowedUnsaved(number)) => member.followed_unsaved = number,
                    Some(pb::feed_request::Kind::Inspection(answer)) => member.inspection = Some(answer),
                    Some(pb::feed_request::Kind::Testimony(testimony)) => member.testimony = Some(testimony),
                    Some(pb::feed_request::Kind::TestimonyPart(part)) => {
                        let mut whole =
                            member.testimony_parts.iter().rev().take(part.index as usize).collect::<Vec<_>>();
                        whole.reverse();
                        whole.push(&part);
                        if !part.more {
                            let bytes =
                                whole.iter().flat_map(|it| it.testimony.as_ref().unwrap().encode_to_vec());
                            member.testimony = pb::Testimony::decode(Bytes::from_iter(bytes)).ok();
                        }
                        member.testimony_parts.push(part);
                    }
                    _ => {}
                }
                let feed = pb::Feed {
                    directory: is_follow.then(|| self.directory.clone()),
                    names_earlier_phones: true,
                    partitions: (0..=self.authority.further_partitions as u32 * u32::from(is_follow))
                        .collect(),
                    ..Default::default()
                };
                member.deliver(now, link, &pb::FeedReply { kind: Some(pb::feed_reply::Kind::Feed(feed)) });
            }
            Some(End::Device) => {
                self.told.entry(link).or_default().extend(pb::ToDevice::decode(frame).unwrap().kind)
            }
            None => {}
        }
    }

    fn end(&mut self, from: usize, link: LinkId) {
        let now = self.now();
        if let Some(End::Peer(to)) = self.members[from].ends.remove(&link) {
            let Member { relay, links, ends, .. } = &mut self.members[usize::from(to)];
            ends.remove(&link);
            relay.closed(links, now, link);
        }
    }
}

/// A position in an edge's first run.
pub(crate) fn place(seq: u64) -> Place {
    Place { first: 1, run: 7, seq, parent: 0 }
}

pub(crate) fn envelope(edge: u8, place: Place, body: &[u8], expires_at: Time) -> Envelope {
    let header = Header {
        suite: 1,
        sender_epoch: 0,
        recipient_epoch: 0,
        grant: GrantId([edge; 16]),
        place,
        expires_at,
        horizon: NEXT_DAY,
        body_bytes: body.len() as u32,
        body_hash: Hash::of(&[body]),
        ..Header::default()
    };
    signed(header)
}

pub(crate) fn signed(header: Header) -> Envelope {
    match header.version {
        1 => Envelope::version_1(header, &[0; _], root().public().network(), &key(SENDER)),
        _ => Envelope::new(header, &[0; _], &[0; _], |_| [0; _]),
    }
}

pub(crate) fn receipt(edge: u8, place: Place) -> Bytes {
    signed_receipt(
        edge,
        &Receipt {
            grant: GrantId([edge; 16]),
            place,
            serial: place.seq,
            expires_at: Some(NEXT_DAY),
            ..Receipt::default()
        },
    )
}

pub(crate) fn signed_receipt(edge: u8, receipt: &Receipt) -> Bytes {
    receipt.sign(root().public().network(), &key(edge))
}

pub(crate) fn acknowledge(edge: u8, place: Place) -> FromDevice {
    FromDevice::Acknowledge(pb::Acknowledgement::untagged(vec![receipt(edge, place)]))
}

pub(crate) fn collect(request: u64) -> FromDevice {
    FromDevice::Collect(pb::Collect::new(request))
}

pub(crate) fn is_caught_up(told: &[ToDevice], request: u64) -> bool {
    matches!(told.last(), Some(ToDevice::Verdict(verdict)) if (verdict.request, verdict.delayed) == (request, 0))
}
