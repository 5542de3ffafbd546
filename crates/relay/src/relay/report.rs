//! What a relay says about itself and its edges.

use std::time::Duration;

use postern_gate::{Stamp, Verdict};
use postern_store::{ReadLoad, Room, Store, SyncPoint};
use postern_wire::pb::{self, Reason};
use postern_wire::{BootTime, GrantId, Partition, Time};

use super::Relay;
use crate::replicas::Replica;

/// A relay is saturated while a device has got nothing for this long because of the disk.
const SATURATED_AFTER: Duration = Duration::from_secs(2);

/// What was durable when somebody began to wait for more, and when that was. All else that a relay reports comes from its
/// memory, and looks well on a disk that hangs.
#[derive(Default)]
pub(super) struct SyncWait(Option<(SyncPoint, BootTime)>);

impl SyncWait {
    pub(super) fn follow(&mut self, store: &Store, now: BootTime) {
        let unchanged = self.0.filter(|(durable, _)| *durable == store.durable());
        self.0 = store.is_sync_awaited().then(|| unchanged.unwrap_or((store.durable(), now)));
    }
}

impl Relay {
    pub fn grants(&self) -> usize {
        self.custody.directory().count_edges()
    }

    /// What devices dial, once a placement has named this relay.
    pub fn address(&self) -> Option<&str> {
        let view = self.view();
        Some(&view.layout.members.get(&view.own)?.address)
    }

    /// Only the process knows of it.
    pub fn set_certificate_fault(&mut self, fault: Option<String>) {
        self.certificate_fault = fault;
    }

    pub fn read_load(&self) -> ReadLoad {
        self.custody.store().read_load()
    }

    /// How often a device has been sent on to a quicker custodian, since the boot.
    pub fn devices_sent_on(&self) -> u64 {
        self.sessions.devices_sent_on()
    }

    /// How many devices have cost so much work that they are not heard for the moment.
    pub fn devices_resting(&self) -> usize {
        self.sessions.devices_resting()
    }

    pub fn report(&self, now: BootTime) -> pb::RelayReport {
        let mut partitions =
            Vec::from_iter(self.replicas.iter().map(|(it, own)| self.partition_report(it, Some(own))));
        partitions.extend(self.partitions_left_over().map(|it| self.partition_report(it, None)));
        partitions.sort_by_key(|report| report.partition);
        pb::RelayReport { partitions, ..self.overview(now) }
    }

    /// How many partitions a report lists, and how many of those are not whole.
    pub fn count_partitions(&self) -> (usize, usize) {
        let left_over = self.partitions_left_over().count();
        let count = |(all, unwhole), is_whole: bool| (all + 1, unwhole + usize::from(!is_whole));
        self.replicas.iter().map(|(_, replica)| replica.is_whole()).fold((left_over, left_over), count)
    }

    /// Those that it has bundles of, and is no custodian of.
    fn partitions_left_over(&self) -> impl Iterator<Item = Partition> {
        let held = self.custody.directory().shelves().filter(|(_, shelf)| shelf.bundles > 0);
        held.map(|(partition, _)| partition)
            .filter(|it| self.replicas.get(*it).is_none() && self.view().layout.partitions().contains(it))
    }

    /// A report without the thousands of partitions.
    pub fn overview(&self, now: BootTime) -> pb::RelayReport {
        let directory = self.custody.directory();
        let (view, durable) = (self.ledger.view(now), self.custody.store().durable());
        let longest_wait = self.sessions.longest_wait().max(self.read_load().delay);
        let sync_wait = self.sync_wait.0.map_or(Duration::ZERO, |(_, since)| now - since);
        let read_wait = if self.is_withdrawn { self.read_load().delay } else { Duration::ZERO };
        pb::RelayReport {
            drains_waiting: self.sessions.drains_waiting() as u64,
            longest_wait_ms: longest_wait.as_millis() as u64,
            sync_wait_ms: sync_wait.max(read_wait).as_millis() as u64,
            withdrawn: self.is_withdrawn,
            partitions_blank: self.replicas.count_blank(view),
            thin_links: self.peers.thin_links(now, |link| self.merges.rate_if_full(link, now)),
            carrier: self.uplink.carrier(now).map(|relay| relay.to_bytes()),
            stranded: self.sessions.devices_stranded(now) as u64,
            saturated: longest_wait >= SATURATED_AFTER,
            overload_ms: self.sessions.overload().unwrap_or_default().as_millis() as u64,
            signer_saved: self.uplink.signer_saved(durable),
            oldest_signer_saved: self.ledger.oldest_signer_saved(durable),
            boot: view.boot.to_bytes(),
            version: env!("CARGO_PKG_VERSION").to_owned(),
            port: self.identity.port.into(),
            forgetful: self.sessions.forgetful(now),
            placement_epoch: view.layout.epoch,
            checkpoint_age_ms: view.gate.lease().map(|lease| lease.age(now).as_millis() as u64),
            bundles: directory.shelves().map(|(_, shelf)| shelf.bundles - shelf.leftovers).sum(),
            bundle_bytes: directory.shelves().map(|(_, shelf)| shelf.bytes).sum::<u64>()
                - self.custody.mail().bodies().repeated_bytes(),
            disk_bytes: self.custody.store().disk_bytes(),
            disk_full: self.custody.store().room() == Room::Full,
            read_fault: self.custody.store().read_fault(),
            erasure_fault: self.custody.store().erasure_fault(),
            stuck_merges: self.merges.stuck_with().map(|relay| relay.to_bytes()).collect(),
            usage: Some(self.custody.mail().usage_report()),
            devices_connected: self.sessions.devices_connected() as u64,
            wakes: Some(self.wakes.report(now)),
            certificate_fault: self.certificate_fault.clone(),
            stored: self.accepts.stored(),
            handed: self.sessions.handed(),
            repaired: self.merges.repaired(),
            damaged: self.damaged_at_boot + self.damage.written_off(),
            in_touch: self.peers.co_custodians_in_touch(now).map(|relay| relay.to_bytes()).collect(),
            unreachable: self.peers.unreachable_co_custodians(now).map(|relay| relay.to_bytes()).collect(),
            partitions: Vec::new(),
        }
    }

