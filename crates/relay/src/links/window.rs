//! How much bulk may be on its way over one link. All else on the path waits behind that, in the socket or in a
//! router's queue: small copies, leases and Raft. So bulk is paced by the delay that it causes.
//!
//! The far end answers each piece at once. While answers take little longer than the link's shortest round trip, the
//! window grows. Once they stay late, it is cut by enough to empty the queue. All links on a path see the same queue,
//! so they cut together, and each then measures the bare round trip again.

use std::collections::VecDeque;
use std::time::Duration;

use postern_wire::BootTime;
use postern_wire::limits::CHUNK_BYTES;

/// What bulk may add to a round trip.
const DELAY_TARGET: Duration = Duration::from_millis(60);
/// A process that stalls makes many answers late at once. A queue keeps them late.
const LATE_FOR: Duration = Duration::from_millis(40);
const BYTES_MIN: usize = CHUNK_BYTES;
/// Many links may start at once on one thin path.
const BYTES_FIRST: usize = 3 * CHUNK_BYTES;
/// Fills 1 Gbit/s at 130 ms.
const BYTES_MAX: usize = 16 << 20;
/// Each round trip adds this whatever the window, which evens out the links on one path.
const BYTES_ADDED: usize = CHUNK_BYTES / 4;
/// An unused window halves in this time, since others may have taken its share of the path.
const HALF_LIFE: Duration = Duration::from_secs(2);
/// A route that has become longer passes for a queue for once or twice this long.
const ROUND_TRIP_MEMORY: Duration = Duration::from_secs(30);
/// A link is full once bulk has waited for it this long without a break.
const FULL_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
struct Shortest {
    lately: Option<Duration>,
    before: Option<Duration>,
    forget_at: BootTime,
}

impl Shortest {
    fn with(&mut self, now: BootTime, round_trip: Duration) -> Duration {
        if now >= self.forget_at {
            (self.before, self.forget_at) = (self.lately.take(), now + ROUND_TRIP_MEMORY);
        }
        let lately = *self.lately.insert(self.lately.unwrap_or(round_trip).min(round_trip));
        self.before.unwrap_or(lately).min(lately)
    }
}

/// A stretch of time in which the window has been used up again and again.
struct Strain {
    since: BootTime,
    until: BootTime,
    bytes: u64,
    was_cut: bool,
}

struct Piece {
    sent_at: BootTime,
    bytes: usize,
    /// What was unanswered then, with itself. Its round trip is the result of that, and not of the present window.
    load: usize,
}

pub(crate) struct Window {
    bytes: usize,
    unanswered: VecDeque<Piece>,
    unanswered_bytes: usize,
    /// When half of it was last in use. What is not tried must not grow.
    tried_at: BootTime,
    shortest: Shortest,
    late_since: Option<BootTime>,
    cut_at: BootTime,
    strain: Option<Strain>,
}

impl Default for Window {
    fn default() -> Self {
        let (unanswered, unanswered_bytes, tried_at, shortest, late_since, cut_at, strain) =
            Default::default();
        Self {
            bytes: BYTES_FIRST,
            unanswered,
            unanswered_bytes,
            tried_at,
            shortest,
            late_since,
            cut_at,
            strain,
        }
    }
}

impl Window {
    /// A piece of any length may go while there is some.
    pub(crate) fn room(&mut self, now: BootTime) -> usize {
        while self.bytes > BYTES_FIRST && now >= self.tried_at + HALF_LIFE {
            (self.bytes, self.tried_at) = (BYTES_FIRST.max(self.bytes / 2), self.tried_at + HALF_LIFE);
        }
        self.bytes.saturating_sub(self.unanswered_bytes)
    }

    pub(super) fn unanswered_bytes(&self) -> usize {
        self.unanswered_bytes
    }

    pub(crate) fn note_sent(&mut self, now: BootTime, bytes: usize) {
        if !self.is_strained(now) {
            self.strain = None;
        }
        self.unanswered_bytes += bytes;
        self.unanswered.push_back(Piece { sent_at: now, bytes, load: self.unanswered_bytes });
        if 2 * self.unanswered_bytes >= self.bytes {
            self.tried_at = now;
        }
        if self.unanswered_bytes >= self.bytes {
            self.strain.get_or_insert(Strain { since: now, until: now, bytes: 0, was_cut: false }).until =
                now;
        }
    }

    /// When the oldest piece was sent that has no answer yet.
    pub(crate) fn awaits_since(&self) -> Option<BootTime> {
        self.unanswered.front().map(|piece| piece.sent_at)
    }

    pub(crate) fn note_ping(&mut self, now: BootTime, round_trip: Duration) {
        self.shortest.with(now, round_trip);
    }

