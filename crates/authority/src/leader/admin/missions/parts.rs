//! A change of memberships, in parts.
//!
//! The parts must add up to the one difference that was previewed. Say that `ana` moves in the first part and `ben` in
//! the last. If the change closes their edge, the first part holds it, along with her leaving. Otherwise nothing looks at
//! the edge until `ben` has moved too: each part names him as undecided, and the leader tends neither device meanwhile.
//! If the request dies half way, tending makes the edges fit what was logged, and a repeat does the rest.
//!
//! So a roster logs all that it takes away before anything that it gives. Otherwise half of it could have `ana` in her new
//! mission and `ben` still in his old one, and if those are the same, they would get an edge that neither roster permits.
//! A new zone goes with what is taken away, so that nobody comes back under her old one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use postern_admin::Error;

use super::members::{REGROUPINGS_A_STEP, Regrouping, rearrangement, sizes, without_moves};
use super::{rearrange, rules};
use crate::leader::admin::roster::newcomers::claim_missions;
use crate::leader::admin::session::call::{Call, Outcome, in_steps};
use crate::leader::admin::session::check;
use crate::leader::admin::session::job::{Job, Logged};
use crate::leader::admin::session::remainders::Concern;
use crate::state::{Change, DeviceIndex, Outlook, Part, ROSTER, Rearrangement, State, Verb};

pub(crate) struct Parts {
    left: VecDeque<Regrouping>,
    action: Verb,
    reason: String,
    takes_away_first: bool,
    /// It stops before the first part that gives anything.
    gives_nothing: bool,
    /// Only if there are several parts.
    whole: Option<Whole>,
    concern: Concern,
}

struct Whole {
    after: Outlook,
    /// The names' lines, each with how many of its regroupings no part has had yet.
    undecided: BTreeMap<DeviceIndex, usize>,
    /// Tending passes over these for as long as this is kept.
    _lines: Arc<BTreeSet<DeviceIndex>>,
}

impl Parts {
    pub(crate) fn new(regroupings: Vec<Regrouping>, action: Verb, reason: &str) -> Self {
        Self {
            left: regroupings.into(),
            action,
            reason: reason.to_owned(),
            takes_away_first: false,
            gives_nothing: false,
            whole: None,
            concern: Concern::Any,
        }
    }

    /// For a request that names its devices, so that no other hub's parts hold it up.
    pub(crate) fn naming(self, state: &State, devices: &BTreeSet<DeviceIndex>) -> Self {
        Self { concern: Concern::of(state, devices.iter().copied()), ..self }
    }

    pub(crate) fn of_roster(regroupings: Vec<Regrouping>, action: Verb, reason: &str) -> Self {
        Self { takes_away_first: true, ..Self::new(regroupings, action, reason) }
    }

    /// For a request that has overtaken a job. That job then undoes none of it.
    pub(crate) fn of_losses(
        call: &mut Call,
        regroupings: Vec<Regrouping>,
        action: Verb,
        reason: &str,
    ) -> Self {
        let missions = call.state().directory.missions();
        for Regrouping { device, parts, is_leaver, .. } in &regroupings {
            let lost =
                parts.iter().filter(|(_, before, after)| *before != Part::Outsider && *after != Part::Lead);
            let tags =
                lost.map(|(mission, ..)| missions.tag_of_name(mission)).chain(is_leaver.then_some(ROSTER));
            call.keep_out(tags.map(|it| (*device, it)));
        }
        Self { gives_nothing: true, ..Self::of_roster(regroupings, action, reason) }
    }

    /// `then` gets the last revocation, which commits after all the others.
    pub(crate) fn log(
        mut self,
        call: &mut Call,
        then: impl FnOnce(&mut Call, Option<u64>) -> Outcome + Send + 'static,
    ) -> Outcome {
        let gains = self.left.iter().flat_map(|it| &it.parts).filter(|(.., after)| *after != Part::Outsider);
        let claim = claim_missions(call, gains.map(|(mission, ..)| mission))?;
        let then = move |call: &mut Call, _, logged: Logged| {
            drop(claim);
            then(call, logged.awaited(call.state()))
        };
        if !self.gives_nothing && self.next_length(call.state()) == self.left.len() {
            return Job::log(self, call, then);
        }
        call.give_way();
        let all = Vec::from(std::mem::take(&mut self.left));
        let after = Outlook::after(&call.state().directory, &without_moves(&all));
        let enter = |state: &State, after: &mut Outlook, some: &[Regrouping]| {
            some.iter().for_each(|it| after.enter(&state.directory, &Vec::from_iter(it.moves())))
        };
        in_steps(call, (all, REGROUPINGS_A_STEP), after, enter, move |call, mut all, after| {
            let mut gains = Vec::new();
            if self.takes_away_first {
                gains.extend(all.iter_mut().filter_map(Regrouping::split_off_gains));
                all.retain(|it| !it.is_empty());
            }
            let losses = all.len();
            all.extend(gains);
            let whole = Some(Whole::begin(call, &all, after));
            all.truncate(if self.gives_nothing { losses } else { all.len() });
            Job::log(Self { left: all.into(), whole, ..self }, call, then)
        })
    }

