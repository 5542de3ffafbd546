//! Holds the parts, and passes events on to them. It has no rules of its own but the order of a turn.
//! `frames` says who gets each frame, `effects` who gets each effect, and `parts` what each may borrow.

mod effects;
mod foresight;
mod frames;
mod parts;
mod report;

use std::time::Duration;

use bytes::Bytes;
use postern_store::{Config, Disk, Event, OpenError, SyncPoint};
use postern_wire::pb::Reason;
use postern_wire::{
    Admission, BootId, BootTime, Call, Entropy, IdSet, Knock, KnownNodes, LinkId, Network, Node, Precedence,
    PublicKey, Service, Time,
};

use self::report::SyncWait;
use crate::accept::Accepts;
use crate::callers::Callers;
use crate::custody::{Custody, Damage, Expiry, MANY_EDGES, Reader, Redating};
use crate::deliver::Sessions;
use crate::desk::Desk;
use crate::effect::Effects;
use crate::evidence::Evidence;
use crate::fence::{DeadMan, Encoders, Fence, Sockets};
use crate::identity::Identity;
use crate::ledger::{DiskNote, Ledger};
use crate::links::{Carried, Peers, Uplink};
use crate::proofs::{Checker, Origin, Proofs};
use crate::repair::Merges;
use crate::replicas::Replicas;
use crate::route::{Route, ServerLink};
use crate::wake::{WakeCall, WakeFailure, Wakes};
use crate::work::{Slice, steps_taken};

/// How often timeouts, expiries and exposed connections are looked at.
const TICK: Duration = Duration::from_millis(50);
/// A relay with a crowd spaces its commits as if the other zones were this far away.
const CROWDED_ROUND_TRIP: Duration = Duration::from_millis(40);
/// A disk that has had one read for this long hangs. One that is merely overloaded is given less at a time.
const READ_HANGS_AFTER: Duration = Duration::from_secs(10);

pub struct Relay {
    identity: Identity,
    entropy: Entropy,
    /// The time of the event that is being handled.
    now: BootTime,
    started_at: BootTime,
    next_tick: BootTime,
    failure: Option<String>,
    /// All that had been kept when the relay was told to stop.
    last_to_save: SyncPoint,
    /// The places that could not be read at the boot.
    damaged_at_boot: u64,
    sync_wait: SyncWait,
    /// See [`Self::withdraw_while_disk_hangs`].
    is_withdrawn: bool,
    effects: Effects,

    accepts: Accepts,
    callers: Callers,
    sessions: Sessions,
    desk: Desk,
    merges: Merges,
    proofs: Proofs,
    replicas: Replicas,
    evidence: Evidence,
    wakes: Wakes,
    certificate_fault: Option<String>,
    ledger: Ledger,
    uplink: Uplink,
    peers: Peers,
    carried: Carried,
    fence: Fence,
    custody: Custody,
    expiry: Expiry,
    redating: Redating,
    damage: Damage,
}

