//! A revocation's report never understates what a device got, and clears what it cannot have got.

use foldhash::HashSet;

use super::Check;
use crate::edge::{Edge, Parcel};
use crate::records::{Reported, ReportedShare, Subject, Word};
use crate::timeline::{NEVER, NodeFault};
use crate::{Finding, Micros};

pub(super) const CHECK: Check =
    Check { name: "reports", unit: "reported edges", each_edge, overall: |_, _| {} };

/// What is queued this long after a device has left was never handed to it.
const CLEARED_AFTER: Micros = 120_000_000;
/// A rolled-back authority has heard the relays this long after its start.
const HEARING: Micros = 10_000_000;
/// The promised minute, from when the authority has heard them.
const DOUBTED_AFTER_RESTORE: Micros = HEARING + 60_000_000;

fn each_edge(edge: &Edge, finding: &mut Finding) {
    let nothing = ReportedShare::default();
    for report in &edge.recipient.reports {
        let mut numbered =
            edge.context.timeline.numbered.iter().filter(|(number, _)| *number == report.number);
        let subjects = [Subject::Device(edge.ends.1), Subject::Edge(edge.ends)];
        if numbered.any(|(_, named)| subjects.iter().any(|subject| named.binary_search(subject).is_ok())) {
            finding.examined += 1;
            let share = report.shares.get(&edge.ends.0).unwrap_or(&nothing);
            if let Some(fault) = fault(edge, report, share) {
                finding.violation(|| format!("{edge}: report {} {fault}", report.number));
            }
        }
    }
}

fn was_handed(parcel: &&Parcel) -> bool {
    parcel.handed_at != NEVER || parcel.is_delivered()
}

fn fault(edge: &Edge, report: &Reported, share: &ReportedShare) -> Option<String> {
    if let Some(id) = share.ids.iter().find(|id| edge.parcel(**id).is_none()) {
        return Some(format!("names bundle {id}, which was not sent there"));
    }
    // A new grant's bundles are not in the report, and the history does not say which those are.
    let revocations = &edge.permission.orders.revocations;
    if revocations.iter().any(|it| edge.reopened_after(it) != NEVER) {
        return None;
    }
    let count = |picked: &dyn Fn(&&Parcel) -> bool| edge.parcels.iter().filter(picked).count() as u64;
    let (handed, unidentified) =
        (count(&was_handed), edge.handovers.iter().filter(|it| it.id.is_none()).count());
    let unhanded = edge.parcels.len() as u64 - handed;
    // A restored sender can give one bundle two places, so a count may be higher, but never lower.
    let is_single = edge.sender.restores.iter().all(|it| it.at > report.at);
    if is_single && share.never_handed > unhanded {
        return Some(format!("calls {} never handed, but only {unhanded} were not", share.never_handed));
    }
    if is_single
        && edge.recipient.hostile_since.is_none()
        && share.acknowledged > handed + unidentified as u64
    {
        return Some(format!("calls {} collected, but only {handed} were handed over", share.acknowledged));
    }
    if !report.vouched {
        // Or a report could escape the rest by always pleading a fault.
        let has_cause = edge.context.timeline.faults.iter().any(|it| it.at <= report.at);
        return (!has_cause).then(|| "is not vouched for, though no node had failed".into());
    }

    // A lost relay takes along what it alone had.
    let is_known = |parcel: &&Parcel| {
        was_handed(parcel)
            && (parcel.is_accepted() || !report.in_doubt || has_witness(edge, parcel, report.at))
    };
    let (known, exposed) = (count(&is_known), share.acknowledged + share.maybe_handed + share.unknown);
    if exposed < known {
        return Some(format!("has {exposed} as read or maybe read, but {known} were handed over"));
    }
    let named: HashSet<_> = share.ids.iter().collect();
    let left_out = count(&|parcel| is_known(parcel) && !named.contains(&parcel.sent.id));
    if report.all_named && left_out > 0 {
        return Some(format!("claims to name all, but leaves out {left_out} that were handed over"));
    }
    // A restore may have lost a lone custodian's clearance. Then nobody can say of what had been queued, or of what
    // waits behind that. It has no bearing on an edge where the sender had receipts for all of those.
    let revocations = [&edge.recipient.orders, &edge.permission.orders].map(|it| it.revoked());
    let revoked = revocations.into_iter().min_by_key(|it| it.asked)?;
    let is_signed_for =
        |it: &&Parcel| it.answers.iter().any(|it| it.word == Word::Delivered && it.at < revoked.asked);
    let first_sent = edge.parcels.iter().find(|it| !is_signed_for(it))?.sent.at;
    let faults = &edge.context.timeline.faults;
    let mut restores = faults.iter().filter(|it| it.action == "restore" || loses_clearances(faults, it));
    if report.in_doubt && restores.any(|it| it.at < report.at && first_sent < it.at + DOUBTED_AFTER_RESTORE) {
        return None;
    }
    // Where only the edge has ended, the device may come back before a late custodian has testified.
    let is_shut_out = revocations[0].asked == revoked.asked;
    let left_at = edge.recipient.left_before(if is_shut_out { revoked.committed } else { report.at })?;
    // An expired bundle may have left no time behind.
    let cleared = count(&|parcel| {
        parcel.sent.at > left_at + CLEARED_AFTER
            && parcel.accepted_at < revoked.asked
            && !edge.may_be_over(parcel.sent.expires_at, report.at)
    });
    (share.never_handed < cleared).then(|| {
        format!(
            "calls {} never handed, but {cleared} came long after the device had left",
            share.never_handed
        )
    })
}