    fn next_length(&self, state: &State) -> usize {
        let (mut sum, mut largest) = (0, 0);
        let fits = |it: &&Regrouping| {
            let cost = 1 + it.parts.len() + state.directory.edges().grants_of_name(it.device).count();
            (sum, largest) = (sum + cost, cost.max(largest));
            sum - largest <= state.directory.remainders.cost_a_part()
        };
        self.left.iter().take_while(fits).count()
    }
}

impl Job for Parts {
    fn action(&self) -> &'static str {
        self.action.words()
    }

    fn left(&self) -> usize {
        self.left.len()
    }

    fn remainders(&self) -> Option<Concern> {
        Some(self.concern.clone())
    }

    fn next_part(&mut self, call: &mut Call) -> Result<Vec<Change>, Error> {
        let (state, directory) = (call.state(), &call.state().directory);
        let length = if self.whole.is_some() { self.next_length(state) } else { self.left.len() };
        let mut part = Vec::from_iter(self.left.drain(..length));
        // A leaving that has overtaken the request counts as coming after it.
        let (missions, mut reviewed) = (directory.missions(), Vec::new());
        for Regrouping { device, parts, carried, .. } in &mut part {
            let is_undone = |(mission, _, after): &mut (Arc<str>, Part, Part)| {
                let key = (directory.devices()[*device].line, missions.tag_of_name(mission));
                let leads =
                    missions.by_name(mission).is_some_and(|it| directory.part(*device, it) == Part::Lead);
                let takes_away = *after == Part::Outsider || (*after == Part::Member && leads);
                let is_overtaken =
                    |key| call.reign.lanes.leavings.get(&key).is_some_and(|it| *it > call.serial());
                !takes_away && (is_overtaken(key) || is_overtaken((key.0, ROSTER)))
            };
            // Earlier parts have left its edges open for the sake of those.
            for (mission, before, _) in Vec::from_iter(parts.extract_if(.., is_undone)) {
                reviewed.push(*device);
                carried.remove(&mission);
                // A leaver who was to stop leading leaves once more, or she would come back as a lead.
                if before == Part::Lead
                    && directory.leavings().led_until_unlisted(*device, missions.tag_of_name(&mission))
                {
                    parts.push((mission, Part::Outsider, Part::Outsider));
                }
            }
        }
        // A wider rule may have overtaken it too.
        rules::check_sizes(state, sizes(&part)).map_err(|error| {
            check::refused(format!("{}; that rule has overtaken this, which may be half done", error.message))
        })?;
        call.so_far.lane.iter_mut().for_each(|place| place.is_regrouping = true);
        let mut change = Rearrangement { reviewed, ..rearrangement(&part) };
        let measures = Vec::from_iter(directory.explicit_endings(&change.closing));
        if let Some(whole) = &mut self.whole {
            whole.foresee(call, &part, &mut change);
        }
        let deeds = part.iter().map(|it| it.describe(state)).collect();
        Ok(rearrange::changes(call, change, measures, (self.action, deeds, &self.reason)))
    }
}

impl Whole {
    fn begin(call: &mut Call, all: &[Regrouping], after: Outlook) -> Self {
        let directory = &call.state().directory;
        let mut undecided = BTreeMap::new();
        all.iter().for_each(|it| *undecided.entry(directory.devices()[it.device].line).or_default() += 1);
        let lines = Arc::new(undecided.keys().copied().collect());
        call.reign.tending.pass_over(&lines);
        Self { after, undecided, _lines: lines }
    }

    /// Tells a part what the later ones will do to its edges.
    fn foresee(&mut self, call: &Call, part: &[Regrouping], change: &mut Rearrangement) {
        let (directory, now) = (&call.state().directory, call.time().early);
        for line in part.iter().map(|it| directory.devices()[it.device].line) {
            let left = self.undecided.remove(&line).filter(|left| *left > 1);
            self.undecided.extend(left.map(|left| (line, left - 1)));
        }
        let own = part.iter().map(|it| directory.devices()[it.device].line);
        change.undecided.extend(own.filter(|line| self.undecided.contains_key(line)));
        for index in part.iter().flat_map(|it| directory.edges().grants_of_name(it.device)) {
            let grant = &directory.grants()[index];
            let lines = <[_; 2]>::from(directory.edges().edge_key(grant.sender, grant.recipient));
            if let Some(line) = lines.into_iter().find(|line| self.undecided.contains_key(line)) {
                change.undecided.insert(line);
                change.closing.extend(self.after.holds(directory, index, now).then_some(index));
                if directory.holds().is_recovered(grant.id) && self.after.reopens(directory, index, now) {
                    change.filling.reopening.insert(index);
                }
            }
        }
    }
}