impl Relay {
    pub fn open(
        identity: Identity,
        disk: Box<dyn Disk>,
        store: Config,
        dead_man: Box<dyn DeadMan>,
        checker: Box<dyn Checker>,
        mut entropy: Entropy,
        now: BootTime,
    ) -> Result<Self, OpenError> {
        let recovered = Custody::open(disk, store, now)?;
        if recovered.found.damaged > 0 {
            tracing::warn!(
                places = recovered.found.damaged,
                "the store is damaged; peers will supply what is lost"
            );
        }
        let mut relay = Self {
            ledger: Ledger::new(&identity, BootId(entropy.bytes())),
            proofs: Proofs::new(checker, identity.root.network()),
            identity,
            entropy,
            now,
            started_at: now,
            next_tick: now,
            failure: None,
            last_to_save: SyncPoint::default(),
            damaged_at_boot: recovered.found.damaged,
            sync_wait: SyncWait::default(),
            is_withdrawn: false,
            damage: Damage::new(recovered.found.damaged > 0),
            effects: Effects::new(),
            fence: Fence::new(dead_man),
            uplink: Uplink::default(),
            custody: recovered.custody,
            expiry: Expiry::default(),
            redating: Redating::default(),
            callers: Callers::new(now),
            sessions: Sessions::default(),
            desk: Desk::default(),
            peers: Peers::default(),
            carried: Carried::default(),
            replicas: Replicas::default(),
            accepts: Accepts::default(),
            merges: Merges::default(),
            evidence: Evidence::default(),
            wakes: Wakes::default(),
            certificate_fault: None,
        };
        relay.count_as_many(MANY_EDGES);
        if let Some(error) = recovered.unreadable.or_else(|| relay.apply().recall_signed_records().err()) {
            relay.failure =
                Some(format!("the store was written by a newer release, or for another network: {error}"));
        } else {
            relay.apply().recall_loss(recovered.found, recovered.checkpoints_past_gap);
            relay.repair().take_up_replicas();
            relay.repair().recall_milestone(recovered.found);
            relay.record().summon_again(recovered.found.damaged > 0);
        }
        Ok(relay)
    }

    /// Without encoders, it packs every frame itself.
    pub fn encode_on(&mut self, encoders: Box<dyn Encoders>) {
        self.fence.encode_on(encoders);
    }

    /// A device or a partition with so many edges is indexed, and not walked. A simulation sets a low number before any
    /// event, so that its few phones count as hubs.
    pub fn count_as_many(&mut self, edges: usize) {
        self.custody.mail_mut().index_from(edges);
    }

    /// Gives it the last [`Self::disk_note`] of an earlier boot, before any event.
    pub fn recall_disk(&mut self, note: DiskNote) {
        self.ledger.recall_disk(note, &self.custody);
    }

    /// It changes at most twice in a boot.
    pub fn disk_note(&mut self) -> Option<DiskNote> {
        self.ledger.disk_note(&mut self.custody)
    }

    /// Set once the relay can do nothing more. The process must exit and start again.
    pub fn failure(&self) -> Option<&str> {
        self.failure.as_deref()
    }

    /// The authority nodes that it believes. A shell keeps this apart from the disk, for the next boot's [`Identity`].
    pub fn known_nodes(&self) -> Option<&KnownNodes> {
        self.ledger.known_nodes()
    }

    /// Closes the gate for good, fences, and then hands the lease back, so that no commit waits it out.
    pub fn stop(&mut self, net: &mut dyn Network, now: BootTime) {
        let net = &mut Sockets::new(net);
        self.now = now;
        self.apply().fencing().void_lease(net);
        self.pass_on_effects(net);
        self.uplink.hand_back(net);
        // Nobody waits for the chunks of an upload, but their sender would have to pay for them again.
        self.last_to_save = self.custody.sync_point();
        self.custody.commit();
    }

    /// After [`Self::stop`]: there is nothing more to wait for.
    pub fn has_stopped(&self) -> bool {
        self.uplink.has_parted() && self.custody.store().durable() >= self.last_to_save
    }

    pub fn releasing(&self, now: BootTime) -> Result<(), Reason> {
        self.ledger.view(now).gate.open(now)?;
        if self.is_withdrawn { Err(Reason::Busy) } else { Ok(()) }
    }

    /// Whether this relay itself can take new bundles.
    pub fn accepting(&self) -> Result<(), Reason> {
        if self.is_withdrawn { Err(Reason::Busy) } else { self.view().accepting(&self.custody) }
    }

    /// The relay only passes it on to the authority, which needs it after every machine has rebooted.
    pub fn read_wall_clock(&mut self, reading: Time, now: BootTime) {
        self.uplink.note_wall_clock(reading, now);
    }

