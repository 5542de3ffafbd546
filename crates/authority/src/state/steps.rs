//! The corrections of the network's time, which itself never goes back.
//!
//! A time that was behind steps forward. One that was ahead goes on, and only its offset to UTC grows. So any two
//! stamps compare as their events have followed each other, and only the times that people give need care.
//!
//! Each correction is stored as a card, which relays give back after a restore. [`Steps`] is an index of those.

use std::time::Duration;

use postern_admin::{Reply, Request, retimed};
use postern_wire::pb::dossier::Kind;
use postern_wire::{Time, TimeBounds, pb};
use serde::{Deserialize, Serialize};

use super::State;

/// A step forward. Relays had stamped bundles by the old time, so one that came after a phone was lost may bear a
/// time from before.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Lag {
    /// The last one before the step. It names the card.
    checkpoint: u64,
    /// By the corrected time.
    until: Time,
    at_most: Duration,
}

impl Lag {
    /// `None` unless the new time is surely later.
    pub(crate) fn between(old: TimeBounds, new: TimeBounds, checkpoint: u64) -> Option<Self> {
        (old.late < new.early).then(|| Self::across_gap(old, new, checkpoint))
    }

    /// It is never nothing. Clocks that have missed the whole outage show no gap, and phones must learn that there was one.
    pub(crate) fn across_gap(old: TimeBounds, new: TimeBounds, checkpoint: u64) -> Self {
        Self { checkpoint, until: new.early, at_most: (new.late - old.early).max(Duration::from_millis(1)) }
    }

