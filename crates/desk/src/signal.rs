use std::sync::{Condvar, Mutex};
use std::time::Duration;

use tokio::sync::watch;

use crate::lock;

/// A count of changes, for which threads and tasks can both wait.
#[derive(Default)]
pub(crate) struct Signal {
    count: Mutex<u64>,
    threads: Condvar,
    tasks: watch::Sender<u64>,
}

impl Signal {
    pub(crate) fn raise(&self) {
        let mut count = lock(&self.count);
        *count += 1;
        self.tasks.send_replace(*count);
        self.threads.notify_all();
    }

    pub(crate) fn count(&self) -> u64 {
        *lock(&self.count)
    }

    pub(crate) fn wait(&self, seen: u64, time_max: Duration) {
        drop(self.threads.wait_timeout_while(lock(&self.count), time_max, |count| *count == seen));
    }

    pub(crate) async fn changed(&self, seen: u64, time_max: Duration) {
        let mut counts = self.tasks.subscribe();
        let _ = tokio::time::timeout(time_max, counts.wait_for(|count| *count != seen)).await;
    }
}
