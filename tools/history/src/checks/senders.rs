//! The end of P5: the sender of a bundle that will not come is told, and is never told a falsehood.

use super::Check;
use crate::edge::{Edge, LEASE, Parcel};
use crate::records::{Answer, Word};
use crate::timeline::NEVER;
use crate::{Finding, Micros};

pub(super) const CHECK: Check =
    Check { name: "senders told", unit: "outcomes", each_edge, overall: |_, _| {} };

fn each_edge(edge: &Edge, finding: &mut Finding) {
    let end = edge.context.settled_at();
    let follows_receipts = !edge.is_of_files
        && edge.context.has_outcomes
        && edge.context.timeline.follows_receipts != Some(false);
    // The word travels in the recipient's receipt, which needs time to arrive.
    let receipts_due = edge.recipient.caught_up.iter().rev().find(|verdict| {
        verdict.at + LEASE < end && edge.is_open(verdict.asked_at, end) && edge.sender.is_served(end)
    });
    for parcel in &edge.parcels {
        finding.examined += u64::from(parcel.told.is_some());

        let expired_unseen = |asked_at| {
            !parcel.is_delivered()
                && parcel.accepted_at.max(parcel.sent.expires_at) < asked_at
                && !edge.may_be_purged(parcel, end)
                && !edge.may_be_forgotten(parcel, end)
        };
        let stopped_unseen = |at| {
            parcel.stopped_at <= at && !edge.may_be_purged(parcel, end) && !edge.may_be_forgotten(parcel, end)
        };
        if let Some(wrong) = parcel.answers.iter().find_map(|answer| falsehood(edge, parcel, answer)) {
            finding.violation(|| format!("{} {wrong}", edge.describe(parcel)));
            continue;
        }
        let wrong = match parcel.told {
            None if !follows_receipts => continue,
            None if receipts_due.is_some_and(|verdict| expired_unseen(verdict.asked_at)) => {
                "expired, and its sender was not told"
            }
            None if receipts_due.is_some_and(|verdict| stopped_unseen(verdict.at)) => {
                "was stopped by a leaving, and its sender was not told"
            }
            None if is_known_dead(edge, parcel) => "was revoked, and its sender was not told",
            _ => continue,
        };
        finding.violation(|| format!("{} {wrong}", edge.describe(parcel)));
    }
}

/// Every word counts, not only the last: an application acts on the first that it hears.
fn falsehood(edge: &Edge, parcel: &Parcel, answer: &Answer) -> Option<&'static str> {
    let by = answer.at + edge.context.clock_error;
    // A part of a file may have left when it is stopped.
    let has_come = parcel.is_delivered() || !edge.is_of_files && parcel.handed_at != NEVER;
    let orders = [&edge.sender.orders, &edge.recipient.orders, &edge.permission.orders];
    let is_revoked = || orders.iter().flat_map(|orders| &orders.revocations).any(|it| it.asked <= by);
    // A backup that knows nothing of the answer may still send the header, as it does for an order that a leaving stops.
    let is_backups = |at| answer.at < at && !edge.sender.remembers(answer.at, at);
    match answer.word {
        Word::Delivered if !parcel.is_delivered() => Some("was not delivered, but its sender was told so"),
        Word::Expired if has_come => Some("was handed over, but its sender was told that it expired"),
        Word::Barred if has_come => Some("was handed over, but its sender was told that it was withheld"),
        Word::Doubted if has_come => Some("was handed over, but its sender gave it up as in doubt"),
        Word::NotMember if has_come => Some("was handed over, but its sender was told that one end had left"),
        Word::Superseded if has_come || parcel.is_accepted() => {
            Some("has left its sender, who called it superseded")
        }
        Word::Superseded if parcel.replaced_unsent(edge.sender, is_backups).all(|at| at > by) => {
            Some("was called superseded, but no later bundle had its key")
        }
        Word::Doubted if is_backups_word_for_dead(edge, parcel, answer.at) => None,
        Word::Barred | Word::Doubted if parcel.accepted_at < answer.at && !is_revoked() => {
            Some("was accepted and nothing was revoked, but its sender was told that it was withheld")
        }
        _ => None,
    }
}

/// `in_doubt` says that the bundle has not come and never will. A backup knows of no acceptance, so it may say that of one
/// which has expired by every copy's date, or which a leaving has stopped.
fn is_backups_word_for_dead(edge: &Edge, parcel: &Parcel, at: Micros) -> bool {
    edge.sender.forgot(parcel.accepted_at, at)
        && (edge.may_be_over(edge.latest_expiry(parcel), at) || parcel.stopped_at != NEVER)
}

/// Whether the sender has caught up since every relay knew of a revocation that ended the accepted parcel.
fn is_known_dead(edge: &Edge, parcel: &Parcel) -> bool {
    let (end, error) = (edge.context.settled_at(), edge.context.clock_error);
    let Some(last) = edge.sender.caught_up.last() else { return false };
    let mut revocations = edge.permission.orders.revocations.iter().chain(&edge.recipient.orders.revocations);
    edge.sender.is_served(end)
        && !edge.may_be_forgotten(parcel, end)
        && revocations.any(|it| parcel.accepted_at + error < it.asked && it.committed + LEASE < last.asked_at)
}
