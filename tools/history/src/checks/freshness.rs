//! P4: a relay whose checkpoint is older than 10 s releases nothing. Devices cannot see a relay's
//! checkpoint, so this goes by the faults that kept the relay from getting one.

use super::Check;
use crate::Finding;
use crate::edge::{Edge, LEASE};

pub(super) const CHECK: Check = Check {
    name: "P4 freshness",
    unit: "handovers by relays that were at some time cut off for over 10 s",
    each_edge,
    overall: |_, _| {},
};

fn each_edge(edge: &Edge, finding: &mut Finding) {
    let context = edge.context;
    for handover in edge.handovers {
        let spans = context.isolated.get(&handover.relay).into_iter().flatten();
        let mut spans = spans.filter(|span| span.end - span.start > LEASE).peekable();
        finding.examined += u64::from(spans.peek().is_some());
        let (earliest, latest) =
            (edge.left_after(handover.at), handover.at.saturating_add(context.clock_error));
        if let Some(span) = spans.find(|span| earliest > span.start + LEASE && latest < span.end) {
            finding.violation(|| {
                let (relay, at) = (context.name(handover.relay), edge.arrival(handover.at));
                let since = context.time(span.start);
                format!("{edge}: {relay} handed a bundle at {at}, with no way to a checkpoint since {since}")
            });
        }
    }
}