    /// A phone to wake, if one is due. Ask only when the call can be made at once.
    pub fn next_wake_call(&mut self, now: BootTime) -> Option<WakeCall> {
        self.now = now;
        self.wake().next_call()
    }

    /// Such a call is made again later, and so is one of which the relay hears nothing. `detail` is for operators.
    pub fn wake_call_failed(&mut self, now: BootTime, call: &WakeCall, failure: WakeFailure, detail: String) {
        self.now = now;
        self.wake().call_failed(call, failure, detail);
    }

    /// The push service keeps the wake for `life`, which is [`crate::WAKE_LIFE`] unless it has said less.
    pub fn wake_call_went_through(&mut self, now: BootTime, call: &WakeCall, life: Duration) {
        self.now = now;
        self.wake().call_went_through(call, life);
    }

    fn take_store_events(&mut self, net: &mut Sockets) {
        while self.failure.is_none()
            && let Some(event) = self.custody.poll(self.now)
        {
            match event {
                Event::Read { token, record } => match self.custody.mail_mut().finish_read(token) {
                    Some((reader, at)) if record.is_none() => self.damage.note_read(at, reader, token),
                    Some((reader, _)) => self.record_arrived(net, reader, token, &record),
                    None => {}
                },
                Event::Unreadable(tokens) => self.give_up_reads(net, &tokens),
                Event::Copied(copies) => self.custody.mail_mut().take_copies(&copies),
                Event::Sweep(records) => self.custody.sweep(&records),
                Event::Damaged(segment) => self.damage.note_segment(segment),
                Event::Failed(why) => self.failure = Some(why),
            }
        }
    }

    /// The records may be sound, so nothing is written off, and no device may go past them. A device is sent on to another
    /// custodian. The other readers wait, ask again later, or say that their answer is incomplete.
    fn give_up_reads(&mut self, net: &mut Sockets, tokens: &[u64]) {
        let mut given_up = IdSet::default();
        for &token in tokens {
            match self.custody.mail().reader_of(token) {
                Some(
                    Reader::Session(session)
                    | Reader::Drain(session)
                    | Reader::Sender(Route { via: None, session }),
                ) if self.fence.is_open(session) => self.drop_link(net, session),
                Some(Reader::Session(_) | Reader::Drain(_) | Reader::Sender(_) | Reader::Redating) | None => {
                }
                Some(reader) => {
                    given_up.insert(token);
                    self.record_arrived(net, reader, token, &None);
                }
            }
        }
        self.custody.mail_mut().cancel_reads(&given_up);
    }

    fn record_arrived(&mut self, net: &mut Sockets, reader: Reader, token: u64, record: &Option<Bytes>) {
        match reader {
            Reader::Session(link) | Reader::Drain(link) => self.sessions.record_arrived(link, token, record),
            Reader::Merges(link) => self.repair().merge_record_arrived(net, link, token, record),
            Reader::Copies(peer) => self.accept().chunk_read(net, peer, token, record),
            Reader::Sender(route) => self.accept().owed_receipt_arrived(net, route, token, record),
            Reader::Testimony => self.evidence.testifier().record_arrived(&mut self.custody, token, record),
            Reader::Search => self.evidence.searched_record_arrived(token, record),
            Reader::Redating => self.redating.arrived(&mut self.custody.mail_mut(), token, record),
            Reader::Expiry => self.expiry.arrived(&mut self.custody.mail_mut(), token, record),
        }
    }

    fn take_checked_receipts(&mut self, net: &mut Sockets) {
        while let Some(checked) = self.proofs.next_done(self.now) {
            match checked.origin {
                Origin::Copies { peer, pass_on } => {
                    self.deliver().keep_copies(peer, pass_on, checked.genuine)
                }
                Origin::Merge { id, .. } => self.repair().take_checked(net, id, checked),
            }
            self.pass_on_effects(net);
        }
    }

