//! The reign's clock. Relays are asked for the time only when the leader's own bounds are wide or missing.
//!
//! A link has one question open at most, so an answer was read between that question and its own arrival.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use postern_wire::limits::CHECKPOINT_WIDTH_MAX;
use postern_wire::pb::lease_reply::Kind;
use postern_wire::{BootTime, LinkId, Reading, RelayId, Time, TimeBounds, pb};

use super::leases::send;
use super::turn::Turn;
use crate::clock::{Clock, Walls, median, shown_by_most, wall_reading};

const ASK_INTERVAL: Duration = Duration::from_millis(500);
/// How often a leader without the time looks whether other nodes' wall clocks have been read.
const WALL_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// Relays that are in reach have answered by then.
const ANSWER_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Timekeeping {
    /// Set once half of the relays are heard.
    clock: Option<Clock>,
    is_unknown: bool,
    /// While the time is unknown: the last that is known, to date changes by. A date that is ahead would have
    /// senders give up later mail, and grants end late.
    presumed: TimeBounds,
    is_lost: bool,
    wall_distance: Option<Duration>,
    links: BTreeMap<LinkId, Source>,
    walls: BTreeMap<RelayId, Reading>,
    /// Authority time, as relays that have kept running have carried it on.
    carried: BTreeMap<RelayId, Reading>,
    first_tried: Option<BootTime>,
}

struct Source {
    relay: RelayId,
    /// Not if its last checkpoint is a retired key's, which anyone may have signed.
    is_carried_time_sound: bool,
    asked_at: Option<BootTime>,
    owes_answer: bool,
}

impl Timekeeping {
    pub(super) fn clock(&self) -> Option<Clock> {
        self.clock
    }

    /// During the hearing, only a guess.
    pub(super) fn time(&self, turn: &Turn) -> TimeBounds {
        let logged = turn.state.lead.time;
        let guess = if self.presumed.late > logged.late { self.presumed } else { logged };
        self.clock.as_ref().map_or(guess, |clock| clock.at(turn.now))
    }

    /// The time by which relays last stamped bundles, as running machines have carried it on since it was `logged`,
    /// however wide it has grown. `None` if all have rebooted.
    pub(super) fn carried_time(&self, turn: &Turn, logged: TimeBounds) -> Option<TimeBounds> {
        let kept = turn.clocks.kept().filter(|_| turn.state.lead.has_leased);
        let is_recent = |time: &TimeBounds| time.late >= logged.early;
        let own = self.clock.or(kept).map(|clock| clock.at(turn.now)).filter(is_recent);
        own.or_else(|| self.carried(turn, self.walls(turn)).flatten().filter(is_recent))
    }

    /// Not the late bound, which can be lower in the next reign than it was in a lost one.
    pub(super) fn likeliest_time(&self, turn: &Turn) -> Time {
        let TimeBounds { early, late } = self.time(turn);
        turn.agreed_wall().map_or(early, |wall| wall.early.min(late).max(early))
    }

    /// Whether the hearing lacks nothing but the time, and needs an operator for that.
    pub(super) fn is_unknown(&self) -> bool {
        self.is_unknown
    }

    /// Whether the bounds have grown too wide to sign, which ends the reign.
    pub(super) fn is_lost(&self) -> bool {
        self.is_lost
    }

    /// How far the nodes' wall clocks are off, if that is worth a warning.
    pub(super) fn wall_distance(&self) -> Option<Duration> {
        self.wall_distance
    }

    pub(super) fn set(&mut self, clock: Clock) {
        (self.clock, self.is_unknown, self.wall_distance) = (Some(clock), false, None);
    }

    pub(super) fn call_off_search(&mut self) {
        self.is_unknown = false;
    }

    pub(super) fn add(&mut self, link: LinkId, relay: RelayId, is_carried_time_sound: bool) {
        self.links.insert(link, Source { relay, is_carried_time_sound, asked_at: None, owes_answer: false });
    }

