//! Authority time as a device can know it: what a relay last said, plus monotonic time since.

use std::time::{Duration, SystemTime};

use postern_wire::{BootId, BootTime, Entropy, Time, TimeBounds};

use crate::Clocks;
use crate::records::{Anchor, Moment};

/// Bounds further apart than this are no guide to the time, and only one of them is used.
const SPREAD_MAX: Duration = Duration::from_secs(1);
const SAVE_INTERVAL: Duration = Duration::from_secs(600);
/// Bounds further apart than this date no bundle: one would shorten its validity, and the other lengthen it.
const DOUBT_MAX: Duration = Duration::from_secs(300);
/// A first answer that took longer may have waited in the socket, as while the application was suspended.
const FIRST_LAG_MAX: Duration = Duration::from_secs(2);
/// An answer that is read this soon after such a one may have waited with it.
const READ_TOGETHER: Duration = Duration::from_millis(500);
/// A wall clock whose error has changed by less than this has not been set.
const WALL_SLACK: Duration = Duration::from_secs(60);

pub(crate) struct Clock {
    start: Clocks,
    /// Names the monotonic clock: the boot, or this process where the system names none.
    boot: BootId,
    saved: Option<Anchor>,
    bounds: TimeBounds,
    at: BootTime,
    lag: Duration,
    /// False while only the wall clock connects the present to the last authority time.
    anchored: bool,
    /// When the one slow answer was read that it rests on. It may be far behind until another has come.
    may_lag: Option<BootTime>,
}

impl Clock {
    pub(crate) fn new(start: Clocks, saved: Option<Anchor>, entropy: &mut Entropy) -> Self {
        let boot = start.boot.unwrap_or_else(|| BootId(entropy.bytes()));
        let guess = |time| Self {
            start,
            boot,
            saved,
            bounds: TimeBounds { early: time, late: time },
            at: start.now,
            lag: Duration::ZERO,
            anchored: false,
            may_lag: None,
        };
        match saved {
            Some(saved)
                if saved.boot.is_some() && saved.boot == start.boot && saved.since_boot <= start.now.0 =>
            {
                Self {
                    bounds: saved.bounds,
                    at: BootTime(saved.since_boot),
                    lag: saved.lag,
                    anchored: true,
                    ..guess(Time(0))
                }
            }
            // A wall clock that is wrong but runs on still measures the gap.
            Some(saved) => guess(likeliest(saved.bounds) + (start.wall - saved.wall)),
            None => guess(start.wall),
        }
    }

    pub(crate) fn is_anchored(&self) -> bool {
        self.anchored
    }

    pub(crate) fn is_sure(&self) -> bool {
        self.anchored && self.may_lag.is_none()
    }

    pub(crate) fn can_date(&self) -> bool {
        self.is_sure() && is_narrow(self.bounds)
    }

    /// A relay's bounds may have waited in the socket for up to `age_max`, as while the application was
    /// suspended, and must not turn the clock back. They do overrule a clock that is further ahead than that.
    pub(crate) fn not_back(&self, now: BootTime, said: TimeBounds, age_max: Duration) -> TimeBounds {
        let passed = self.passed(now);
        if passed > said.late + age_max {
            return said;
        }
        let late = if passed > said.late { self.latest(now) } else { said.late };
        TimeBounds { early: said.early.max(passed), late }
    }

    /// Returns an anchor if it is worth a write.
    pub(crate) fn set(
        &mut self,
        now: BootTime,
        bounds: TimeBounds,
        lag: Duration,
        saved: Option<Anchor>,
    ) -> Option<Anchor> {
        let is_first_and_slow = !self.anchored && lag > FIRST_LAG_MAX;
        self.may_lag =
            self.may_lag.filter(|at| now - *at < READ_TOGETHER).or(is_first_and_slow.then_some(now));
        (self.bounds, self.at, self.lag, self.anchored) = (bounds, now, lag, true);
        let wall = self.wall(now);
        let still_good = saved.is_some_and(|saved| {
            let age = now - BootTime(saved.since_boot);
            let error = |then: Time, present: Time| (then + age).0.abs_diff(present.0);
            // Bundles are dated by the early bound, which can be far behind the likeliest time.
            let error = error(likeliest(saved.bounds), likeliest(bounds))
                .max(error(saved.bounds.early, bounds.early));
            saved.boot == self.start.boot && age < SAVE_INTERVAL && error < 100
        });
        (!still_good && self.may_lag.is_none()).then_some(Anchor {
            bounds,
            lag: self.lag,
            since_boot: now.0,
            boot: self.start.boot,
            wall,
        })
    }

