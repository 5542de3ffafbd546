//! Keeps the history, and checks on the wire what devices and operators cannot see.

use std::collections::{BTreeMap, BTreeSet};

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::time::Duration;

use bytes::Bytes;
use memchr::memmem;
use postern_device::State;
use postern_history::{Event, Options};
use postern_store::MemoryDisk;
use postern_wire::limits::{CALL_AGE_MAX, LEASE_AGE_MAX};
use postern_wire::pb::{from_device, lease_reply, lease_request, to_device};
use postern_wire::{
    Admission, BundleId, Call, DeviceId, DialNonce, Envelope, GrantId, Header, IdMap, IdSet, Lane, Lineage,
    LinkId, Message, Receipt, Service, Unpacker, pb,
};

use super::orders::Subject;
use crate::clock::{MS, Micros, true_time, unix};
use crate::net::Departure;
use crate::world::World;
use crate::world::hosts::{HostId, Role, ZONES};
use crate::{frames, trace};

/// The run under which the device library numbers the bundles that it has [`passed_over`].
const PASSED_OVER_RUN: u64 = u64::MAX;

/// Every payload starts with it.
pub(crate) const MARKER: &[u8] = b"PLAINTEXT";
/// Looking at the disks is slow, so only this share of the answers is checked.
const AUDITED_PERCENT: u64 = 15;

#[derive(Default)]
pub(crate) struct Observer {
    pub(crate) history: Vec<Event>,
    pub(crate) failures: Vec<String>,
    pub(crate) fingerprint: u64,
    pub(crate) device_ids: IdMap<HostId, DeviceId>,
    pub(crate) senders: IdMap<BundleId, HostId>,
    /// What each bundle for names was made from.
    pub(crate) drafts: IdMap<BundleId, super::drafts::Draft>,
    pub(super) values: super::values::Values,
    /// The bundles that a device has submitted with their keys.
    pub(crate) offered_whole: IdSet<BundleId>,
    pub(crate) accepted: IdSet<(BundleId, String)>,
    /// The last state that each sender's application saw for each recipient.
    pub(crate) states: IdMap<(BundleId, String), State>,
    /// When a phone's backup was last taken or put back.
    pub(crate) last_backup_step: Micros,
    /// Checkpoints that relays have read, each with the drawing of a nonce that it answers, in that order.
    pub(crate) checkpoints: Vec<(Micros, pb::Checkpoint)>,
    /// The directory number that each relay has last said that it follows.
    pub(crate) followed: IdMap<HostId, u64>,
    /// The edge, run and sequence number of each bundle that a device has submitted or passed over, and a relay handed over.
    pub(crate) submitted_places: BTreeSet<(GrantId, u64, u64)>,
    pub(crate) handed_places: BTreeSet<(GrantId, u64, u64)>,
    /// The same by id, since a repeat has a place of its own.
    pub(crate) handed_on_edges: BTreeSet<(GrantId, BundleId)>,
    /// By edge, run and sequence number: the first bundle that was submitted there.
    lineages: BTreeMap<(GrantId, u64, u64), Option<Lineage>>,
    /// Each file that has been submitted, as a thief would ask for it.
    pub(crate) files: Vec<pb::WantedFile>,
    /// The envelopes and chunks that merges have brought.
    pub(crate) merged_records: u64,
    /// For each relay, when merges first brought it each chunk.
    pub(crate) merged_chunks: IdMap<HostId, IdMap<u64, Micros>>,
    /// Those that any boot of any relay has admitted.
    calls: IdSet<DialNonce>,
    nonces: IdMap<Bytes, Micros>,
    /// For each relay, when it read each newer lease, and when it had drawn that one's nonce.
    leases: IdMap<HostId, Vec<(Micros, Micros)>>,
    pub(crate) greetings: super::greetings::Greetings,
    /// By link and ticket: what was submitted, and when.
    tickets: IdMap<(LinkId, u64), (Header, Micros)>,
    handed: IdSet<BundleId>,
    unpackers: IdMap<LinkId, Unpacker>,
    /// For each edge, the highest sequence number that its recipient has signed for.
    acknowledged: IdMap<GrantId, u64>,
    /// By lane and run: the files that a sender has taken back, or a recipient has signed off unread.
    pub(crate) ended_files: IdSet<(GrantId, u64)>,
    /// By lane and run: the files whose sender a relay has told that their order is blocked, once a leaving was asked.
    files_blocked_for_leaving: IdSet<(GrantId, u64)>,
    /// The lanes, of either kind, on which a recipient has signed for the gate's notice of a leaving.
    stopped_by_leaving: IdSet<GrantId>,
    /// The files of those, by run and recipient. A restored one may sign without knowing more of the file.
    files_stopped_by_leaving: IdSet<(u64, String)>,
    /// The orders of those, by recipient, if they had been handed over whole at the same position.
    orders_stopped_after_reading: IdSet<(BundleId, String)>,
    /// The same for each run, if a thief has signed. He may pass a gap, and so throw away mail that is yet to come.
    acknowledged_by_thief: BTreeMap<(GrantId, u64), u64>,
    /// The sender and the recipient of each grant that a device has read.
    pub(crate) ends: IdMap<GrantId, [DeviceId; 2]>,
    collects: IdMap<(LinkId, u64), Micros>,
    /// For each device, when it asked for the last caught-up verdict that it read.
    verdicts: IdMap<HostId, Micros>,
}

