//! Threads for work that only reads the state. The caller waits for them, so the logic stays deterministic.

use std::sync::LazyLock;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

const THREADS_MAX: usize = 8;
/// Work of fewer microseconds is not worth waking threads for.
const COST_MIN: usize = 1_000;

static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let threads = std::thread::available_parallelism().ok()?.get().min(THREADS_MAX);
    ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "helper".into()).build().ok()
});

#[derive(Clone, Copy)]
pub(crate) struct Helpers(Option<&'static ThreadPool>);

impl Helpers {
    pub(crate) fn for_cost(microseconds: usize) -> Self {
        // Another pool's worker would begin that pool's next job while it waits, on the same stack, and so without end.
        let can_wait = |pool: &&ThreadPool| rayon::current_thread_index() == pool.current_thread_index();
        Self(if microseconds < COST_MIN { None } else { POOL.as_ref().filter(can_wait) })
    }

    pub(crate) fn map_chunks<T: Sync, U: Send>(
        self,
        items: &[T],
        length: usize,
        work: impl Fn(&[T]) -> U + Send + Sync,
    ) -> Vec<U> {
        match self.0 {
            Some(pool) => pool.install(|| items.par_chunks(length).map(work).collect()),
            None => items.chunks(length).map(work).collect(),
        }
    }

    pub(crate) fn join<A: Send, B: Send>(
        self,
        one: impl FnOnce() -> A + Send,
        other: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        match self.0 {
            Some(pool) => pool.join(one, other),
            None => (one(), other()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_caller_in_another_pool_begins_no_second_job_meanwhile() {
        thread_local!(static IS_AT_WORK: Cell<bool> = const { Cell::new(false) });
        let job = |_| {
            assert!(!IS_AT_WORK.replace(true));
            Helpers::for_cost(COST_MIN).join(std::thread::yield_now, std::thread::yield_now);
            IS_AT_WORK.set(false);
        };
        let callers = ThreadPoolBuilder::new().num_threads(1).build().unwrap();
        callers.install(|| (0..100).into_par_iter().for_each(job));
    }
}
