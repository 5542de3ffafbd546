//! Which held mail is a leaver's last reports, and so may be released.
//!
//! A release lifts the sender's leaving and nothing else. So it is for an edge that would be open, had she stayed. If
//! `ana` leaves `ridge`, her report to its lead `hq` may be released, and `hq`'s order to `ana` may not. Nor may her
//! report to `ben`, if `ben` has left too, or has stopped leading, or if the mission is over. Nor does a release make
//! an explicit grant longer: that takes a renewal, as it would have had she stayed.

use std::time::Duration;

use postern_admin::Fill;
use postern_wire::limits::RECEIPT_VALIDITY_MAX;
use postern_wire::pb::MeasureKind;
use postern_wire::{GrantId, Time, pb};

use super::holds::{Hold, Leaving, ROSTER};
use super::rules::NEVER;
use super::{DeviceIndex, Directory, Footing, GrantIndex, MissionIndex, Outlook, Rule};
use crate::state::measures::subjects;

/// What would permit a held edge, had its sender stayed.
#[derive(Clone, Copy)]
pub(crate) struct LastReports {
    pub(super) ruled_until: Option<Time>,
    explicit_until: Time,
    /// An explicit grant was in force when she left, and no file or key has ended it since.
    is_renewable: bool,
    /// Or one was, whatever has become of it.
    was_explicit: bool,
}

impl LastReports {
    /// When its released bundles stop. A shorter limit would take from the explicit grant, which her return reopens.
    pub(crate) fn end(self) -> Time {
        self.explicit_until.max(self.ruled_until.unwrap_or_default())
    }

    /// An explicit grant may have lapsed only because renewals pass a leaver by.
    pub(crate) fn may_be_released(self, now: Time) -> bool {
        self.was_explicit || now < self.end()
    }
}

/// What a sync of grants leaves of an explicit term that outlasted the hold's start, so that this can still be told.
pub(super) fn trace_of_explicit_term(hold: Hold) -> Time {
    hold.since + Duration::from_millis(1)
}

impl Directory {
    /// Whether an edge's latest grant is a leaver's, and ends before the last reports that are released on it.
    pub(crate) fn last_reports_need_renewal(&self, latest: GrantIndex, now: Time) -> bool {
        let is_in_need = |index: GrantIndex| {
            let grant = &self.grants()[index];
            let released_before = self.holds().on(grant.id).and_then(|hold| hold.released_before);
            released_before.is_some_and(|before| grant.not_after.max(now) < before + RECEIPT_VALIDITY_MAX)
                && Outlook::PRESENT.last_reports(self, index).is_some_and(|it| it.is_renewable)
        };
        self.edges().is_standing(latest) && self.edges().grants_in_force(latest).any(is_in_need)
    }

    /// A release extends held grants for as long as their bundles may last. These take back what is too much of that.
    pub(in crate::state) fn limits_of_release(&self, release: &pb::Measure) -> Vec<pb::Measure> {
        let held = subjects(release).filter(|_| release.kind() == MeasureKind::ReleaseHeld);
        let ends = held.filter_map(|id| self.grants().by_id(GrantId(id))).map(|index| {
            let reports = Outlook::PRESENT.last_reports(self, index);
            (index, reports.map_or(self.grants()[index].not_after, LastReports::end))
        });
        self.limit_measures(ends.filter(|(_, end)| *end < Time(release.before) + RECEIPT_VALIDITY_MAX))
            .collect()
    }
}

