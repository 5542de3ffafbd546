//! The authority's logic, without I/O and without consensus.
//!
//! A shell drives [`Authority`] as a [`Node`] and puts a replicated log under it:
//! - after each `poll` it appends [`Authority::take_proposals`] to the log, in order;
//! - ahead of those it has the nodes sign [`Authority::take_statements`], and passes their answers on;
//! - on every node it hands each committed entry to [`Authority::apply`], and then polls;
//! - it saves [`Authority::kept`], and has the leader fetch what the other nodes keep;
//! - it calls [`Authority::leading`] once all earlier entries are applied, and
//!   [`Authority::following`] when the node no longer leads.
//!
//! A proposal that is dropped, or appended in a later term, does no harm: see `state::Entry`.

// The rules are in `clippy.toml`.
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod clock;
mod error;
mod format;
mod genesis;
mod guide;
mod helpers;
mod keeping;
mod leader;
mod metrics;
mod node_list;
mod nodes;
mod proto;
mod reach;
mod shelf;
mod state;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use postern_admin::{NodeRequest, Reply};
use postern_wire::{
    BootTime, Entropy, Floor, KeyRing, KnownNodes, LinkId, Network, Node, PublicKey, Service, Signable,
    SigningKey, Statement, Time, pb,
};

pub use clock::KeptTime;
use clock::Readings;
pub use error::FormatError;
pub use format::{Command, Restored, Snapshot};
use genesis::Past;
pub use genesis::{Contact, Genesis, PARTITIONS_DEFAULT, PARTITIONS_MAX};
pub use keeping::KeptSoFar;
pub use leader::Job;
use leader::{Leader, Turn, View};
pub use metrics::Metrics;
pub use node_list::{ListNumber, NodeList};
pub use nodes::NodeNews;
use nodes::Nodes;
pub use reach::{Reach, UNCOMMITTED_CHECKPOINTS_MAX};
use shelf::Shelf;
pub use state::Marks;
use state::State;

const IDLE_POLL: Duration = Duration::from_secs(1);
/// Some tens of milliseconds, here and at a relay.
const EDGES_AN_ENTRY: usize = 32_768;

/// One authority node.
pub struct Authority {
    state: State,
    /// From the genesis. A snapshot brings its own, and its sender may have made that up.
    root: PublicKey,
    own_key: PublicKey,
    entropy: Entropy,
    clocks: Readings,
    nodes: Nodes,
    members: Option<Vec<Contact>>,
    first_nodes: Vec<Contact>,
    /// The first signing key's card names those.
    is_founded_on_chain: bool,
    past: Past,
    oldest_signer: u32,
    floor: Floor,
    shelf: Shelf,
    /// See [`Self::take_keepings`].
    unanswered: Vec<(LinkId, Bytes)>,
    inherited_marks: Marks,
    /// When this node last applied one.
    checkpoint_at: Option<BootTime>,
    /// With its epoch.
    noted_placement: (u64, pb::Signed),
    leader: Option<Box<Leader>>,
    leader_elsewhere: Option<Contact>,
    links: BTreeMap<LinkId, (Service, PublicKey)>,
    /// Links from before a change of leader, to be turned away at the next poll.
    outdated: Vec<(LinkId, Service)>,
    worker: Box<dyn Fn(Job) + Send>,
    edges_an_entry: usize,
}

impl Authority {
    /// `own_key` is this node's TLS key.
    pub fn new(genesis: &Genesis, own_key: PublicKey, entropy: Entropy) -> Result<Self, FormatError> {
        Ok(Self {
            state: State::from_genesis(genesis)?,
            root: genesis.root,
            own_key,
            entropy,
            clocks: Readings::default(),
            nodes: Nodes::default(),
            members: None,
            first_nodes: genesis.authorities.clone(),
            is_founded_on_chain: genesis.signer.names_nodes(),
            past: Past::Unknown,
            oldest_signer: 0,
            floor: Floor::default(),
            shelf: Shelf::default(),
            unanswered: Vec::new(),
            inherited_marks: Marks::default(),
            checkpoint_at: None,
            noted_placement: Default::default(),
            leader: None,
            leader_elsewhere: None,
            links: BTreeMap::new(),
            outdated: Vec::new(),
            worker: Box::new(|job| job()),
            edges_an_entry: EDGES_AN_ENTRY,
        })
    }

    /// Says how to run a job on another thread. Until then each is run at once, within the poll.
    pub fn set_worker(&mut self, worker: impl Fn(Job) + Send + 'static) {
        self.worker = Box::new(worker);
    }

