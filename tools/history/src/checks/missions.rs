//! Once a leaving is committed, no relay hands an order for that mission to the leaver or from her. Only a leaving
//! stops an order, and a stopped order stays stopped.

use super::Check;
use crate::Finding;
use crate::edge::Edge;
use crate::records::{NoticeKind, Word};
use crate::timeline::NEVER;

pub(super) const CHECK: Check = Check { name: "missions", unit: "orders", each_edge, overall: |_, _| {} };

fn each_edge(edge: &Edge, finding: &mut Finding) {
    let (context, error) = (edge.context, edge.context.clock_error);
    for handover in edge.handovers {
        let Some(parcel) = handover.id.and_then(|id| edge.parcel(id)) else { continue };
        let (earliest, latest) = (edge.left_after(handover.at), handover.at.saturating_add(error));
        if let Some(absence) =
            edge.absences(parcel).find(|it| earliest > it.start.committed && latest < it.end.asked)
        {
            finding.violation(|| {
                let (at, left) = (edge.arrival(handover.at), context.time(absence.start.committed));
                format!("{} was handed over at {at}; one end had left at {left}", edge.describe(parcel))
            });
        }
    }
    for notice in edge.notices.iter().filter(|notice| notice.kind == NoticeKind::NotMember) {
        let mut named = notice.ids.iter().filter_map(|&id| edge.parcel(id));
        if let Some(wrong) = named.find(|parcel| !edge.may_be_stopped(parcel, notice.at)) {
            finding.violation(|| format!("{} was skipped, though nobody had left", edge.describe(wrong)));
        }
    }
    for parcel in &edge.parcels {
        finding.examined += u64::from(context.timeline.missions.contains_key(&parcel.sent.id));
        let remembers = |at| !edge.recipient.forgot(at, NEVER);
        let wrong = match parcel.told {
            _ if parcel.is_delivered()
                && parcel.stopped_at < parcel.delivered_at
                && remembers(parcel.stopped_at) =>
            {
                "was delivered after a notice in its place"
            }
            Some(Word::NotMember) if !edge.may_be_stopped(parcel, NEVER) => {
                "was given up, though nobody had left"
            }
            _ => continue,
        };
        finding.violation(|| format!("{} {wrong}", edge.describe(parcel)));
    }
}
