//! Which held mail is a leaver's last reports, and so may be released.
//!
//! A release lifts the sender's leaving and nothing else. So it is for an edge that would be open, had she stayed. If
//! `ana` leaves `ridge`, her report to its lead `hq` may be released, and `hq`'s order to `ana` may not. Nor may her
//! report to `ben`, if `ben` has left too, or has stopped leading, or if the mission is over.

use postern_wire::Time;

use super::holds::{Leaving, ROSTER};
use super::rules::NEVER;
use super::{Directory, Footing, GrantIndex, Outlook, Rule};

impl Outlook {
    /// Until when the held grant's bundles may be released, if at all.
    pub(crate) fn last_reports_until(&self, directory: &Directory, index: GrantIndex) -> Option<Time> {
        let (grant, leavings) = (&directory.grants()[index], directory.leavings());
        let hold = directory.holds().on(grant.id).filter(|hold| !hold.is_withdrawal)?;
        let recipient = directory.devices().holder(grant.recipient);
        if self.is_leaver(directory, recipient) {
            return None;
        }
        let (mut until, mut is_off_roster, mut have_left_together) = (None, false, false);
        // If an operator has closed the edge after a leaving, that leaving is not why it is held.
        let counts = |leaving: &Leaving| hold.has_run_out || leaving.number >= hold.number;
        for (tag, leaving) in leavings.of(grant.sender).into_iter().filter(|(_, it)| counts(it)) {
            is_off_roster |= tag == ROSTER;
            let Some(mission) = directory.missions().by_tag(tag) else { continue };
            let Some(own) = self.membership(directory, recipient, mission) else {
                have_left_together |= directory.missions().membership(recipient, mission).is_some()
                    || leavings.number_of(recipient, tag) >= Some(hold.number);
                continue;
            };
            let is_suspended = [Footing::Rule(mission), Footing::Membership(recipient, mission)]
                .into_iter()
                .any(|footing| self.is_suspended(directory, footing));
            // Where nothing says whether she led, the edge shows it: it was open until she left, and all else is the same.
            let has_led = |rule: &Rule| {
                leaving
                    .has_led
                    .unwrap_or(leaving.number == hold.number && own.issue.at.max(rule.issue.at) < hold.since)
            };
            let rule =
                self.rule(directory, mission).filter(|rule| rule.lets_talk(own.leads || has_led(rule)));
            until = until.max(rule.filter(|_| !is_suspended).map(|rule| rule.until.unwrap_or(NEVER)));
        }
        let latest = directory.edges().latest_grant(grant.sender, grant.recipient).unwrap_or(index);
        let explicit_until = directory.grants().explicit_until(latest);
        // An explicit grant that was in force when she left would have been renewed.
        if is_off_roster && !have_left_together && explicit_until > hold.since {
            return Some(NEVER);
        }
        // A shorter limit would take from the explicit grant, which her return reopens.
        until.map(|until| until.max(explicit_until))
    }
}