impl Observer {
    pub(crate) fn submitted_headers(&self) -> impl Iterator<Item = Header> {
        self.tickets.values().map(|(header, _)| *header)
    }

    /// Whether a restore has taken the order from its reader, who has then signed for its notice.
    pub(crate) fn was_stopped_after_reading(&self, order: BundleId, name: &str) -> bool {
        self.orders_stopped_after_reading.contains(&(order, name.to_owned()))
    }

    fn note_stopped_orders(&mut self, receipt: &Receipt, name: &str) {
        let skips = || receipt.skips.iter().filter(|it| it.reason == postern_wire::SkipReason::NotMember);
        let stopped = self.tickets.values().filter(|(Header { grant, place, .. }, _)| {
            (*grant, place.run) == (receipt.grant, receipt.place.run)
                && skips().any(|it| (it.from..=it.to).contains(&place.seq))
                && self.handed_places.contains(&(*grant, place.run, place.seq))
        });
        self.orders_stopped_after_reading.extend(stopped.map(|(it, _)| (it.bundle(), name.to_owned())));
    }

    pub(crate) fn has_signed_off_for_leaving(&self, file: BundleId, name: &str) -> bool {
        let run = postern_wire::Place::of_piece(file, 1).run;
        self.files_stopped_by_leaving.contains(&(run, name.to_owned()))
    }

    pub(crate) fn has_handed(&self, bundle: BundleId, name: &str) -> bool {
        let wanted = Some(bundle.to_string());
        self.history
            .iter()
            .any(|it| matches!(it, Event::Handed { id, device, .. } if *id == wanted && device == name))
    }

    pub(crate) fn record(&mut self, event: Event) {
        tracing::trace!("{}", serde_json::to_string(&event).unwrap_or_default());
        self.history.push(event);
    }

    /// The relay's latest checkpoint is from after this.
    pub(crate) fn lease_start(&self, relay: HostId) -> Micros {
        self.lease_start_by(relay, Micros::MAX)
    }

    /// The checkpoint that the relay had just before that time is from after this.
    pub(crate) fn lease_start_by(&self, relay: HostId, by: Micros) -> Micros {
        let leases = self.leases.get(&relay).map_or(&[][..], Vec::as_slice);
        leases.iter().rfind(|(read_at, _)| *read_at < by).map_or(0, |(_, start)| *start)
    }

