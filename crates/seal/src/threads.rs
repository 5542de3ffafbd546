//! Spreads public-key work over threads, which changes nothing but the speed.

/// Fewer jobs than this do not repay starting a thread.
const SHARE_MIN: usize = 16;

pub fn is_worth_threads(jobs: usize, threads: usize) -> bool {
    threads > 1 && jobs >= 2 * SHARE_MIN
}

pub fn map_on_threads<T: Sync, R: Send>(jobs: &[T], threads: usize, work: impl Fn(&T) -> R + Sync) -> Vec<R> {
    let work_off = |jobs: &[T]| Vec::from_iter(jobs.iter().map(&work));
    if !is_worth_threads(jobs.len(), threads) {
        return work_off(jobs);
    }
    std::thread::scope(|scope| {
        let start = |jobs| (jobs, std::thread::Builder::new().spawn_scoped(scope, move || work_off(jobs)));
        let shares = Vec::from_iter(jobs.chunks(jobs.len().div_ceil(threads).max(SHARE_MIN)).map(start));
        let results = shares.into_iter().flat_map(|(jobs, thread)| match thread {
            Ok(thread) => thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
            Err(_) => work_off(jobs),
        });
        results.collect()
    })
}
