//! What missions' rules permit, and the grants that follow from that.

use std::collections::BTreeSet;
use std::time::Duration;

use postern_admin::Talk;
use postern_wire::Time;

use super::limits::Limit;
use super::missions::LONG_LIST;
use super::*;
use crate::state::operators::Issue;

pub(super) const NEVER: Time = Time(u64::MAX);

/// One mission's leave for one edge.
struct Permit {
    mission: MissionIndex,
    until: Time,
    term: Duration,
    /// The last of the three acts that it rests on: the rule and the two memberships.
    issue: Issue,
}

impl Permit {
    /// When a grant with that end is due, if this permit reaches further.
    fn renewal(&self, not_after: Time) -> Option<Time> {
        (not_after < self.until).then(|| Time(not_after.0.saturating_sub(self.term.as_millis() as u64 / 3)))
    }
}

/// What the rules ask for on one device's edges.
#[derive(Default)]
pub(crate) struct Needs {
    /// Edges to grant, to renew, and to hold, limit or reopen now.
    pub missing: usize,
    pub renewals: usize,
    pub shifts: usize,
    /// Whether further ones are left to a job.
    pub awaits_job: bool,
    /// Whether a renewal has waited for half the time that it had.
    pub is_late: bool,
    /// When the next renewal or hold is due, or late.
    pub next: Option<Time>,
    /// How many edges were looked at.
    pub cost: usize,
}

/// What an edge is due for.
pub(super) enum Shift {
    Hold,
    /// Its grant is to end then, which relays must be told now.
    Limit(Time),
    /// Relays stop then by themselves. The hold tells senders and operators why.
    HoldAt(Time),
    Reopen,
}

impl Outlook {
    /// Whether any rule speaks for the grant's edge, though its mission may be over.
    pub(crate) fn permits(&self, directory: &Directory, grant: &Grant) -> bool {
        self.permitting(directory, grant).next().is_some() || self.unmade.permits(directory, grant)
    }

