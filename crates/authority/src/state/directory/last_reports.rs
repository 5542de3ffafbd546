//! Which held mail is a leaver's last reports, and so may be released.
//!
//! A release lifts the sender's leaving and nothing else. So it is for an edge that would be open, had she stayed. If
//! `ana` leaves `ridge`, her report to its lead `hq` may be released, and `hq`'s order to `ana` may not. Nor may her
//! report to `ben`, if `ben` has left too, or has stopped leading, or if the mission is over.

use postern_wire::Time;

use super::holds::{Hold, ROSTER};
use super::rules::NEVER;
use super::{Directory, Footing, GrantIndex, Outlook};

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
        // The edge has outlived her earlier leavings, so they are not why it is held.
        for (tag, leaving) in leavings.of(grant.sender).into_iter().filter(|(_, it)| it.number >= hold.number)
        {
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
            let rule =
                self.rule(directory, mission).filter(|rule| rule.lets_talk(leaving.has_led || own.leads));
            until = until.max(rule.filter(|_| !is_suspended).map(|rule| rule.until.unwrap_or(NEVER)));
        }
        let is_explicit = is_off_roster && !have_left_together && was_explicit(directory, index, hold);
        if is_explicit { Some(NEVER) } else { until }
    }
}

/// Whether an explicit grant was in force when the edge was held. A sync may have ended it since.
fn was_explicit(directory: &Directory, index: GrantIndex, hold: Hold) -> bool {
    let grant = &directory.grants()[index];
    let latest = directory.edges().latest_grant(grant.sender, grant.recipient).unwrap_or(index);
    let cut = directory.holds().limits.on_explicit_term(grant.id);
    directory.grants().explicit_until(latest) > hold.since || cut.is_some_and(|cut| cut.number > hold.number)
}