    /// From its next reign on, a job or a device with more edges has them changed in parts. Tests make hubs of a few
    /// phones by it.
    pub fn set_edges_an_entry(&mut self, most: usize) {
        self.edges_an_entry = most;
    }

    /// Whether a change to a hub's edges is still under way.
    pub fn has_remainders(&self) -> bool {
        !self.state.directory.remainders.is_empty()
    }

    pub fn take_proposals(&mut self) -> Vec<Command> {
        self.leader.as_mut().map(|leader| leader.take_proposals()).unwrap_or_default()
    }

    /// For every voting node to sign, this one too. A checkpoint that is applied before most have answered gives no lease.
    pub fn take_statements(&mut self) -> Vec<Statement> {
        self.leader.as_mut().map(|leader| leader.take_statements()).unwrap_or_default()
    }

    /// With this node's own key, and only for the leader that it follows. `nodes` are the voters as it knows them.
    pub fn countersign(
        &self,
        statement: Statement,
        key: &SigningKey,
        nodes: &[Contact],
    ) -> Option<pb::Countersignature> {
        statement.countersign(key, self.state.keys.ring().network(), Contact::digest(nodes), self.floor)
    }

    /// A shell keeps this apart from the log, which a leader can replace with any other.
    pub fn floor(&self) -> Floor {
        self.floor
    }

    /// What [`Self::floor`] was before the node's start.
    pub fn note_floor(&mut self, floor: Floor) {
        self.floor = floor;
        self.raise_floor();
    }

    fn raise_floor(&mut self) {
        if self.state.keys.ring().root() == self.root
            && let Some(higher) = self.state.floor_above(self.floor)
        {
            self.floor = higher;
        }
    }

    pub fn hear_countersignature(&mut self, statement: Statement, by: &pb::Countersignature) {
        self.leader.iter_mut().for_each(|leader| leader.hear_countersignature(&self.state, statement, by));
    }

    /// After an error the node must stop: its state would differ from its peers'.
    pub fn apply(&mut self, now: BootTime, command: &Command) -> Result<(), FormatError> {
        let entry = command.decode()?;
        let counted = self.state.apply(&entry, command.version());
        self.raise_floor();
        if matches!(entry.changes[..], [.., state::Change::Checkpoint { .. }]) {
            self.checkpoint_at = Some(now);
        }
        self.nodes.note_logged(command.0.len());
        if self.past == Past::New && self.state.roster.placed.is_some() {
            self.past = Past::Unknown;
        }
        if let Some(leader) = &mut self.leader
            && !leader.note_applied(&self.state, &entry, counted)
        {
            tracing::warn!(
                "the leader starts afresh: a proposal is lost, its log is old, or deliveries must stop"
            );
            let term = leader.term();
            self.leading(now, term);
        }
        Ok(())
    }

    /// Whether a reign may begin before these entries of earlier reigns are applied. Checkpoints change nothing that it
    /// reads until its own first entry is, so a slow disk can save both in one sync.
    pub fn may_lead_before(&self, unapplied: &[Command]) -> bool {
        let is_routine =
            |it: &state::Change| matches!(it, state::Change::Checkpoint { .. } | state::Change::NoteSaved(_));
        self.state.lead.has_leased
            && !self.state.restore.is_from_backup
            && unapplied
                .iter()
                .all(|command| command.decode().is_ok_and(|it| it.changes.iter().all(is_routine)))
    }

    pub fn leading(&mut self, now: BootTime, term: u64) {
        self.following(None);
        self.shelf.begin_reign();
        self.leader =
            Some(Box::new(Leader::new(&self.state, term, now, &mut self.entropy, self.edges_an_entry)));
    }

    pub fn following(&mut self, leader: Option<Contact>) {
        self.leader_elsewhere = leader.filter(|leader| leader.key != self.own_key);
        if self.leader.take().is_some() {
            let served = self.links.extract_if(.., |_, (service, _)| *service != Service::Device);
            self.outdated.extend(served.map(|(link, (service, _))| (link, service)));
        }
    }

    /// A node's wall clock, read between `asked` and `now`. Give each node's about once a second.
    pub fn wall_clock(&mut self, node: PublicKey, reading: Time, asked: BootTime, now: BootTime) {
        self.clocks.record_wall(node, reading, asked, now);
    }

    /// How another node answered a probe, if it did. `own_saved` is the last log index on this node's disk.
    pub fn hear_node(&mut self, node: PublicKey, news: Option<NodeNews>, own_saved: u64, now: BootTime) {
        self.nodes.hear(node, news, own_saved, now);
    }

