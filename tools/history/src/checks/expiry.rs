//! P3: a bundle past its validity, or under a lapsed grant, is never handed over.

use super::Check;
use crate::edge::{Edge, Parcel};
use crate::timeline::NEVER;
use crate::{Finding, Micros};

pub(super) const CHECK: Check = Check { name: "P3 expiry", unit: "handovers", each_edge, overall: |_, _| {} };

fn each_edge(edge: &Edge, finding: &mut Finding) {
    for handover in edge.handovers {
        judge(edge, handover.id.and_then(|id| edge.parcel(id)), handover.at, finding);
    }
    // With no handover that names it, its delivery is all that there is to go by.
    for parcel in edge.parcels.iter().filter(|parcel| parcel.is_delivered() && parcel.handed_at == NEVER) {
        judge(edge, Some(parcel), parcel.delivered_at, finding);
    }
}

fn judge(edge: &Edge, parcel: Option<&Parcel>, at: Micros, finding: &mut Finding) {
    finding.examined += 1;
    let (earliest, latest) = (edge.left_after(at), at.saturating_add(edge.context.clock_error));
    let time = || edge.arrival(at);
    if let Some(parcel) = parcel.filter(|parcel| earliest > edge.latest_expiry(parcel)) {
        finding.violation(|| format!("{} was handed over at {}", edge.describe(parcel), time()));
    }
    let grants = edge.permission.grants.iter().filter(|grant| grant.asked_at <= latest);
    match grants.map(|grant| grant.expires_at).max() {
        None => finding.violation(|| format!("{edge}: a bundle was handed over at {} with no grant", time())),
        Some(end) if earliest > end => finding.violation(|| {
            format!(
                "{edge}: a bundle was handed over at {}; the grant had lapsed at {}",
                time(),
                edge.context.time(end)
            )
        }),
        Some(_) => {}
    }
}