    fn write_off_some(&mut self, net: &mut Sockets) {
        let written_off = self.damage.write_off_some(&mut self.custody);
        if let Some(time) = self.view().gate.time(self.now) {
            self.damage.note_time(&mut self.custody, time.late);
        }
        let Some((losses, readers)) = written_off else { return };
        for partition in losses.partitions {
            self.repair().distrust_copy(partition);
            self.deliver().compare_again(partition);
        }
        readers.into_iter().for_each(|(reader, token)| self.record_arrived(net, reader, token, &None));
    }

    /// Whoever waits for a write has two other custodians at work. But whoever waits for a read has asked this relay
    /// alone, and would stay for as long as pings are answered. So to phones and peers a relay that cannot read is
    /// down, which they all know how to handle. It keeps its links to the authority, to say why.
    fn withdraw_while_disk_hangs(&mut self, net: &mut Sockets) {
        let hangs = self.read_load().stall >= READ_HANGS_AFTER;
        match (std::mem::replace(&mut self.is_withdrawn, hangs), hangs) {
            (false, true) => {
                tracing::warn!("the disk does not finish a read; phones and peers are turned away");
                self.fence.reset_all(net, &mut self.effects);
                self.peers.reset_callers(net, self.now, &mut self.effects);
                self.pass_on_effects(net);
            }
            (true, false) => tracing::info!("the disk reads again"),
            _ => {}
        }
    }

    fn tick(&mut self, net: &mut Sockets) {
        self.next_tick = self.now + TICK;
        self.fence.date_writes(self.next_tick);
        self.sync_wait.follow(self.custody.store(), self.now);
        self.withdraw_while_disk_hangs(net);
        let (mut following, peers) = self.following_and_peers();
        following.tick_showing(net, peers);
        following.tick_detours(net, peers);
        self.carried.drop_strangers(net, self.ledger.view(self.now));
        self.peers.set_choosing(self.sessions.has_long_waits(self.now));
        self.peers.tick(net, self.ledger.view(self.now), &mut self.effects);
        self.apply().fencing().fence_expiring(net);
        self.pass_on_effects(net);
        self.accepts.note_crowd(net.is_crowded());
        self.accept().end_outages();
        self.accept().end_idle_links(net);
        self.accept().recall_from_slow_peers(net);
        self.accept().send_owed_receipts(net);
        self.sessions.send_receipt_copies(net, &mut self.peers);
        self.sessions.send_secondings(net, &mut self.peers);
        self.deliver().second_receipts(net);
        self.deliver().tick_sessions(net);
        self.deliver().tick_lookouts(net);
        self.redating.step(&mut self.custody.mail_mut());
        let in_touch = self.peers.co_custodians_in_touch(self.now).count();
        self.follow().tick_feed(net, in_touch);
        self.wake().tick(net);
        self.repair().tick(net);
        self.ledger.follow_disk(&self.custody);
        let departed = self.sessions.take_departed();
        self.record().tick(net, |device| departed.contains(&device));
        self.pass_on_effects(net);
        // Testimony is about what ended edges hold.
        let held_from = self.evidence.testifier().holds_up_purges_from(&self.custody);
        self.apply().purge_step(held_from);
        let early = self.view().gate.time(self.now).map(|time| time.early);
        let least = if net.is_crowded() { CROWDED_ROUND_TRIP } else { Duration::ZERO };
        self.custody.tick(self.now, early, self.peers.shortest_round_trip().max(least));
        if let Some(early) = early {
            self.expiry.step(&mut self.custody.mail_mut(), self.now, early);
        }
    }

