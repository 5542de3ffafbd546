//! Who may collect what, said as plainly as can be. It knows no grant ids, keys, logs or backups.

use std::collections::{BTreeMap, BTreeSet};

use postern_admin::{Action, Role, Talk};

use super::agree;
use super::command::{Command, Edges, Ends, LIMITED, MISSIONS, Name, OPERATORS, Selector, Step};
use super::missions::Missions;

/// A name, and how many phones had it before.
pub(super) type PhoneId = (Name, usize);

#[derive(Clone, Copy, PartialEq, Debug)]
pub(super) struct Issue {
    by: Name,
    pub step: Step,
}

#[derive(Clone, Copy, PartialEq, Debug)]
enum Status {
    Good,
    /// By a set of causes, one bit each.
    Suspended(Causes),
    Revoked(Step),
}

type Causes = u32;

fn cause(selector: Selector) -> Causes {
    let names = MISSIONS.into_iter().chain(OPERATORS.map(|(name, _)| name));
    match selector {
        Selector::Device(_) | Selector::Edge(_) => BY_NAME,
        Selector::Mission(name) | Selector::IssuedBy { operator: name, .. } => {
            2 << names.take_while(|other| *other != name).count()
        }
    }
}

const BY_NAME: Causes = 1;
/// This and the next are doubts.
const HAS_LEFT: Causes = 1 << 30;
const LATE_REPEAT: Causes = 1 << 31;
/// All that a release frees has expired by then.
const RELEASE_DAYS: u64 = 31;

#[derive(Clone)]
struct Phone {
    status: Status,
    issue: Issue,
}

#[derive(Clone)]
struct Person {
    /// The last is the present one.
    phones: Vec<Phone>,
}

/// Between two names, whatever phones they have.
#[derive(Clone)]
struct Edge {
    status: Status,
    until_day: u64,
    /// How far operators have granted it, or 0.
    explicit_day: u64,
    /// Since when nothing permits it. Its status is another matter.
    held_since: Option<Step>,
    held_on: u64,
    /// No command has held it.
    has_run_out: bool,
    /// A sync of grants has left it out.
    is_withdrawn: bool,
    /// A sync has ended its explicit grant since it is held.
    was_explicit: bool,
    /// The pairs of phones that have had a grant for it.
    phones: BTreeSet<(usize, usize)>,
    /// The step at which a limited key's roster ended its explicit grant.
    ended_at: Option<Step>,
    /// The last day from which its present hold has let bundles through.
    released_on: Option<u64>,
    /// The last end to which it was brought forward.
    limit: Option<u64>,
    /// The end that a release has since given to an earlier phone's grant. It is the edge's limit once the edge ends then too.
    limit_of_release: Option<u64>,
    issue: Issue,
    /// All that it has had, as of the last command.
    issues: Vec<Issue>,
    /// The one that gave it an explicit term when it had none.
    explicit_origin: Issue,
    /// Each operator's last two issues that made that term longer, with its end before. The older stands for its earlier ones.
    extensions: Vec<(Issue, u64)>,
    /// Every explicit term that it was given. No command's outcome depends on these.
    terms: Vec<Term>,
}

#[derive(Clone, Copy)]
struct Term {
    issue: Issue,
    until_day: u64,
    /// The day of a renewal that found the term running. With `--skip-lapsed`, it owes all to those before it.
    carried_on: Option<u64>,
}

#[derive(Clone)]
struct Bundle {
    from: PhoneId,
    to: PhoneId,
    mission: Option<Name>,
    sent: Step,
    is_purged: bool,
    /// From its sender's quarantine, and from its edge's present hold.
    is_released: bool,
    passes_hold: bool,
    /// A mission's later end reaches it only by another release.
    released_until: u64,
}

/// Of one grant's quarantine, or of its hold from that day.
#[derive(Clone, Copy)]
struct Release {
    of: (PhoneId, PhoneId),
    from_hold_on: Option<u64>,
    before: Step,
    issue: Issue,
}

#[derive(Clone, Copy, PartialEq)]
enum Party {
    Phone(PhoneId),
    Edge(Ends),
}

/// A suspension, resumption or revocation.
#[derive(Clone, Copy)]
struct Restriction {
    of: Party,
    action: Action,
    causes: Causes,
    lifted: Causes,
    issue: Issue,
}

/// What becomes of an accepted bundle if its recipient asks now.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Fate {
    Collected,
    Notice,
    Kept,
    Destroyed,
}

#[derive(Debug)]
pub(super) struct Refusal;

fn require(holds: bool) -> Result<(), Refusal> {
    holds.then_some(()).ok_or(Refusal)
}

#[derive(Clone)]
pub(super) struct Model {
    roles: BTreeMap<Name, Role>,
    people: BTreeMap<Name, Person>,
    pub(super) missions: Missions,
    edges: BTreeMap<Ends, Edge>,
    reopenings: Vec<(Ends, Issue)>,
    releases: Vec<Release>,
    restrictions: Vec<Restriction>,
    bundles: Vec<Bundle>,
    /// The day on which each name last left or returned.
    last_moves: BTreeMap<Name, u64>,
    /// How many days have passed. What lasts until one of them is over.
    pub(super) today: u64,
    /// The day that each outage has led to, by its step.
    days: BTreeMap<Step, u64>,
}

impl Issue {
    fn is_by(self, operator: Name, since: Option<Step>) -> bool {
        self.by == operator && Some(self.step) > since
    }
}

impl Status {
    fn is_revoked(self) -> bool {
        matches!(self, Self::Revoked(_))
    }

    fn causes(self) -> Causes {
        if let Self::Suspended(causes) = self { causes } else { 0 }
    }

    /// A resumption by name lifts every cause.
    fn take(&mut self, action: Action, causes: Causes, step: Step) {
        let before = self.causes();
        *self = match action {
            _ if self.is_revoked() => *self,
            Action::Revoke => Self::Revoked(step),
            Action::Suspend => Self::Suspended(before | causes),
            Action::Resume if causes & BY_NAME == 0 && before & !causes != 0 => {
                Self::Suspended(before & !causes)
            }
            Action::Resume => Self::Good,
        };
    }
}

impl Edge {
    fn new(until_day: u64, explicit_day: u64, issue: Issue) -> Self {
        Self {
            status: Status::Good,
            until_day,
            explicit_day,
            held_since: None,
            held_on: 0,
            has_run_out: false,
            is_withdrawn: false,
            was_explicit: false,
            phones: BTreeSet::new(),
            ended_at: None,
            released_on: None,
            limit: None,
            limit_of_release: None,
            issues: vec![issue],
            explicit_origin: issue,
            extensions: Vec::new(),
            terms: vec![Term { issue, until_day: explicit_day, carried_on: None }],
            issue,
        }
    }