    /// The missions of those rules.
    pub(super) fn permitting<'a>(
        &'a self,
        directory: &'a Directory,
        grant: &Grant,
    ) -> impl Iterator<Item = MissionIndex> {
        self.permits_between(directory, grant.sender, grant.recipient).map(|permit| permit.mission)
    }

    /// The latest end of the rules that speak for the grant's edge.
    pub(crate) fn ruled_until(&self, directory: &Directory, grant: &Grant) -> Option<Time> {
        self.permits_between(directory, grant.sender, grant.recipient).map(|permit| permit.until).max()
    }

    /// An edge is held exactly while its grant outlasts all that permits it: the rules, and explicit grants unless one
    /// end is a leaver. If that is yet to run out, the grant is limited to it first. Nothing remembers why an edge was held, so whatever permits the edge again reopens it: a
    /// corrected roster, a wider rule, a later end. Suspensions and revocations are kept apart, and stay as they are.
    /// A hold that a restore has brought back asks for more: see [`Self::permits_anew`].
    pub(super) fn shift(&self, directory: &Directory, index: GrantIndex, now: Time) -> Option<Shift> {
        let grant = &directory.grants()[index];
        let has_leaver = [grant.sender, grant.recipient].iter().any(|end| self.is_leaver(directory, *end));
        let permitted_until = if has_leaver {
            Some(Time(0))
        } else if self.unmade.permits(directory, grant) {
            let is_held = directory.holds().on(grant.id).is_some() && directory.edges().is_standing(index);
            return is_held.then_some(Shift::Reopen);
        } else {
            self.overhang(directory, index).or_else(|| self.final_limit(directory, index))
        };
        let shift = match (directory.holds().on(grant.id), permitted_until) {
            (None, None) => return None,
            (None, Some(end)) if end <= now => Shift::Hold,
            (None, Some(end)) if end < grant.not_after => Shift::Limit(end),
            (None, Some(end)) => Shift::HoldAt(end),
            // A new leader's time may be a little behind that of the one who held the edge.
            (Some(hold), Some(end)) if end <= now.max(hold.since) => return None,
            (Some(hold), None) if self.is_over(directory, index, now.max(hold.since)) => return None,
            (Some(hold), _)
                if hold.is_recovered && !self.permits_anew(directory, index, now.max(hold.since)) =>
            {
                return None;
            }
            (Some(_), _) => Shift::Reopen,
        };
        directory.edges().is_standing(index).then_some(shift)
    }

    /// Whether the grant is open, and is to be held now.
    pub(crate) fn holds(&self, directory: &Directory, index: GrantIndex, now: Time) -> bool {
        matches!(self.shift(directory, index, now), Some(Shift::Hold))
    }

    /// Whether the grant is held, and is to reopen now.
    pub(crate) fn reopens(&self, directory: &Directory, index: GrantIndex, now: Time) -> bool {
        matches!(self.shift(directory, index, now), Some(Shift::Reopen))
    }

    /// Whether the edge has a permit that is surely later than its hold.
    ///
    /// A hold commits without waiting for cards, so a restore can bring the hold back and lose its cause. Say that
    /// `red` goes from `--talk all` to `--talk none`, and only the hold has reached the relays. The restored log then
    /// has `red` at `all`, and that rule must not reopen the edge. Which of the log's rules, memberships and grants
    /// are outdated cannot be told, so none counts. Only this very change does: it must say who may talk, bring a permit
    /// about, grant the edge again, or bring back a leaver who has an explicit grant. So does a job that has begun since.
    fn permits_anew(&self, directory: &Directory, index: GrantIndex, now: Time) -> bool {
        let Grant { sender, recipient, .. } = directory.grants()[index];
        let is_new = |mission| {
            let earlier = Self::PRESENT.permits_between(directory, sender, recipient);
            let mut earlier = earlier.filter(|permit| now < permit.until || directory.is_replaying_release);
            (self.sets_talk && self.rules.contains_key(&mission))
                || self.anew.contains(&mission)
                || directory.ruled_anew.contains(&mission)
                || earlier.all(|permit| permit.mission != mission)
        };
        let mut permits = self.permits_between(directory, sender, recipient);
        let returns = |end| {
            let holder = directory.devices().holder(end);
            self.leavers.get(&holder) == Some(&false) && directory.leavings().is_leaver(end)
        };
        let is_explicit = match directory.is_replaying_release {
            true => now < directory.grants().explicit_until(index),
            false => directory.grants().has_explicit_term(index, now),
        };
        let is_explicit = is_explicit && !self.is_withdrawn(directory, index);
        (is_explicit && (self.relisted.contains(&index) || returns(sender) || returns(recipient)))
            || permits.any(|permit| now < permit.until && is_new(permit.mission))
    }

    /// The latest grants of those of a name's edges that an [`Ending`](crate::state::change::Ending) ends.
    pub(crate) fn endings(
        &self,
        directory: &Directory,
        device: DeviceIndex,
        is_leaver: bool,
        now: Time,
    ) -> impl Iterator<Item = GrantIndex> {
        let is_due =
            move |grant: &GrantIndex| self.overhang(directory, *grant).is_some_and(|from| from <= now);
        directory
            .edges()
            .grants_of_name(device)
            .filter(move |it| (is_leaver || is_due(it)) && directory.edges().is_standing(*it))
    }

    /// Whether a sync of grants has left the edge out, so that only a rule can permit it.
    pub(super) fn is_withdrawn(&self, directory: &Directory, index: GrantIndex) -> bool {
        directory.holds().is_withdrawn(directory.grants()[index].id) && !self.relisted.contains(&index)
    }

    /// From when a grant lasts longer than anything permits.
    fn overhang(&self, directory: &Directory, index: GrantIndex) -> Option<Time> {
        let not_after = directory.grants()[index].not_after;
        if self.explicit_until(directory, index) >= not_after {
            return None;
        }
        Some(self.permitted_until(directory, index)).filter(|end| *end < not_after)
    }

    /// Whether all that permits the edge has run out, and is more than an explicit grant that has simply lapsed.
    fn is_over(&self, directory: &Directory, index: GrantIndex, now: Time) -> bool {
        let grant = &directory.grants()[index];
        !directory.is_replaying_release
            && (self.explicit_until(directory, index) < grant.not_after
                || directory.present_limit(grant).is_some())
            && self.permitted_until(directory, index) <= now
    }

    /// The end to which the grant is limited, if that is a mission's, or an explicit grant's that has outlived a leaving.
    fn final_limit(&self, directory: &Directory, index: GrantIndex) -> Option<Time> {
        let grant = &directory.grants()[index];
        let limit = directory.present_limit(grant)?;
        // What has merely lapsed stays so, whoever leaves afterwards.
        let has_moved_since = |end| directory.leavings().last_move(end) > limit.end;
        let is_for_leaving = || {
            directory.departed_end(grant.sender, grant.recipient).is_some()
                && ![grant.sender, grant.recipient].into_iter().any(has_moved_since)
        };
        let is_final = directory.grants().is_by_rule(index) || is_for_leaving();
        (is_final && self.permitted_until(directory, index) <= limit.end).then_some(limit.end)
    }

    /// An explicit grant and each rule keep their own terms, and the latest counts.
    pub(crate) fn permitted_until(&self, directory: &Directory, index: GrantIndex) -> Time {
        let ruled = self.ruled_until(directory, &directory.grants()[index]);
        ruled.unwrap_or_default().max(self.explicit_until(directory, index))
    }

    fn explicit_until(&self, directory: &Directory, index: GrantIndex) -> Time {
        if self.is_withdrawn(directory, index) { Time(0) } else { directory.grants().explicit_until(index) }
    }

    fn permits_between<'a>(
        &'a self,
        directory: &'a Directory,
        sender: DeviceIndex,
        recipient: DeviceIndex,
    ) -> impl Iterator<Item = Permit> {
        let ends = [sender, recipient].map(|end| directory.devices().holder(end));
        let list = |end| self.records(directory, end);
        // A list may lack the missions that are filled, or are about to be. The sender's has those that she leads.
        let is_long = list(ends[0]).len() > LONG_LIST;
        let (listed, missions) = (list(ends[usize::from(is_long)]), directory.missions());
        let to_be_filled = self.fills.keys().copied();
        let filled = missions.filled().chain(to_be_filled.filter(|it| !missions.is_filled(*it)));
        let may_count = move |mission| {
            is_long || self.rule(directory, mission).is_some_and(|it| it.lets_talk(false, true))
        };
        let unlisted = filled.filter(move |it| may_count(*it) && listed.iter().all(|own| own.mission != *it));
        listed.iter().map(|it| it.mission).chain(unlisted).filter_map(move |mission| {
            let rule = self.rule(directory, mission)?;
            let to = self.membership(directory, ends[1], mission)?;
            let from = self.membership(directory, ends[0], mission)?;
            let may_talk = rule.lets_talk(from.leads, to.leads);
            let issue = [rule.issue, from.issue, to.issue]
                .into_iter()
                .max_by_key(|issue| directory.dates.moment(issue.at))?;
            let is_suspended = |footing| self.is_in_doubt(directory, footing);
            let mut footings = ends
                .into_iter()
                .map(|end| Footing::Membership(end, from.mission))
                .chain([Footing::Rule(from.mission)]);
            (may_talk && !footings.any(is_suspended)).then(|| Permit {
                mission: from.mission,
                until: rule.until.unwrap_or(NEVER),
                term: rule.term,
                issue,
            })
        })
    }
}

