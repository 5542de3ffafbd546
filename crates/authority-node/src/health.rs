//! What `/metrics` and `/readyz` say.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use openraft::{Instant, RaftMetrics};
use postern_admin::Extent;
use postern_monitor::{Monitor, Snapshot};
use postern_wire::BootTime;

use crate::error::Error;
use crate::node::{Node, read_metrics};
use crate::stage::Stage;
use crate::types::Types;

const ADDRESS_DEFAULT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 9470);
const INTERVAL: Duration = Duration::from_millis(250);
/// A node that has not been in touch with a leader, or as one with a majority, for this long is not ready.
const SILENCE_MAX: Duration = Duration::from_secs(3);

/// Several nodes on one machine cannot all have the default address, which is no reason to stop.
pub(crate) fn open(address: Option<SocketAddr>) -> io::Result<Option<Monitor>> {
    match Monitor::serve(address.unwrap_or(ADDRESS_DEFAULT)) {
        Err(error) if address.is_none() => {
            tracing::warn!(%error, "set `metrics` in authority.toml");
            Ok(None)
        }
        served => served.map(Some),
    }
}

pub(crate) async fn publish(node: Arc<Node>, monitor: Monitor) -> Result<(), Error> {
    loop {
        let logic = node.host.ask(|host| host.logic.metrics(BootTime::now())).await?;
        let mut snapshot = Snapshot::new("authority");
        describe_logic(&mut snapshot, &logic);
        describe_diagnosis(&mut snapshot, &logic);
        describe_raft(&mut snapshot, &node);
        monitor.publish(snapshot);
        tokio::time::sleep(INTERVAL).await;
    }
}

fn describe_logic(snapshot: &mut Snapshot, logic: &postern_authority::Metrics) {
    snapshot
        .gauge("leading", "1 on the leader", logic.leading.into())
        .gauge("signing", "1 on a leader that has heard its witnesses", logic.signing.into())
        .gauge("checkpoint", "The latest checkpoint's number", logic.checkpoint as f64)
        .gauge("revocation", "The latest revocation's number", logic.revocation as f64)
        .gauge(
            "revocation_committed",
            "The latest committed revocation's number",
            logic.revocation_committed as f64,
        )
        .gauge("placement_epoch", "The latest placement's epoch", logic.placement_epoch as f64)
        .gauge("effective_epoch", "The latest epoch in effect", logic.effective_epoch as f64)
        .gauge("devices", "Devices in the directory", logic.devices as f64)
        .gauge("grants", "Grants in the directory", logic.grants as f64)
        .gauge("relays_connected", "Relays with a lease link to this node", logic.relays_connected as f64)
        .gauge(
            "partitions_short",
            "Partitions with fewer than three whole copies",
            logic.partitions_short as f64,
        )
        .gauge("time_in_doubt", "1 while a clock step awaits an operator", logic.time_in_doubt.into());
}

/// What is not known is left out, since 0 would be an answer.
fn describe_diagnosis(snapshot: &mut Snapshot, logic: &postern_authority::Metrics) {
    let diagnosis = &logic.diagnosis;
    for (name, extent) in [("accepting", diagnosis.accepting), ("delivering", diagnosis.delivering)] {
        let value = match extent {
            Extent::Unknown => continue,
            Extent::Yes => 1.0,
            Extent::Delayed | Extent::Partly => 0.5,
            Extent::No => 0.0,
        };
        snapshot.gauge(name, "1 for every mailbox, 0 for none, and 0.5 between", value);
    }
    if let Some(spare) = diagnosis.spare_failures {
        snapshot.gauge("spare_failures", "How many more nodes can fail and stop nothing", spare as f64);
    }
    snapshot.flags(
        "problem",
        "1 for each kind of problem that `postern status` names",
        "code",
        &logic.problem_codes,
    );
    snapshot.flags("note", "1 for each kind of note that `postern status` gives", "code", &logic.note_codes);
}

fn describe_raft(snapshot: &mut Snapshot, node: &Node) {
    let voting = match node.stage() {
        Stage::Asking { silent_zones } if silent_zones.is_empty() => {
            Err("settling which log to go on from".into())
        }
        Stage::Asking { silent_zones } => Err(format!("waiting to hear from the nodes in {silent_zones:?}")),
        Stage::CatchingUp { .. } => Err("catching up".into()),
        Stage::Member if !node.roster().is_voter(node.key) => Err("not one of the authority's voters".into()),
        Stage::Member => Ok(()),
    };
    let (term, applied, in_touch) = node.raft.get().map_or((0, 0, false), |raft| {
        read_metrics(raft, |metrics| {
            let applied = metrics.last_applied.map_or(0, |applied| applied.index);
            (metrics.current_term.count(), applied, is_in_touch(metrics))
        })
    });
    snapshot
        .gauge("voting", "1 once the node has caught up and has a vote", voting.is_ok().into())
        .gauge("raft_term", "Rises with each election", term as f64)
        .gauge("raft_applied", "The index of the last log entry applied", applied as f64)
        .gauge("snapshot_bytes", "The size of the snapshot file", node.snapshots.bytes() as f64)
        .gauge("disk_full", "1 while the disk has no room for a snapshot", (!node.has_room()).into())
        .counter("damaged_files", "Files found missing, damaged or cut short", node.damage.files())
        .counter(
            "probe_rounds",
            "Times that it has asked the other nodes how far they are",
            node.probe_rounds.load(Ordering::Relaxed),
        )
        .check("voting", voting)
        .check("quorum", if in_touch { Ok(()) } else { Err("no leader with a majority is in reach".into()) });
}

/// With a leader, or as one with a majority.
pub(crate) fn is_in_touch(metrics: &RaftMetrics<Types>) -> bool {
    let heard =
        if metrics.state.is_leader() { metrics.last_quorum_acked } else { metrics.last_leader_contact };
    heard.is_some_and(|heard| heard.elapsed() < SILENCE_MAX)
}