    fn extend(&mut self, until_day: u64, issue: Issue, renewed_on: Option<u64>) {
        let earlier = std::mem::replace(&mut self.explicit_day, until_day);
        (self.until_day, self.issue) = (self.until_day.max(until_day), issue);
        let carried_on = renewed_on.filter(|day| *day < earlier);
        self.terms.push(Term { issue, until_day, carried_on });
        self.extensions.retain(|(_, day)| *day < earlier);
        self.extensions.push((issue, earlier));
        let own = (0..self.extensions.len()).filter(|at| self.extensions[*at].0.by == issue.by);
        if let [oldest, next, _] = Vec::from_iter(own)[..] {
            self.extensions[next].1 = self.extensions[oldest].1;
            self.extensions.remove(oldest);
        }
    }

    /// The last day of the rules that would permit it had its sender stayed, and whether an explicit grant would.
    fn had_sender_stayed(&self, ends: Ends, missions: &Missions) -> (Option<u64>, bool) {
        let Some(held) = self.held_since.filter(|_| !self.is_withdrawn) else { return (None, false) };
        let has_left = |name| missions.left_at(name, held).next().is_some();
        let is_ended_by_key = self.ended_at == Some(held) && has_left(ends.0) && !has_left(ends.1);
        let was_explicit = self.explicit_day > self.held_on || self.was_explicit;
        missions.had_sender_stayed(ends, held, self.has_run_out, (was_explicit, is_ended_by_key))
    }

    /// When released bundles stop, if any can be released.
    fn last_reports_until(&self, ends: Ends, missions: &Missions) -> Option<u64> {
        match self.had_sender_stayed(ends, missions) {
            (ruled, true) if self.was_explicit || self.explicit_day == 0 => ruled.max(Some(self.until_day)),
            (None, false) => None,
            (ruled, _) => ruled.max(Some(self.explicit_day)),
        }
    }

    fn last_reports_need_renewal(&self, ends: Ends, missions: &Missions, today: u64) -> bool {
        self.released_on.is_some_and(|day| self.until_day.max(today) < day + RELEASE_DAYS)
            && self.had_sender_stayed(ends, missions).1
            && !self.status.is_revoked()
    }

    /// Once a rule has carried the edge past it, an explicit grant that has lapsed is gone.
    fn has_explicit_term(&self, today: u64) -> bool {
        today < self.explicit_day || self.explicit_day >= self.until_day
    }

    /// An extension that has been taken back whole does not count, nor what came after it.
    fn last_granted(&self) -> Step {
        match self.extensions.iter().position(|it| it.1 >= self.explicit_day) {
            Some(void) => self.extensions[..void].last().map_or(self.explicit_origin, |it| it.0).step,
            None => self.issue.step,
        }
    }

    /// Whether a file or a renewal would undo a leaving.
    fn has_departed(&self, ends @ (from, to): Ends, missions: &Missions) -> bool {
        let has_parted = match self.held_since.is_some() && !self.status.is_revoked() {
            true => missions.parting(from, to).or(missions.parting(to, from)).is_some(),
            false => missions.have_parted_since(ends, self.last_granted()),
        };
        has_parted || missions.of(from).is_empty() || missions.of(to).is_empty()
    }

    /// As a sync does that has no row for it.
    fn leave_out(&mut self, ends: Ends, missions: &Missions, today: u64) {
        let ruled = missions.permit(ends).map(|(until_day, _)| until_day);
        if !self.has_explicit_term(today) && (self.is_closed() || ruled.is_some()) {
            return;
        }
        if !self.is_closed() && ruled.is_none_or(|until_day| until_day <= today) {
            self.is_withdrawn = true;
        } else if !self.is_withdrawn {
            // An open edge has lost its term before any hold, even one that the same command brings.
            let explicit_day = std::mem::take(&mut self.explicit_day);
            self.was_explicit |= self.held_since.is_some() && explicit_day > self.held_on;
        }
    }

    fn limit_to(&mut self, end: u64) {
        (self.until_day, self.limit, self.limit_of_release) = (end, Some(end), None);
    }

    fn is_closed(&self) -> bool {
        self.held_since.is_some() || self.status.is_revoked()
    }
}

impl Model {
    pub(super) fn new() -> Self {
        Self {
            roles: OPERATORS.into(),
            people: BTreeMap::new(),
            missions: Missions::default(),
            edges: BTreeMap::new(),
            reopenings: Vec::new(),
            releases: Vec::new(),
            restrictions: Vec::new(),
            bundles: Vec::new(),
            last_moves: BTreeMap::new(),
            today: 0,
            days: BTreeMap::new(),
        }
    }

    /// Returns the bundle's number.
    pub(super) fn send(
        &mut self,
        from: PhoneId,
        to: PhoneId,
        mission: Option<Name>,
        sent: Step,
    ) -> Result<usize, String> {
        agree([from, to].map(|it| self.has_phone(it)), [true; 2], || {
            format!("{from:?} or {to:?} is no phone")
        })?;
        let is_open = self.edges.get(&(from.0, to.0)).is_some_and(|edge| !edge.is_closed());
        agree(is_open, true, || format!("the closed edge from {from:?} to {to:?} takes bundles"))?;
        self.bundles.push(Bundle {
            from,
            to,
            mission,
            sent,
            is_purged: false,
            is_released: false,
            passes_hold: false,
            released_until: 0,
        });
        Ok(self.bundles.len() - 1)
    }

    /// A new phone gets grants from a sender whose revocation is just behind it in the log. Nothing was sent on those,
    /// but they can be released.
    pub(super) fn note_unused_grant(&mut self, from: PhoneId, to: PhoneId, since: Step) {
        let is_just_revoked =
            self.has_phone(from) && matches!(self.status(from), Status::Revoked(at) if at >= since);
        if is_just_revoked && self.has_phone(to) && self.people[to.0].phones[to.1].issue.step >= since {
            self.edges.entry((from.0, to.0)).and_modify(|edge| _ = edge.phones.insert((from.1, to.1)));
        }
    }

    /// A roster's joiner who is taken out of a mission at once may never get the edges that would else be held.
    pub(super) fn forget_unmade_edges(&mut self, granted: &BTreeSet<(PhoneId, PhoneId)>, since: Step) {
        let is_joiner = |name| self.people[name].phones[0].issue.step >= since;
        self.edges.retain(|&(from, to), edge| {
            let was_made = granted.iter().any(|it| (it.0.0, it.1.0) == (from, to));
            was_made || edge.held_since.is_none() || !(is_joiner(from) || is_joiner(to))
        });
    }

