//! The model's missions: who is in which, and what their rules permit.

use std::collections::{BTreeMap, BTreeSet};

use postern_admin::{Action, Talk};

use super::command::{Ends, MISSIONS, Name, Step};
use super::rules::Issue;

/// What a name leaves when a roster does not list it.
const ROSTER: Name = "";
/// In place of a name.
const RULE: Name = "";

#[derive(Clone, Default, PartialEq, Debug)]
pub(super) struct Missions {
    /// By name and mission: whether it leads, and since when.
    members: BTreeMap<(Name, Name), (bool, Issue)>,
    rules: BTreeMap<Name, (Talk, u64, Issue)>,
    /// By mission: who last said who may talk.
    talk_issues: BTreeMap<Name, Issue>,
    /// By mission: who last changed its end.
    end_issues: BTreeMap<Name, Issue>,
    /// By name and mission, until it returns.
    left: BTreeMap<(Name, Name), Step>,
    /// Of those, the ones that it led.
    led: BTreeSet<(Name, Name)>,
    /// By name and mission. A suspended member counts as having left, too.
    suspended: BTreeSet<(Name, Name)>,
    /// Who has ended each one's last suspension.
    resumed: BTreeMap<(Name, Name), Issue>,
    /// The memberships that only a roster speaks for, and the leads.
    listed: BTreeSet<(Name, Name)>,
    listed_as_lead: BTreeSet<(Name, Name)>,
    /// Who has joined a listed member by name.
    named: BTreeMap<(Name, Name), Issue>,
    /// Who has made each lead one. That outlasts a night off the roster.
    appointed: BTreeMap<(Name, Name), Issue>,
    /// The leavings by name, and who has ended them.
    exceptions: BTreeSet<(Name, Name)>,
    lifted: BTreeMap<(Name, Name), Issue>,
    /// The commands that `--issued-by` has suspended, and who has last resumed each.
    suspended_steps: BTreeSet<Step>,
    resumed_steps: BTreeMap<Step, Issue>,
}

impl Missions {
    pub(super) fn set_rule(&mut self, mission: Name, talk: Talk, until_day: u64, issue: Issue) {
        self.note_end(mission, until_day, issue);
        self.rules.insert(mission, (talk, until_day, issue));
        self.talk_issues.insert(mission, issue);
        self.suspended.remove(&(RULE, mission));
    }

    pub(super) fn set_end(&mut self, mission: Name, until_day: u64, issue: Issue) {
        self.note_end(mission, until_day, issue);
        let is_suspended = self.is_suspended(RULE, mission);
        let rule = self.rules.entry(mission).or_insert((Talk::None, until_day, issue));
        *rule = (rule.0, until_day, if until_day > rule.1 && !is_suspended { issue } else { rule.2 });
    }

    fn note_end(&mut self, mission: Name, until_day: u64, issue: Issue) {
        if self.rules.get(mission).is_some_and(|it| it.1 != until_day) {
            self.end_issues.insert(mission, issue);
        }
    }

    /// The missions in which the key still says who may talk, or until when.
    pub(super) fn left_in_force(
        &self,
        is_hit: impl Fn(Issue) -> bool,
        today: u64,
    ) -> impl Iterator<Item = Name> {
        let rules = self.rules.iter().filter(move |&(mission, &(talk, until_day, _))| {
            (talk != Talk::None && is_hit(self.talk_issues[mission]))
                || (today < until_day && self.end_issues.get(mission).is_some_and(|it| is_hit(*it)))
        });
        rules.map(|(mission, _)| *mission)
    }

    /// Returns whether that changes anything.
    pub(super) fn join(&mut self, name: Name, mission: Name, leads: Option<bool>, issue: Issue) -> bool {
        let before = self.members.get(&(name, mission)).map(|(leads, _)| *leads);
        let leads = leads.or(before).unwrap_or(false);
        let is_news = before != Some(leads);
        self.members.extend(is_news.then_some(((name, mission), (leads, issue))));
        if is_news {
            self.left.retain(|it, _| ![(name, mission), (name, ROSTER)].contains(it));
            let seat = (name, mission);
            _ = (self.suspended.remove(&seat), self.named.remove(&seat), self.appointed.remove(&seat));
            _ = (self.listed.remove(&seat), self.listed_as_lead.remove(&seat));
            self.appointed.extend(leads.then_some((seat, issue)));
            self.lifted.extend(self.exceptions.take(&seat).map(|it| (it, issue)));
        }
        is_news
    }