/// The fleet names its faults by node. A rolled-back authority takes its clearances back from the relays, unless it
/// has no state at all, or a relay was stopped between the copy and the authority's return. One node's loss is none.
fn loses_clearances(faults: &[NodeFault], fault: &NodeFault) -> bool {
    let of_authority = |it: &NodeFault| ["authority:all", "all"].contains(&it.target.as_str());
    let of_any_node = |it: &NodeFault| it.target.starts_with("authority") || it.target == "all";
    let started = faults.iter().find(|it| it.at > fault.at && it.action == "start" && of_any_node(it));
    let copied = faults.iter().rfind(|it| it.at < fault.at && it.action == "snapshot" && of_authority(it));
    let heard_by = started.map_or(NEVER, |it| it.at + HEARING);
    let lost_span = copied.map_or(0, |it| it.at)..heard_by;
    let is_rollback =
        fault.action == "rollback" && faults.iter().any(|it| stops_relay(it) && lost_span.contains(&it.at));
    of_authority(fault) && (is_rollback || fault.action == "wipe")
}

/// Whether a relay has handed the parcel over, and has had no fault that could keep it from saying so.
fn has_witness(edge: &Edge, parcel: &Parcel, by: Micros) -> bool {
    let context = edge.context;
    let handovers = edge.handovers.iter().filter(|it| it.id == Some(parcel.sent.id));
    handovers.map(|it| (context.name(it.relay).to_string(), edge.left_after(it.at))).any(
        |(relay, left_at)| {
            let mut faults = context.timeline.faults.iter().filter(|it| it.at <= by && hits(it, &relay));
            !faults.any(|it| match it.action.as_str() {
                "start" | "resume" | "heal" | "unthrottle" => false,
                // The simulator records a whole run's trouble so, and each relay's exits beside it.
                "cut" if it.target == "all" => false,
                "cut" | "cut_authority" | "cut_direct" | "pause" | "throttle" => true,
                _ => it.at >= left_at,
            })
        },
    )
}

/// For a relay that is named `relay:ZONE:INDEX`.
fn hits(NodeFault { target, .. }: &NodeFault, relay: &str) -> bool {
    target == "all"
        || target == relay
        || target.strip_prefix("zone:").is_some_and(|it| relay.split(':').nth(1) == Some(it))
}

fn stops_relay(fault: &NodeFault) -> bool {
    ["kill", "wipe", "snapshot", "rollback", "corrupt"].contains(&fault.action.as_str())
        && !fault.target.starts_with("authority")
}
