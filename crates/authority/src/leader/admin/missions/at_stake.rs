//! Counts the bundles that a change to missions holds, turns into notices, or cannot stop.

use std::collections::BTreeSet;

use postern_admin::limits::LISTED_MAX;
use postern_admin::{EdgesChanged, Reply};

use crate::leader::admin::session::call::{Call, Outcome, Step, repeat};
use crate::leader::admin::session::custodians::{Mail, Question, most_on, waiting_on};
use crate::state::{DeviceIndex, Difference, GrantIndex, MissionIndex, Move, Part, State};

/// Some milliseconds for the leader, and for a relay.
const EDGES_A_QUESTION: usize = 16_384;

/// The edges that stay open or reopen, and on which orders for a mission that one end has left may wait.
#[derive(Default)]
pub(crate) struct Carriers {
    pub edges: BTreeSet<GrantIndex>,
    /// The same, to those who drop out of a filled mission.
    pub to_dropouts: BTreeSet<GrantIndex>,
    moves_seen: usize,
    dropouts_seen: usize,
    /// The last whose moves were taken.
    mover: Mover,
}

#[derive(Default)]
struct Mover {
    device: DeviceIndex,
    /// The missions that it leaves, and all that it is then out of.
    left: BTreeSet<MissionIndex>,
    former: BTreeSet<MissionIndex>,
    /// Those that are yet to be looked at. It may have a whole fleet's.
    grants: Vec<GrantIndex>,
}

impl Mover {
    fn of(state: &State, moves: &[Move]) -> Self {
        let (directory, device, missions) = (&state.directory, moves[0].device, state.directory.missions());
        let named = |is_left| {
            let moves = moves.iter().filter(move |it| (it.part == Part::Outsider) == is_left);
            BTreeSet::from_iter(moves.filter_map(|it| missions.by_name(&it.mission)))
        };
        let (left, joined) = (named(true), named(false));
        let former = directory.leavings().former_missions(device).filter_map(|tag| missions.by_tag(tag));
        let former =
            BTreeSet::from_iter(former.filter(|it| !joined.contains(it)).chain(left.iter().copied()));
        let grants = directory.edges().grants_of(device).take_while(|_| !former.is_empty()).collect();
        Self { device, left, former, grants }
    }

    fn may_carry(&self, state: &State, difference: &Difference, grant: GrantIndex) -> bool {
        let directory = &state.directory;
        let is_open = directory.edges().is_open(grant) && !difference.held.contains(&grant);
        let gone = match difference.reopened.contains(&grant) {
            true => &self.former,
            false if is_open && !self.left.is_empty() => &self.left,
            false => return false,
        };
        let recipient = directory.grants()[grant].recipient;
        recipient == self.device || gone.iter().any(|it| directory.part(recipient, *it) != Part::Outsider)
    }
}

impl Carriers {
    /// Looks at about so many edges, and returns whether none is left.
    pub(crate) fn advance(
        &mut self,
        state: &State,
        moves: &[Move],
        difference: &Difference,
        edges_max: usize,
    ) -> bool {
        let (directory, mut cost) = (&state.directory, 0);
        while cost < edges_max {
            if let Some(grant) = self.mover.grants.pop() {
                self.edges.extend(self.mover.may_carry(state, difference, grant).then_some(grant));
                cost += 1;
            } else if let Some(own) =
                moves[self.moves_seen..].chunk_by(|one, other| one.device == other.device).next()
            {
                (self.moves_seen, cost) = (self.moves_seen + own.len(), cost + own.len());
                self.mover = Mover::of(state, own);
            } else {
                break;
            }
        }
        let mut dropped = difference.dropped().skip(self.dropouts_seen);
        while cost < edges_max
            && let Some(device) = dropped.next()
        {
            (self.dropouts_seen, cost) =
                (self.dropouts_seen + 1, cost + 1 + directory.grants().to(device).count());
            let stays_open =
                |it: &GrantIndex| directory.edges().is_open(*it) && !difference.held.contains(it);
            self.to_dropouts.extend(directory.announcements_to(device).filter(stays_open));
        }
        self.moves_seen == moves.len() && self.mover.grants.is_empty() && dropped.next().is_none()
    }
}