    /// As [`Self::join`]. It also speaks for what only a roster had.
    pub(super) fn join_by_name(
        &mut self,
        name: Name,
        mission: Name,
        leads: Option<bool>,
        issue: Issue,
    ) -> bool {
        let (seat, is_news) = ((name, mission), self.join(name, mission, leads, issue));
        self.named.extend(self.listed.take(&seat).map(|it| (it, issue)));
        if leads == Some(true) && !self.suspended_steps.contains(&self.appointed[&seat].step) {
            self.appointed.extend(self.listed_as_lead.take(&seat).map(|it| (it, issue)));
        }
        is_news
    }

    /// As [`Self::join`], by a file. One that says nothing of leads gives a leaver the place that it had.
    pub(super) fn list(
        &mut self,
        seat: (Name, Name),
        leads: Option<bool>,
        has_led: bool,
        issue: Issue,
    ) -> bool {
        let earlier = self.appointed.get(&seat).copied().filter(|_| has_led && leads.is_none());
        let is_by_name = earlier.is_some() && !self.listed_as_lead.contains(&seat);
        let is_news = self.join(seat.0, seat.1, leads.or(has_led.then_some(true)), issue);
        if is_news {
            self.listed.insert(seat);
            self.listed_as_lead.extend((!is_by_name).then_some(seat));
            self.appointed.extend(earlier.map(|it| (seat, it)));
            if earlier.is_some_and(|it| self.suspended_steps.contains(&it.step)) {
                self.suspend(seat, issue.step);
            }
        }
        is_news
    }

    fn suspend(&mut self, seat: (Name, Name), step: Step) {
        if self.suspended.insert(seat) {
            self.note_part(seat.0, seat.1);
            self.left.insert(seat, step);
        }
    }

    /// What a membership rests on, or what a leaver's would.
    fn grounds(&self, seat: (Name, Name)) -> Vec<Issue> {
        let (member, appointed) = (self.members.get(&seat), self.appointed.get(&seat));
        let all = match member {
            Some((_, issue)) => [Some(issue), self.named.get(&seat), appointed],
            None => [None, None, appointed.filter(|_| self.led_until_unlisted(seat.0, seat.1))],
        };
        all.into_iter().flatten().copied().collect()
    }

    pub(super) fn leave(&mut self, name: Name, mission: Name, step: Step) -> bool {
        self.note_part(name, mission);
        let was_member = self.members.remove(&(name, mission)).is_some();
        self.left.extend(was_member.then_some(((name, mission), step)));
        self.suspended.remove(&(name, mission));
        was_member
    }

    fn note_part(&mut self, name: Name, mission: Name) {
        match self.members.get(&(name, mission)) {
            Some((true, _)) => _ = self.led.insert((name, mission)),
            None if self.has_left(name, mission) => {}
            _ => _ = self.led.remove(&(name, mission)),
        }
    }

    pub(super) fn strike_off(&mut self, name: Name, step: Step) {
        self.left.insert((name, ROSTER), step);
    }

    pub(super) fn of(&self, name: Name) -> Vec<Name> {
        self.members.keys().filter(|it| it.0 == name).map(|it| it.1).collect()
    }

    /// A leaving counts even for a name that was no member.
    pub(super) fn keep_out(&mut self, name: Name, mission: Name, step: Step) {
        self.note_part(name, mission);
        self.left.entry((name, mission)).or_insert(step);
        _ = (self.exceptions.insert((name, mission)), self.lifted.remove(&(name, mission)));
        self.appointed.remove(&(name, mission));
    }