    /// For how long a node's process has been running. Give each node's, and this one's, with its wall clock.
    pub fn hear_uptime(&mut self, node: PublicKey, uptime: Duration, now: BootTime) {
        self.nodes.hear_uptime(node, uptime, now);
    }

    /// What a sync of a node's log takes. Give each node's, and this one's, with its wall clock.
    pub fn hear_sync_time(&mut self, node: PublicKey, time: Duration) {
        self.nodes.sync_times.insert(node, time);
    }

    /// By how much a node's log can still grow, if its disk is full. Give each node's, and this one's, with its wall clock.
    pub fn hear_disk(&mut self, node: PublicKey, last_bytes: Option<u64>) {
        self.nodes.hear_disk(node, last_bytes);
    }

    /// Authority time as this node knows it, for [`Self::keep_time`] on the others.
    pub fn kept_time(&self, now: BootTime) -> Option<KeptTime> {
        let own = self.leader.as_ref().and_then(|leader| leader.clock());
        Some(own.or(self.clocks.kept())?.to_keep(own.is_some(), now))
    }

    /// Another node's time, read between `asked` and `now`. It spans the gap before this node's next reign.
    pub fn keep_time(&mut self, told: KeptTime, asked: BootTime, now: BootTime) {
        self.clocks.keep(told, asked, now);
    }

    /// Whether a placement has taken effect, so that relays could tell of it if the log were lost.
    pub fn has_witnesses(&self) -> bool {
        self.state.roster.effective_epoch > 0
    }

    /// The network has had relays. A log without a placement is then a lost one, and not a new network's.
    pub fn note_use(&mut self) {
        self.past = Past::InUse;
    }

    /// Whether the root key has said that the network is new, and it has had no placement since.
    pub fn is_new(&self) -> bool {
        self.past == Past::New && self.state.roster.placed.is_none()
    }

    /// What [`Self::is_new`] says on another running node. A shell must not store it.
    pub fn note_new(&mut self) {
        if self.state.roster.placed.is_none() {
            self.past = self.past.max(Past::New);
        }
    }

    /// Signing keys with a lower epoch are retired. A shell keeps this apart from the log.
    pub fn oldest_signer(&self) -> u32 {
        self.state.roster.oldest_signer.max(self.oldest_signer)
    }

    /// What [`Self::oldest_signer`] once was. An old or empty log then brings no retired key back.
    pub fn note_retirement(&mut self, oldest_signer: u32) {
        self.oldest_signer = self.oldest_signer.max(oldest_signer);
    }

    /// The log's placement, once, if it is later than the noted one. A shell keeps it apart from the log.
    pub fn take_placement_to_note(&mut self) -> Option<pb::Signed> {
        let (State { roster, keys, .. }, (epoch, noted)) = (&self.state, &self.noted_placement);
        let is_later =
            (keys.epoch(), roster.epoch()) > (noted.signer, *epoch) && !self.state.restore.is_closed;
        let signed = keys.renewed::<pb::Placement>(&roster.placed.as_ref().filter(|_| is_later)?.signed.0);
        self.note_placement(signed.clone());
        Some(signed)
    }

    /// What [`Self::take_placement_to_note`] last gave. An old or empty log then knows which relays to hear.
    pub fn note_placement(&mut self, signed: pb::Signed) {
        self.noted_placement =
            (pb::Placement::unverified(&signed).map_or(0, |placement| placement.epoch), signed);
    }

    /// The voting nodes. The leader passes them on to relays and devices.
    pub fn set_members(&mut self, mut members: Vec<Contact>) {
        Contact::sort(&mut members);
        if Contact::are_settled(&members) {
            self.members = Some(members);
        }
    }

    /// Whether most relays have saved a placement that names this node, so that no restore forgets it.
    /// `None` unless this node leads.
    pub fn have_relays_saved(&self, node: &Contact) -> Option<bool> {
        let (leader, roster) = (self.leader.as_ref()?, &self.state.roster);
        let is_named = |placement: &pb::Placement| placement.authorities.contains(&node.into());
        Some(roster.placement().is_none_or(|it| is_named(it) && leader.is_placement_saved(&self.state)))
    }

    /// The nodes that the log's placement names.
    pub fn node_list(&self) -> Option<NodeList> {
        let (State { roster, keys, restore, .. }, placed) = (&self.state, self.state.roster.placed.as_ref()?);
        // Only an open log signs its placement anew.
        NodeList::of(
            if restore.is_closed { placed.signed.0.signer } else { keys.epoch() },
            roster.placement()?,
        )
    }