/// Asks the custodians, about a bounded number of edges at a time.
pub(crate) struct Count {
    closing: BTreeSet<GrantIndex>,
    carriers: BTreeSet<GrantIndex>,
    /// With its grants, of which so many at the start are closing.
    asked: Option<(Question, Vec<GrantIndex>, usize)>,
    edges: EdgesChanged,
}

impl Count {
    /// `closing` is `None` if those are not to be counted.
    pub(crate) fn begin(
        call: &mut Call,
        edges: EdgesChanged,
        closing: Option<BTreeSet<GrantIndex>>,
        carriers: BTreeSet<GrantIndex>,
    ) -> Self {
        let waiting = closing.is_some().then_some(0);
        let edges = EdgesChanged {
            waiting,
            waiting_files: waiting,
            waiting_on_open: Some(0),
            waiting_files_on_open: Some(0),
            untagged: Some(0),
            ..edges
        };
        let mut this = Self { closing: closing.unwrap_or_default(), carriers, asked: None, edges };
        this.ask(call);
        this
    }

    pub(crate) fn finish(
        self,
        call: &mut Call,
        then: impl FnOnce(&mut Call, EdgesChanged) -> Outcome + Send + 'static,
    ) -> Outcome {
        if self.asked.is_none() {
            return then(call, self.edges);
        }
        let mut work = Some((self, then));
        repeat(move |call| {
            let counted = work.take_if(|(count, _)| count.poll(call));
            counted.map_or(Ok(Step::Wait), |(count, then)| then(call, count.edges))
        })
    }

    fn ask(&mut self, call: &mut Call) {
        let edges = call.state().directory.edges();
        let closing = std::iter::from_fn(|| self.closing.pop_first()).take(EDGES_A_QUESTION);
        let mut grants = Vec::from_iter(closing.flat_map(|edge| edges.grants_in_force(edge)));
        let closing = grants.len();
        let carriers = std::iter::from_fn(|| self.carriers.pop_first());
        grants.extend(carriers.take(EDGES_A_QUESTION.saturating_sub(closing)));
        self.asked = (!grants.is_empty())
            .then(|| (Question::put(call, &grants, closing < grants.len()), grants, closing));
    }

    /// Returns whether all are counted.
    fn poll(&mut self, call: &mut Call) -> bool {
        let Some((question, grants, closing)) = self.asked.take_if(|it| it.0.is_settled(call)) else {
            return false;
        };
        let (state, (closing, open), sums) = (call.state(), grants.split_at(closing), &mut self.edges);
        let untagged = most_on(state, open, &question.answers, |edge| edge.untagged);
        let add =
            |sum: &mut Option<u64>, counts: &[Option<u64>]| *sum = counts.iter().copied().chain([*sum]).sum();
        let [on_closing, on_open]: [Mail; 2] =
            [closing, open].map(|edges| waiting_on(state, edges, &question.answers).into_iter().sum());
        add(&mut sums.waiting, &[on_closing.bundles]);
        add(&mut sums.waiting_files, &[on_closing.files]);
        add(&mut sums.waiting_on_open, &[on_open.bundles]);
        add(&mut sums.waiting_files_on_open, &[on_open.files]);
        add(&mut sums.untagged, &untagged);
        let (devices, room) = (state.directory.devices(), LISTED_MAX - sums.untagged_edges.len());
        for (grant, _) in open.iter().zip(untagged).filter(|(_, count)| *count > Some(0)).take(room) {
            let grant = &state.directory.grants()[*grant];
            sums.untagged_edges
                .push(format!("{}:{}", devices[grant.sender].name, devices[grant.recipient].name));
        }
        self.ask(call);
        if self.asked.is_some() {
            call.send(&Reply::Progress { done: 0, total: 1 });
            call.go_on();
        }
        self.asked.is_none()
    }
}
