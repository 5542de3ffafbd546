//! One leader over an in-memory log, with stand-in relays, on a virtual clock.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use postern_admin::*;
use postern_authority::{Authority, Command, Contact, Genesis, Snapshot};
use postern_wire::*;

use crate::relay::Relay;

pub(crate) const ZONES: [&str; 3] = ["north", "south", "west"];
pub(crate) const EPOCH: Time = Time(1_800_000_000_000);
/// What a frame or a log entry takes to arrive.
const HOP: Duration = Duration::from_millis(2);

pub(crate) fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

#[derive(Default)]
pub(crate) struct Wires {
    pub frames: BTreeMap<LinkId, VecDeque<Vec<u8>>>,
    pub closed: BTreeSet<LinkId>,
    pub bytes_sent: usize,
}

impl Network for Wires {
    fn dial_by(&mut self, _: postern_wire::Approach, _: Service, _: &str, _: Option<PublicKey>) -> LinkId {
        panic!("the authority's logic dials nobody")
    }

    fn send(&mut self, link: LinkId, frame: &[u8]) {
        if !self.closed.contains(&link) {
            self.bytes_sent += frame.len();
            self.frames.entry(link).or_default().push_back(frame.to_vec());
        }
    }

    fn backlog(&self, link: LinkId) -> usize {
        self.frames.get(&link).into_iter().flatten().map(Vec::len).sum()
    }

    fn unconfirmed(&self, link: LinkId) -> usize {
        self.backlog(link)
    }

    fn trust(&mut self, _: LinkId) {}

    fn close(&mut self, link: LinkId) {
        self.closed.insert(link);
    }

    fn reset(&mut self, link: LinkId) {
        self.close(link);
    }
}

/// Real time spent in the authority.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct Effort {
    pub total: Duration,
    pub longest_turn: Duration,
}

pub(crate) struct Rig {
    pub authority: Authority,
    pub wires: Wires,
    pub now: BootTime,
    pub relays: Vec<Relay>,
    pub root: SigningKey,
    pub operator: PublicKey,
    /// Of the operators' keys.
    pub secrets: BTreeMap<PublicKey, SigningKey>,
    pub entropy: Entropy,
    /// Added to every node's wall clock.
    pub wall_skew_ms: i64,
    /// Proposed, and applied at the next step unless the log is `stuck`.
    pub proposed: Vec<Command>,
    pub stuck: bool,
    pub applied: Vec<Command>,
    pub effort: Effort,
    /// If present, it gets the first relay as it is after each step that may have changed what that hands over.
    pub glimpses: Option<Vec<(BootTime, Relay)>>,
    pub nodes: Vec<Contact>,
    /// Of the nodes that answer the leader.
    pub node_keys: Vec<SigningKey>,
    genesis: Genesis,
    edges_an_entry: Option<usize>,
    links: u64,
    due: BootTime,
}

impl Rig {
    /// A network that is ready.
    pub(crate) fn new(relays_a_zone: usize) -> Self {
        let mut rig = Self::without_relays(64);
        rig.add_relays(relays_a_zone);
        rig.await_ready();
        rig
    }

    pub(crate) fn with_clocks_off_by(wall_skew_ms: i64) -> Self {
        let mut rig = Self::without_relays(64);
        rig.shift_clocks(wall_skew_ms);
        rig.add_relays(1);
        rig.shift_clocks(wall_skew_ms);
        rig.await_ready();
        rig
    }