    /// After *maybe*, no socket may send the bundle again. So this relay's statements wait until none holds it.
    fn take_back_cancelled(&mut self, net: &mut Sockets) {
        let draining = self.evidence.draining();
        for device in self.custody.take_newly_fenced() {
            self.sessions.review_soon(device);
            draining.entry(device).or_insert(self.now);
        }
        draining.retain(|device, since| {
            let is_cancelled = |grant, bundle| self.custody.notes().is_cancelled(*device, grant, bundle);
            let mut is_draining = false;
            for link in self.sessions.links_of(*device) {
                if self.fence.lets_drain(net, *link, is_cancelled, self.now - *since) {
                    is_draining = true;
                } else {
                    self.fence.take_back(net, *link, is_cancelled, &mut self.effects);
                }
            }
            is_draining
        });
        self.pass_on_effects(net);
    }

    /// A replaced custodian hears of no cancellation, so it leaves nothing in its sockets.
    fn take_back_moved(&mut self, net: &mut Sockets) {
        let has_moved = |grant, _| {
            self.custody
                .directory()
                .edge(grant)
                .is_none_or(|edge| self.replicas.get(edge.partition).is_none())
        };
        for link in self.fence.links() {
            self.fence.take_back(net, link, has_moved, &mut self.effects);
        }
    }

    /// Sessions with news and drains that have waited in line each get a slice. Returns whether any is left over.
    fn serve_sessions(&mut self, net: &mut Sockets) -> bool {
        self.sessions.begin_serving(net, self.now);
        let slice = Slice::begin();
        while !slice.is_over()
            && let Some(link) = self.sessions.next_awake()
        {
            self.charging(net, link, |relay, net| relay.deliver().serve(net, link, false));
        }
        let slice = Slice::begin();
        while !slice.is_over()
            && let Some(link) = self.deliver().call_drain()
        {
            self.charging(net, link, |relay, net| relay.deliver().serve(net, link, true));
        }
        slice.is_over() || self.sessions.has_awake() || self.sessions.line_waits_for_turn()
    }

    /// If the link is a device's, the device pays for the work and for all its effects.
    fn charging<T>(
        &mut self,
        net: &mut Sockets,
        link: LinkId,
        work: impl FnOnce(&mut Self, &mut Sockets) -> T,
    ) -> T {
        let before = steps_taken();
        let outcome = work(self, net);
        self.pass_on_effects(net);
        self.sessions.charge_link(net, link, steps_taken() - before, self.now);
        outcome
    }

    /// Ends a link of any kind, and forgets it.
    fn drop_link(&mut self, net: &mut Sockets, link: LinkId) {
        self.fence.reset(net, link, &mut self.effects);
        self.peers.reset(net, self.now, link, &mut self.effects);
        self.follow().reset(net, link);
        self.desk.reset(net, link);
        self.carried.reset(net, link);
        self.pass_on_effects(net);
    }
}

impl Node for Relay {
    fn knocked(&mut self, now: BootTime, knock: &Knock) -> Precedence {
        self.callers.judge_knock(self.ledger.view(now), self.identity.key, knock)
    }

    fn called(&mut self, now: BootTime, call: &Call) -> Option<Admission> {
        let on_tls_since = self.sessions.on_tls_since(call.device);
        let keeps = |partition| self.replicas.get(partition).is_some();
        let (key, _) = self.custody.directory().caller(call.device, keeps)?;
        self.callers.judge_call(self.ledger.view(now), key, call, on_tls_since)
    }

