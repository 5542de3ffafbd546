//! Authority time as a device can know it: what relays have said, plus monotonic time since.

use std::time::Duration;

use postern_wire::{BootId, BootTime, Entropy, Reading, Time, TimeBounds};

use crate::Clocks;
use crate::records::{Anchor, Era, Moment, Steps};

/// A relay's time may be this far from the device's own count. With the age at which a relay calls its lease
/// stale, that makes the 10 s for which a lease holds.
const DISAGREEMENT_MAX: Duration = Duration::from_secs(3);
/// A bundle is dropped as expired no sooner than this before it certainly is.
const EARLY_DROP_MAX: Duration = Duration::from_secs(1);
/// After two reboots, the saved time is all that a bundle can be dated by.
const SAVE_INTERVAL: Duration = Duration::from_secs(2);
/// A saved time that is off by less is not worth a write.
const SAVED_ERROR_MAX: Duration = Duration::from_millis(100);
/// A reading that is wider dates no bundle, since its early bound would shorten the validity by as much.
pub(crate) const DOUBT_MAX: Duration = Duration::from_secs(300);
/// A first answer that took longer may have waited in the socket, as while the application was suspended.
const FIRST_LAG_MAX: Duration = Duration::from_secs(2);
/// After so many slow answers in a row, the link is taken to be slow, and bundles wait for no better one.
const SLOW_ANSWERS_MAX: u32 = 3;

/// What a new anchor says of the bundles that were dated by the one before it.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Correction {
    /// How far the time has stepped forward, in which none of their validity was spent.
    pub stepped: Duration,
    /// How much further it is ahead of the count, as if the device's own clock had stood still.
    pub missed: Duration,
    /// The offset to UTC, before and after.
    pub offsets: [Duration; 2],
    /// The time may have stood still meanwhile, for however long.
    pub is_new_era: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Footing {
    /// No relay has ever told the time.
    None,
    /// The wall clock has carried the last authority time across a reboot.
    Wall,
    /// It has gone back since the last authority time, and says nothing.
    TurnedWall,
    /// One slow answer, whose early bound may be far behind until another has come.
    SlowAnswer,
    Firm,
}

pub(crate) struct Clock {
    start: Clocks,
    /// Names the monotonic clock: the boot, or this process where the system names none.
    boot: BootId,
    saved: Option<Anchor>,
    reading: Reading,
    era: Era,
    footing: Footing,
    /// In a row.
    slow_answers: u32,
    /// When a relay last showed that no closer time is to be had.
    resigned_at: Option<BootTime>,
    utc_offset: Duration,
}

impl Clock {
    pub(crate) fn new(start: Clocks, saved: Option<Anchor>, entropy: &mut Entropy) -> Self {
        let boot = start.boot.unwrap_or_else(|| BootId(entropy.bytes()));
        let (reading, footing) = match saved {
            None => {
                (Reading::exact(TimeBounds { early: start.wall, late: start.wall }, start.now), Footing::None)
            }
            Some(saved)
                if saved.boot.is_some() && saved.boot == start.boot && saved.since_boot <= start.now.0 =>
            {
                (saved.reading(), Footing::Firm)
            }
            // A wall clock that is wrong but runs on still measures the gap.
            Some(saved) => {
                let (TimeBounds { early, late }, gap) = (saved.bounds, start.wall - saved.wall);
                let bounds = TimeBounds { early: early + gap, late: late + saved.lag + gap };
                let footing = if saved.wall <= start.wall { Footing::Wall } else { Footing::TurnedWall };
                (Reading::exact(bounds, start.now), footing)
            }
        };
        let was_slow = footing == Footing::Firm && is_loose(reading);
        Self {
            start,
            boot,
            saved,
            reading,
            era: saved.map(Anchor::era).unwrap_or_default(),
            footing,
            slow_answers: if was_slow { SLOW_ANSWERS_MAX - 1 } else { 0 },
            resigned_at: None,
            utc_offset: saved.map(Anchor::utc_offset).unwrap_or_default(),
        }
    }

    /// False while only the wall clock connects the present to the last authority time.
    pub(crate) fn is_anchored(&self) -> bool {
        matches!(self.footing, Footing::SlowAnswer | Footing::Firm)
    }

