//! A system that does nothing breaks no promise. So once the faults are undone, every revocation must
//! commit, every outbox be answered and every device catch up.

use super::Check;
use crate::context::Context;
use crate::edge::{Edge, Parcel};
use crate::records::Word;
use crate::timeline::{NEVER, Orders};
use crate::{Finding, Micros};

pub(super) const CHECK: Check = Check { name: "progress", unit: "sends and devices", each_edge, overall };

fn each_edge(edge: &Edge, finding: &mut Finding) {
    for parcel in
        edge.parcels.iter().filter(|parcel| parcel.withheld_at != NEVER && was_permitted(edge, parcel))
    {
        finding.violation(|| format!("{} was sent under a grant, and withheld", edge.describe(parcel)));
    }
    for parcel in edge.parcels.iter().filter(|parcel| {
        parcel.doubted_at != NEVER
            && !may_doubt(edge, parcel)
            && !may_be_overtaken(edge, parcel)
            && !may_be_passed(edge, parcel)
            && !may_be_too_old(edge, parcel)
    }) {
        finding.violation(|| format!("{} was given up as in doubt, with no cause", edge.describe(parcel)));
    }
    let end = edge.context.settled_at();
    if !edge.sender.is_served(end) || !edge.is_open(end, end) {
        return;
    }
    for parcel in edge.parcels.iter().filter(|parcel| parcel.sent.at < end) {
        finding.examined += 1;
        let answered = parcel.is_accepted() || parcel.refused_at != NEVER || parcel.told.is_some();
        if !answered && !edge.may_be_forgotten(parcel, end) {
            finding.violation(|| format!("{} was neither accepted nor refused", edge.describe(parcel)));
        }
    }
}

/// Whether a grant had been answered before the send, and nothing revoked it before the refusal.
/// A sender tells which came first by its own sense of time, so its clock must have been left alone.
fn was_permitted(edge: &Edge, parcel: &Parcel) -> bool {
    let (error, by) = (edge.context.clock_error, parcel.withheld_at + edge.context.clock_error);
    let revocations = &edge.permission.orders.revocations;
    let stands = |asked_at| revocations.iter().all(|it| it.committed < asked_at || it.asked > by);
    !edge.sender.was_skewed
        && [edge.sender, edge.recipient].iter().all(|device| device.is_served(by))
        && edge
            .permission
            .grants
            .iter()
            .any(|grant| grant.at + error < parcel.sent.at && stands(grant.asked_at))
}

/// Whether the edge had a revocation that its sender may not have heard of when it queued the parcel.
fn may_doubt(edge: &Edge, parcel: &Parcel) -> bool {
    let by = parcel.doubted_at + edge.context.clock_error;
    let mut revocations = edge.permission.orders.revocations.iter();
    revocations.any(|it| it.asked <= by && !edge.sender_knew(it, parcel.sent.at))
}

/// Whether it is an order that met a stale relay before its sender learnt of this member, and a later bundle can have left
/// for her meanwhile.
fn may_be_overtaken(edge: &Edge, parcel: &Parcel) -> bool {
    let Some(addressed) = times(parcel, Word::Addressed).last() else { return false };
    let open = parcel.sent.at..addressed;
    let was_for_her = |other: &Parcel| times(other, Word::Addressed).next().is_none_or(|at| at < addressed);
    let mut others = edge.parcels.iter().filter(|other| other.sent.id != parcel.sent.id);
    times(parcel, Word::MetStaleRelay).any(|at| open.contains(&at))
        && others.any(|other| open.contains(&other.sent.at) && was_for_her(other))
}

/// Whether it is an order that a later bundle can have passed while one end seemed to have left, and who has returned.
fn may_be_passed(edge: &Edge, parcel: &Parcel) -> bool {
    let open = parcel.sent.at..parcel.doubted_at + edge.context.clock_error;
    let mut others = edge.parcels.iter().filter(|other| other.sent.id != parcel.sent.id);
    edge.absences(parcel)
        .any(|it| it.end.asked < open.end && !edge.sender_heard_of(it.end.committed, open.start))
        && others.any(|other| open.contains(&other.sent.at))
}

/// Whether it had expired by the earliest date that it can have, and the recorder has seen why its sender had no better.
fn may_be_too_old(edge: &Edge, parcel: &Parcel) -> bool {
    let by = parcel.doubted_at + edge.context.clock_error;
    let is_undatable = edge.context.timeline.undatable.get(&parcel.sent.id).is_some_and(|at| *at <= by);
    is_undatable
        && parcel.sent.expires_at <= by
        && (!parcel.is_accepted() || edge.sender.restored_with(parcel.sent.at, by))
}

fn times(parcel: &Parcel, word: Word) -> impl Iterator<Item = Micros> {
    parcel.answers.iter().filter(move |it| it.word == word).map(|it| it.at)
}

fn overall(context: &Context, finding: &mut Finding) {
    let timeline = &context.timeline;
    match timeline.settled {
        None => finding.violation(|| "the run never settled, so a loss would not show".into()),
        Some((at, true)) => {
            finding.violation(|| format!("the last settling timed out, at {}", context.time(at)))
        }
        Some((_, false)) => {}
    }
    let end = context.settled_at();
    let pending = |orders: &Orders| orders.revocations.iter().any(|it| it.committed == NEVER);
    for (name, device) in (0..).zip(&timeline.devices) {
        let name = context.name(name);
        if pending(&device.orders) {
            finding.violation(|| format!("the revocation of {name} was never committed"));
        }
        let suspended = device.orders.suspensions.iter().any(|it| it.end.committed > end);
        let Some(online) = device.last_online.filter(|_| device.is_served(end) && !suspended) else {
            continue;
        };
        finding.examined += 1;
        if device.caught_up.last().is_none_or(|verdict| verdict.at < online) {
            finding
                .violation(|| format!("{name} came online at {} and never caught up", context.time(online)));
        }
    }
    for (&(from, to), _) in timeline.permissions.iter().filter(|(_, permission)| pending(&permission.orders))
    {
        let (from, to) = (context.name(from), context.name(to));
        finding.violation(|| format!("the revocation of {from} -> {to} was never committed"));
    }
}