    pub(super) fn dossier(self, is_gap: bool) -> pb::LagDossier {
        let at_most_ms = self.at_most.as_millis() as u64;
        pb::LagDossier { checkpoint: self.checkpoint, until: self.until.0, at_most_ms, is_gap }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    Lag,
    /// Every machine had rebooted. An outage and a time that was behind look the same then.
    Gap,
    /// The offset grew.
    Ahead {
        founded_at: Time,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Step {
    /// The first time after it.
    at: Time,
    cause: Cause,
    length: Duration,
}

impl Step {
    fn is_forward(&self) -> bool {
        matches!(self.cause, Cause::Lag | Cause::Gap)
    }
}

/// The time of a loss, as an operator gives it.
#[derive(Clone, Copy)]
pub(crate) struct GivenTime {
    /// With today's offset in it.
    pub at: Time,
    pub clocks_were_right: bool,
    /// When the phone or the key was cut off. The loss came before that, whatever the clocks say.
    pub cut_off_at: Option<Time>,
}

/// From the earliest.
#[derive(Clone, Default)]
pub(crate) struct Steps(Vec<Step>);

impl Steps {
    pub(super) fn open<'a>(cards: impl Iterator<Item = &'a pb::Dossier>) -> Self {
        let step = |card: &pb::Dossier| {
            let (at, cause, length) = match card.kind.as_ref()? {
                Kind::Lag(it) => (it.until, if it.is_gap { Cause::Gap } else { Cause::Lag }, it.at_most_ms),
                Kind::Offset(it) => {
                    (it.at, Cause::Ahead { founded_at: Time(it.founded_at) }, it.utc_offset_ms)
                }
                _ => return None,
            };
            Some(Step { at: Time(at), cause, length: Duration::from_millis(length) })
        };
        let (mut steps, mut offset) = (Vec::from_iter(cards.filter_map(step)), Duration::ZERO);
        steps.sort();
        // A card has the whole offset, so that none is counted twice and a lost one takes nothing away.
        for step in steps.iter_mut().filter(|it| !it.is_forward()) {
            step.length = step.length.saturating_sub(offset);
            offset += step.length;
        }
        Self(steps)
    }

    pub(crate) fn utc_offset(&self) -> Duration {
        self.offset_at(Time(u64::MAX))
    }

    /// A past time stays as it was shown then.
    pub(crate) fn utc(&self, time: Time) -> Time {
        time.before(self.offset_at(time))
    }

    /// Operators speak UTC. Every request passes through here, and every answer through [`Self::encode`].
    pub(crate) fn in_network_time(&self, request: Request) -> Request {
        match self.utc_offset() {
            Duration::ZERO => request,
            offset => retimed(&request, |time| time + offset),
        }
    }

    pub(crate) fn encode(&self, reply: &Reply) -> Vec<u8> {
        reply.encode_in_utc(|time| self.utc(time))
    }

    fn offset_at(&self, time: Time) -> Duration {
        self.0.iter().filter(|it| !it.is_forward() && it.at <= time).map(|it| it.length).sum()
    }

    pub(crate) fn sum_forward(&self) -> Duration {
        self.sum_forward_by(Time(u64::MAX))
    }

    pub(crate) fn sum_forward_by(&self, time: Time) -> Duration {
        self.0.iter().filter(|it| it.is_forward() && it.at <= time).map(|it| it.length).sum()
    }

    /// For a time that stood still while every machine was off, and is still that far `ahead`. The outage has hidden as much of
    /// the error as it lasted, so it is what remains of the steps forward. If those do not explain the error, nothing
    /// bounds the outage, and it counts as that long.
    pub(crate) fn presumed_outage(&self, ahead: Duration) -> Duration {
        self.lags_since(Time(0)).checked_sub(self.utc_offset() + ahead).unwrap_or(ahead)
    }

    /// The sum of the steps forward that a running clock has measured.
    pub(crate) fn lags_since(&self, time: Time) -> Duration {
        self.0.iter().filter(|it| it.cause == Cause::Lag && it.at > time).map(|it| it.length).sum()
    }

    /// What makes up for steps that a checkpoint has signed, and of which no relay has a card. With a sum that it has had
    /// before, phones would compare times across those.
    pub(crate) fn lost_before(&self, newest: &pb::Checkpoint) -> Option<Lag> {
        let at_most = Duration::from_millis(newest.stepped_ms).saturating_sub(self.sum_forward());
        (!at_most.is_zero()).then(|| Lag { checkpoint: newest.number, until: newest.time().early, at_most })
    }

    /// The earliest stamp that the moment which an operator names may bear.
    ///
    /// Nobody knows when a lag began, nor whether a gap was one. And a date that the network had shown before it was
    /// corrected may have been read off it then. `clocks_were_right` is the operator's word against the last two, but
    /// for as much of a gap as a later correction has shown to be wrong.
    ///
    /// A time from before the founding shows that no clock was right until the correction, which may have gone too far.
    /// Nothing then places a loss among the stamps from before that.
    pub(crate) fn earliest_stamp(
        &self,
        GivenTime { at: time, clocks_were_right, cut_off_at }: GivenTime,
    ) -> Time {
        let as_shown_before = |(index, step): (usize, &Step)| {
            let Cause::Ahead { founded_at } = step.cause else { return None };
            let grown: Duration =
                self.0[index..].iter().filter(|it| !it.is_forward()).map(|it| it.length).sum();
            let shown = time.before(grown);
            if shown < founded_at {
                return (cut_off_at.map_or(time, |it| it.min(time)) < step.at).then_some(founded_at);
            }
            (shown < step.at).then(|| shown + self.skipped(index, shown).min(grown))
        };
        let first_shown = self.0.iter().enumerate().filter_map(as_shown_before).min();
        let mut stamp = first_shown.filter(|_| !clocks_were_right).map_or(time, |it| it.min(time));
        let mut corrected = Duration::ZERO;
        for step in self.0.iter().rev() {
            if !step.is_forward() {
                corrected += step.length;
            } else if stamp < step.at {
                let is_waived = clocks_were_right && step.cause == Cause::Gap;
                let length = if is_waived { step.length.min(corrected) } else { step.length };
                (stamp, corrected) = (stamp.before(length), corrected.saturating_sub(length));
            }
        }
        stamp
    }

    /// The same, without anything that is in doubt.
    pub(crate) fn undoubted_stamp(&self, time: Time) -> Time {
        let lags = self.0.iter().rev().filter(|step| step.cause == Cause::Lag);
        lags.fold(time, |time, lag| if time < lag.at { time.before(lag.length) } else { time })
    }

    /// How much earlier the earliest is for want of the operator's word.
    pub(crate) fn doubt_ms(&self, given: GivenTime) -> u64 {
        let vouched = GivenTime { clocks_were_right: true, ..given };
        self.earliest_stamp(vouched).0.saturating_sub(self.earliest_stamp(given).0)
    }

    /// The length of that one of the first `count` steps which went past the time, so that it was never shown.
    fn skipped(&self, count: usize, time: Time) -> Duration {
        let went_past = |it: &&Step| it.is_forward() && (it.at.before(it.length)..it.at).contains(&time);
        self.0[..count].iter().find(went_past).map_or(Duration::ZERO, |step| step.length)
    }
}

impl State {
    pub(super) fn note_lag(&mut self, lag: pb::LagDossier) {
        let name = format!("{} {}", lag.checkpoint, lag.at_most_ms);
        self.witness(self.card_id(b"postern/1/lag-id", &name), Kind::Lag(lag));
        self.index_steps();
    }

    pub(super) fn set_utc_offset(&mut self, at: Time, offset: Duration, founded_at: Time) {
        let it = pb::OffsetDossier {
            at: at.0,
            utc_offset_ms: offset.as_millis() as u64,
            founded_at: founded_at.0,
        };
        let name = format!("{} {}", it.at, it.utc_offset_ms);
        self.witness(self.card_id(b"postern/1/offset-id", &name), Kind::Offset(it));
        self.index_steps();
    }

    /// Release 0.4.0 could set the time back behind a lag's end, which would then cover what was yet to come.
    pub(super) fn end_lags_by(&mut self, end: Time) {
        let lags = self.directory.keyless_dossiers().filter_map(|card| match card.kind {
            Some(Kind::Lag(lag)) => Some(pb::LagDossier { until: lag.until.min(end.0), ..lag }),
            _ => None,
        });
        let mut lags = Vec::from_iter(lags);
        lags.sort_by_key(|lag| lag.checkpoint);
        lags.into_iter().for_each(|lag| self.note_lag(lag));
    }

    pub(super) fn index_steps(&mut self) {
        self.steps = Steps::open(self.directory.keyless_dossiers());
    }
}