    fn opened(
        &mut self,
        net: &mut dyn Network,
        now: BootTime,
        link: LinkId,
        service: Service,
        peer: PublicKey,
    ) {
        let net = &mut Sockets::new(net);
        self.now = now;
        match (service, ServerLink::opened(link, service)) {
            _ if self.failure.is_some() => net.reset(link),
            (Service::Peer, _) if self.peers.dialled(link).is_some() || self.uplink.is_call_to_peer(link) => {
            }
            (Service::Device | Service::Peer, _) if self.is_withdrawn => net.reset(link),
            (Service::Device, _) => {
                self.fence.open(link);
                self.sessions.open(link, peer, net.caller(link), now);
            }
            (Service::Peer, Some(link))
                if self.ledger.booted_by().is_none()
                    && (self.uplink.guidance.is_lost(now) || self.view().member_with(peer).is_some()) =>
            {
                self.uplink.guidance.ask_and_keep(net, self.ledger.view(now), link, peer)
            }
            (Service::Peer, Some(link)) => {
                self.peers.connected(net, self.ledger.view(now), link, peer, &mut self.effects)
            }
            (Service::Admin, Some(link)) => {
                self.desk.open(net, self.ledger.view(now), &self.custody, link, peer)
            }
            (Service::Detour, _) => self.carried.open(net, self.ledger.view(now), link, peer),
            (Service::Lease, _) if self.uplink.note_opened(net, link, now) => {}
            (Service::Feed, _) if self.uplink.is_feed(link) => {}
            _ => net.reset(link),
        }
        self.pass_on_effects(net);
    }

    fn foresee(&self, link: LinkId, frames: &[&[u8]]) {
        self.warm_for(link, frames);
    }

    fn frame(&mut self, net: &mut dyn Network, now: BootTime, link: LinkId, frame: Bytes) {
        let net = &mut Sockets::new(net);
        self.now = now;
        let outcome = self.charging(net, link, |relay, net| relay.dispatch(net, link, frame));
        if let Err(error) = outcome {
            tracing::debug!(%error, ?link, "dropping a link");
            self.drop_link(net, link);
        }
    }

    fn drained(&mut self, net: &mut dyn Network, now: BootTime, link: LinkId) {
        self.now = now;
        if !self.sessions.drained(link)
            && let Some(caller) = self.peers.caller(link)
        {
            self.repair().serve_merges(&mut Sockets::new(net), caller.link);
        }
    }

    fn closed(&mut self, net: &mut dyn Network, now: BootTime, link: LinkId) {
        self.now = now;
        self.carried.forget(link);
        self.drop_link(&mut Sockets::new(net), link);
    }

    fn poll(&mut self, net: &mut dyn Network, now: BootTime) -> BootTime {
        let net = &mut Sockets::new(net);
        self.now = now;
        self.apply().fencing().fence_if_stale(net);
        self.pass_on_effects(net);
        self.custody.mail_mut().sort(now);
        self.take_store_events(net);
        if self.failure.is_some() {
            return now + TICK;
        }
        self.write_off_some(net);
        self.take_checked_receipts(net);
        self.fence.take_encoded(net);
        if now >= self.next_tick {
            self.tick(net);
        }
        let is_freeing = self.custody.mail_mut().go_on_freeing(self.evidence.testifier().counting());
        let confirmation = self.ledger.confirmation(self.custody.store().durable());
        if confirmation.saved.checkpoint > 0 {
            self.custody.forget_loss();
        }
        self.follow().poll(net, confirmation);
        self.desk.answer(net, self.custody.store().durable());
        self.uplink.fill_feed(net, |bytes_max| self.evidence.testifier().giving.next_frame(bytes_max));
        let mut accepting = self.accept();
        accepting.count_own_copies();
        accepting.send_third_copies(net);
        accepting.send_signals(net);
        accepting.send_answers(net);
        for link in self.accept().take_unslowed(net) {
            self.sessions.resume_unless_resting(net, link);
        }
        self.take_back_cancelled(net);
        self.record().answer_synced_clearances(net);
        let (stored, do_phones_wait) = (self.accepts.stored(), self.sessions.has_long_waits(self.now));
        self.repair().run_merges(net, stored, do_phones_wait);
        let is_merging = self.repair().go_on_merging(net);
        self.pass_on_effects(net);
        let has_more = self.serve_sessions(net) || is_freeing || is_merging || self.damage.is_pending();
        self.fence.set_dead_man(now, self.ledger.view(now).gate);
        self.custody.commit();
        let due = if has_more { now } else { self.next_tick };
        self.custody.store().due().map_or(due, |store| store.min(due))
    }
}