    pub(super) fn has_left(&self, name: Name, mission: Name) -> bool {
        self.left.contains_key(&(name, mission))
    }

    /// Those that have left or returned since.
    pub(super) fn movers_since(&self, before: &Self) -> Vec<Name> {
        let all = self.left.keys().chain(before.left.keys());
        all.filter(|it| self.left.get(it) != before.left.get(it)).map(|it| it.0).collect()
    }

    pub(super) fn is_suspended(&self, name: Name, mission: Name) -> bool {
        self.suspended.contains(&(name, mission))
    }

    pub(super) fn is_out_of(&self, name: Name, mission: Name) -> bool {
        self.has_left(name, mission) && !self.is_suspended(name, mission)
    }

    /// Whether either has left the other's mission since that step, and they share none now.
    pub(super) fn have_parted_since(&self, (from, to): Ends, step: Step) -> bool {
        self.of(from).iter().all(|mission| !self.of(to).contains(mission))
            && self.parting(from, to).max(self.parting(to, from)) >= Some(step)
    }

    /// Had its sender left nothing since it was `held`: until when rules would permit the edge, and whether its explicit
    /// grant would count.
    pub(super) fn had_sender_stayed(
        &self,
        (from, to): Ends,
        held: Step,
        has_run_out: bool,
        (was_explicit, is_ended_by_key): (bool, bool),
    ) -> (Option<u64>, bool) {
        let has_left = |name, mission| self.left.get(&(name, mission)).is_some_and(|step| *step >= held);
        let counts = |mission| has_left(from, mission) || (has_run_out && self.has_left(from, mission));
        let left = || MISSIONS.into_iter().filter(|mission| counts(mission));
        let permit = |mission| {
            let (&(talk, until_day, _), &(leads, _)) =
                (self.rules.get(mission)?, self.members.get(&(to, mission))?);
            let may_talk =
                talk == Talk::All || (talk == Talk::Leads && (leads || self.led.contains(&(from, mission))));
            (may_talk && !self.is_suspended(RULE, mission) && !self.is_suspended(to, mission))
                .then_some(until_day)
        };
        let has_followed = left().any(|mission| has_left(to, mission) && self.is_out_of(to, mission));
        let is_explicit = (is_ended_by_key || (was_explicit && has_left(from, ROSTER))) && !has_followed;
        if self.is_leaver(to) { (None, false) } else { (left().filter_map(permit).max(), is_explicit) }
    }

    pub(super) fn is_unused(&self, mission: Name) -> bool {
        !self.rules.contains_key(mission) && self.members.keys().all(|it| it.1 != mission)
    }

    pub(super) fn led_until_unlisted(&self, name: Name, mission: Name) -> bool {
        let unlisted = self.left.get(&(name, ROSTER));
        unlisted.is_some()
            && self.left.get(&(name, mission)) == unlisted
            && self.led.contains(&(name, mission))
            && self.appointed.contains_key(&(name, mission))
    }

    pub(super) fn is_leaver(&self, name: Name) -> bool {
        self.has_left(name, ROSTER)
    }

    /// What the name has left at that step. The roster counts as a mission.
    pub(super) fn left_at(&self, name: Name, step: Step) -> impl Iterator<Item = Name> {
        self.left.iter().filter(move |(it, at)| (it.0, **at) == (name, step)).map(|(it, _)| it.1)
    }

    pub(super) fn is_roster(mission: Name) -> bool {
        mission == ROSTER
    }

    /// When `name` last left the roster, or a mission that `other` is or was in.
    pub(super) fn parting(&self, name: Name, other: Name) -> Option<Step> {
        let is_shared =
            |mission| mission == ROSTER || self.of(other).contains(&mission) || self.has_left(other, mission);
        self.left.iter().filter(|(it, _)| it.0 == name && is_shared(it.1)).map(|(_, step)| *step).max()
    }

