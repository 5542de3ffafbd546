//! What a relay shows on its metrics port. `docs/monitoring.md` lists the same.

use postern_monitor::Snapshot;
use postern_net::Reactor;
use postern_relay::Relay;
use postern_wire::{BootTime, pb};

pub(crate) fn snapshot(relay: &Relay, reactor: &Reactor, started: BootTime, now: BootTime) -> Snapshot {
    let (links, callers) = (reactor.link_count(), reactor.callers());
    let report = relay.report(now);
    let checkpoint_age = report.checkpoint_age_ms.map_or(f64::INFINITY, |age| age as f64 / 1e3);
    let partitions = |counts: fn(&pb::PartitionReport) -> bool| {
        report.partitions.iter().filter(|p| counts(p)).count() as f64
    };
    let (reads, longest_wait) = (relay.read_load(), report.longest_wait_ms as f64 / 1e3);
    let saturation = report.saturated.then(|| {
        format!(
            "{} devices wait their turn for the disk, for up to {longest_wait:.0} s",
            report.drains_waiting
        )
    });
    let mut snapshot = Snapshot::new("relay");
    snapshot
        .check("accepting", relay.accepting().map_err(|reason| reason.to_string()))
        .check("releasing", relay.releasing(now).map_err(|reason| reason.to_string()))
        .check("keeping_up", saturation.map_or(Ok(()), Err))
        .gauge("checkpoint_age_seconds", "Age of the lease; infinite before the first", checkpoint_age)
        .gauge("start_seconds", "When this worker started, since the machine booted", started.0.as_secs_f64())
        .gauge("placement_epoch", "The placement that the relay follows", report.placement_epoch as f64)
        .gauge("bundles", "Bundles in custody, counted by recipient", report.bundles as f64)
        .gauge("bundle_bytes", "Size of the bundles in custody", report.bundle_bytes as f64)
        .gauge("disk_bytes", "Disk space in use", report.disk_bytes as f64)
        .gauge("disk_full", "Whether new bundles are refused for lack of space", report.disk_full.into())
        .gauge("devices_connected", "Devices that are connected", report.devices_connected as f64)
        .gauge("connections", "Connections of every kind", links as f64)
        .gauge(
            "callers_waiting",
            "Callers without a good pass that wait for a handshake",
            callers.waiting as f64,
        )
        .counter("known_handshakes", "Handshakes begun for callers with a good pass", callers.known)
        .counter("unknown_handshakes", "Handshakes begun for other callers", callers.unknown)
        .gauge("peers_unreachable", "Fellow custodians out of reach", report.unreachable.len() as f64)
        .gauge("partitions", "Partitions that the relay has in custody", partitions(|_| true))
        .gauge("partitions_not_whole", "Partitions still to be merged from peers", partitions(|p| !p.whole))
        .gauge("drains_waiting", "Devices that wait their turn to collect", report.drains_waiting as f64)
        .gauge("longest_wait_seconds", "The longest present wait for the disk", longest_wait)
        .gauge("reads_unfinished", "Reads that wait for the disk, or that it has", reads.unfinished as f64)
        .counter("reads", "Reads of records that were not in memory", reads.started)
        .counter("reads_cancelled", "Records that were no longer wanted by their turn", reads.cancelled)
        .counter("stored", "Bundles stored", report.stored)
        .counter("handed", "Bundles handed to devices", report.handed)
        .counter("repaired", "Bundles copied from peers by a merge", report.repaired)
        .counter("damaged", "Damaged records found on the disk", report.damaged);
    snapshot
}
