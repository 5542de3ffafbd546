//! Whether messages are accepted and delivered, and how much more can fail.

use postern_admin::{AuthorityNode, Condition, Diagnosis, Extent, Health, NodeState};
use postern_wire::RelayId;
use postern_wire::limits::LEASE_FENCE_AGE;

use super::conditions::Conditions;
use super::survey::{Survey, counts, is_fresh};
use super::{View, restoring};
use crate::state::relay_id;

/// Counts of partitions.
#[derive(Default, PartialEq)]
struct Tally {
    refusing: usize,
    closed: usize,
    /// Those that release, but cannot say *caught up*.
    delayed: usize,
    /// Those that one more failure would stop.
    exposed: usize,
}

struct Custodian {
    relay: RelayId,
    stores: bool,
    releases: bool,
    /// It can read all that it has tried to. Otherwise nobody knows whose mail it cannot.
    reads: bool,
    is_whole: bool,
}

pub(super) fn judge(
    view: View,
    survey: &Survey,
    conditions: &Conditions,
    authority: (&[AuthorityNode], bool),
    has_no_problem: bool,
) -> Diagnosis {
    let total = survey.copies.partitions;
    // What holds whether or not the unheard relays are well is known.
    let [worst, best] = [false, true].map(|is_hopeful| tally(view, survey, conditions, is_hopeful));
    let is_waiting = view.state.restore.is_closed
        || view.reign.timekeeping().is_unknown()
        || view.reign.is_braked(view.state)
        || restoring::blackout(view).is_some();
    let is_stopped = is_waiting || (!view.reign.opening().is_open() && !is_settling(view, conditions));
    let extent = |failing: usize| match failing {
        0 => Extent::Yes,
        all if all == total => Extent::No,
        _ => Extent::Partly,
    };
    let accepting = match extent(worst.refusing) {
        _ if view.reign.timekeeping().is_unknown() => Extent::No,
        known if known == extent(best.refusing) => known,
        _ => Extent::Unknown,
    };
    let delivery = |tally: &Tally| match extent(tally.closed) {
        Extent::Yes if tally.delayed > 0 => Extent::Delayed,
        other => other,
    };
    let delivering = match delivery(&worst) {
        _ if is_stopped => Extent::No,
        known if known == delivery(&best) => known,
        _ => Extent::Unknown,
    };
    let is_outage = [accepting, delivering].iter().any(|it| !matches!(it, Extent::Yes | Extent::Unknown));
    let (spare_failures, margin) = if is_waiting {
        (Some(0), "The authority waits, which need not mean that anything is lost.")
    } else if is_outage {
        (Some(0), "It has already lost more than it can take.")
    } else {
        margin(view, conditions, authority, &best)
    };
    let (health, headline) = match () {
        () if is_outage && view.is_new() => (Health::Outage, "The network carries nothing yet."),
        () if is_outage => (Health::Outage, "Messages are held up."),
        () if !conditions.are_known() => {
            (Health::Unknown, "Not known yet: the leader is still hearing from the relays.")
        }
        () if has_no_problem => (Health::Well, "All is well."),
        () => (Health::Degraded, "Messages flow, but something needs attention."),
    };
    let share = |part: usize| format!("{}% of mailboxes", (100 * part).div_ceil(total.max(1)));
    let accepted = match accepting {
        Extent::Yes => "Messages are accepted.".to_owned(),
        Extent::Unknown => "Whether messages are accepted is not known.".to_owned(),
        Extent::No => "No messages are accepted; senders keep theirs and try again.".to_owned(),
        Extent::Partly | Extent::Delayed => {
            format!(
                "Messages for {} are not accepted; senders keep them and try again.",
                share(worst.refusing)
            )
        }
    };
    let delivered = match delivering {
        Extent::Yes => "Messages are delivered.".to_owned(),
        Extent::Unknown => "Whether messages are delivered is not known.".to_owned(),
        Extent::No => "No messages are delivered; accepted ones wait.".to_owned(),
        Extent::Partly => {
            format!("Nothing is delivered from {}; accepted messages wait.", share(worst.closed))
        }
        Extent::Delayed => format!(
            "Delivery is delayed for {}: phones get what a running relay holds, but are not told caught up.",
            share(worst.delayed)
        ),
    };
    let mut summary = vec![accepted, delivered];
    summary.extend(view.state.roster.placed.is_some().then(|| margin.to_owned()));
    Diagnosis { health, accepting, delivering, spare_failures, headline: headline.to_owned(), summary }
}

/// Whether the hearing may yet end with the relays that are on their way.
fn is_settling(view: View, conditions: &Conditions) -> bool {
    let roster = &view.state.roster;
    roster.placed.is_some()
        && view.now - view.reign.opening().began() < LEASE_FENCE_AGE
        && !conditions.are_known()
}