    /// The present, for [`date`](Self::date) to put a time to later.
    pub(crate) fn moment(&self, now: BootTime) -> Moment {
        let wall = self.wall(now);
        let unturned = self.saved.filter(|saved| saved.wall <= wall && is_narrow(saved.bounds));
        Moment {
            boot: self.boot,
            since_boot: now.0,
            wall,
            floor: self.saved.map_or(Time(0), |saved| saved.bounds.early).max(self.passed(now)),
            by_wall: unturned.map(|saved| saved.bounds.early + (wall - saved.wall)),
        }
    }

    /// When a moment certainly was, and when most likely. Only for a clock that [can date](Self::can_date).
    pub(crate) fn date(&self, now: BootTime, moment: &Moment) -> (TimeBounds, Time) {
        let present = self.counted(now);
        if moment.boot == self.boot && moment.since_boot <= now.0 {
            let age = now.0 - moment.since_boot;
            let span = TimeBounds::default().after(age, age);
            let early = ago(self.passed(now), span.late - Time(0));
            let late = ago(self.latest(now), span.early - Time(0));
            return (TimeBounds { early: early.max(moment.floor).min(late), late }, ago(present, age));
        }
        // With a reboot on either side, only the wall clock connects it to the contacts before and after.
        // If those two readings differ it was set in between, and the earlier possible one lengthens nothing.
        let floor = moment.floor.min(present);
        let ceiling =
            ago(self.estimate(now), if self.start.boot.is_some() { now.0 } else { now - self.start.now });
        let counted_back =
            (moment.wall <= self.wall(now)).then(|| ago(present, self.wall(now) - moment.wall));
        let agree = moment.by_wall.zip(counted_back).is_some_and(|(a, b)| (a - b).max(b - a) <= WALL_SLACK);
        let readings = moment.by_wall.into_iter().chain(counted_back);
        let likeliest = readings.filter(|time| agree || (floor..=ceiling).contains(time)).min();
        (TimeBounds { early: floor, late: self.latest(now) }, likeliest.unwrap_or(floor).max(floor))
    }

    fn wall(&self, now: BootTime) -> Time {
        self.start.wall + (now - self.start.now)
    }

    /// Whether no backup can hold the moment, and have been restored since.
    pub(crate) fn is_from_this_process(&self, moment: &Moment) -> bool {
        moment.boot == self.boot && moment.since_boot >= self.start.now.0
    }

    /// For dating bundles. It is the early bound's time, so that no doubt lengthens a validity.
    pub(crate) fn counted(&self, now: BootTime) -> Time {
        self.bounds.early + (now - self.at)
    }

    pub(crate) fn estimate(&self, now: BootTime) -> Time {
        likeliest(self.bounds) + (now - self.at)
    }

    /// A time that has not come yet.
    pub(crate) fn latest(&self, now: BootTime) -> Time {
        self.bounds.late + self.lag + (now - self.at)
    }

    /// A time that has certainly passed, for deleting.
    pub(crate) fn passed(&self, now: BootTime) -> Time {
        if self.anchored { self.bounds.after(now - self.at, now - self.at).early } else { Time(0) }
    }

    /// Whether a bundle is too late to deliver. The gate has checked by the late bound already, and an
    /// error here destroys the bundle, so a late bound that is far out is not believed.
    pub(crate) fn has_expired(&self, now: BootTime, expires_at: Time) -> bool {
        expires_at <= self.passed(now) + (self.bounds.late - self.bounds.early).min(SPREAD_MAX)
    }
}

fn is_narrow(bounds: TimeBounds) -> bool {
    bounds.late - bounds.early <= DOUBT_MAX
}

fn ago(time: Time, span: Duration) -> Time {
    Time(0) + (time - (Time(0) + span))
}

/// The early bound is the close one, except after a gap in the authority's time, when it stays behind.
fn likeliest(bounds: TimeBounds) -> Time {
    bounds.early + (bounds.late - bounds.early).saturating_sub(SPREAD_MAX)
}

impl Clocks {
    /// Reads this machine's clocks.
    pub fn read() -> Self {
        let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok();
        Self {
            now: BootTime::now(),
            wall: Time(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
            boot: boot.and_then(|text| text.trim().replace('-', "").parse::<BootId>().ok()),
        }
    }
}
