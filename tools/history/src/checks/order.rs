//! P5: in the sender's order, once each, and with a notice for each gap.
//!
//! A sender that is restored from a backup starts a branch, so an edge's bundles form a tree, and
//! order holds from each bundle up to the root. Between branches it holds by time.
//! A restored recipient may get again what it forgot. What comes behind a later bundle must be marked as late.

use super::Check;
use super::notices::Notices;
use crate::edge::{Edge, Parcel};
use crate::timeline::NEVER;
use crate::{Finding, Micros};

pub(super) const CHECK: Check = Check { name: "P5 order", unit: "deliveries", each_edge, overall: |_, _| {} };

/// The last time that the recipient dealt with a bundle.
#[derive(Clone, Copy)]
enum Passed {
    Delivered(Micros),
    /// A bundle that follows it was delivered.
    Overtaken(Micros),
}

fn each_edge(edge: &Edge, finding: &mut Finding) {
    let parents = parents(edge);
    let mut passed: Vec<Option<Passed>> = vec![None; parents.len()];
    let has_repeats = edge.parcels.iter().any(|parcel| parcel.repeated_at != NEVER);
    let (mut notices, has_branches) = (Notices::of(edge), !edge.sender.restores.is_empty() || has_repeats);
    let honest = |at| edge.recipient.hostile_since.is_none_or(|since| at < since);
    for delivery in edge.deliveries.iter().take_while(|delivery| honest(delivery.at)) {
        let Some(index) = edge.index(delivery.id) else { continue };
        finding.examined += 1;
        let (now, time) = (delivery.at, |at| edge.context.time(at));
        let delivered = || format!("{} was delivered at {}", edge.describe(&edge.parcels[index]), time(now));
        let remembered = |passed: Option<Passed>| {
            passed.filter(|&(Passed::Delivered(at) | Passed::Overtaken(at))| !edge.recipient.forgot(at, now))
        };
        match remembered(passed[index]) {
            Some(Passed::Delivered(at)) => {
                finding.violation(|| format!("{} and at {}", delivered(), time(at)))
            }
            Some(Passed::Overtaken(_))
                if delivery.late && may_come_again(edge, &edge.parcels[index], now) => {}
            Some(Passed::Overtaken(at)) => {
                finding.violation(|| format!("{}, after a later one at {}", delivered(), time(at)));
            }
            None => {}
        }
        // Only a restore, or two copies that run at once, can put anything out of its order.
        if delivery.late && !has_branches && edge.recipient.restores.is_empty() {
            finding.violation(|| format!("{} as late, though nobody was restored", delivered()));
        }
        passed[index] = Some(Passed::Delivered(now));

        let mut next = parents[index];
        while let Some(ancestor) = next.filter(|&ancestor| remembered(passed[ancestor]).is_none()) {
            let missing = &edge.parcels[ancestor];
            if passed[ancestor].is_none() && held_a_position(edge, missing, now) {
                if !edge.may_be_skipped(missing, now) {
                    finding.violation(|| {
                        format!("{}, ahead of the valid {}", delivered(), edge.describe(missing))
                    });
                } else if !notices.account_for(missing, now) {
                    finding.violation(|| {
                        format!("{}, with no notice for {}", delivered(), edge.describe(missing))
                    });
                }
            }
            passed[ancestor] = Some(Passed::Overtaken(now));
            next = parents[ancestor];
        }
    }
    last_gaps_have_notices(edge, &passed, notices, finding);
    if has_branches {
        branches_go_by_time(edge, finding);
        what_has_no_line_is_marked(edge, has_repeats, finding);
    }
}

/// Whether a backup of its sender has brought it back on a second branch, which no history shows, and the recipient could
/// not drop it: it has forgotten the bundle or its notice, or that notice went by another copy's earlier date.
fn may_come_again(edge: &Edge, parcel: &Parcel, now: Micros) -> bool {
    edge.was_brought_back(parcel, now)
        && (has_forgotten_turn(edge, parcel, now) || edge.context.dated_twice.contains(&parcel.sent.id))
}

/// The recipient had the bundle, or a notice in its place, and was restored to before that.
fn has_forgotten_turn(edge: &Edge, parcel: &Parcel, now: Micros) -> bool {
    [parcel.delivered_at, parcel.withdrawn_at, parcel.stopped_at]
        .iter()
        .any(|at| edge.recipient.forgot(*at, now))
}

/// A standby's repeat has no place in any line, nor has a bundle that only some copies of its sender send. It still must
/// not pass for the last word, nor must what a repeat has overtaken.
fn what_has_no_line_is_marked(edge: &Edge, has_repeats: bool, finding: &mut Finding) {
    let doubt = edge.context.clock_error + super::SENDERS_CLOCK_ERROR;
    let honest_until = edge.recipient.hostile_since.unwrap_or(NEVER);
    let may_be_left_out = |it: &Parcel| it.may_be_for_others || !it.replacements.is_empty();
    let is_later = |order: &Parcel, other: &Parcel| {
        let is_repeat = order.is_repeat() || other.is_repeat();
        // One copy of the sender knows which it had first.
        let is_known = is_repeat && edge.sender.remembers(order.sent.at, other.sent.at);
        (is_repeat || may_be_left_out(order))
            && order.sent.at + if is_known { 0 } else { doubt } < other.sent.at
    };
    for (index, delivery) in edge.deliveries.iter().enumerate().take_while(|(_, it)| it.at < honest_until) {
        // Where its sender could not date a bundle, the recipient cannot know whether a repeat is later.
        let may_doubt = delivery.maybe_late && edge.context.timeline.undatable.contains_key(&delivery.id);
        let is_owed = |it: &&Parcel| !delivery.late && (may_be_left_out(it) || has_repeats && !may_doubt);
        let Some(order) = edge.parcel(delivery.id).filter(is_owed) else { continue };
        let remembered =
            edge.deliveries[..index].iter().filter(|it| edge.recipient.remembers(it.at, delivery.at));
        let mut earlier = remembered.filter_map(|it| edge.parcel(it.id));
        if let Some(later) = earlier.find(|it| is_later(order, it)) {
            finding.violation(|| {
                format!("{} came unmarked after {}", edge.describe(order), edge.describe(later))
            });
        }
    }
}