    /// As if the name had neither left nor returned since `before`.
    pub(super) fn with_leavings_of(&self, name: Name, before: &Self) -> Self {
        let mut mixed = self.clone();
        mixed.left.retain(|it, _| it.0 != name);
        mixed.left.extend(before.left.iter().filter(|(it, _)| it.0 == name));
        mixed.led.retain(|it| it.0 != name);
        mixed.led.extend(before.led.iter().filter(|it| it.0 == name));
        mixed
    }

    /// Both ends are in its mission or left that last, and one is in no other.
    pub(super) fn is_limited_keys_edge(&self, (from, to): Ends) -> bool {
        let [own, other] = MISSIONS;
        let is_in = |name, mission| self.members.contains_key(&(name, mission));
        let has_left_own =
            |name| self.of(name).is_empty() && self.left.get(&(name, own)) > self.left.get(&(name, other));
        [from, to].iter().all(|end| is_in(end, own) || has_left_own(end))
            && [from, to].iter().any(|end| !is_in(end, other))
    }

    pub(super) fn only(&self, mission: Name) -> Self {
        let mut only = self.clone();
        only.members.retain(|it, _| it.1 == mission);
        only.left.retain(|it, _| it.1 == mission);
        only.led.retain(|it| it.1 == mission);
        only.suspended.retain(|it| it.1 == mission);
        only.resumed.retain(|it, _| it.1 == mission);
        for seats in [&mut only.listed, &mut only.listed_as_lead, &mut only.exceptions] {
            seats.retain(|it| it.1 == mission);
        }
        for issues in [&mut only.named, &mut only.appointed, &mut only.lifted] {
            issues.retain(|it, _| it.1 == mission);
        }
        only.end_issues.retain(|it, _| *it == mission);
        only.talk_issues.retain(|it, _| *it == mission);
        only.rules.retain(|it, _| *it == mission);
        only
    }