    pub(crate) fn is_sure(&self) -> bool {
        self.footing == Footing::Firm
    }

    pub(crate) fn can_date(&self) -> bool {
        self.is_sure() && self.reading.at(self.reading.answered).width() <= DOUBT_MAX
    }

    /// Whether the [count](Self::counted) rests on slow answers alone, and so may be seconds behind.
    pub(crate) fn may_lag(&self) -> bool {
        self.slow_answers > 0 && is_loose(self.reading)
    }

    /// Whether it [may lag](Self::may_lag), and the link has yet to prove slow.
    pub(crate) fn may_yet_improve(&self) -> bool {
        self.may_lag() && self.slow_answers < SLOW_ANSWERS_MAX
    }

    /// Whether another answer may yet date the moment more closely.
    pub(crate) fn awaits_prompt_answer(&self, moment: &Moment) -> bool {
        self.may_lag()
            && self.resigned_at.is_none_or(|at| moment.boot == self.boot && moment.since_boot > at.0)
    }

    /// What has been queued so far waits for no [prompt answer](Self::awaits_prompt_answer).
    pub(crate) fn resign(&mut self, now: BootTime) {
        self.resigned_at = Some(now);
    }

    /// What is to be believed of a time that rests on a relay's word. `None` if this clock speaks against it.
    ///
    /// The test goes by the clock's plain count and not by its bounds. Those allow for the worst drift, and
    /// after a night offline would pass a lease that is five minutes old.
    pub(crate) fn credit(&self, told: Reading) -> Option<Reading> {
        let now = told.answered;
        match self.footing {
            Footing::None => Some(told),
            Footing::TurnedWall => None,
            Footing::Wall => {
                let elapsed = now - self.reading.answered;
                let plausible = TimeBounds {
                    early: (self.reading.bounds.early + elapsed).before(DISAGREEMENT_MAX),
                    late: self.reading.bounds.late + elapsed + DISAGREEMENT_MAX,
                };
                // Wide bounds would agree with anything, so the early one must agree by itself.
                (plausible.early..=plausible.late).contains(&told.bounds.early).then_some(told)
            }
            Footing::SlowAnswer | Footing::Firm => {
                let late = told.at(now).late;
                (late >= self.passed(now) && late + DISAGREEMENT_MAX >= self.counted(now)).then_some(told)
            }
        }
    }

    /// Whether the time has stepped past this clock. What it has dated would then leave with too early an expiry.
    pub(crate) fn has_missed_step(&self, told: Reading, steps: Steps) -> bool {
        self.is_sure()
            && steps.era() != self.era
            && told.bounds.early > self.latest(told.answered) + DISAGREEMENT_MAX
    }

    /// Returns an anchor if it is worth a write.
    pub(crate) fn set(&mut self, told: Reading, steps: Steps, saved: Option<Anchor>) -> Option<Anchor> {
        let now = told.answered;
        // A reading that overturns the count is a first one too.
        let is_same_era = std::mem::replace(&mut self.era, steps.era()) == steps.era();
        let is_borne_out = is_same_era && self.reading.at(now).meets(told.at(now));
        let is_slow = now - told.asked > FIRST_LAG_MAX;
        self.slow_answers = if is_slow { self.slow_answers.saturating_add(1) } else { 0 };
        if self.slow_answers >= SLOW_ANSWERS_MAX {
            self.resign(now);
        }
        let may_have_waited = match self.footing {
            Footing::Firm if is_borne_out => false,
            Footing::SlowAnswer if is_borne_out => told.asked < self.reading.answered,
            _ => is_slow,
        };
        self.reading = if self.is_anchored() && is_same_era { self.reading.followed_by(told) } else { told };
        self.footing = if may_have_waited { Footing::SlowAnswer } else { Footing::Firm };
        let Reading { bounds, asked, .. } = self.reading;
        let is_saved = saved.is_some_and(|saved| {
            let age = now - BootTime(saved.since_boot);
            let counted = saved.bounds.early + age;
            let error = (counted - bounds.early).max(bounds.early - counted);
            saved.boot == self.start.boot
                && saved.steps == Some(steps)
                && age < SAVE_INTERVAL
                && error < SAVED_ERROR_MAX
        });
        let (lag, boot, wall) = (now - asked, self.start.boot, self.wall(now));
        let anchor = Anchor { bounds, lag, since_boot: now.0, boot, wall, steps: Some(steps) };
        (self.is_sure() && !is_saved).then_some(anchor).inspect(|_| self.utc_offset = steps.utc_offset)
    }