    pub(super) fn forget(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    /// `None` if nothing was asked.
    pub(super) fn take_answer(&mut self, link: LinkId, told: &pb::TimeTold, now: BootTime) -> Option<()> {
        let source = self.links.get_mut(&link).filter(|source| source.owes_answer)?;
        let asked = source.asked_at?;
        source.owes_answer = false;
        self.walls.insert(source.relay, wall_reading(Time(told.wall_clock), asked, now));
        if source.is_carried_time_sound && (1..=told.late).contains(&told.early) {
            let bounds = TimeBounds { early: Time(told.early), late: Time(told.late) };
            let reading = Reading { bounds, asked, answered: now };
            self.carried
                .entry(source.relay)
                .and_modify(|it| *it = it.followed_by(reading))
                .or_insert(reading);
        }
        Some(())
    }

    /// The first clock of a reign, once there is one. `logged` is the last time that is known to have been signed.
    pub(super) fn search(&mut self, turn: &mut Turn, logged: TimeBounds) -> Option<Clock> {
        self.first_tried.get_or_insert(turn.now);
        // A wiped log that took the network for a new one had the time from the nodes' wall clocks alone.
        let kept = turn.clocks.kept().filter(|_| turn.state.lead.has_leased);
        let walls = self.walls(turn);
        let clock = Clock::resume(logged, kept, self.carried(turn, walls), walls, turn.now);
        if clock.is_none() {
            self.ask(turn);
            turn.wake_at(turn.now + WALL_CHECK_INTERVAL);
            self.is_unknown = self.is_at_a_loss(turn);
            self.presumed = logged;
        }
        clock
    }

    /// What relays have carried on, or `Some(None)` if all have restarted. It is `None` while too few have answered,
    /// and if the few that have kept running contradict both sets of wall clocks: nobody can outvote a lone relay.
    fn carried(&self, turn: &Turn, walls: Walls) -> Option<Option<TimeBounds>> {
        let roster = &turn.state.roster;
        let are_half = |counts: &dyn Fn(RelayId) -> bool| {
            roster.short_of_majority(counts) == 0 || roster.short_of_majority(|relay| !counts(relay)) > 0
        };
        let has_carried = |relay| self.carried.contains_key(&relay) && roster.refusal(relay).is_none();
        let readings = self.carried.iter().filter(|(relay, _)| has_carried(**relay));
        let time = median(readings.map(|(_, reading)| reading.at(turn.now)));
        let is_borne_out = |time| [walls.nodes, walls.relays].iter().flatten().any(|wall| wall.meets(time));
        let is_credible = are_half(&has_carried) || time.is_none_or(is_borne_out);
        (are_half(&|relay| self.walls.contains_key(&relay)) && is_credible).then_some(time)
    }

    /// Whether a search that has found no time has had its answers, so that an operator is needed.
    fn is_at_a_loss(&self, turn: &Turn) -> bool {
        turn.agreed_wall().is_some() && self.first_tried.is_some_and(|since| turn.now - since >= ANSWER_TIME)
    }

    /// Draws the bounds in, before a regular checkpoint or if they have grown too wide.
    pub(super) fn review(&mut self, turn: &mut Turn, is_checkpoint_due: bool) {
        let is_due = |clock: &Clock| is_checkpoint_due || clock.at(turn.now).width() > CHECKPOINT_WIDTH_MAX;
        let Some(mut clock) = self.clock.filter(is_due) else { return };
        let walls = self.walls(turn);
        clock.narrow(walls, turn.now);
        if clock.needs_relays(turn.now) {
            self.ask(turn);
        }
        (self.clock, self.is_lost) = (Some(clock), !clock.holds(walls, turn.now));
        self.wall_distance = turn.agreed_wall().and_then(|wall| clock.distance_from(wall, turn.now));
    }

    fn walls(&self, turn: &Turn) -> Walls {
        let (roster, nodes) = (&turn.state.roster, turn.agreed_wall());
        let is_majority = |relays: &[RelayId]| {
            let relays = BTreeSet::from_iter(relays);
            roster.short_of_majority(|relay| relays.contains(&relay)) == 0
        };
        // A new network has no relays yet.
        if is_majority(&[]) {
            return Walls { nodes, relays: nodes };
        }
        let walls = self.walls.iter().map(|(relay, reading)| (*relay, *reading));
        Walls { nodes, relays: shown_by_most(walls, is_majority, turn.now).map(|it| turn.with_offset(it)) }
    }

    fn ask(&mut self, turn: &mut Turn) {
        for (link, source) in &mut self.links {
            if !source.owes_answer && source.asked_at.is_none_or(|at| turn.now - at >= ASK_INTERVAL) {
                (source.asked_at, source.owes_answer) = (Some(turn.now), true);
                send(turn.net, *link, Kind::AskTime(pb::AskTime {}));
            }
        }
    }
}