    pub(crate) fn verdict_asked_at(&self, device: HostId) -> Option<Micros> {
        self.verdicts.get(&device).copied()
    }

    pub(crate) fn admitted(&mut self, call: &Call, admission: Admission, is_replay: bool, now: Micros) {
        let (was_seen, age) = (!self.calls.insert(call.nonce), true_time(now) - call.time.likely);
        if admission.is_served_at_once && (was_seen || age > CALL_AGE_MAX) {
            self.failures
                .push(format!("replays: a call was served at once: {age:?} old, seen before: {was_seen}"));
        }
        trace::count(match (admission.is_served_at_once, is_replay) {
            (true, false) => "call served at once",
            (false, false) => "call served once confirmed",
            (true, true) => "call that was held back served at once",
            (false, true) => "replayed call not served",
        });
    }

    /// A host's logic is about to get this frame.
    pub(crate) fn read(
        &mut self,
        host: HostId,
        link: LinkId,
        service: Service,
        dialled: bool,
        frame: &Bytes,
        now: Micros,
    ) {
        if !dialled {
            return;
        }
        if service == Service::Peer
            && let Ok(pb::PeerReply { kind: Some(pb::peer_reply::Kind::Merged(merged)) }) =
                postern_wire::Message::decode(frame.clone())
            && matches!(merged.kind, Some(pb::merged::Kind::Copy(_) | pb::merged::Kind::Chunk(_)))
        {
            self.merged_records += 1;
            if let Some(pb::merged::Kind::Chunk(chunk)) = merged.kind {
                let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(chunk.encode_to_vec());
                self.merged_chunks.entry(host).or_default().entry(hash).or_insert(now);
            }
        }
        if service == Service::Lease
            && let Some(lease_reply::Kind::Lease(lease)) = decode::<pb::LeaseReply>(frame).kind
            && let Some(&drawn_at) = self.nonces.get(&lease.nonce)
        {
            let start = drawn_at.max(self.lease_start(host));
            self.leases.entry(host).or_default().push((now, start));
            if self.checkpoints.last().is_none_or(|(newest, _)| drawn_at > *newest) {
                self.checkpoints.push((drawn_at, decode(&lease.checkpoint.unwrap_or_default().payload)));
            }
        }
        if service == Service::Device
            && let Some(to_device::Kind::Directory(directory)) = decode::<pb::ToDevice>(frame).kind
        {
            for grant in directory.grants.iter().map(|signed| decode::<pb::Grant>(&signed.payload)) {
                let ends =
                    [&grant.sender, &grant.recipient].map(|id| DeviceId::parse(id).expect("it is sound"));
                self.ends.insert(GrantId::parse(&grant.grant).expect("it is sound"), ends);
            }
        }
        if service == Service::Device
            && let Some(to_device::Kind::Verdict(verdict)) = decode::<pb::ToDevice>(frame).kind
            && verdict.delayed() == pb::Reason::Unspecified
        {
            self.verdicts.extend(self.collects.get(&(link, verdict.request)).map(|&at| (host, at)));
        }
    }
}

impl World {
    /// The time for what a phone does. The history must show on which side of a backup that fell.
    pub(crate) fn phone_time(&self) -> postern_history::Micros {
        unix(self.now().max(self.observer.last_backup_step + 1))
    }