    fn has_phone(&self, (name, turn): PhoneId) -> bool {
        self.people.get(name).is_some_and(|it| turn < it.phones.len())
    }

    /// On an edge that takes bundles.
    pub(super) fn takes_order(&self, (from, to): Ends, mission: Name) -> bool {
        self.missions.of(to).contains(&mission) && !self.missions.is_out_of(from, mission)
    }

    pub(super) fn fate(&self, bundle: usize) -> Fate {
        let Bundle { from, to, mission, is_purged, is_released, passes_hold, released_until, .. } =
            self.bundles[bundle];
        let (edge, has_left) = (&self.edges[&(from.0, to.0)], |end: PhoneId| {
            mission.is_some_and(|it| self.missions.is_out_of(end.0, it))
        });
        let is_suspended = |end: PhoneId| mission.is_some_and(|it| self.missions.is_suspended(end.0, it));
        let may_flow = edge.status == Status::Good
            && (edge.held_since.is_none() || passes_hold)
            && self.today < if passes_hold { released_until } else { edge.until_day }
            && self.status(to) == Status::Good
            && (self.status(from) == Status::Good || is_released);
        match () {
            () if is_purged || self.status(to).is_revoked() => Fate::Destroyed,
            () if !may_flow => Fate::Kept,
            () if has_left(to) || (has_left(from) && !passes_hold) => Fate::Notice,
            () if is_suspended(to) || (is_suspended(from) && !passes_hold) => Fate::Kept,
            () => Fate::Collected,
        }
    }

    pub(super) fn is_order_of_one_who_is_out(&self, bundle: usize) -> bool {
        let Bundle { from, to, mission, .. } = self.bundles[bundle];
        mission.is_some_and(|it| [from, to].iter().any(|end| self.missions.is_out_of(end.0, it)))
    }

    pub(super) fn has_lapsed(&self, ends: Ends) -> bool {
        let ruled = self.missions.permit(ends).map_or(0, |(until_day, _)| until_day);
        ruled.max(self.edges[&ends].explicit_day) <= self.today
    }

    pub(super) fn held_edges(&self) -> BTreeSet<Ends> {
        let held =
            self.edges.iter().filter(|(_, edge)| edge.held_since.is_some() && !edge.status.is_revoked());
        held.map(|(ends, _)| *ends).collect()
    }

    /// All that belongs to the second mission, which the limited key must leave as it is.
    pub(super) fn beyond_limit(&self) -> impl PartialEq + std::fmt::Debug + use<> {
        let (other, members) =
            (self.missions.only(MISSIONS[1]), self.missions.members(MISSIONS[1]).unwrap_or_default());
        let phones: Vec<_> =
            self.phones().filter(|(id, _)| members.contains(&id.0)).map(|(id, it)| (id, it.status)).collect();
        let is_within = |ends: &Ends| members.contains(&ends.0) && members.contains(&ends.1);
        let edges = self
            .edges
            .iter()
            .filter(|(ends, it)| is_within(ends) && (it.status != Status::Good || it.explicit_day > 0));
        let edges: Vec<_> = edges.map(|(ends, edge)| (*ends, edge.status, edge.explicit_day)).collect();
        let is_theirs = |it: &Bundle| {
            it.mission != Some(MISSIONS[0])
                && other.permit((it.from.0, it.to.0)).is_some_and(|(day, _)| self.today < day)
        };
        let fates: Vec<_> = (0..self.bundles.len())
            .filter(|it| is_theirs(&self.bundles[*it]))
            .map(|it| self.fate(it))
            .collect();
        (other, phones, edges, fates)
    }

    /// What `revoke --issued-by` has left open that only the key had opened, though all its edges were resumed.
    pub(super) fn left_in_force(&self, operator: Name, since: Option<Step>) -> Vec<String> {
        let is_hit = |issue: Issue| issue.is_by(operator, since);
        let phones = self.phones().filter(|(_, it)| is_hit(it.issue) && !it.status.is_revoked());
        let edges = self.edges.iter().filter(|&(&ends, edge)| {
            let ruled = self.missions.permit(ends).filter(|it| !is_hit(it.1) || self.has_revoked_phone(ends));
            let add = |end: u64, it: &Term| match it.carried_on {
                Some(day) if end <= day => end,
                _ => end.max(it.until_day),
            };
            let given = edge.terms.iter().filter(|it| !is_hit(it.issue)).fold(0, add).max(self.today);
            let lasts_longer = edge.explicit_day > given
                || (!edge.is_closed() && edge.until_day > given.max(ruled.map_or(0, |it| it.0)));
            lasts_longer && !edge.is_withdrawn && !edge.status.is_revoked()
        });
        let is_released = |bundle: &Bundle, is_held| {
            let own =
                self.releases.iter().filter(|it| it.of == (bundle.from, bundle.to) && !is_hit(it.issue));
            own.filter(|it| it.from_hold_on.is_some() == is_held).any(|it| bundle.sent < it.before)
        };
        let bundles = self.bundles.iter().enumerate().filter(|(number, it)| {
            self.fate(*number) != Fate::Destroyed
                && ((it.is_released && !is_released(it, false)) || (it.passes_hold && !is_released(it, true)))
        });
        let bundles = bundles.map(|(_, it)| format!("the release of {:?}", (it.from, it.to, it.sent)));
        let edges = edges.map(|(ends, _)| format!("the term of {ends:?}"));
        let rules = self.missions.left_in_force(is_hit, self.today).map(|it| format!("the rule of {it}"));
        phones.map(|(id, _)| format!("{id:?}")).chain(edges).chain(bundles).chain(rules).collect()
    }

    /// What `revoke --issued-by` has taken that the key had no hand in: other edges' terms, and any mail but its phones'.
    pub(super) fn taken_too_much(&self, before: &Self, operator: Name, since: Option<Step>) -> Vec<String> {
        let is_hit = |issue: Issue| issue.is_by(operator, since);
        let edges = before.edges.iter().filter(|&(ends, was)| {
            let edge = &self.edges[ends];
            !before.is_touched(*ends, is_hit)
                && (edge.explicit_day, edge.is_withdrawn) != (was.explicit_day, was.is_withdrawn)
        });
        let bundles = self.bundles.iter().enumerate().filter(|&(number, it)| {
            self.fate(number) == Fate::Destroyed
                && before.fate(number) != Fate::Destroyed
                && !is_hit(self.people[it.to.0].phones[it.to.1].issue)
        });
        let bundles = bundles.map(|(_, it)| format!("the bundle {:?}", (it.from, it.to, it.sent)));
        edges.map(|(ends, _)| format!("the term of {ends:?}")).chain(bundles).collect()
    }