    /// Returns whether it selects anything.
    pub(super) fn undo(
        &mut self,
        action: Action,
        is_hit: impl Fn(Issue) -> bool,
        is_invited: impl Fn(Name) -> bool,
        issue @ Issue { step, .. }: Issue,
        today: u64,
    ) -> bool {
        let made = |it: (Name, Name)| match it {
            (RULE, mission) => self.rules.get(mission).filter(|it| it.0 != Talk::None).map(|it| it.2),
            _ => self.members.get(&it).map(|it| it.1),
        };
        let retimed = BTreeSet::from_iter(self.end_issues.iter().filter(|it| is_hit(*it.1)).map(|it| *it.0));
        let is_rule_hit = |mission: Name| match self.rules[mission] {
            (Talk::None, ..) => action == Action::Revoke && retimed.contains(mission),
            (.., issue) => retimed.contains(mission) || is_hit(issue) || is_hit(self.talk_issues[mission]),
        };
        let resumed = self.resumed.iter().filter(|&(&it, &by)| {
            action != Action::Resume
                && is_hit(by)
                && !self.suspended.contains(&it)
                && made(it).is_some_and(|made| !is_hit(made) && made.step <= by.step)
                && !(it.0 == RULE && is_rule_hit(it.1))
        });
        let mut resumed = Vec::from_iter(resumed.map(|(it, _)| (*it, Action::Suspend)));
        let is_spared = |name| {
            is_invited(name) && self.members.iter().all(|(it, (_, issue))| it.0 != name || is_hit(*issue))
        };
        let seats = BTreeSet::from_iter(self.members.keys().chain(self.appointed.keys()).copied());
        let grounds = seats.iter().flat_map(|seat| {
            let is_spared = self.members.contains_key(seat) && action != Action::Resume && is_spared(seat.0);
            let passed_over = self.members.get(seat).map(|it| it.1).filter(|it| !is_hit(*it) || is_spared);
            let all = self.grounds(*seat).into_iter().map(|it| (*seat, it));
            all.filter(move |it| Some(it.1) != passed_over)
        });
        let grounds = Vec::from_iter(grounds);
        let rules = self.rules.iter().filter(|(mission, _)| is_rule_hit(mission));
        let members = grounds.iter().filter(|it| is_hit(it.1)).map(|it| it.0);
        let mut hit = BTreeSet::from_iter(members.chain(rules.map(|(mission, _)| (RULE, *mission))));
        let is_resumed = |it: &Issue| is_hit(*it) || !self.suspended_steps.contains(&it.step);
        hit.retain(|it| {
            action != Action::Resume
                || (self.suspended.contains(it) && self.grounds(*it).iter().all(is_resumed))
        });
        let was_resumed = |it: Issue| {
            action != Action::Resume
                && !is_hit(it)
                && self.resumed_steps.get(&it.step).is_some_and(|by| is_hit(*by))
        };
        resumed.extend(grounds.iter().filter(|it| was_resumed(it.1)).map(|it| (it.0, Action::Suspend)));
        resumed.retain(|it| !hit.contains(&it.0));
        let turns = |it: &Issue| match action {
            Action::Resume => is_hit(*it) && self.suspended_steps.contains(&it.step),
            _ => was_resumed(*it) || (is_hit(*it) && action == Action::Suspend),
        };
        let mut turned =
            Vec::from_iter(grounds.iter().map(|it| it.1).chain(self.lifted.values().copied()).filter(turns));
        turned.extend(resumed.iter().filter_map(|it| Some(self.members.get(&it.0)?.1)));
        for Issue { step, .. } in &turned {
            match action {
                Action::Resume => {
                    _ = (self.suspended_steps.remove(step), self.resumed_steps.insert(*step, issue))
                }
                _ => _ = (self.suspended_steps.insert(*step), self.resumed_steps.remove(step)),
            }
        }
        let is_put_back = |seat: &_, by: &mut Issue| {
            action == Action::Revoke
                && is_hit(*by)
                && (hit.contains(seat) || !self.members.contains_key(seat))
        };
        let put_back = Vec::from_iter(self.lifted.extract_if(.., is_put_back).map(|it| it.0));
        self.exceptions.extend(&put_back);
        self.appointed.retain(|it, _| !put_back.contains(it));
        let hit = Vec::from_iter(hit.into_iter().map(|it| (it, action)).chain(resumed));
        for &(it @ (name, mission), action) in &hit {
            match action {
                Action::Revoke if name == RULE => self.set_rule(
                    mission,
                    Talk::None,
                    if retimed.contains(mission) { today } else { self.rules[mission].1 },
                    issue,
                ),
                Action::Revoke if self.leave(name, mission, step) => {}
                Action::Revoke => _ = (self.led.remove(&it), self.left.insert(it, step)),
                // A leaver has no membership to suspend. The appointment is, and that counts at her return.
                Action::Suspend if name != RULE && !self.members.contains_key(&it) => {}
                Action::Suspend => self.suspend(it, step),
                Action::Resume => {
                    _ = (self.suspended.remove(&it), self.left.remove(&it), self.resumed.insert(it, issue))
                }
            }
        }
        !(hit.is_empty() && turned.is_empty() && put_back.is_empty())
    }

    /// `None` if there is no such mission.
    pub(super) fn members(&self, mission: Name) -> Option<Vec<Name>> {
        let names: Vec<_> = self.members.keys().filter(|it| it.1 == mission).map(|it| it.0).collect();
        (!names.is_empty() || self.rules.contains_key(mission)).then_some(names)
    }

    /// The last day that any rule permits the edge for, and who last had a hand in that.
    pub(super) fn permit(&self, (from, to): Ends) -> Option<(u64, Issue)> {
        let permits = self.rules.iter().filter_map(|(&mission, &(talk, until_day, ruled))| {
            if [RULE, from, to].iter().any(|name| self.suspended.contains(&(name, mission))) {
                return None;
            }
            let [from, to] = [self.members.get(&(from, mission))?, self.members.get(&(to, mission))?];
            let issue = [ruled, from.1, to.1].into_iter().max_by_key(|issue| issue.step)?;
            (talk == Talk::All || (talk == Talk::Leads && (from.0 || to.0))).then_some((until_day, issue))
        });
        permits.max_by_key(|(until_day, issue)| (*until_day, issue.step))
    }
}