    pub(crate) fn observe_departures(&mut self) {
        self.note_greetings();
        for departure in std::mem::take(&mut self.net.departures) {
            let Departure { from, to, service, link, from_dialler, queued_at, ref frame, .. } = departure;
            let (observer, mut submitted) = (&mut self.observer, Vec::new());
            let step = (observer.fingerprint, self.net.now, from, to, service);
            observer.fingerprint = BuildHasherDefault::<DefaultHasher>::new().hash_one(step);
            match (service, from_dialler) {
                (Service::Lease, true) => {
                    if let Some(lease_request::Kind::Renew(renew)) = decode::<pb::LeaseRequest>(frame).kind {
                        observer.nonces.entry(renew.nonce).or_insert(queued_at);
                    }
                }
                (Service::Feed, true) => {
                    if let Some(pb::feed_request::Kind::Followed(number)) =
                        decode::<pb::FeedRequest>(frame).kind
                    {
                        observer.followed.insert(from, number);
                    }
                }
                (Service::Device, true) => match decode::<pb::FromDevice>(frame).kind {
                    Some(from_device::Kind::Submit(submit)) => {
                        for pb::Ticketed { ticket, envelope } in submit.envelopes {
                            let header = Header::parse(&envelope).expect("a device submits sound envelopes");
                            let place = (header.grant, header.place.run, header.place.seq);
                            let is_whole = postern_wire::Envelope::parse(envelope)
                                .is_ok_and(|it| it.wrapped_key().is_some());
                            if is_whole {
                                observer.offered_whole.insert(header.bundle());
                            }
                            observer.submitted_places.insert(place);
                            let unsent = passed_over(&header, &observer.submitted_places, queued_at);
                            observer.submitted_places.extend(unsent);
                            if *observer.lineages.entry(place).or_insert(header.lineage()) != header.lineage()
                            {
                                observer
                                    .failures
                                    .push(format!("rivals: two bundles were submitted at {place:?}"));
                            }
                            observer.tickets.insert((link, ticket), (header, queued_at));
                            submitted.push((header, is_whole));
                        }
                    }
                    Some(from_device::Kind::Acknowledge(list)) => {
                        for receipt in list.receipts.iter().filter_map(|bytes| Receipt::parse(bytes).ok()) {
                            let highest = observer.acknowledged.entry(receipt.grant).or_default();
                            *highest = receipt.place.seq.max(*highest);
                            let has_left = receipt
                                .skips
                                .iter()
                                .any(|it| it.reason == postern_wire::SkipReason::NotMember);
                            observer.stopped_by_leaving.extend(has_left.then_some(receipt.grant));
                            if has_left && receipt.lane == Lane::Files {
                                let name = self.hosts[from].name.to_string();
                                observer.files_stopped_by_leaving.insert((receipt.place.run, name));
                            } else if has_left {
                                observer.note_stopped_orders(&receipt, &self.hosts[from].name);
                            }
                            let ends_file = receipt.lane == Lane::Files && !receipt.skips.is_empty();
                            observer
                                .ended_files
                                .extend(ends_file.then_some((receipt.grant, receipt.place.run)));
                            if matches!(self.hosts[from].role, Role::Thief(_)) {
                                let highest = observer
                                    .acknowledged_by_thief
                                    .entry((receipt.grant, receipt.place.run))
                                    .or_default();
                                *highest = receipt.place.seq.max(*highest);
                            }
                        }
                    }
                    Some(from_device::Kind::Cancel(cancel)) if cancel.take_back => {
                        let lane = GrantId::parse(&cancel.grant)
                            .ok()
                            .filter(|it| observer.ends.contains_key(&it.other_lane()));
                        if let Some(lane) = lane.filter(|_| !cancel.is_cancellation)
                            && !observer.files_blocked_for_leaving.contains(&(lane, cancel.run))
                            && ![lane, lane.other_lane()]
                                .iter()
                                .any(|it| observer.stopped_by_leaving.contains(it))
                        {
                            observer.failures.push(format!(
                                "files: one on {lane} is fenced for a leaving that has stopped nothing"
                            ));
                        }
                        observer.ended_files.extend(lane.map(|lane| (lane, cancel.run)));
                    }
                    Some(from_device::Kind::Upload(chunk)) => {
                        self.note_sending(from, (chunk.bundle, chunk.index))
                    }
                    Some(from_device::Kind::Collect(collect)) => {
                        observer.collects.entry((link, collect.request)).or_insert(queued_at);
                    }
                    _ => {}
                },
                (Service::Device, false) => self.observe_reply(&departure),
                _ => {}
            }
            for (header, is_whole) in &submitted {
                self.observe_submitted_piece(header);
                self.note_offer(header, !is_whole, queued_at);
            }
            self.meter_departure(&departure);
            trace::enter(self.now(), &self.hosts[from].name);
            tracing::trace!("> {} [{}] {}", self.hosts[to].name, link.0, frames::describe(&departure));
        }
    }