    /// The edges on which what is sent now must arrive, each with its last day.
    pub(super) fn open_edges(&self) -> impl Iterator<Item = (Ends, u64)> {
        let is_good = |name| self.phone_of(name).is_ok_and(|phone| self.status(phone) == Status::Good);
        let is_open = move |((from, to), edge): &(&Ends, &Edge)| {
            edge.status == Status::Good
                && !edge.is_closed()
                && is_good(from)
                && is_good(to)
                && self.today < edge.until_day
        };
        self.edges.iter().filter(is_open).map(|(ends, edge)| (*ends, edge.until_day))
    }

    /// A renewal covers a revoked sender's grant for as long as its bundles may last. The model keeps no such terms, so it
    /// leaves these out where they would show.
    pub(super) fn leaves_out(&self, command: &Command) -> bool {
        let is_short =
            |(_, edge): &(&Ends, &Edge)| edge.until_day < self.today + 33 && !edge.status.is_revoked();
        let mut short = self.edges.iter().filter(is_short);
        let is_revoked = |name| self.phone_of(name).is_ok_and(|phone| self.status(phone).is_revoked());
        match command {
            Command::Release { name, .. } => short.any(|(ends, _)| ends.0 == *name && is_revoked(name)),
            Command::Renew { .. } | Command::Grant { edges: Edges::Sync(_), .. } => {
                short.any(|(ends, _)| is_revoked(ends.0))
            }
            _ => false,
        }
    }

    /// A command that is refused changes nothing.
    pub(super) fn obey(&mut self, operator: Name, command: &Command, step: Step) -> Result<(), Refusal> {
        let mut next = self.clone();
        next.carry_out(command, Issue { by: operator, step })?;
        next.last_moves
            .extend(next.missions.movers_since(&self.missions).into_iter().map(|it| (it, self.today)));
        next.follow_rules();
        next.review_holds(&self.missions, Issue { by: operator, step }, next.today > self.today);
        next.pass_edges_on();
        next.edges
            .values_mut()
            .filter(|it| !it.issues.contains(&it.issue))
            .for_each(|it| it.issues.push(it.issue));
        *self = next;
        Ok(())
    }

    fn follow_rules(&mut self) {
        let names: Vec<_> = self.people.keys().copied().collect();
        for ends in
            names.iter().flat_map(|from| names.iter().map(|to| (*from, *to))).filter(|ends| ends.0 != ends.1)
        {
            let Some((until_day, issue)) = self.missions.permit(ends) else { continue };
            let edge = match self.edges.get(&ends).cloned() {
                _ if self.has_revoked_phone(ends) || until_day <= self.today => continue,
                Some(edge) if edge.status.is_revoked() || edge.until_day >= until_day => {
                    continue;
                }
                Some(edge) => Edge {
                    until_day,
                    issue: if issue.step > edge.issue.step { issue } else { edge.issue },
                    ..edge
                },
                None => Edge::new(until_day, 0, issue),
            };
            self.edges.insert(ends, edge);
        }
    }

    fn review_holds(&mut self, before: &Missions, issue: Issue, has_time_passed: bool) {
        let (missions, step) = (&self.missions, issue.step);
        for (&(from, to), edge) in &mut self.edges {
            let ruled = missions.permit((from, to)).map_or(0, |(until_day, _)| until_day);
            let permitted = ruled.max(if edge.is_withdrawn { 0 } else { edge.explicit_day });
            edge.limit = edge.limit_of_release.take_if(|day| *day == edge.until_day).or(edge.limit);
            // A grant that runs out as it was given has only lapsed, and so has one that a renewal may extend.
            let limit = edge.limit.filter(|day| *day == edge.until_day);
            let is_for_leaving = |day| {
                let has_moved_since = |name| self.last_moves.get(name).is_some_and(|moved| *moved >= day);
                edge.has_departed((from, to), missions) && !has_moved_since(from) && !has_moved_since(to)
            };
            let is_by_rule = edge.is_withdrawn || edge.explicit_day < edge.until_day;
            let is_cut_short = edge.is_withdrawn
                || permitted < edge.until_day
                || limit.is_some_and(|it| permitted <= it && (is_by_rule || is_for_leaving(it)));
            let stays_held = edge.held_since.is_some() && (is_by_rule || limit.is_some());
            let is_permitted = (self.today < permitted || !(is_cut_short || stays_held))
                && !(missions.is_leaver(from) || missions.is_leaver(to));
            let reopens = is_permitted && edge.held_since.is_some() && !edge.status.is_revoked();
            self.reopenings.extend(reopens.then_some(((from, to), issue)));
            if edge.held_since.is_none() {
                (edge.held_on, edge.has_run_out) = (self.today, has_time_passed);
            }
            edge.held_since = (!is_permitted).then(|| edge.held_since.unwrap_or(step));
            if is_permitted {
                if std::mem::take(&mut edge.is_withdrawn) && !edge.status.is_revoked() {
                    edge.explicit_day = 0;
                }
                if permitted < edge.until_day {
                    edge.limit_to(permitted);
                }
                edge.was_explicit = false;
            }
        }
        for (&ends @ (from, to), edge) in self.edges.iter_mut().filter(|(_, it)| it.released_on.is_some()) {
            // A repeat has its first attempt's step, and is no second leaving.
            let mut left =
                missions.left_at(to, step).filter(|it| before.left_at(to, step).all(|old| old != *it));
            let follows_sender = left.any(|it| Missions::is_roster(it) || before.has_left(from, it));
            let end = edge.last_reports_until(ends, &missions.with_leavings_of(from, before));
            let is_taken_back =
                if edge.last_reports_until(ends, before).is_some() { end.is_none() } else { follows_sender };
            if edge.held_since.is_none() || is_taken_back {
                edge.released_on = None;
            } else if let Some(end) = end {
                if end < edge.until_day {
                    edge.limit_to(end);
                }
                let own = self.bundles.iter_mut().filter(|it| (it.from.0, it.to.0) == ends);
                own.for_each(|it| it.released_until = it.released_until.min(end));
            }
        }
        self.releases.retain(|it| {
            it.from_hold_on.is_none() || self.edges[&(it.of.0.0, it.of.1.0)].released_on.is_some()
        });
        for Bundle { from, to, passes_hold, .. } in &mut self.bundles {
            *passes_hold &= self.edges[&(from.0, to.0)].released_on.is_some();
        }
    }