/// One edge that a rule permits, and that no operator has closed.
pub(super) struct RuledEdge {
    pub ends: (DeviceIndex, DeviceIndex),
    pub known: Option<GrantIndex>,
    /// The end and the issuer of the grant that is due now.
    pub due: Option<(Time, Issue)>,
    /// When that is late, or else when the next is due.
    next: Time,
}

impl Directory {
    /// `is_changing` says of a name whether a job in parts has yet to decide its edges.
    pub(crate) fn needs(
        &self,
        device: DeviceIndex,
        now: Time,
        is_changing: impl Fn(DeviceIndex) -> bool,
    ) -> Needs {
        let mut needs = Needs { cost: 1, ..Needs::default() };
        let mut soonest = NEVER;
        for RuledEdge { known, due, next, .. } in self.ruled_edges(device, now) {
            needs.missing += usize::from(due.is_some() && known.is_none());
            needs.renewals += usize::from(due.is_some() && known.is_some());
            needs.is_late |= next <= now;
            (soonest, needs.cost) = (soonest.min(next), needs.cost + 1);
        }
        // Those of a hub with a remainder have their turn after that.
        let is_settled = |it: &GrantIndex| {
            !(self.has_remainder(self.grants[*it].sender) || self.has_remainder(self.grants[*it].recipient))
        };
        for grant in self.tended_grants(device).into_iter().filter(is_settled) {
            let Grant { sender, recipient, .. } = self.grants[grant];
            needs.cost += 1;
            match Outlook::PRESENT.shift(self, grant, now) {
                Some(Shift::HoldAt(due)) => soonest = soonest.min(due),
                Some(_) if is_changing(sender) || is_changing(recipient) => needs.awaits_job = true,
                Some(Shift::Hold | Shift::Limit(_) | Shift::Reopen) => needs.shifts += 1,
                None => {}
            }
        }
        Needs { next: Some(soonest).filter(|next| *next != NEVER), ..needs }
    }

