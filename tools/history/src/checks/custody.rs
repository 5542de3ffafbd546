//! P1: an accepted bundle reaches every recipient that is still authorized, and is never lost.

use super::Check;
use crate::edge::Edge;
use crate::records::NoticeKind;
use crate::{Finding, Micros};

pub(super) const CHECK: Check =
    Check { name: "P1 custody", unit: "accepted bundles", each_edge, overall: |_, _| {} };

fn each_edge(edge: &Edge, finding: &mut Finding) {
    let end = edge.context.settled_at();
    let last_asked = edge.recipient.caught_up.last().map_or(end, |caught_up| caught_up.asked_at.min(end));
    for parcel in edge.parcels.iter().filter(|parcel| parcel.is_accepted()) {
        finding.examined += 1;
        let due = parcel.accepted_at + edge.context.clock_error < end;
        if due && !parcel.is_delivered() && edge.is_releasable(parcel, last_asked, end) {
            finding.violation(|| format!("{} was never delivered", edge.describe(parcel)));
        }
    }
    nothing_expires_early(edge, finding);
}

/// A bundle that is dropped while it is valid is lost, even if it has expired by the end.
fn nothing_expires_early(edge: &Edge, finding: &mut Finding) {
    let mut notices = edge.notices.iter().filter(|notice| notice.kind == NoticeKind::Expired).peekable();
    if notices.peek().is_none() {
        return;
    }
    let mut expiries: Vec<_> = edge.parcels.iter().map(|parcel| parcel.sent.expires_at).collect();
    expiries.sort_unstable();
    let (mut reported, mut last_at) = (0u64, 0);
    for notice in notices {
        let restored =
            edge.recipient.restores.iter().any(|restore| (last_at..=notice.at).contains(&restore.at));
        reported = if restored { notice.count } else { reported.saturating_add(notice.count) };
        last_at = notice.at;
        let expired = expiries.partition_point(|&expires_at| edge.may_be_over(expires_at, notice.at)) as u64;
        let expired = expired + expired_on_further_branches(edge, notice.at);
        let time = || edge.context.time(notice.at);
        let mut named = notice.ids.iter().filter_map(|&id| edge.parcel(id));
        if let Some(valid) = named.find(|parcel| !edge.may_be_over(parcel.sent.expires_at, notice.at)) {
            finding.violation(|| format!("{} was reported as expired at {}", edge.describe(valid), time()));
        } else if reported > expired {
            finding.violation(|| {
                format!("{edge}: {reported} reported as expired by {}, but {expired} were", time())
            });
        }
    }
}

/// A bundle that waits in a backup without a position takes one on each branch, and a header that
/// stands for it does not name it. So the recipient may count it once more for each such restore.
fn expired_on_further_branches(edge: &Edge, by: Micros) -> u64 {
    let restores = edge.sender.restores.iter().filter(|restore| restore.at < by);
    let waiting = restores.flat_map(|restore| {
        edge.parcels.iter().filter(|parcel| (parcel.sent.at..parcel.accepted_at).contains(&restore.snapshot))
    });
    waiting.filter(|parcel| edge.may_be_over(parcel.sent.expires_at, by)).count() as u64
}