fn margin(
    view: View,
    conditions: &Conditions,
    (authority, are_nodes_sound): (&[AuthorityNode], bool),
    tally: &Tally,
) -> (Option<usize>, &'static str) {
    let is_out = |node: &&AuthorityNode| matches!(node.state, NodeState::Silent | NodeState::Behind);
    let lacks_node = !are_nodes_sound
        || authority.len() - authority.iter().filter(is_out).count() <= authority.len() / 2 + 1;
    let is_up = |relay| {
        conditions.of(relay) > Condition::CutFromAuthority
            && conditions.of(relay) != Condition::OutOfService
            && !conditions.saves_nothing(relay)
    };
    let one_more = conditions
        .all()
        .map(|(relay, _)| relay)
        .find(|relay| is_up(*relay) && view.state.roster.is_witness(*relay));
    let lacks_witness =
        view.state.roster.short_of_majority(|relay| is_up(relay) && Some(relay) != one_more) > 0;
    match (lacks_node, tally.exposed > 0) {
        (true, true) => (
            Some(0),
            "It can take no further failure: one more authority node would stop all delivery, and one more relay could stop its mailboxes.",
        ),
        (true, false) => {
            (Some(0), "It can take no further failure of an authority node: that would stop all delivery.")
        }
        (false, true) => {
            (Some(0), "It can take no further failure of a relay: that could stop its mailboxes.")
        }
        (false, false) if lacks_witness => {
            (Some(0), "It can take no further failure of a relay: revocations would not commit.")
        }
        (false, false) if !conditions.are_known() => (None, "How many failures it can take is not known."),
        (false, false) => (Some(1), "It can take 1 more failure, of any node."),
    }
}

fn tally(view: View, survey: &Survey, conditions: &Conditions, is_hopeful: bool) -> Tally {
    let (roster, mut tally) = (&view.state.roster, Tally::default());
    for partition in 0..view.state.directory.partitions() {
        let custodian = |(zone, card)| {
            let relay = relay_id(card);
            let (stores, releases) = match conditions.of(relay) {
                // A relay goes on accepting without leases, unless it has started since its last.
                Condition::Unheard | Condition::Silent | Condition::Stale if view.state.restore.is_closed => {
                    let is_up = view.reign.relays().tracker.is_up(relay, view.now);
                    (
                        view.reign.relays().tracker.had_lease(relay).filter(|_| is_up).unwrap_or(is_hopeful),
                        false,
                    )
                }
                Condition::Unheard => (is_hopeful, is_hopeful),
                Condition::Silent | Condition::OutOfService => (false, false),
                Condition::CutFromAuthority => (true, false),
                _ => view
                    .reign
                    .relays()
                    .tracker
                    .report(relay, view.now)
                    .map_or((false, false), |(report, _)| {
                        (!report.disk_full, is_fresh(report) && !report.withdrawn)
                    }),
            };
            let is_whole = survey.is_whole(partition, relay) || conditions.of(relay) == Condition::Unheard;
            let is_counted =
                roster.custody(partition).is_some_and(|it| counts(it, zone, roster.effective_epoch));
            let report = view.reign.relays().tracker.recent_report(relay, view.now);
            Custodian {
                relay,
                stores: stores && is_counted && !conditions.saves_nothing(relay),
                releases,
                reads: report.is_none_or(|it| it.read_fault.is_none()),
                is_whole,
            }
        };
        let custodians: Vec<_> = roster.custodians(partition).enumerate().map(custodian).collect();
        // The first of a pair is the one that a device talks to.
        let has_pair = |without: Option<RelayId>, fits: &dyn Fn(&Custodian) -> bool| {
            let fit =
                || custodians.iter().filter(|custodian| fits(custodian) && Some(custodian.relay) != without);
            let firsts = fit().filter(|first| conditions.of(first.relay) != Condition::Unreachable);
            firsts.into_iter().any(|first| {
                fit().any(|other| other.relay != first.relay && !conditions.is_cut(first.relay, other.relay))
            })
        };
        let accepts = |without| has_pair(without, &|custodian| custodian.stores);
        let vouches = |without| has_pair(without, &|custodian| custodian.releases && custodian.is_whole);
        // A release needs a clearance on some custodian's disk.
        let can_clear = |it: &Custodian| {
            conditions.of(it.relay) != Condition::DiskStuck || custodians.iter().any(|other| other.stores)
        };
        let readers = custodians.iter().filter(|it| it.releases && it.reads).count();
        let releases = custodians
            .iter()
            .filter(|it| it.reads || is_hopeful)
            .any(|it| it.releases && can_clear(it) && conditions.of(it.relay) != Condition::Unreachable);
        // A merge among all three finds every accepted bundle too.
        let all_meet = custodians.iter().all(|first| {
            first.releases && custodians.iter().all(|other| !conditions.is_cut(first.relay, other.relay))
        });
        let has_survivor = custodians.iter().any(|it| {
            it.releases
                && survey.is_paired(partition, it.relay)
                && conditions.of(it.relay) != Condition::Unreachable
        });
        tally.refusing += usize::from(!accepts(None));
        tally.closed += usize::from(!releases);
        tally.delayed += usize::from(releases && !vouches(None) && !all_meet && !has_survivor);
        tally.exposed += usize::from(
            readers < 2
                || custodians.iter().any(|lost| !accepts(Some(lost.relay)) || !vouches(Some(lost.relay))),
        );
    }
    tally
}
