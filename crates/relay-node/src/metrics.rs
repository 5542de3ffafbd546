//! What a relay shows on its metrics port.

use std::time::Duration;

use postern_monitor::Snapshot;
use postern_net::Reactor;
use postern_relay::Relay;
use postern_wire::BootTime;

/// Longer than any usual interval between two scrapes.
const TURN_MEMORY: Duration = Duration::from_secs(60);

/// The longest turn of the event loop, in the present minute and in the one before.
#[derive(Default)]
pub(crate) struct LongestTurn {
    longest: [Duration; 2],
    minute_ends: BootTime,
}

impl LongestTurn {
    pub(crate) fn note(&mut self, began: BootTime, now: BootTime) {
        if now >= self.minute_ends {
            (self.longest, self.minute_ends) = ([Duration::ZERO, self.longest[0]], now + TURN_MEMORY);
        }
        self.longest[0] = self.longest[0].max(now - began);
    }
}

pub(crate) fn snapshot(
    relay: &Relay,
    reactor: &Reactor,
    turns: &LongestTurn,
    started: BootTime,
    now: BootTime,
) -> Snapshot {
    let (links, callers) = (reactor.link_count(), reactor.callers());
    let report = relay.overview(now);
    let checkpoint_age = report.checkpoint_age_ms.map_or(f64::INFINITY, |age| age as f64 / 1e3);
    let (partitions, not_whole) = relay.count_partitions();
    let (reads, longest_wait) = (relay.read_load(), report.longest_wait_ms as f64 / 1e3);
    let saturation = report.saturated.then(|| {
        format!("{} devices wait their turn to collect, for up to {longest_wait:.0} s", report.drains_waiting)
    });
    let (longest_turn, wakes) =
        (turns.longest[0].max(turns.longest[1]), report.wakes.clone().unwrap_or_default());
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
        .gauge("disk_unreadable", "Whether some file cannot be read", report.read_fault.is_some().into())
        .gauge(
            "erasure_late",
            "Whether an erasure is late or has failed",
            report.erasure_fault.is_some().into(),
        )
        .gauge("merges_stuck", "Peers whose merges keep bringing nothing", report.stuck_merges.len() as f64)
        .gauge("devices_connected", "Devices that are connected", report.devices_connected as f64)
        .gauge(
            "overload_seconds",
            "How long frames wait while the processor is behind",
            report.overload_ms as f64 / 1e3,
        )
        .gauge("connections", "Connections of every kind", links as f64)
        .gauge(
            "callers_waiting",
            "Callers without a good pass that wait for a handshake",
            callers.waiting as f64,
        )
        .counter("known_handshakes", "Handshakes begun for callers with a good pass", callers.known)
        .counter("unknown_handshakes", "Handshakes begun for other callers", callers.unknown)
        .gauge("peers_unreachable", "Fellow custodians out of reach", report.unreachable.len() as f64)
        .gauge("partitions", "Partitions that the relay has in custody", partitions as f64)
        .gauge("partitions_not_whole", "Partitions still to be merged from peers", not_whole as f64)
        .gauge("drains_waiting", "Devices that wait their turn to collect", report.drains_waiting as f64)
        .gauge(
            "longest_wait_seconds",
            "The longest present wait of a device for its turn or for the disk",
            longest_wait,
        )
        .gauge("reads_unfinished", "Reads that wait for the disk, or that it has", reads.unfinished as f64)
        .counter("reads", "Reads of records that were not in memory", reads.started)
        .counter("reads_cancelled", "Records that were no longer wanted by their turn", reads.cancelled)
        .gauge(
            "longest_turn_seconds",
            "The event loop's longest turn in the last minute or two",
            longest_turn.as_secs_f64(),
        )
        .gauge(
            "devices_resting",
            "Devices that are not heard for now, having cost too much work",
            relay.devices_resting() as f64,
        )
        .gauge(
            "certificate_unusable",
            "Whether its certificate's files will not do",
            report.certificate_fault.is_some().into(),
        )
        .gauge(
            "detoured",
            "Whether it reaches the authority only through a peer",
            report.carrier.is_some().into(),
        )
        .counter("wake_calls", "Calls to the wake webhook", wakes.calls)
        .counter("wake_failures", "Calls to the wake webhook that did not go through", wakes.failures)
        .gauge("phones_unwoken", "Phones with mail whose last wake call failed", wakes.unwoken as f64)
        .gauge(
            "wake_tokens_unknown",
            "Those among them for which the webhook answered 404 or 410",
            wakes.unknown_tokens as f64,
        )
        .counter("devices_sent_on", "Devices sent on to a quicker custodian", relay.devices_sent_on())
        .counter("stored", "Bundles stored", report.stored)
        .counter("handed", "Bundles handed to devices", report.handed)
        .counter("repaired", "Bundles copied from peers by a merge", report.repaired)
        .counter("damaged", "Damaged records found on the disk", report.damaged);
    snapshot
}