    /// Whether the time has been set between this anchor and what the clock has heard.
    pub(crate) fn disputes(&self, saved: Option<Anchor>) -> bool {
        let saved =
            saved.filter(|saved| self.is_anchored() && saved.boot.is_some() && saved.boot == self.start.boot);
        saved.is_some_and(|saved| are_apart(saved.reading(), self.reading))
    }

    /// Whether a pong's time, which has come by now, shows that this clock has stood still.
    pub(crate) fn is_behind(&self, now: BootTime, seconds: u32) -> bool {
        let latest = (self.latest(now) + DISAGREEMENT_MAX).0 / 1000;
        seconds > 0 && seconds.wrapping_sub(latest as u32).cast_signed() > 0
    }

    /// Takes a correction that another process has stored, so that all of them date by the same time.
    pub(crate) fn follow(&mut self, saved: Option<Anchor>) {
        self.utc_offset = saved.map(Anchor::utc_offset).unwrap_or_default();
        let is_of_another_era = |it: &Anchor| it.boot == Some(self.boot) && it.era() != self.era;
        if let Some(anchor) =
            saved.filter(|it| self.is_sure() && (self.disputes(saved) || is_of_another_era(it)))
        {
            (self.reading, self.era, self.saved) = (anchor.reading(), anchor.era(), saved);
        }
    }

    /// The present, for [`date`](Self::date) to put a time to later.
    ///
    /// If the device reboots before it learns the time, no clock can be trusted to span the gap to this moment,
    /// since a wall clock may have been set ahead and back again. The bundle then counts from the last contact
    /// plus the time for which this process has run, which lengthens no validity. The machine's uptime would not do,
    /// as the store may have come from another.
    ///
    /// Where the system names no boot, every restart looks like a reboot. There the time since the last contact
    /// counts as far as both the monotonic and the wall clock show it.
    pub(crate) fn moment(&self, now: BootTime) -> Moment {
        let wall = self.wall(now);
        let at_least = |saved: Anchor| {
            let by_both = now.0.saturating_sub(saved.since_boot).min(wall - saved.wall);
            let unnamed = if self.start.boot.is_none() { by_both } else { Duration::ZERO };
            saved.bounds.early + unnamed.max(now - self.start.now)
        };
        Moment {
            boot: self.boot,
            since_boot: now.0,
            wall,
            floor: self.saved.map_or(Time(0), |saved| saved.bounds.early).max(self.passed(now)),
            counts_from: self.saved.map(at_least),
        }
    }

    /// When a moment certainly was, and from when a validity counts. Only for a clock that [can date](Self::can_date).
    pub(crate) fn date(&self, now: BootTime, moment: &Moment) -> (TimeBounds, Time) {
        let present = self.counted(now);
        if self.has_run_since(now, moment) {
            let age = now.0 - moment.since_boot;
            let TimeBounds { early, late } = self.count_back(now, age);
            return (TimeBounds { early: early.max(moment.floor).min(late), late }, present.before(age));
        }
        let floor = moment.floor.min(present);
        let counts_from = moment.counts_from.unwrap_or(floor).min(present).max(floor);
        (TimeBounds { early: floor, late: self.latest(now) }, counts_from)
    }

    fn count_back(&self, now: BootTime, age: Duration) -> TimeBounds {
        let span = TimeBounds::default().after(age, age);
        let early = self.passed(now).before(span.late - Time(0));
        TimeBounds { early, late: self.latest(now).before(span.early - Time(0)) }
    }

    /// Whether the monotonic clock connects the moment to the present.
    pub(crate) fn has_run_since(&self, now: BootTime, moment: &Moment) -> bool {
        moment.boot == self.boot && moment.since_boot <= now.0
    }