    fn observe_reply(&mut self, departure: &Departure) {
        match decode::<pb::ToDevice>(&departure.frame).kind {
            Some(frame @ (to_device::Kind::Parcel(_) | to_device::Kind::Packed(_))) => {
                let unpacker = self.observer.unpackers.entry(departure.link).or_default();
                for parcel in unpacker.parcels(&frame).expect("a relay packs soundly") {
                    self.observe_parcel(departure, parcel);
                }
            }
            Some(to_device::Kind::Download(download)) => {
                self.observe_handover(
                    departure,
                    BundleId::parse(&download.bundle).expect("a chunk names its bundle"),
                );
            }
            Some(to_device::Kind::Answers(answers)) => {
                for ticket in &answers.stored {
                    if let Some((header, _)) = self.observer.tickets.get(&(departure.link, *ticket)) {
                        self.note_sending(departure.to, header.encode());
                    }
                }
                answers.blocked.iter().for_each(|ticket| _ = self.note_block(departure.link, *ticket));
                let is_audited = self.dice.percent(AUDITED_PERCENT);
                let ticket = is_audited.then(|| self.dice.pick(&answers.stored)).flatten();
                match ticket.map(|ticket| self.observer.tickets.get(&(departure.link, ticket))) {
                    Some(Some(&(header, submitted_at))) => self.audit_copies(header, submitted_at),
                    Some(None) => self.fail("copies", "a relay answered a ticket that it was never given"),
                    None => {}
                }
            }
            _ => {}
        }
    }

    /// The sender gives up the file of a blocked piece, and fences it for the leaving if its order arrives after all.
    fn note_block(&mut self, link: LinkId, ticket: u64) -> Option<()> {
        let observer = &self.observer;
        let (piece, _) = observer.tickets.get(&(link, ticket)).filter(|(it, _)| it.file.is_some())?;
        let ends = observer.ends.get(&piece.grant.other_lane())?;
        let hosts = observer.device_ids.iter().filter(|(_, id)| ends.contains(id));
        let names = Vec::from_iter(hosts.map(|(host, _)| self.name(*host)));
        let has_left = |it: &Event| matches!(it, Event::LeaveAsked { device, .. } if names.contains(device));
        let file = observer.history.iter().any(has_left).then_some((piece.grant, piece.place.run));
        self.observer.files_blocked_for_leaving.extend(file);
        Some(())
    }

    /// On a budget, sending and learning each copy's end can use up the calls that would have collected.
    pub(super) fn note_sending(&mut self, host: HostId, part: impl Hash) {
        self.phone(host).into_iter().filter(|it| it.meter.is_some()).for_each(|it| it.intake.add(&part));
    }

    fn observe_parcel(&mut self, departure: &Departure, parcel: pb::Parcel) {
        trace::enter(self.now(), &self.hosts[departure.from].name);
        tracing::trace!("  [{}] hands {}", departure.link.0, frames::envelope(&parcel.envelope));
        let envelope = Envelope::parse(parcel.envelope).expect("a relay hands sound envelopes");
        // Its receipt frees it, as that of a bundle does.
        self.observer
            .handed
            .extend((parcel.cancelled || parcel.not_member).then(|| envelope.header().bundle()));
        if parcel.not_member {
            self.observe_stop(departure, envelope.header());
        }
        if envelope.wrapped_key().is_some() || !parcel.body.is_empty() {
            let header = envelope.header();
            self.observer.handed_places.insert((header.grant, header.place.run, header.place.seq));
            self.observer
                .handed_places
                .extend(header.file.map(|it| (header.grant.other_lane(), it.run, it.seq)));
            self.observer.handed_on_edges.insert(match header.file {
                Some(file) => (header.grant.other_lane(), file.bundle),
                None => (header.grant, header.bundle()),
            });
            if header.expires_at.0 * MS < unix(self.now()) {
                self.fail("P3 expiry", format!("{} left past its envelope's expiry", header.bundle()));
            }
            self.observe_handover(departure, header.bundle());
        }
    }