    pub(crate) fn without_relays(partitions: u32) -> Self {
        let mut entropy = Entropy::from_seed(7);
        let [root, operator] = [(); 2].map(|()| SigningKey::generate(&mut entropy));
        let node_keys = ZONES.map(|_| SigningKey::generate(&mut entropy));
        let nodes = [0, 1, 2].map(|at| Contact {
            zone: ZONES[at].into(),
            address: format!("{}:1", ZONES[at]),
            key: node_keys[at].public(),
        });
        let genesis = Genesis {
            partitions,
            ..Genesis::new(&root, "first", operator.public(), nodes.into(), &mut entropy)
        };
        let mut rig = Self {
            authority: Authority::new(&genesis, genesis.authorities[0].key, Entropy::from_seed(8)).unwrap(),
            wires: Wires::default(),
            now: BootTime(seconds(100)),
            relays: Vec::new(),
            secrets: [&root, &operator].map(|key| (key.public(), key.clone())).into(),
            root,
            operator: operator.public(),
            entropy,
            wall_skew_ms: 0,
            proposed: Vec::new(),
            stuck: false,
            applied: Vec::new(),
            effort: Effort::default(),
            glimpses: None,
            nodes: genesis.authorities.clone(),
            node_keys: node_keys.into(),
            genesis,
            edges_an_entry: None,
            links: 0,
            due: BootTime::default(),
        };
        rig.authority.note_new();
        rig.authority.leading(rig.now, 1);
        rig
    }

    /// Call it before the first step. A name with more grants is then a hub, under every leader.
    pub(crate) fn make_hubs_above(&mut self, grants: usize) {
        self.edges_an_entry = Some(grants);
        self.authority.set_edges_an_entry(grants);
        self.authority.leading(self.now, 1);
    }

    pub(crate) fn add_relays(&mut self, a_zone: usize) {
        let numbers = self.relays.len()..self.relays.len() + 3 * a_zone;
        let new = numbers.map(|at| AddRelay {
            name: format!("r{at}"),
            zone: ZONES[at % 3].into(),
            address: format!("r{at}:1"),
        });
        let Ok(Response::RelayInvites(invites)) = self.ask(Request::AddRelays(new.collect())) else {
            panic!("no invites")
        };
        self.relays.extend(invites.iter().map(|invite| Relay::new(&invite.invite, &mut self.entropy)));
    }

    pub(crate) fn await_ready(&mut self) {
        let deadline = self.now + seconds(30);
        while !self.status().ready {
            assert!(self.now < deadline, "never ready: {:?}", self.status().problems);
            self.run(Duration::from_millis(20));
        }
    }

    pub(crate) fn true_time(&self) -> Time {
        EPOCH + self.now.0
    }

    /// The one that the samples were written under: its card names no nodes, and theirs are keys with no secret.
    pub(crate) fn use_earlier_genesis(&mut self) {
        for (node, key) in self.genesis.authorities.iter_mut().zip(&self.node_keys) {
            node.key = PublicKey(*key.seed());
        }
        let (_, key) = self.genesis.signer.open(&mut KeyRing::new(self.root.public())).unwrap();
        self.genesis.signer = NewSigner::certify(&self.root, 1, &key, false, None);
    }

    /// What the authority has sealed in a card.
    pub(crate) fn dossier_on(&self, id: DeviceId, card: &pb::DeviceCard) -> pb::Dossier {
        let key = Hash::of(&[b"postern/1/dossiers", &self.genesis.invite_key]).0;
        postern_seal::NamesKey::from_bytes(key).open_dossier(id, &card.sealed_dossier).unwrap()
    }

    pub(crate) fn request_reader(&self) -> PublicKey {
        let key = Hash::of(&[b"postern/1/dossiers", &self.genesis.invite_key]).0;
        SigningKey::from_seed(Hash::of(&[b"postern/1/request-reader", &key]).0).public()
    }

    pub(crate) fn blank_node(&mut self) -> Authority {
        Authority::new(
            &self.genesis,
            self.genesis.authorities[1].key,
            Entropy::from_seed(self.entropy.number()),
        )
        .unwrap()
    }

    pub(crate) fn backup(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.authority.snapshot().write(&mut bytes).unwrap();
        bytes
    }