    fn has_revoked_phone(&self, ends: Ends) -> bool {
        self.revoked([ends.0, ends.1].map(|name| self.phone_of(name).unwrap())) != [false; 2]
    }

    fn revoked(&self, phones: [PhoneId; 2]) -> [bool; 2] {
        phones.map(|phone| self.status(phone).is_revoked())
    }

    fn carry_out(&mut self, command: &Command, issue: Issue) -> Result<(), Refusal> {
        self.require_role(issue, command.role())?;
        match command {
            Command::AddDevices(rows) => {
                for &(name, mission) in rows {
                    require(rows.iter().all(|other| other.0 != name || other.1 == mission))?;
                    let is_new = self.add_person(name, issue);
                    require(self.missions.list((name, mission), None, false, issue) == is_new)?;
                }
            }
            Command::SetRule { mission, talk, until_day } => {
                require(*talk != Talk::None || !self.missions.is_unused(mission))?;
                self.missions.set_rule(mission, *talk, *until_day, issue)
            }
            Command::SetEnd { mission, until_day } => {
                require(!self.missions.is_unused(mission))?;
                self.missions.set_end(mission, *until_day, issue)
            }
            Command::Outage { days } => {
                self.today += days;
                self.days.insert(issue.step, self.today);
            }
            Command::ChangeMembers { names, join, leave } => {
                require(join.map(|(mission, _)| mission) != *leave)?;
                for name in names {
                    self.phone_of(name)?;
                    let has_left = leave.is_none_or(|mission| self.missions.leave(name, mission, issue.step));
                    let has_joined = join.is_some_and(|(mission, leads)| {
                        self.missions.join_by_name(name, mission, leads, issue)
                    });
                    require(has_left || !has_joined)?;
                    let is_own = issue.by != LIMITED || self.missions.of(name).contains(&MISSIONS[0]);
                    if let Some(mission) = leave.filter(|_| is_own) {
                        self.missions.keep_out(name, mission, issue.step);
                    }
                }
            }
            Command::SyncRoster { rows, .. } => self.sync_roster(rows, issue)?,
            Command::RefusedRoster(names) => self.hold_leavers(names, issue),
            Command::RevokeWithoutKey(selector) => match self.successor(*selector) {
                Some(party) => self.restrict_party(party, Action::Suspend, LATE_REPEAT, issue),
                None => self.restrict(Action::Revoke, &[*selector], issue)?,
            },
            Command::Renew { within_days, until_day } => {
                for (ends, edge) in self.edges.clone() {
                    let is_due = (1..=self.today + within_days).contains(&edge.explicit_day)
                        && edge.has_explicit_term(self.today)
                        && edge.explicit_day < *until_day;
                    let is_in_use = !(edge.has_departed(ends, &self.missions)
                        || edge.is_closed()
                        || self.has_revoked_phone(ends))
                        || edge.last_reports_need_renewal(ends, &self.missions, self.today);
                    let both = [ends.0, ends.1];
                    let is_own = both.iter().all(|end| self.missions.of(end).contains(&MISSIONS[0]))
                        && both.iter().any(|end| !self.missions.of(end).contains(&MISSIONS[1]));
                    if is_due && is_in_use && (is_own || issue.by != LIMITED) {
                        self.edges.get_mut(&ends).unwrap().extend(*until_day, issue, Some(self.today));
                        let own = self.bundles.iter_mut().filter(|it| (it.from.0, it.to.0) == ends);
                        own.for_each(|it| it.released_until = it.released_until.max(*until_day));
                    }
                }
            }
            Command::ReplaceBroken(name) => {
                let phone = self.phone_of(name)?;
                require(self.status(phone) == Status::Good)?;
                self.note_release(phone, issue.step, issue);
                self.replace(phone, issue);
                self.bundles.iter_mut().for_each(|bundle| bundle.is_released |= bundle.from == phone);
            }
            Command::Replace(name) => self.replace(self.phone_of(name)?, issue),
            Command::ReplaceRevoked(names) => {
                for name in names {
                    let phone = self.phone_of(name)?;
                    if self.status(phone).is_revoked() {
                        self.replace(phone, issue);
                    }
                }
            }
            Command::Grant { edges, until_day, regrant } => self.grant(edges, *until_day, *regrant, issue)?,
            Command::Restrict(action, selectors) => self.restrict(*action, selectors, issue)?,
            Command::Release { name, before } => self.release(name, *before, issue)?,
            Command::Discard(name) => self.discard(name)?,
            Command::SetRole(operator, role) => _ = self.roles.insert(operator, *role),
            Command::RotateKey { .. }
            | Command::ReplaceNode
            | Command::ConfirmTime
            | Command::AddRelay
            | Command::ChangeRelay { .. }
            | Command::BackUp
            | Command::Mishap(_) => {}
        }
        Ok(())
    }

    /// Returns whether it is new.
    fn add_person(&mut self, name: Name, issue: Issue) -> bool {
        let is_new = !self.people.contains_key(name);
        self.people.entry(name).or_insert(Person { phones: vec![Phone { status: Status::Good, issue }] });
        is_new
    }

    fn sync_roster(&mut self, rows: &[(Name, Name, Option<bool>)], issue: Issue) -> Result<(), Refusal> {
        let (earlier, mut ended) = (self.missions.clone(), Vec::new());
        for name in self.people.keys().copied().collect::<Vec<_>>() {
            let before = self.missions.of(name);
            let mut dropped = before.clone();
            dropped.retain(|mission| issue.by != LIMITED || *mission == MISSIONS[0]);
            dropped.retain(|mission| !rows.iter().any(|row| (row.0, row.1) == (name, *mission)));
            dropped.iter().for_each(|mission| _ = self.missions.leave(name, mission, issue.step));
            let is_explicit =
                |it: &Edge| it.explicit_day > self.today && !it.is_withdrawn && !it.status.is_revoked();
            let may_carry = |it: &Edge| !it.is_closed() || (is_explicit(it) && !earlier.is_leaver(name));
            let has_edge =
                self.edges.iter().any(|(ends, it)| [ends.0, ends.1].contains(&name) && may_carry(it));
            let loses_anything = !before.is_empty() || (has_edge && issue.by != LIMITED);
            if dropped != before || !loses_anything || rows.iter().any(|row| row.0 == name) {
                continue;
            }
            let explicit =
                self.edges.iter().filter(|(ends, it)| [ends.0, ends.1].contains(&name) && is_explicit(it));
            let (own, others): (Vec<_>, Vec<_>) =
                explicit.partition(|(ends, _)| issue.by != LIMITED || earlier.is_limited_keys_edge(**ends));
            if others.is_empty() {
                self.missions.strike_off(name, issue.step);
            } else {
                ended.extend(own.into_iter().map(|(ends, _)| *ends));
            }
        }
        ended.into_iter().for_each(|ends| {
            _ = self.edges.entry(ends).and_modify(|it| (it.explicit_day, it.ended_at) = (0, Some(issue.step)))
        });
        for &(name, mission, leads) in rows {
            self.add_person(name, issue);
            self.missions.list((name, mission), leads, earlier.led_until_unlisted(name, mission), issue);
        }
        for phone in Vec::from_iter(self.phones().map(|it| it.0).filter(|it| self.is_held(*it))) {
            if rows.iter().any(|row| row.0 == phone.0) || self.missions.of(phone.0).is_empty() {
                self.restrict_party(Party::Phone(phone), Action::Resume, HAS_LEFT, issue);
            }
        }
        require(!rows.is_empty())
    }

