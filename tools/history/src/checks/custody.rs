//! P1: an accepted bundle reaches every recipient that is still authorized, and is never lost.

use super::Check;
use crate::Finding;
use crate::edge::{Edge, Parcel};
use crate::records::NoticeKind;
use crate::timeline::NEVER;

pub(super) const CHECK: Check =
    Check { name: "P1 custody", unit: "accepted bundles", each_edge, overall: |_, _| {} };

fn each_edge(edge: &Edge, finding: &mut Finding) {
    let end = edge.context.settled_at();
    let last_asked = edge.recipient.caught_up.last().map_or(end, |caught_up| caught_up.asked_at.min(end));
    for parcel in edge.parcels.iter().filter(|parcel| parcel.is_accepted()) {
        finding.examined += 1;
        let ends = || {
            edge.notices.iter().take_while(|_| edge.is_of_files).filter(|it| it.ids.contains(&parcel.sent.id))
        };
        // Relays no longer have the pieces that a restored recipient once signed for, and it is told so.
        let lacks_part = ends().any(|told| {
            let mut restores = edge.recipient.restores.iter();
            told.kind == NoticeKind::Remark && restores.any(|it| (parcel.sent.at..=told.at).contains(&it.at))
        });
        let due = parcel.accepted_at + edge.context.clock_error < end && !lacks_part;
        if ends().any(|it| {
            it.kind == NoticeKind::Other
                && parcel.accepted_at < it.at
                && edge.is_releasable(parcel, it.at, it.at)
        }) {
            finding.violation(|| format!("{} was ended with no cause", edge.describe(parcel)));
        } else if due && !parcel.is_delivered() && edge.is_releasable(parcel, last_asked, end) {
            finding.violation(|| format!("{} was never delivered", edge.describe(parcel)));
        }
    }
    for notice in edge.notices.iter().filter(|notice| notice.kind == NoticeKind::Lost) {
        finding.violation(|| {
            format!("{edge}: a bundle was skipped as lost at {}", edge.context.time(notice.at))
        });
    }
    nothing_expires_early(edge, finding);
}

/// A bundle that is dropped while it is valid is lost, even if it has expired by the end. And no notice
/// counts or names a bundle that has come, or counts one twice, on however many branches it is.
fn nothing_expires_early(edge: &Edge, finding: &mut Finding) {
    let mut notices = edge.notices.iter().filter(|notice| notice.kind == NoticeKind::Expired).peekable();
    if notices.peek().is_none() {
        return;
    }
    let mut expiries: Vec<_> =
        edge.parcels.iter().filter(|it| may_be_counted(edge, it)).map(|it| it.sent.expires_at).collect();
    expiries.sort_unstable();
    let (mut reported, mut last_at) = (0u64, 0);
    for notice in notices {
        let restored =
            edge.recipient.restores.iter().any(|restore| (last_at..=notice.at).contains(&restore.at));
        reported = if restored { notice.count } else { reported.saturating_add(notice.count) };
        last_at = notice.at;
        let expired = expiries.partition_point(|&expires_at| edge.may_be_over(expires_at, notice.at)) as u64;
        let time = || edge.context.time(notice.at);
        let mut named = notice.ids.iter().filter_map(|&id| edge.parcel(id));
        let has_come =
            |it: &Parcel| it.delivered_at < notice.at && !edge.recipient.forgot(it.delivered_at, notice.at);
        if let Some(wrong) = named.find(|it| !edge.may_be_over(it.sent.expires_at, notice.at) || has_come(it))
        {
            finding.violation(|| format!("{} was reported as expired at {}", edge.describe(wrong), time()));
        } else if reported > expired {
            finding.violation(|| {
                format!("{edge}: {reported} reported as expired by {}, but {expired} were", time())
            });
        }
    }
}

/// A delivered bundle may be counted only by a recipient that has forgotten it, or before a restored sender
/// dated it anew.
fn may_be_counted(edge: &Edge, parcel: &Parcel) -> bool {
    let (expires_at, delivered_at) = (parcel.sent.expires_at, parcel.delivered_at);
    let came_again = || {
        edge.sender.restores.iter().any(|restore| (parcel.sent.at..delivered_at).contains(&restore.at))
            && edge.notices.iter().any(|it| it.at <= delivered_at && edge.may_be_over(expires_at, it.at))
    };
    !parcel.is_delivered() || edge.recipient.forgot(delivered_at, NEVER) || came_again()
}
