//! Spreads the rebuilding of a large index over threads. They have ended before the relay listens, and no result depends
//! on their timing.

use std::thread;

const THREADS: usize = 4;
/// With fewer, threads would cost more than they save.
const RECORDS_MIN: u64 = 1 << 15;

#[derive(Clone, Copy)]
pub(super) struct Crew {
    threads: usize,
}

impl Crew {
    pub(super) fn for_records(records: u64) -> Self {
        Self { threads: if records < RECORDS_MIN { 1 } else { THREADS } }
    }

    /// The first runs on this thread.
    pub(super) fn both<A, B: Send>(
        self,
        one: impl FnOnce() -> A,
        other: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        if self.threads == 1 {
            return (one(), other());
        }
        thread::scope(|scope| {
            let other = scope.spawn(other);
            (one(), other.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
        })
    }

    /// In the order of the items.
    pub(super) fn map<T: Send, U: Send>(
        self,
        items: &mut [T],
        work: &(impl Fn(&mut T) -> U + Sync),
    ) -> Vec<U> {
        if self.threads == 1 {
            return items.iter_mut().map(work).collect();
        }
        let ((front, back), half) = (items.split_at_mut(items.len() / 2), Self { threads: self.threads / 2 });
        let (mut done, rest) = self.both(|| half.map(front, work), || half.map(back, work));
        done.extend(rest);
        done
    }
}