    /// What the selector means, if that is not revoked and it once meant something that is.
    fn successor(&self, selector: Selector) -> Option<Party> {
        let party = match selector {
            Selector::Device(name) => Party::Phone(self.phone_of(name).ok().filter(|it| it.1 > 0)?),
            Selector::Edge(ends) => {
                let revokes = |it: &&Restriction| (it.of, it.action) == (Party::Edge(ends), Action::Revoke);
                self.restrictions.iter().find(revokes)?.of
            }
            Selector::Mission(_) | Selector::IssuedBy { .. } => unreachable!("those are not drawn"),
        };
        (!self.status_of(party).is_revoked()).then_some(party)
    }

    fn is_held(&self, phone: PhoneId) -> bool {
        self.status(phone).causes() & HAS_LEFT != 0
    }

    /// Never more than two at a time in so small a network, and never everyone.
    fn hold_leavers(&mut self, names: &[Name], issue: Issue) {
        let is_limited = issue.by == LIMITED;
        let is_in = |phone: &PhoneId| {
            !self.status(*phone).is_revoked()
                && self.missions.of(phone.0).iter().any(|it| !is_limited || *it == MISSIONS[0])
        };
        let mut phones = Vec::from_iter(self.phones().map(|it| it.0).filter(is_in));
        let population = phones.len();
        phones.retain(|it| names.contains(&it.0) && (!is_limited || self.missions.of(it.0) == MISSIONS[..1]));
        let is_everyone = phones.len() == population;
        phones.retain(|it| !self.is_held(*it));
        for phone in phones.iter().filter(|_| phones.len() <= 2 && !is_everyone) {
            self.restrict_party(Party::Phone(*phone), Action::Suspend, HAS_LEFT, issue);
        }
    }

    fn replace(&mut self, old: PhoneId, issue: Issue) {
        self.phone_mut(old).status.take(Action::Revoke, BY_NAME, issue.step);
        self.people.get_mut(old.0).unwrap().phones.push(Phone { status: Status::Good, issue });
    }

    fn grant(&mut self, edges: &Edges, until_day: u64, regrant: bool, issue: Issue) -> Result<(), Refusal> {
        let listed = match edges {
            Edges::Import(listed) | Edges::Typed(listed) | Edges::Sync(listed) => listed.clone(),
            Edges::Mission(mission) => {
                let mut phones = self.members(mission)?;
                phones.retain(|phone| !self.status(*phone).is_revoked());
                let pairs = phones.iter().flat_map(|from| phones.iter().map(|to| (from.0, to.0)));
                pairs.filter(|(from, to)| from != to).collect()
            }
        };
        let (is_sync, is_by_hand) =
            (matches!(edges, Edges::Sync(_)), matches!(edges, Edges::Typed(_) | Edges::Mission(_)));
        let before = self.edges.clone();
        for &ends in &listed {
            let phones = [self.phone_of(ends.0)?, self.phone_of(ends.1)?];
            let (known, missions) = (before.get(&ends), &self.missions);
            let has_outsider = missions.of(ends.0).is_empty() || missions.of(ends.1).is_empty();
            let undoes_leaving = has_outsider || known.is_some_and(|edge| edge.has_departed(ends, missions));
            if missions.is_leaver(ends.0) || missions.is_leaver(ends.1) || (undoes_leaving && !is_by_hand) {
                require(!is_by_hand)?;
                continue;
            } else if phones.iter().any(|phone| self.status(*phone).is_revoked()) {
                // A sync keeps such an edge for the next phone, and changes it only if it has stopped.
                require(is_sync)?;
                let has_stopped = |it: &Edge| it.held_since.is_some() || it.until_day <= self.today;
                if !known.is_some_and(|it| !it.status.is_revoked() && has_stopped(it)) {
                    continue;
                }
            }
            if known.is_some_and(|edge| edge.status.is_revoked() || (edge.is_withdrawn && !is_sync)) {
                if is_sync && !regrant {
                    continue;
                }
                require(regrant).and(self.require_role(issue, Role::Admin))?;
            }
            let edge = match known.filter(|edge| !edge.status.is_revoked()).cloned() {
                Some(edge) if edge.explicit_day >= until_day => edge,
                Some(mut edge) => {
                    let has_none = edge.explicit_day <= self.today;
                    edge.extend(until_day, issue, None);
                    if has_none {
                        (edge.explicit_origin, edge.extensions) = (issue, Vec::new());
                    }
                    edge
                }
                None => Edge::new(until_day, until_day, issue),
            };
            if known.is_some_and(|edge| edge.status.is_revoked()) {
                let (of, action) = (Party::Edge(ends), Action::Resume);
                self.restrictions.push(Restriction { of, action, causes: BY_NAME, lifted: BY_NAME, issue });
            }
            let explicit_day = if edge.is_withdrawn { until_day } else { edge.explicit_day };
            self.edges.insert(ends, Edge { is_withdrawn: false, explicit_day, ..edge });
        }
        for (ends, edge) in self.edges.iter_mut().filter(|(_, edge)| is_sync && !edge.status.is_revoked()) {
            if listed.contains(ends) {
                edge.explicit_day = edge.explicit_day.min(until_day);
            } else {
                edge.leave_out(*ends, &self.missions, self.today);
            }
        }
        Ok(())
    }

