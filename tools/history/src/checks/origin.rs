//! What arrives is what that sender sent to that recipient, unchanged, and it came through a relay.

use super::Check;
use crate::Finding;
use crate::edge::Edge;

pub(super) const CHECK: Check =
    Check { name: "origin", unit: "deliveries and handovers", each_edge, overall: |_, _| {} };

fn each_edge(edge: &Edge, finding: &mut Finding) {
    let time = |at| edge.context.time(at);
    for delivery in edge.deliveries {
        finding.examined += 1;
        match edge.parcel(delivery.id) {
            None => finding.violation(|| {
                format!(
                    "{edge}: bundle {} was delivered at {}, but never sent",
                    delivery.id,
                    time(delivery.at)
                )
            }),
            Some(parcel) if parcel.sent.digest != delivery.digest => {
                finding.violation(|| format!("{} was delivered with another digest", edge.describe(parcel)));
            }
            Some(parcel)
                if edge.context.records.shows_urgency
                    && edge.context.records.urgent.contains(&delivery.id) != delivery.urgent =>
            {
                finding.violation(|| format!("{} was delivered with another urgency", edge.describe(parcel)));
            }
            Some(_) => {}
        }
    }
    for (id, at) in edge.handovers.iter().filter_map(|handover| Some((handover.id?, handover.at))) {
        finding.examined += 1;
        if edge.parcel(id).is_none() {
            finding
                .violation(|| format!("{edge}: bundle {id} was handed over at {}, but never sent", time(at)));
        }
    }
    // P2, P3 and P4 see only handovers, so a recorder that drops them must not pass.
    let delivered = edge.parcels.iter().filter(|parcel| parcel.is_delivered()).count();
    if delivered > edge.handovers.len() {
        finding.violation(|| {
            format!("{edge}: {delivered} delivered, but only {} handed over", edge.handovers.len())
        });
    }
}