    /// The same for a closed log, whose placement may be a relay's, if the list follows from this node's own.
    pub fn proven_node_list(&self, own: ListNumber) -> Option<NodeList> {
        let (list, placement) = (self.node_list()?, self.state.roster.placement()?);
        (list.number > own
            && self.follows_own_list(own, self.state.keys.ring(), list.number.signer, placement))
        .then_some(list)
    }

    /// `own` is the number of this node's list. A folder from before release 0.5.0 may lie before the chain's beginning.
    fn follows_own_list(
        &self,
        own: ListNumber,
        ring: &KeyRing,
        signer: u32,
        placement: &pb::Placement,
    ) -> bool {
        let noted = pb::Placement::unverified(&self.noted_placement.1).unwrap_or_default();
        let is_on_chain = noted.is_countersigned || self.is_founded_on_chain;
        let digest = Contact::digest(self.members.as_deref().unwrap_or(&self.first_nodes));
        let known =
            is_on_chain.then_some(KnownNodes { signer: own.signer.max(1), digest, ..KnownNodes::default() });
        KnownNodes::after(known.as_ref(), ring, signer, placement).is_ok()
    }

    /// The nodes that a relay's placement names, if a key in force has signed it, the list follows from this node's own,
    /// and the relay is to be believed.
    /// A stranger is, about a placement that names it, if this node knows no relay at all.
    pub fn node_list_in(
        &self,
        relay: PublicKey,
        recalled: &pb::Recalled,
        own: ListNumber,
    ) -> Option<NodeList> {
        let (mut ring, signed) = (self.state.keys.ring().clone(), recalled.placement.as_ref()?);
        ring.retire_before(self.oldest_signer());
        // Stopping at the first bad one bounds the signature checks that a stranger can cause.
        recalled.signers.iter().try_for_each(|card| ring.add_signer(card).map(drop)).ok()?;
        let placement: pb::Placement = ring.open(signed).ok()?;
        let names_relay = |it: &pb::Placement| it.relays.iter().any(|card| card.key == relay.0[..]);
        let (roster, (noted_epoch, noted)) = (&self.state.roster, &self.noted_placement);
        let is_believed = match roster.by_key(relay) {
            Some(known) => roster.refusal(known).is_none(),
            None if roster.placed.is_none() && *noted_epoch == 0 => names_relay(&placement),
            None => pb::Placement::unverified(noted).is_ok_and(|noted| names_relay(&noted)),
        };
        NodeList::of(signed.signer, &placement)
            .filter(|_| is_believed && self.follows_own_list(own, &ring, signed.signer, &placement))
    }

    pub fn reach(&self) -> Reach {
        Reach::of(&self.state)
    }

    /// Whether the log is known to be old, and has yet to take back what it lacks.
    pub fn is_closed(&self) -> bool {
        self.state.restore.is_closed
    }

    /// Whether this is the TLS key of a relay that a leader would give leases to.
    pub fn serves_relay(&self, key: PublicKey) -> bool {
        let roster = &self.state.roster;
        roster.by_key(key).is_some_and(|relay| roster.refusal(relay).is_none())
    }

    /// Sends one relay to a node that runs but turns this one away. Its folder may be from before both others were
    /// replaced, and it takes a later list of nodes only from relays, which dial nobody but their leader.
    pub fn send_relay_to(&mut self, net: &mut dyn Network, node: &Contact) {
        // A relay that leaves a closed log would have to tell everything again.
        if self.leader.is_none() || self.is_closed() {
            return;
        }
        let leased = self.links.iter().filter(|(_, (service, _))| *service == Service::Lease);
        let links =
            Vec::from_iter(leased.filter(|(_, (_, key))| self.serves_relay(*key)).map(|(link, _)| *link));
        if let Some(&link) = links.get(self.entropy.below(links.len().max(1) as u64) as usize) {
            guide::point_to_leader(net, link, Service::Lease, Some(node));
            self.forget(link);
        }
    }

    /// Requests that an operator was allowed to make. Answer each with [`Self::answer_node`].
    pub fn take_node_requests(&mut self) -> Vec<(LinkId, NodeRequest)> {
        self.leader.as_mut().map(|leader| leader.take_node_requests()).unwrap_or_default()
    }

    /// Does nothing if the link has ended, or has been turned away since.
    pub fn answer_node(&mut self, net: &mut dyn Network, link: LinkId, reply: &Reply) {
        if self.links.contains_key(&link) {
            net.send(link, &reply.encode());
        }
    }

    /// Takes a few microseconds for each million grants.
    pub fn snapshot(&self) -> Snapshot {
        Snapshot(self.state.image())
    }