    /// A bundle is handed over when its bytes leave the relay's host.
    fn observe_handover(&mut self, departure: &Departure, bundle: BundleId) {
        let (now, relay, device) = (self.now(), self.name(departure.from), self.name(departure.to));
        let lease = self.observer.leases.get(&departure.from).and_then(|all| all.last());
        let age = lease.map_or(Micros::MAX, |(_, start)| now - start);
        if u128::from(age) > LEASE_AGE_MAX.as_micros() {
            self.fail(
                "P4 lease age",
                format!("{relay} handed {bundle} to {device} with a lease {age} µs old"),
            );
        }
        self.observer.handed.insert(bundle);
        let listed_in = self.files.bundle_of(bundle);
        if listed_in.is_some() {
            self.observe_handed_piece(bundle, &device);
        } else if self.cancellations.is_blocked(bundle, &device) {
            self.fail(
                "cancellations",
                format!("{relay} handed {bundle} to {device}, after its sender heard of a block"),
            );
        }
        if !self.is_running(departure.from) {
            trace::count("handover from a paused relay's kernel");
        }
        let bundle = listed_in.unwrap_or(bundle);
        let from = self.observer.senders.get(&bundle).map(|&sender| self.name(sender)).unwrap_or_default();
        let (at, asked_at, id) = (unix(now), unix(departure.dialled_at), Some(bundle.to_string()));
        self.observer.record(Event::Handed { at, device, from, relay, asked_at, id });
    }

    /// What a relay calls stored must survive a power loss in two zones.
    fn audit_copies(&mut self, header: Header, submitted_at: Micros) {
        // A recipient may sign a bundle off as expired a little early, when no gate would release it any more.
        let is_signed_off = self.observer.acknowledged.get(&header.grant) >= Some(&header.place.seq);
        let margin = if is_signed_off { Options::default().expiry_margin } else { Duration::ZERO };
        let may_be_freed = self.observer.handed.contains(&header.bundle())
            || self.observer.acknowledged_by_thief.get(&(header.grant, header.place.run))
                >= Some(&header.place.seq)
            || header.expires_at <= true_time(self.now()) + margin
            || self.may_be_purged(if header.file.is_some() {
                header.grant.other_lane()
            } else {
                header.grant
            })
            || self.observer.ended_files.contains(&(header.grant, header.place.run));
        if may_be_freed {
            return;
        }
        trace::count("stored answer checked against the disks");
        if header.file.is_some() {
            trace::count("stored piece checked against the disks");
        }
        // Two copies of a sender can date one bundle differently at one position. The first header then stands.
        let is_same =
            |it: &&Header| (it.grant, it.place, it.bundle()) == (header.grant, header.place, header.bundle());
        let submitted = self.observer.tickets.values().map(|(header, _)| header);
        let others = submitted.filter(|first| self.undated.may_stand_for(first, &header));
        // So it does if only one of the two has the mark.
        let either = |it: &Header| [false, true].map(|is_marked| Header { is_marked, ..*it }.encode());
        let wanted = BTreeSet::from_iter(others.filter(is_same).chain([&header]).flat_map(either));
        let has_it = |disk| wanted.iter().any(|wanted| keeps(disk, wanted));
        let zones = (0..ZONES.len()).filter(|&zone| {
            let mut hosts = self.hosts.iter().filter(|host| host.zone == zone);
            self.trouble.may_have_lost(zone, submitted_at)
                || hosts.any(|host| matches!(&host.role, Role::Relay(relay) if has_it(&relay.disk)))
        });
        if zones.take(2).count() < 2 {
            self.fail(
                "P1 copies",
                format!("{} was called stored, but is not durable in two zones", header.bundle()),
            );
        }
    }