    /// A new process leads, from that backup or else from an empty log. The old one's links break.
    pub(crate) fn take_over(&mut self, backup: Option<&[u8]>) {
        let kept = self.authority.kept();
        self.authority = self.blank_node();
        if let Some(backup) = backup {
            self.authority.restore(Snapshot::read(backup).unwrap());
        }
        self.authority.keep_too(kept);
        self.edges_an_entry.into_iter().for_each(|most| self.authority.set_edges_an_entry(most));
        self.proposed.clear();
        self.wires.closed.extend((0..=self.links).map(LinkId));
        self.authority.leading(self.now, 2);
        self.due = self.now;
    }

    /// Another node leads, and all have kept running.
    pub(crate) fn elect(&mut self) {
        let kept = self.authority.kept_time(self.now);
        self.take_over(Some(&self.backup()));
        kept.into_iter().for_each(|kept| self.authority.keep_time(kept, self.now, self.now));
        self.tell_uptime(self.now.0);
    }

    /// The nodes go back to that log with their memory, so they seem to have kept running, and wait for only half of the relays.
    pub(crate) fn roll_back_unawares(&mut self, log: &[u8]) {
        self.take_over(Some(log));
        let time = self.true_time().0.saturating_add_signed(self.wall_skew_ms);
        let kept = serde_json::json!({"bounds": {"early": time, "late": time}, "is_leaders": true});
        self.authority.keep_time(serde_json::from_value(kept).unwrap(), self.now, self.now);
        self.tell_uptime(Duration::from_hours(7 * 24));
    }

    /// Of every node's process.
    pub(crate) fn tell_uptime(&mut self, uptime: Duration) {
        for node in &self.genesis.authorities {
            self.authority.hear_uptime(node.key, uptime, self.now);
        }
    }

    /// Like [`Self::take_over`], in the folder of the node that led.
    pub(crate) fn take_over_in_place(&mut self, backup: Option<&[u8]>) {
        let (oldest_signer, placement) =
            (self.authority.oldest_signer(), self.authority.take_placement_to_note());
        self.take_over(backup);
        self.authority.note_use();
        self.authority.note_retirement(oldest_signer);
        self.authority.note_placement(placement.unwrap());
    }

    pub(crate) fn open(&mut self, service: Service, key: PublicKey) -> LinkId {
        self.links += 1;
        self.authority.opened(&mut self.wires, self.now, LinkId(self.links), service, key);
        LinkId(self.links)
    }

    pub(crate) fn deliver(&mut self, link: LinkId, frame: Vec<u8>) {
        let started = Instant::now();
        self.authority.frame(&mut self.wires, self.now, link, frame.into());
        self.effort.total += started.elapsed();
        self.due = self.now;
    }