    /// Ends this node's lead, if it has one.
    pub fn restore(&mut self, mut restored: Restored) {
        restored.0.keys.keep_dossier_key(&self.state.keys);
        let leader = self.leader_elsewhere.take();
        self.following(leader);
        self.state = *restored.0;
        self.raise_floor();
    }

    pub fn metrics(&self, now: BootTime) -> Metrics {
        let state = &self.state;
        let mut metrics = Metrics {
            checkpoint: state.lead.checkpoint,
            revocation: state.revocations.latest(),
            revocation_committed: state.revocations.committed(),
            placement_epoch: state.roster.epoch(),
            effective_epoch: state.roster.effective_epoch,
            devices: state.directory.devices().unrevoked(),
            grants: state.directory.grants().len(),
            ..Metrics::default()
        };
        if let Some(leader) = &self.leader {
            let Self { nodes, own_key, past, .. } = self;
            let (reign, members, own_key, past) = (leader.reign(), self.members.as_deref(), *own_key, *past);
            View { state, reign, shelf: &self.shelf, nodes, members, own_key, past, now }
                .add_metrics(&mut metrics);
        }
        metrics
    }

    fn with_leader<T>(
        &mut self,
        net: &mut dyn Network,
        now: BootTime,
        act: impl FnOnce(&mut Leader, &mut Turn) -> T,
    ) -> Option<T> {
        let leader = self.leader.as_mut()?;
        let mut turn = Turn {
            net,
            now,
            state: &self.state,
            entropy: &mut self.entropy,
            clocks: &self.clocks,
            nodes: &self.nodes,
            own_key: self.own_key,
            members: self.members.as_deref(),
            first_nodes: &self.first_nodes,
            past: self.past,
            oldest_signer: self.oldest_signer,
            noted_placement: &self.noted_placement,
            shelf: &mut self.shelf,
            inherited_marks: &self.inherited_marks,
            worker: &*self.worker,
            due: now + IDLE_POLL,
            ended: Vec::new(),
        };
        let result = act(leader, &mut turn);
        self.past = turn.past;
        for link in turn.ended {
            leader.forget(link);
            self.links.remove(&link);
        }
        if let Some(clock) = leader.clock() {
            self.clocks.keep_own(clock);
        }
        Some(result)
    }

    fn forget(&mut self, link: LinkId) {
        self.links.remove(&link);
        if let Some(leader) = &mut self.leader {
            leader.forget(link);
        }
    }
}

impl Node for Authority {
    fn opened(
        &mut self,
        net: &mut dyn Network,
        _: BootTime,
        link: LinkId,
        service: Service,
        peer: PublicKey,
    ) {
        let operators = &self.state.operators;
        let is_valid = |operator| operators.all[operator].is_valid(self.state.lead.time.early);
        if service == Service::Admin && operators.by_key(peer).is_some_and(is_valid) {
            net.trust(link);
            if let Some(leader) = &mut self.leader {
                leader.operator_connected(&self.state, link, peer);
            }
        }
        self.links.insert(link, (service, peer));
    }

    fn frame(&mut self, net: &mut dyn Network, now: BootTime, link: LinkId, frame: Bytes) {
        let Some(&(service, peer)) = self.links.get(&link) else { return };
        if service == Service::Device {
            guide::show_the_way(net, &self.state, link, peer, frame);
        } else if let Some(paper) = pb::Keep::read(&frame).filter(|_| service == Service::Admin) {
            self.keep(net, now, (link, peer), paper);
        } else if self.leader.as_ref().is_some_and(|leader| !leader.is_stalled(now)) {
            self.with_leader(net, now, |leader, turn| leader.frame(turn, link, service, peer, frame));
            return;
        } else {
            guide::point_to_leader(net, link, service, self.leader_elsewhere.as_ref());
        }
        self.forget(link);
    }

    fn closed(&mut self, _: &mut dyn Network, _: BootTime, link: LinkId) {
        self.forget(link);
    }

    fn poll(&mut self, net: &mut dyn Network, now: BootTime) -> BootTime {
        for (link, service) in self.outdated.drain(..) {
            guide::point_to_leader(net, link, service, self.leader_elsewhere.as_ref());
        }
        let due = self.with_leader(net, now, |leader, turn| {
            leader.poll(turn);
            turn.due
        });
        if let Some(term) = self.leader.as_ref().filter(|it| it.has_lost_time()).map(|it| it.term()) {
            tracing::warn!("the time is no longer known closely enough to sign, so the leader starts afresh");
            self.leading(now, term);
            return now;
        }
        due.unwrap_or(now + IDLE_POLL)
    }
}