    pub(crate) fn note_answer(&mut self, now: BootTime) {
        let Some(Piece { sent_at, bytes, load }) = self.unanswered.pop_front() else { return };
        self.unanswered_bytes -= bytes;
        self.strain.iter_mut().for_each(|strain| strain.bytes += bytes as u64);
        let round_trip = (now - sent_at).max(Duration::from_micros(1));
        let shortest = self.shortest.with(now, round_trip);
        let spare = DELAY_TARGET.checked_sub(round_trip - shortest);
        match spare {
            // It has met the queue that the last cut was for.
            _ if sent_at < self.cut_at => {}
            Some(spare) => {
                self.late_since = None;
                if self.tried_at >= sent_at {
                    // However long the link, one round trip's growth then adds at most twice the spare delay.
                    let gain = (2 * spare).div_duration_f64(round_trip).min(1.0);
                    let growth = (bytes as f64 * gain) as usize + BYTES_ADDED * bytes / self.bytes;
                    self.bytes = BYTES_MAX.min(self.bytes + growth);
                }
            }
            None if now - *self.late_since.get_or_insert(now) >= LATE_FOR => {
                let kept = (0.8 * shortest.div_duration_f64(round_trip)).max(0.1);
                self.bytes = ((load as f64 * kept) as usize).clamp(BYTES_MIN, self.bytes);
                (self.late_since, self.cut_at) = (None, now);
                self.strain.iter_mut().for_each(|strain| strain.was_cut = true);
            }
            None => {}
        }
    }

    fn is_strained(&self, now: BootTime) -> bool {
        self.strain
            .as_ref()
            .is_some_and(|strain| self.awaits_since().unwrap_or(now) < strain.until + HALF_LIFE)
    }

    /// The bytes of bulk that it carries in a second, if more has long been waiting.
    pub(crate) fn rate_if_full(&self, now: BootTime) -> Option<u64> {
        let Strain { since, until, bytes, was_cut } =
            *self.strain.as_ref().filter(|_| self.is_strained(now))?;
        (was_cut && until - since >= FULL_AFTER).then(|| bytes * 1_000 / (now - since).as_millis() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Links that join a second apart and always have more, behind one queue without an end. Returns the share of the
    /// rate that each has had in five minutes, and the longest wait in that queue.
    fn share_path(links: usize, mbit_s: u32, round_trip: Duration) -> (Vec<f64>, Duration) {
        let (span, each) = (300_000 * MS, Duration::from_micros(8 * CHUNK_BYTES as u64) / mbit_s);
        let mut windows = Vec::from_iter((0..links).map(|_| (Window::default(), 0.0)));
        let (mut answers, mut free_at, mut longest) = (VecDeque::new(), BootTime::default(), Duration::ZERO);
        for now in (0..span.as_millis() as u32).map(|ms| BootTime(ms * MS)) {
            while let Some((_, link)) = answers.pop_front_if(|(at, _): &mut (BootTime, usize)| *at <= now) {
                windows[link].0.note_answer(now);
                windows[link].1 += each.div_duration_f64(span);
            }
            for (link, (window, _)) in windows.iter_mut().enumerate().take(1 + now.0.as_secs() as usize) {
                while window.room(now) > 0 {
                    window.note_sent(now, CHUNK_BYTES);
                    free_at = free_at.max(now) + each;
                    longest = longest.max(free_at - now);
                    answers.push_back((free_at + round_trip, link));
                }
            }
        }
        (windows.into_iter().map(|(_, share)| share).collect(), longest)
    }

    #[test]
    fn links_use_most_of_a_path_share_it_and_keep_its_queue_short() {
        for (links, mbit_s, round_trip) in
            [(1, 10, 40), (1, 10, 120), (9, 10, 120), (3, 2, 80), (1, 1_000, 80), (3, 100, 600), (2, 100, 1)]
        {
            let (shares, longest) = share_path(links, mbit_s, round_trip * MS);
            let case = format!("{mbit_s} Mbit/s, {round_trip} ms: {shares:.2?}, {longest:?}");
            // Each link may start with its first window, and is never cut to less than a chunk.
            let allowed = 3 * DELAY_TARGET + Duration::from_micros((8 * BYTES_FIRST * links) as u64) / mbit_s;
            assert!(shares.iter().sum::<f64>() > 0.8 && longest < allowed, "{case}");
            assert!(shares.iter().all(|share| share * links as f64 > 0.25), "{case}");
        }
    }

    #[test]
    fn one_stall_of_a_process_cuts_nothing() {
        let (mut window, start) = (Window::default(), BootTime::default());
        window.note_ping(start, MS);
        (0..3).for_each(|_| window.note_sent(start, CHUNK_BYTES));
        (0..3).for_each(|_| window.note_answer(start + 500 * MS));
        assert_eq!(window.room(start + 500 * MS), BYTES_FIRST);
    }
}