/// A bundle that was already waiting when another was sent comes first, on whichever branch it is.
fn branches_go_by_time(edge: &Edge, finding: &mut Finding) {
    let doubt = edge.context.clock_error + super::SENDERS_CLOCK_ERROR;
    let honest_until = edge.recipient.hostile_since.unwrap_or(NEVER);
    let mut shown: Vec<&Parcel> = Vec::new();
    let mut last_sent = 0;
    for delivery in edge.deliveries.iter().take_while(|delivery| delivery.at < honest_until) {
        let Some(parcel) = edge.parcel(delivery.id).filter(|it| it.delivered_at == delivery.at) else {
            continue;
        };
        // A notice took its place, and this is the recipient's second time.
        let has_had_turn = delivery.late
            && edge.was_brought_back(parcel, delivery.at)
            && has_forgotten_turn(edge, parcel, delivery.at);
        let waiting_since = parcel.accepted_at.saturating_add(doubt);
        let has_overtaken = |later: &&&Parcel| {
            waiting_since < later.sent.at
                && (later.is_repeat() || edge.sender.forgot(parcel.sent.at, later.sent.at))
                && !is_from_backup_without(edge, parcel, later)
        };
        if !has_had_turn
            && waiting_since < last_sent
            && let Some(later) = shown.iter().find(has_overtaken)
        {
            finding.violation(|| {
                format!("{} came after the later {}", edge.describe(parcel), edge.describe(later))
            });
        }
        last_sent = last_sent.max(parcel.sent.at);
        shown.push(parcel);
    }
}

/// Whether the recipient was handed the parcel first, and shows it from a backup that has never had the later one.
fn is_from_backup_without(edge: &Edge, parcel: &Parcel, later: &Parcel) -> bool {
    let remembers = |at| edge.recipient.remembers(at, parcel.delivered_at);
    let came = |of: &Parcel, id| id == Some(of.sent.id);
    edge.handovers.iter().any(|it| came(parcel, it.id) && it.at < later.delivered_at && remembers(it.at))
        && !edge.deliveries.iter().any(|it| came(later, Some(it.id)) && remembers(it.at))
}

/// For each parcel, the one before it in its sender's memory.
fn parents(edge: &Edge) -> Vec<Option<usize>> {
    let mut parents: Vec<Option<usize>> = Vec::with_capacity(edge.parcels.len());
    for (index, parcel) in edge.parcels.iter().enumerate() {
        let precedes = |earlier: &Parcel| {
            // In a backup it may have had no position yet, and ended before it got a second one.
            let given_up = earlier.given_up_at < parcel.delivered_at;
            let is_in_line = !earlier.may_be_for_others && !earlier.is_repeat() && !parcel.is_repeat();
            // Only the copy of the sender that has replaced a value may send other mail without it.
            let is_replaced = (earlier.replacements.iter())
                .any(|at| *at < parcel.delivered_at && edge.sender.has_done_both(*at, parcel.sent.at));
            !given_up && !is_replaced && is_in_line && edge.sender.remembers(earlier.sent.at, parcel.sent.at)
        };
        parents.push(edge.parcels[..index].iter().rposition(precedes));
    }
    parents
}

/// What was refused outright, or sealed under a grant since revoked, leaves no gap. A backup may place its header later.
fn held_a_position(edge: &Edge, parcel: &Parcel, at: Micros) -> bool {
    let is_placed_later = parcel.refused_at < at
        && at < parcel.accepted_at
        && edge.was_brought_back(parcel, parcel.accepted_at)
        && edge.sender.forgot(parcel.refused_at, parcel.accepted_at);
    let may_be_too_old =
        edge.context.timeline.undatable.contains_key(&parcel.sent.id) && parcel.sent.expires_at <= at;
    // Later mail passes that, and an order that a leaving stops. The sender is told only once custodians have answered,
    // and its theft or a restore may come first.
    let may_go_untold = edge.sender.hostile_since.is_some() || edge.sender.forgot(parcel.sent.at, NEVER);
    let may_be_refused =
        parcel.refused_at != NEVER || (may_be_too_old || edge.may_be_stopped(parcel, at)) && may_go_untold;
    (parcel.is_accepted() && !is_placed_later || !may_be_refused) && !edge.may_be_purged(parcel, at)
}

/// An accepted bundle that will not come has its notice even if nothing follows it.
fn last_gaps_have_notices(
    edge: &Edge,
    passed: &[Option<Passed>],
    mut notices: Notices,
    finding: &mut Finding,
) {
    let Some(last) = edge.recipient.caught_up.last().filter(|last| edge.is_open(last.asked_at, last.at))
    else {
        return;
    };
    for (parcel, _) in edge.parcels.iter().zip(passed).filter(|(_, passed)| passed.is_none()) {
        let due = parcel.accepted_at + edge.context.clock_error < last.asked_at;
        let is_over = edge.may_be_skipped(parcel, last.at) || edge.may_be_cancelled(parcel, last.at);
        let missing = due && is_over && !parcel.is_delivered() && !edge.may_be_purged(parcel, last.at);
        if missing && !notices.account_for(parcel, NEVER) {
            finding.violation(|| format!("no notice is left for {}", edge.describe(parcel)));
        }
    }
}