    /// Whether the grant is held although a rule on record permits its edge, as only a restore leaves it.
    pub(crate) fn has_lost_cause_of_hold(&self, grant: &Grant, now: Time) -> bool {
        let mut permits = Outlook::PRESENT.permits_between(self, grant.sender, grant.recipient);
        self.holds.is_recovered(grant.id) && permits.any(|it| now < it.until)
    }

    pub(super) fn ruled_edges(&self, device: DeviceIndex, now: Time) -> impl Iterator<Item = RuledEdge> {
        let device = self.devices().holder(device);
        let is_live = move |end: DeviceIndex| !self.devices()[end].restriction.is_revoked();
        let leads_too_many = self.leads_too_many(device);
        let partners = self.memberships(device).filter(|_| is_live(device)).filter_map(|own| {
            let members = self.missions().members(own.mission);
            match self.missions()[own.mission].rule?.talk {
                Talk::None => None,
                // Each member's turn makes its own edges, so that no entry makes a whole fleet's.
                _ if self.missions().is_filled(own.mission) => Some(&members.leads),
                Talk::Leads | Talk::Announce if !own.leads || leads_too_many => Some(&members.leads),
                Talk::Leads | Talk::Announce | Talk::All => Some(&members.all),
            }
        });
        let partners: BTreeSet<_> = partners.flatten().filter(|it| **it != device && is_live(**it)).collect();
        let edges = partners.into_iter().flat_map(move |&partner| [(device, partner), (partner, device)]);
        // Of a revoked phone's edges, rules renew only those on which its mail is released.
        let sent =
            (!is_live(device) && !self.is_replaying_release).then(|| self.edges().grants_from_name(device));
        let released = sent.into_iter().flatten().filter(move |grant| {
            self.grants[*grant].sender == device && self.edges().carries_released_mail(*grant)
        });
        let edges = edges.chain(released.map(move |grant| (device, self.grants[grant].recipient)));
        edges.filter_map(move |ends| self.ruled_edge(ends, now))
    }

    /// A restore can bring a limit back and lose its cause, as it can a hold. Only a later permit passes such a one.
    fn recovered_limit(&self, grant: &Grant) -> Option<Limit> {
        self.present_limit(grant).filter(|it| it.is_recovered && it.number > self.holds.last_resumption)
    }

    fn ruled_edge(&self, ends: (DeviceIndex, DeviceIndex), now: Time) -> Option<RuledEdge> {
        let known = match self.edges().edge(ends.0, ends.1) {
            Edge::Ungranted => None,
            Edge::Granted(known) | Edge::Held(known) if self.holds.is_recovered(self.grants[known].id) => {
                return None;
            }
            Edge::Granted(known) | Edge::Held(known) => Some(known),
            Edge::Barred(_) | Edge::Revoked(_) => return None,
        };
        let not_after = known.map_or(Time(0), |known| self.grants()[known].not_after);
        let mut edge = RuledEdge { ends, known, due: None, next: NEVER };
        let limit = known.and_then(|known| self.recovered_limit(&self.grants[known]));
        let permits = Outlook::PRESENT.permits_between(self, ends.0, ends.1).map(|permit| {
            let limit = limit.filter(|it| self.dates.moment(permit.issue.at) <= self.dates.moment(it.since));
            Permit { until: limit.map_or(permit.until, |it| it.end.min(permit.until)), ..permit }
        });
        for permit in permits.filter(|it| now < it.until) {
            let offer = ((now + permit.term).min(permit.until), permit.issue);
            match permit.renewal(not_after) {
                Some(due) if due > now => edge.next = edge.next.min(due),
                Some(due) => {
                    edge.next = edge.next.min(due + (not_after - due) / 2);
                    edge.due = edge
                        .due
                        .into_iter()
                        .chain([offer])
                        .max_by_key(|(end, issue)| (*end, self.dates.moment(issue.at)))
                }
                None => {}
            }
        }
        Some(edge)
    }
}
