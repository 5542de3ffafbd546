//! The exception to P1: what its sender hears is *cancelled* never leaves a relay, before or after, and nothing is
//! skipped as cancelled unless its sender has asked in time.

use super::Check;
use crate::Finding;
use crate::edge::Edge;
use crate::records::NoticeKind;
use crate::timeline::NEVER;

pub(super) const CHECK: Check =
    Check { name: "cancellations", unit: "requests", each_edge, overall: |_, _| {} };

fn each_edge(edge: &Edge, finding: &mut Finding) {
    for parcel in &edge.parcels {
        finding.examined += u64::from(parcel.cancel_asked_at != NEVER);
        // Only a restore can bring a bundle to its recipient twice.
        let is_single = edge.sender.restores.is_empty() && edge.recipient.restores.is_empty();
        if is_single && parcel.is_delivered() && parcel.withdrawn_at != NEVER {
            finding.violation(|| {
                format!("{} was both delivered and skipped as cancelled", edge.describe(parcel))
            });
        }
        let had_at = parcel.handed_at.min(parcel.delivered_at);
        if parcel.cancelled_at != NEVER && had_at != NEVER {
            let [told, had] = [parcel.cancelled_at, had_at].map(|at| edge.context.time(at));
            finding.violation(|| {
                format!("{} was called cancelled at {told}, but handed over at {had}", edge.describe(parcel))
            });
        }
    }
    for notice in edge.notices.iter().filter(|notice| notice.kind == NoticeKind::Cancelled) {
        let mut named = notice.ids.iter().filter_map(|&id| edge.parcel(id));
        if let Some(wrong) = named.find(|it| !edge.may_be_cancelled(it, notice.at)) {
            finding.violation(|| {
                format!("{} was skipped as cancelled, which nobody had asked for", edge.describe(wrong))
            });
        }
    }
}
