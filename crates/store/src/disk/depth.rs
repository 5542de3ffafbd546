//! How many of a lane's jobs may be at the disk at once. Past what the disk can do side by side, one more only
//! lengthens the queue that every commit has to cross, and that shows in the jobs' own latency.

use std::time::Duration;

const DEPTH_MIN: usize = 2;
const JOBS_A_ROUND: u32 = 64;

#[derive(Default)]
pub(super) struct Depth {
    above_min: usize,
    /// The mean latency when this lane causes no queue.
    unqueued: Duration,
    /// Of this round.
    jobs: u32,
    time: Duration,
}

impl Depth {
    pub(super) fn get(&self) -> usize {
        DEPTH_MIN + self.above_min
    }

    pub(super) fn note(&mut self, latency: Duration, threads: usize) {
        (self.jobs, self.time) = (self.jobs + 1, self.time + latency);
        if self.jobs < JOBS_A_ROUND {
            return;
        }
        let mean = std::mem::take(&mut self.time) / std::mem::take(&mut self.jobs);
        // A disk that has become slower drives the depth to its least, and is measured afresh there.
        self.unqueued = if self.above_min == 0 { mean } else { self.unqueued.min(mean) };
        if mean > self.unqueued * 7 / 4 {
            self.above_min -= 1;
        } else if mean <= self.unqueued * 5 / 4 && self.get() < threads {
            self.above_min += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keeps a disk busy that does `width` jobs side by side, and returns the depth after a while.
    fn settle(depth: &mut Depth, width: u32, latency: Duration) -> usize {
        for _ in 0..20 * JOBS_A_ROUND {
            depth.note(latency * (depth.get() as u32).max(width) / width, 8);
        }
        depth.get()
    }

    #[test]
    fn follows_what_the_disk_can_do_side_by_side() {
        let (depth, millisecond) = (&mut Depth::default(), Duration::from_millis(1));
        assert_eq!(settle(depth, 32, millisecond / 10), 8);
        assert_eq!(settle(depth, 1, millisecond / 3), 3);
        assert_eq!(settle(depth, 4, 5 * millisecond), 6);
        assert_eq!(settle(depth, 32, millisecond), 8);
    }
}