    fn partition_report(&self, partition: Partition, replica: Option<&Replica>) -> pb::PartitionReport {
        let view = self.view();
        let mut report = pb::PartitionReport { partition, ..Default::default() };
        if let Some(shelf) = self.custody.directory().shelf(partition) {
            (report.bundles, report.bundle_bytes, report.taken) =
                (shelf.bundles - shelf.leftovers, shelf.bytes, shelf.taken);
        }
        if let Some(replica) = replica {
            (report.whole, report.paired) = (replica.is_whole(), replica.is_paired(view, partition));
            report.rests = replica.rests();
            report.in_step = replica.is_whole()
                && view.co_custodians(partition).all(|co_custodian| !replica.is_behind(co_custodian));
            if !replica.is_whole() {
                let heard = replica.hearing(view, partition, replica.merged());
                report.awaits = heard.unheard().map(|relay| relay.to_bytes()).collect();
            }
        }
        report
    }

    pub(super) fn edge_report(&self, grant: GrantId, question: &pb::Inspect) -> Option<pb::EdgeReport> {
        let view = self.view();
        let edge = self.custody.directory().edge(grant)?;
        let lanes = [edge.queue.as_deref(), self.custody.directory().queue(grant.other_lane())];
        let empty = lanes.iter().any(Option::is_some).then(Default::default)?;
        let [queue, files] = lanes.map(|lane| lane.unwrap_or(&empty));
        let unexpired = Stamp {
            expires_at: Time(u64::MAX),
            received_at: Time(u64::MAX),
            mission: None,
            untagged_at: None,
        };
        let blocked = match view.gate.check(self.now, &edge.terms, unexpired) {
            Verdict::Wait(reason) | Verdict::Refuse(reason) => reason,
            _ if self.custody.directory().card(edge.terms.sender).is_none_or(|card| card.key.is_none()) => {
                Reason::DirectoryBehind
            }
            _ if self.sessions.needs_update(edge.terms.recipient, grant) => Reason::UpdateNeeded,
            Verdict::Release(_) | Verdict::Notice(_) => Reason::Unspecified,
        };
        let time = view.gate.time(self.now).unwrap_or_default().early;
        let counts = crate::evidence::count(queue, time);
        let untagged = || queue.untagged_at(time).take(if question.counts_untagged { usize::MAX } else { 0 });
        let before = Time(question.received_before);
        let released = view.gate.revocations.released_before(edge.terms.sender, grant);
        let span = released.filter(|_| question.skips_released).unwrap_or_default()..before;
        let entries = queue.iter().take(if before == Time(0) { 0 } else { usize::MAX });
        let earlier = entries.filter(|(_, entry)| entry.is_valid_at(time) && span.contains(&entry.sent_at()));
        Some(pb::EdgeReport {
            earlier: Some(earlier.count() as u64),
            grant: grant.to_bytes(),
            bundles: counts.waiting,
            counts_files: true,
            files: files.count_files(time),
            file_bytes: files.bytes,
            earlier_files: if before == Time(0) { 0 } else { files.count_whole_files(time, span.clone()) },
            untagged: untagged().count() as u64,
            untagged_queued_after: untagged().map(|entry| entry.queued_after().0).max().unwrap_or(0),
            collected: counts.collected,
            bundle_bytes: queue.bytes,
            held_through: queue.held_through(),
            missing: queue.first_missing(time).unwrap_or(0),
            acknowledged_through: queue.receipts.highest_seq(),
            blocked: blocked.into(),
            recipient_connected: !self.sessions.links_of(edge.terms.recipient).is_empty(),
            ..Default::default()
        })
    }
}