    fn restrict(
        &mut self,
        action: Action,
        selectors: &[Selector],
        issue @ Issue { by, .. }: Issue,
    ) -> Result<(), Refusal> {
        let mut resumed = Vec::new();
        let (mut phones, mut edges, mut has_undone) = (BTreeSet::new(), BTreeSet::new(), false);
        let (mut phone_causes, mut edge_causes) = (BTreeMap::new(), BTreeMap::new());
        let (mut missions, mut withdrawn) = (self.missions.clone(), Vec::new());
        for selector in selectors {
            match *selector {
                Selector::Device(name) => {
                    let phone = self.phone_of(name)?;
                    require(action != Action::Resume || !self.status(phone).is_revoked())?;
                    phones.insert(phone);
                }
                Selector::Edge(ends) => {
                    let edge = self.edges.get(&ends).ok_or(Refusal)?;
                    require(action != Action::Resume || !edge.status.is_revoked())?;
                    edges.insert(ends);
                }
                Selector::Mission(mission)
                    if action == Action::Resume && by != LIMITED && self.missions.is_unused(mission) =>
                {
                    let suspensions = self
                        .restrictions
                        .iter()
                        .filter(|it| it.action == Action::Suspend && it.causes & cause(*selector) != 0);
                    phones.extend(suspensions.filter_map(|it| match it.of {
                        Party::Phone(phone) if !self.status(phone).is_revoked() => Some(phone),
                        _ => None,
                    }));
                    require(!phones.is_empty())?;
                }
                Selector::Mission(mission) => {
                    phones.extend(self.members(mission)?);
                    let has_cause = |it: &Phone| matches!(it.status, Status::Suspended(all) if all & cause(*selector) != 0);
                    let suspended = self.phones().filter(|(_, it)| has_cause(it)).map(|(id, _)| id);
                    phones.extend(suspended.filter(|_| action == Action::Resume && by != LIMITED));
                }
                Selector::IssuedBy { operator, since } => {
                    let is_hit = |issue: Issue| issue.is_by(operator, since);
                    phones.extend(self.phones().filter(|(_, phone)| is_hit(phone.issue)).map(|(id, _)| id));
                    let is_selected = |(ends, edge): &(&Ends, &Edge)| {
                        let matters = action == Action::Resume || edge.has_explicit_term(self.today);
                        matters && !edge.status.is_revoked() && self.is_touched(**ends, is_hit)
                    };
                    let touched = self.edges.iter().filter(is_selected).map(|(ends, _)| *ends);
                    if action == Action::Revoke {
                        withdrawn.extend(touched)
                    } else {
                        edges.extend(touched)
                    }
                    let is_invited =
                        |name| self.people[name].phones.last().is_some_and(|it| is_hit(it.issue));
                    has_undone |= missions.undo(action, is_hit, is_invited, issue, self.today);
                    resumed.extend(self.resumed_only_by(is_hit).filter(|_| action != Action::Resume));
                    has_undone |= action != Action::Resume && self.take_back_releases(is_hit);
                }
            }
            while let Some(phone) = phones.pop_first() {
                *phone_causes.entry(phone).or_default() |= cause(*selector);
            }
            while let Some(ends) = edges.pop_first() {
                *edge_causes.entry(ends).or_default() |= cause(*selector);
            }
        }
        let statuses = phone_causes.keys().map(|phone| self.status(*phone));
        let mut statuses = statuses.chain(edge_causes.keys().map(|ends| self.edges[ends].status));
        require(
            has_undone
                || !resumed.is_empty()
                || !withdrawn.is_empty()
                || statuses.any(|status| action == Action::Revoke || !status.is_revoked()),
        )?;
        for ends in withdrawn {
            self.edges.get_mut(&ends).unwrap().leave_out(ends, &self.missions, self.today);
        }
        self.missions = missions;
        resumed
            .into_iter()
            .for_each(|(party, causes)| self.restrict_party(party, Action::Suspend, causes, issue));
        let phones = phone_causes.into_iter().map(|(phone, causes)| (Party::Phone(phone), causes));
        let edges = edge_causes.into_iter().map(|(ends, causes)| (Party::Edge(ends), causes));
        phones.chain(edges).for_each(|(party, causes)| self.restrict_party(party, action, causes, issue));
        Ok(())
    }

    fn is_touched(&self, ends: Ends, is_hit: impl Fn(Issue) -> bool) -> bool {
        let reopenings = self.reopenings.iter().filter(|it| it.0 == ends).map(|it| it.1);
        self.edges[&ends].issues.iter().copied().chain(reopenings).any(is_hit)
    }

    fn status_of(&self, party: Party) -> Status {
        match party {
            Party::Phone(phone) => self.status(phone),
            Party::Edge(ends) => self.edges[&ends].status,
        }
    }

    fn restrict_party(&mut self, of: Party, action: Action, causes: Causes, issue: Issue) {
        let before = self.status_of(of).causes();
        match of {
            Party::Phone(phone) => self.phone_mut(phone).status.take(action, causes, issue.step),
            Party::Edge(ends) => self.restrict_edge(ends, action, causes, issue.step),
        }
        let lifted = before & !self.status_of(of).causes();
        self.restrictions.push(Restriction { of, action, causes, lifted, issue });
    }

    /// The causes that the key has lifted, and that nobody has given again or would have lifted since.
    fn resumed_only_by(&self, is_hit: impl Fn(Issue) -> bool) -> impl Iterator<Item = (Party, Causes)> {
        let all = self.restrictions.iter().enumerate().filter(|(_, it)| !self.status_of(it.of).is_revoked());
        all.filter_map(move |(at, own)| {
            let later = self.restrictions[at..].iter().filter(|it| it.of == own.of);
            let left = later.fold(own.lifted, |left, it| match it.action {
                Action::Resume if is_hit(it.issue) => left,
                Action::Resume if it.causes & BY_NAME != 0 => 0,
                Action::Resume | Action::Suspend => left & !it.causes,
                Action::Revoke => 0,
            });
            (is_hit(own.issue) && left != 0).then_some((own.of, left))
        })
    }

    fn restrict_edge(&mut self, ends: Ends, action: Action, causes: Causes, step: Step) {
        self.edges.get_mut(&ends).unwrap().status.take(action, causes, step);
        self.releases.retain(|it| action != Action::Revoke || (it.of.0.0, it.of.1.0) != ends);
        for bundle in self.bundles.iter_mut().filter(|bundle| (bundle.from.0, bundle.to.0) == ends) {
            bundle.is_purged |= action == Action::Revoke;
        }
    }