    fn may_be_purged(&self, grant: GrantId) -> bool {
        self.is_either_or_edge_revoked(self.observer.ends[&grant])
    }

    pub(crate) fn was_ever_revoked(&self, sender: HostId, recipient: HostId) -> bool {
        self.is_either_or_edge_revoked([sender, recipient].map(|host| self.observer.device_ids[&host]))
    }

    fn is_either_or_edge_revoked(&self, [sender, recipient]: [DeviceId; 2]) -> bool {
        let is = |host: HostId, id| self.observer.device_ids[&host] == id;
        self.roster.ever_revoked.iter().any(|subject| match *subject {
            Subject::Device(host) => is(host, sender) || is(host, recipient),
            Subject::Edge(index) => {
                is(self.roster.edges[index].from, sender) && is(self.roster.edges[index].to, recipient)
            }
        })
    }

    /// Tells the checker only that some relays may be behind. The observer judges freshness itself.
    pub(crate) fn record_trouble(&mut self, action: &str) {
        self.record_fault(action, "all".into());
    }

    pub(super) fn record_fault(&mut self, action: &str, target: String) {
        let (at, action) = (unix(self.now()), action.into());
        self.observer.record(Event::Fault { at, t: 0.0, action, target, ms: None, cpu: None, to: None });
    }

    pub(crate) fn search_disks(&mut self) {
        let (mut bytes, mut found) = (0, Vec::new());
        for host in &self.hosts {
            if let Role::Relay(relay) = &host.role {
                bytes += relay.disk.used_bytes();
                found.extend(contains(&relay.disk, MARKER).then(|| host.name.clone()));
            }
        }
        self.observer.record(Event::Searched { at: unix(self.now()), bytes, found });
    }
}

fn decode<M: Message + Default>(frame: &Bytes) -> M {
    M::decode(frame.clone()).expect("nodes send sound frames")
}

fn contains(disk: &MemoryDisk, wanted: &[u8]) -> bool {
    let finder = memmem::Finder::new(wanted);
    disk.files().iter().any(|(file, _)| disk.edit(file, |data| finder.find(data).is_some()) == Some(true))
}

fn keeps(disk: &MemoryDisk, wanted: &[u8]) -> bool {
    contains(disk, wanted) && {
        let copy = disk.snapshot();
        copy.lose_power();
        contains(&copy, wanted)
    }
}

/// Bundles that expired on the phone may get only a number. A later header stands for them, once its horizon has passed.
fn passed_over(
    header: &Header,
    submitted: &BTreeSet<(GrantId, u64, u64)>,
    at: Micros,
) -> Vec<(GrantId, u64, u64)> {
    let Header { grant, place, horizon, .. } = *header;
    if horizon > true_time(at) + Options::default().expiry_margin && place.parent != PASSED_OVER_RUN {
        return Vec::new();
    }
    let has_predecessor = place.predecessor().is_none_or(|(run, seq)| submitted.contains(&(grant, run, seq)));
    let on_edge = || submitted.range((grant, 0, 0)..=(grant, u64::MAX, u64::MAX));
    let known =
        on_edge().filter(|it| [place.run, place.parent].contains(&it.1) && it.2 < place.seq).map(|it| it.2);
    let first = if has_predecessor { place.seq } else { known.max().unwrap_or(0) + 1 };
    (first..place.seq).map(|seq| (grant, PASSED_OVER_RUN ^ place.run, seq)).collect()
}