    fn wall(&self, now: BootTime) -> Time {
        self.start.wall + (now - self.start.now)
    }

    /// Whether no backup can hold the moment, and have been restored since.
    pub(crate) fn is_from_this_process(&self, moment: &Moment) -> bool {
        moment.boot == self.boot && moment.since_boot >= self.start.now.0
    }

    /// The likeliest time. It counts on from the early bound, so that no doubt lengthens a validity.
    pub(crate) fn counted(&self, now: BootTime) -> Time {
        self.reading.bounds.early + (now - self.reading.answered)
    }

    /// That of the time which it counts from.
    pub(crate) fn era(&self) -> Era {
        self.era
    }

    /// How far authority time is ahead of UTC.
    pub(crate) fn utc_offset(&self) -> Duration {
        self.utc_offset
    }

    /// A time that has not come yet.
    pub(crate) fn latest(&self, now: BootTime) -> Time {
        self.reading.at(now).late
    }

    /// A time that has certainly passed, for deleting.
    pub(crate) fn passed(&self, now: BootTime) -> Time {
        if self.is_anchored() { self.reading.at(now).early } else { Time(0) }
    }

    /// Whether a bundle is too late to deliver. The gate has checked by the late bound already, and an
    /// error here destroys the bundle, so a late bound that is far out is not believed.
    pub(crate) fn has_expired(&self, now: BootTime, expires_at: Time) -> bool {
        expires_at <= self.passed(now) + self.reading.bounds.width().min(EARLY_DROP_MAX)
    }
}

/// By more than any drift explains.
fn are_apart(one: Reading, other: Reading) -> bool {
    let now = one.answered.max(other.answered);
    distance(one.at(now), other.at(now)) > DISAGREEMENT_MAX
}

fn distance(one: TimeBounds, other: TimeBounds) -> Duration {
    (one.early - other.late).max(other.early - one.late)
}

fn is_loose(reading: Reading) -> bool {
    reading.at(reading.answered).width() > FIRST_LAG_MAX
}

impl Anchor {
    /// A step counts as far as it is both signed and seen. The signed sum has outages in it, through which the
    /// device's clock has run. And a jump that nobody has signed is a pause of that clock.
    pub(crate) fn correction_since(self, old: Self) -> Option<Correction> {
        // Release 0.4.0 took deadlines in authority time.
        let offsets = [if old.steps.is_some() { old } else { self }, self].map(Self::utc_offset);
        let is_new_era = self.era() != old.era();
        let unmeasured = Correction { offsets, is_new_era, ..Correction::default() };
        if self.boot.is_none() || self.boot != old.boot || self.since_boot < old.since_boot {
            return Some(unmeasured);
        } else if !are_apart(old.reading(), self.reading()) {
            return (offsets[0] != offsets[1] || is_new_era).then_some(unmeasured);
        }
        let seen = self.bounds.early - (old.bounds.early + (self.since_boot - old.since_boot));
        let signed = self.steps.zip(old.steps).map(|(new, old)| new.forward.saturating_sub(old.forward));
        let stepped = seen.min(signed.unwrap_or_default());
        let missed = Some(seen - stepped).filter(|it| *it > DISAGREEMENT_MAX).unwrap_or_default();
        Some(Correction { stepped, missed, ..unmeasured })
    }

    fn utc_offset(self) -> Duration {
        self.steps.unwrap_or_default().utc_offset
    }

    fn era(self) -> Era {
        self.steps.unwrap_or_default().era()
    }

    fn reading(self) -> Reading {
        let asked = BootTime(self.since_boot.saturating_sub(self.lag));
        Reading { bounds: self.bounds, asked, answered: BootTime(self.since_boot) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_offset_after_an_upgrade_moves_no_deadline() {
        let (bounds, zero) = (TimeBounds::default(), Duration::ZERO);
        let old = Anchor { bounds, lag: zero, since_boot: zero, boot: None, wall: Time(0), steps: None };
        let steps = Some(Steps { forward: zero, utc_offset: Duration::from_secs(3_600) });
        let [before, after] = Anchor { steps, ..old }.correction_since(old).unwrap().offsets;
        assert_eq!(before, after);
    }
}
