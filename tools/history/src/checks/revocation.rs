//! P2: once a revocation is committed, no relay hands anything to the device or over the edge.
//! A committed suspension, and a revoked sender's quarantine, are held to the same. So is a restriction that is kept.

use super::Check;
use crate::Finding;
use crate::context::Context;
use crate::edge::Edge;
use crate::records::Handover;
use crate::timeline::NEVER;

pub(super) const CHECK: Check =
    Check { name: "P2 revocation", unit: "bundles and handovers on revoked edges", each_edge, overall };

fn each_edge(edge: &Edge, finding: &mut Finding) {
    let revoked = [&edge.sender.orders, &edge.recipient.orders, &edge.permission.orders]
        .iter()
        .any(|orders| orders.revoked().committed != NEVER || !orders.holds.is_empty());
    if !revoked && edge.suspensions().next().is_none() {
        return;
    }
    finding.examined += (edge.parcels.len() + edge.handovers.len()) as u64;
    for handover in edge.handovers {
        if let Some((what, committed)) = forbidden(edge, handover) {
            let context = edge.context;
            finding.violation(|| {
                let id = handover.id.map_or("a bundle".into(), |id| format!("bundle {id}"));
                let (relay, at) = (context.name(handover.relay), edge.arrival(handover.at));
                format!("{edge}: {relay} handed {id} at {at}; {what} at {}", context.time(committed))
            });
        }
    }
}

/// The order that forbids the handover, and since when.
fn forbidden(edge: &Edge, handover: &Handover) -> Option<(&'static str, u64)> {
    let error = edge.context.clock_error;
    let (earliest, latest) = (edge.left_after(handover.at), handover.at.saturating_add(error));
    let parcel = handover.id.and_then(|id| edge.parcel(id));

    let committed = edge.recipient.orders.revoked().committed;
    if earliest > committed {
        return Some(("the recipient's revocation was committed", committed));
    }
    let committed = edge.sender.orders.revoked().committed;
    let released = edge.sender.releases.iter().any(|&(asked_at, before)| {
        asked_at <= latest && parcel.is_none_or(|parcel| parcel.sent.at <= before.saturating_add(error))
    });
    if earliest > committed && !released {
        return Some(("the sender's revocation was committed", committed));
    }
    for revocation in edge.permission.orders.revocations.iter().filter(|it| earliest > it.committed) {
        let reopened = edge.reopened_after(revocation);
        // What was queued after the revocation and never accepted may go under the new grant, unless
        // its sender can be sure that it came before that grant.
        let old = parcel.is_some_and(|parcel| {
            let surely_first = parcel.handed_at.max(parcel.sent.at + super::SENDERS_CLOCK_ERROR);
            parcel.sent.at + error < revocation.asked
                || parcel.accepted_at.min(surely_first) + error < reopened
        });
        if latest < reopened || old {
            return Some(("the edge's revocation was committed", revocation.committed));
        }
    }
    let mut holds = [&edge.sender.orders, &edge.recipient.orders, &edge.permission.orders]
        .into_iter()
        .flat_map(|it| &it.holds);
    if let Some(hold) = holds.find(|it| earliest > it.start && latest < it.end) {
        return Some(("a restriction was kept", hold.start));
    }
    let suspension = edge.suspensions().find(|it| earliest > it.start.committed && latest < it.end.asked);
    suspension.map(|it| ("a suspension was committed", it.start.committed))
}

/// A number that stands for two revocations means that the authority forgot the first.
fn overall(context: &Context, finding: &mut Finding) {
    let mut numbered: Vec<_> = context.timeline.numbered.iter().collect();
    numbered.sort();
    numbered.dedup();
    for pair in numbered.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
        finding.violation(|| format!("two different revocations were committed as number {}", pair[0].0));
    }
}