impl Outlook {
    /// `None` if the grant is not held, or would be so in any case.
    pub(crate) fn last_reports(&self, directory: &Directory, index: GrantIndex) -> Option<LastReports> {
        let (grant, leavings) = (&directory.grants()[index], directory.leavings());
        let hold = directory.holds().on(grant.id).filter(|hold| !hold.is_withdrawal)?;
        let recipient = directory.devices().holder(grant.recipient);
        if self.is_leaver(directory, recipient) {
            return None;
        }
        let (mut until, mut is_off_roster, mut have_left_together) = (None, false, false);
        // If an operator has closed the edge after a leaving, that leaving is not why it is held.
        let counts =
            |leaving: &Leaving| hold.has_run_out || !hold.is_later_than(leaving.number, leaving.since);
        for (tag, leaving) in leavings.of(grant.sender).into_iter().filter(|(_, it)| counts(it)) {
            is_off_roster |= tag == ROSTER;
            let Some(mission) = directory.missions().by_tag(tag) else { continue };
            let Some(own) = self.membership(directory, recipient, mission) else {
                have_left_together |= self.leavings.contains(&(recipient, mission))
                    || leavings
                        .standing(recipient, tag)
                        .is_some_and(|it| !hold.is_later_than(it.number, it.since));
                continue;
            };
            let is_suspended = [Footing::Rule(mission), Footing::Membership(recipient, mission)]
                .into_iter()
                .any(|footing| self.is_in_doubt(directory, footing));
            // Where nothing says whether she led, the edge shows it: it was open until she left, and all else is the same.
            let has_led = |rule: &Rule| {
                let is_older = |date| directory.dates.moment(date) < directory.dates.moment(hold.since);
                leaving.has_led.unwrap_or(
                    leaving.number == hold.number && is_older(own.issue.at) && is_older(rule.issue.at),
                )
            };
            let rule = self.rule(directory, mission).filter(|rule| rule.lets_talk(has_led(rule), own.leads));
            until = until.max(rule.filter(|_| !is_suspended).map(|rule| rule.until.unwrap_or(NEVER)));
        }
        until = until.max(self.end_of_dropouts_reports(directory, (grant.sender, recipient), hold));
        let latest = directory.edges().latest_grant(grant.sender, grant.recipient).unwrap_or(index);
        let explicit_until = directory.grants().explicit_until(latest);
        // A mission's key takes nobody off the roster who has edges to the outside. It ends her other grants as she leaves.
        let has_left_with_hold = |end| leavings.of(end).values().any(|it| it.number == hold.number);
        let is_ended_by_key =
            directory.holds().limits.on_explicit_term(grant.id).is_some_and(|it| it.number == hold.number)
                && has_left_with_hold(grant.sender)
                && !has_left_with_hold(recipient);
        let was_explicit =
            !have_left_together && (is_ended_by_key || (is_off_roster && explicit_until > hold.since));
        // The grant then still has the end that it had when she left.
        let is_ended = is_ended_by_key || explicit_until == trace_of_explicit_term(hold);
        (was_explicit || until.is_some()).then_some(LastReports {
            ruled_until: until,
            explicit_until: if was_explicit && is_ended { grant.not_after } else { explicit_until },
            is_renewable: was_explicit && !is_ended,
            was_explicit,
        })
    }

    /// How long the filled missions that the sender has dropped out of would have let her write to their lead.
    fn end_of_dropouts_reports(
        &self,
        directory: &Directory,
        (sender, lead): (DeviceIndex, DeviceIndex),
        hold: Hold,
    ) -> Option<Time> {
        let is_cause = |mission: &MissionIndex| {
            let told = directory.leavings().revocation_of_dropout(sender, directory.missions().tag(*mission));
            told.is_some_and(|(number, at)| hold.has_run_out || !hold.is_later_than(number, at))
        };
        let is_led = |&mission: &MissionIndex| {
            let footings = [Footing::Rule(mission), Footing::Membership(lead, mission)];
            self.fills.get(&mission) != Some(&Fill::Named)
                && self.record(directory, lead, mission).is_some_and(|it| it.leads)
                && !footings.into_iter().any(|it| self.is_in_doubt(directory, it))
        };
        let missions = directory.missions().filled().filter(is_cause).filter(is_led);
        let rules = missions.filter_map(|it| self.rule(directory, it)).filter(|it| it.lets_talk(false, true));
        rules.map(|rule| rule.until.unwrap_or(NEVER)).max()
    }
}
