//! Silent relays, and what will become of their mailboxes.

use std::collections::BTreeMap;

use postern_admin::{Condition, Problem};
use postern_placement::REPLACE_AFTER;
use postern_wire::RelayId;

use super::View;
use super::conditions::Conditions;
use super::naming::subject;
use super::survey::Survey;
use crate::leader::wording::{argument, count, problem};
use crate::state::Duty;

/// The most pressing first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Prospect {
    ZoneDown,
    NoSuccessor,
    NoMajority,
    Takeover,
    TakeoverDue,
    Lent,
    Maintenance,
    Replaced,
}

/// `ids` are the silent relays of that zone. Those with the same prospect share a line.
pub(super) fn problems(
    view: View,
    survey: &Survey,
    conditions: &Conditions,
    zone: &str,
    ids: &[RelayId],
) -> Vec<Problem> {
    let (roster, tracker) = (&view.state.roster, &view.reign.relays().tracker);
    let is_in_maintenance = |id: &RelayId| matches!(roster.relays[id].duty, Duty::Maintenance { until } if view.state.lead.time.late < until);
    let others = || {
        let all = conditions.all().map(|(id, _)| id);
        all.filter(|id| roster.relays[id].zone == zone && !ids.contains(id))
    };
    let may_receive = |id: RelayId| {
        roster.relays[&id].duty != Duty::Draining
            && !is_in_maintenance(&id)
            && !matches!(conditions.of(id), Condition::CutFromAuthority | Condition::DiskFull)
    };
    let has_successor = others().any(may_receive);
    let is_zone_down = !has_successor && others().all(|id| survey.share(id).partitions == 0);
    let is_heard = |id| !matches!(conditions.of(id), Condition::Silent | Condition::CutFromAuthority);
    let has_majority = roster.short_of_majority(is_heard) == 0;
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for id in ids {
        let silence =
            tracker.report(*id, view.now).map_or(view.now - view.reign.opening().began(), |(_, age)| age);
        let prospect = match () {
            () if is_in_maintenance(id) => Prospect::Maintenance,
            () if is_zone_down => Prospect::ZoneDown,
            () if survey.share(*id).lent > 0 => Prospect::Lent,
            () if survey.share(*id).partitions == 0 => Prospect::Replaced,
            () if !has_successor => Prospect::NoSuccessor,
            () if !has_majority => Prospect::NoMajority,
            () if silence < REPLACE_AFTER => Prospect::Takeover,
            () => Prospect::TakeoverDue,
        };
        groups.entry(prospect).or_default().push(*id);
    }
    groups.iter().map(|(prospect, ids)| describe(view, survey, &argument(zone), *prospect, ids)).collect()
}

fn describe(view: View, survey: &Survey, zone: &str, prospect: Prospect, ids: &[RelayId]) -> Problem {
    let (who, shares) = (subject(view, ids), || ids.iter().map(|id| survey.share(*id)));
    let start = format!("{who}: silent; start the service or its machine");
    let message = match prospect {
        Prospect::ZoneDown => format!(
            "zone {zone} is down ({who} silent); restore its power or network, or start its relays, which still have their copies"
        ),
        Prospect::NoSuccessor => format!("{start}, since no other relay in {zone} can take over"),
        Prospect::NoMajority => format!("{start}, since no mailbox moves until most relays are heard"),
        Prospect::Takeover => {
            format!("{start}, or else others in {zone} take the mailboxes over after a minute")
        }
        Prospect::TakeoverDue => {
            let left = count(shares().map(|share| share.partitions).sum(), "partition");
            format!("{start}; others in {zone} have yet to take over {left}")
        }
        Prospect::Lent => {
            format!("{start}; others in {zone} take the new mail, and after a minute the mailboxes")
        }
        Prospect::Maintenance => format!("{who}: silent, and in maintenance"),
        Prospect::Replaced if shares().any(|share| share.former > 0) => {
            format!("{start}; others in {zone} have the mailboxes now, and are still fetching their copies")
        }
        Prospect::Replaced => {
            let first = argument(&view.state.roster.name(ids[0]));
            format!(
                "{start}; no mailbox is kept there, so a relay that is gone for good can go: `postern relay remove {first}`"
            )
        }
    };
    let restarts = if shares().all(|share| share.partitions == 0) {
        if prospect == Prospect::Lent {
            "; the other custodians have merged, and may restart one at a time"
        } else {
            ""
        }
    } else if shares().all(|share| share.survived == share.partitions) {
        "; the other custodians have merged, and may restart one at a time, though new messages wait meanwhile"
    } else {
        "; for now, restart no relay that is still running"
    };
    problem(
        if prospect == Prospect::ZoneDown { "zone_down" } else { "relay_silent" },
        message + restarts,
        None,
    )
}