    /// It vouches for one phone: the first that was still unrevoked at that moment, or else the present one.
    fn release(&mut self, name: Name, before: Step, issue: Issue) -> Result<(), Refusal> {
        let present = self.phone_of(name)?;
        let was_unrevoked =
            |phone: &PhoneId| matches!(self.status(*phone), Status::Revoked(step) if step > before);
        let phone = (0..present.1).map(|turn| (name, turn)).find(was_unrevoked).unwrap_or(present);
        let (missions, is_revoked) = (&self.missions, self.status(phone).is_revoked());
        let day = self.days.range(..=before).next_back().map_or(0, |(_, day)| *day);
        let is_live = |(name, turn): PhoneId| !self.people[name].phones[turn].status.is_revoked();
        for (&ends, edge) in
            self.edges.iter_mut().filter(|(ends, it)| ends.0 == name && !it.status.is_revoked())
        {
            let may_be_released = |end: &u64| self.today < *end || edge.had_sender_stayed(ends, missions).1;
            let Some(end) = edge.last_reports_until(ends, missions).filter(may_be_released) else { continue };
            let has_grant = |(from, to): &&(usize, usize)| *from == phone.1 && is_live((ends.1, *to));
            let Some(own) = edge.phones.iter().find(has_grant) else { continue };
            let is_limited = end < day + RELEASE_DAYS;
            let until_day = if is_limited { end } else { edge.until_day.max(day + RELEASE_DAYS) };
            if Some(own) == edge.phones.last() {
                edge.until_day = until_day;
            }
            edge.limit_of_release = is_limited.then_some(end).or(edge.limit_of_release);
            edge.released_on = edge.released_on.max(Some(day));
            self.releases.push(Release {
                of: (phone, (ends.1, own.1)),
                from_hold_on: Some(day),
                before,
                issue,
            });
            for bundle in self.bundles.iter_mut().filter(|it| it.from == phone && it.to.0 == ends.1) {
                (bundle.passes_hold, bundle.released_until) =
                    (bundle.passes_hold || bundle.sent < before, until_day);
            }
        }
        for bundle in self.bundles.iter_mut().filter(|it| it.from == phone && it.sent < before) {
            bundle.is_released |= is_revoked;
        }
        if is_revoked {
            self.note_release(phone, before, issue);
        }
        Ok(())
    }

    fn note_release(&mut self, phone: PhoneId, before: Step, issue: Issue) {
        for (ends, edge) in
            self.edges.iter().filter(|(ends, it)| ends.0 == phone.0 && !it.status.is_revoked())
        {
            let grants =
                edge.phones.iter().filter(|(from, _)| *from == phone.1).map(|(_, to)| (phone, (ends.1, *to)));
            self.releases.extend(grants.map(|of| Release { of, from_hold_on: None, before, issue }));
        }
    }

    /// What other releases have freed stays free. Returns whether that is less.
    fn take_back_releases(&mut self, is_hit: impl Fn(Issue) -> bool) -> bool {
        let live = self.releases.iter().copied().filter(|it| !self.status(it.of.1).is_revoked());
        let (hit, trusted): (Vec<_>, Vec<_>) = live.partition(|it| is_hit(it.issue));
        let mut has_undone = false;
        for Release { of, from_hold_on, before, .. } in hit {
            let is_alike = |it: &Release| it.of == of && it.from_hold_on.is_some() == from_hold_on.is_some();
            let left = trusted.iter().filter(|it| is_alike(it)).max_by_key(|it| it.before);
            if left.is_some_and(|it| it.before >= before) {
                continue;
            }
            has_undone = true;
            self.releases.retain(|it| !(is_alike(it) && is_hit(it.issue)));
            for bundle in self.bundles.iter_mut().filter(|it| (it.from, it.to) == of) {
                let is_free =
                    if from_hold_on.is_some() { &mut bundle.passes_hold } else { &mut bundle.is_released };
                *is_free &= left.is_some_and(|it| bundle.sent < it.before);
            }
            if from_hold_on.is_some() {
                let ends = (of.0.0, of.1.0);
                let own = self.releases.iter().filter(|it| (it.of.0.0, it.of.1.0) == ends);
                self.edges.get_mut(&ends).unwrap().released_on = own.filter_map(|it| it.from_hold_on).max();
            }
        }
        has_undone
    }

    /// A release that frees nothing new is refused, and then moves no end.
    pub(super) fn keep_ends_of(&mut self, before: &Self) {
        self.releases.clone_from(&before.releases);
        for (edge, old) in self.edges.values_mut().zip(before.edges.values()) {
            (edge.until_day, edge.limit, edge.released_on) = (old.until_day, old.limit, old.released_on);
        }
        for (bundle, old) in self.bundles.iter_mut().zip(&before.bundles).filter(|(_, old)| old.passes_hold) {
            bundle.released_until = old.released_until;
        }
    }

    /// An edge that is open gives each new phone a grant.
    fn pass_edges_on(&mut self) {
        for (ends, edge) in &mut self.edges {
            let [from, to] = [ends.0, ends.1].map(|name| &self.people[name].phones);
            let is_live = [from, to].iter().all(|all| all.last().is_some_and(|it| !it.status.is_revoked()));
            if is_live && (edge.phones.is_empty() || (edge.status == Status::Good && !edge.is_closed())) {
                edge.phones.insert((from.len() - 1, to.len() - 1));
            }
        }
    }

    fn discard(&mut self, name: Name) -> Result<(), Refusal> {
        let present = self.phone_of(name)?;
        let is_present_revoked = self.status(present).is_revoked();
        for bundle in self.bundles.iter_mut().filter(|bundle| bundle.from.0 == name) {
            bundle.is_purged |= bundle.from != present || is_present_revoked;
        }
        self.releases.retain(|it| it.of.0.0 != name || (it.of.0 == present && !is_present_revoked));
        Ok(())
    }

    fn require_role(&self, issue: Issue, needed: Role) -> Result<(), Refusal> {
        require(needed == Role::Viewer || [needed, Role::Admin].contains(&self.roles[issue.by]))
    }

    fn phone_of(&self, name: Name) -> Result<PhoneId, Refusal> {
        Ok((name, self.people.get(name).ok_or(Refusal)?.phones.len() - 1))
    }

    fn members(&self, mission: Name) -> Result<Vec<PhoneId>, Refusal> {
        self.missions.members(mission).ok_or(Refusal)?.into_iter().map(|name| self.phone_of(name)).collect()
    }

    fn phones(&self) -> impl Iterator<Item = (PhoneId, &Phone)> {
        self.people.iter().flat_map(|(name, person)| (0..).map(|turn| (*name, turn)).zip(&person.phones))
    }

    fn status(&self, (name, turn): PhoneId) -> Status {
        self.people[name].phones[turn].status
    }

    fn phone_mut(&mut self, (name, turn): PhoneId) -> &mut Phone {
        &mut self.people.get_mut(name).unwrap().phones[turn]
    }
}