    pub(crate) fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.step();
        }
    }

    /// The authority is polled only when it has had an input or has asked to be.
    pub(crate) fn step(&mut self) {
        self.now = self.now + HOP;
        (0..self.relays.len()).for_each(|relay| self.step_relay(relay));
        self.take_glimpse();
        let started = Instant::now();
        for node in &self.genesis.authorities {
            let reading = Time(self.true_time().0.saturating_add_signed(self.wall_skew_ms));
            self.authority.wall_clock(node.key, reading, self.now, self.now);
        }
        for command in if self.stuck { Vec::new() } else { std::mem::take(&mut self.proposed) } {
            self.authority.apply(self.now, &command).unwrap();
            self.applied.push(command);
            self.due = self.now;
        }
        if self.now >= self.due {
            self.due = self.authority.poll(&mut self.wires, self.now);
            self.proposed.extend(self.authority.take_proposals());
        }
        self.effort.total += started.elapsed();
        self.effort.longest_turn = self.effort.longest_turn.max(started.elapsed());
        self.countersign();
    }

    fn take_glimpse(&mut self) {
        let Some((glimpses, relay)) = self.glimpses.as_mut().zip(self.relays.first()) else { return };
        let papers = |it: &Relay| (it.revocations.len(), it.editions.len(), it.leased_at.is_some());
        if glimpses.last().is_none_or(|(_, last)| papers(last) != papers(relay)) {
            glimpses.push((self.now, relay.clone()));
        }
    }

    fn countersign(&mut self) {
        for statement in self.authority.take_statements() {
            let sign = |key| self.authority.countersign(statement, key, &self.nodes);
            for by in Vec::from_iter(self.node_keys.iter().filter_map(sign)) {
                self.authority.hear_countersignature(statement, &by);
            }
        }
    }

    /// For a new signing key's card.
    pub(crate) fn nodes_digest(&self) -> Option<Hash> {
        Some(Contact::digest(&self.nodes))
    }

    /// Gives the zone a new node, which the leader has yet to hear of. Returns the old one's key.
    pub(crate) fn new_node(&mut self, zone: usize) -> SigningKey {
        let key = SigningKey::generate(&mut self.entropy);
        self.nodes[zone] =
            Contact { zone: ZONES[zone].into(), address: format!("new-{zone}:1"), key: key.public() };
        std::mem::replace(&mut self.node_keys[zone], key)
    }

    fn step_relay(&mut self, at: usize) {
        if self.relays[at].silent {
            return;
        }
        let (now, key) = (self.now, self.relays[at].key.public());
        let relay = &mut self.relays[at];
        let mut take =
            |link: Option<LinkId>| link.and_then(|link| self.wires.frames.remove(&link)).unwrap_or_default();
        take(relay.lease_link).iter().for_each(|frame| relay.lease_reply(now, frame));
        take(relay.feed_link.filter(|_| !relay.is_feed_slow))
            .iter()
            .for_each(|frame| relay.feed_reply(frame));
        if relay.lease_link.is_none_or(|link| self.wires.closed.contains(&link)) {
            relay.outbox.clear();
            relay.greet(now);
            (self.relays[at].lease_link, self.relays[at].feed_link) =
                (Some(self.open(Service::Lease, key)), None);
        }
        if self.relays[at].feed_link.is_none_or(|link| self.wires.closed.contains(&link)) {
            self.relays[at].feed_link = Some(self.open(Service::Feed, key));
            self.relays[at].follow();
        }
        self.relays[at].poll(now);
        for (service, frame) in std::mem::take(&mut self.relays[at].outbox) {
            let link = if service == Service::Lease {
                self.relays[at].lease_link
            } else {
                self.relays[at].feed_link
            };
            self.deliver(link.unwrap(), frame);
        }
    }

    pub(crate) fn send(&mut self, key: PublicKey, request: Request) -> LinkId {
        let link = self.open(Service::Admin, key);
        request.into_frames().into_iter().for_each(|frame| self.deliver(link, frame));
        link
    }

    /// `None` if there is no answer in that time.
    pub(crate) fn answer(&mut self, link: LinkId, patience: Duration) -> Option<Step> {
        let (deadline, mut exchange) = (self.now + patience, Exchange::default());
        while self.now < deadline {
            self.step();
            for frame in self.wires.frames.remove(&link).unwrap_or_default() {
                self.due = self.now;
                if let step @ (Step::Finished(_) | Step::Redirect(_)) = exchange.take(&frame).unwrap() {
                    self.authority.closed(&mut self.wires, self.now, link);
                    return Some(step);
                }
            }
        }
        None
    }

    pub(crate) fn ask_as(&mut self, key: PublicKey, request: Request) -> Result<Response, Error> {
        // A leader that finds its log old starts afresh, and sends its callers away.
        for _ in 0..4 {
            let link = self.send(key, request.clone());
            match self.answer(link, seconds(120)).expect("no answer") {
                Step::Finished(outcome) => return outcome,
                _ => self.step(),
            }
        }
        panic!("the leader keeps starting afresh")
    }

    pub(crate) fn ask(&mut self, request: Request) -> Result<Response, Error> {
        self.ask_as(self.operator, request)
    }
}
