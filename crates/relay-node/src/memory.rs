//! A worker's memory. A large relay touches edges and sessions all over its heap, so with small pages much of its
//! time goes on translating addresses. Huge pages would double the size of a small one.

use std::process::Command;

use mimalloc::sys::{mi_option_allow_thp as HUGE_PAGES, mi_option_purge_delay};

/// The allocator reads it before `main`, and marks its address space then or never.
const HUGE_PAGES_VARIABLE: &str = "MIMALLOC_ALLOW_THP";
/// Memory is then given back only in whole huge pages.
const NEVER_SPLIT: std::ffi::c_long = 2;
/// Free memory is kept for up to four times this.
const PURGE_DELAY_MS: std::ffi::c_long = 4_000;
/// A relay is large from either of these.
const LARGE_GRANTS: usize = 8_192;
const LARGE_STORE_BYTES: u64 = 256 << 20;

pub(crate) fn prepare(worker: &mut Command) -> &mut Command {
    worker.env(HUGE_PAGES_VARIABLE, std::env::var_os(HUGE_PAGES_VARIABLE).unwrap_or("1".into()))
}

/// The ban on huge pages that a worker inherits from its supervisor.
pub(crate) struct SmallPages;

impl SmallPages {
    pub(crate) fn unless_large(self, grants: usize, store_bytes: u64) -> Option<Self> {
        if grants < LARGE_GRANTS && store_bytes < LARGE_STORE_BYTES {
            return Some(self);
        }
        if mimalloc::option_is_enabled(HUGE_PAGES) {
            match rustix::thread::disable_transparent_huge_pages(false) {
                Ok(()) => {
                    mimalloc::option_set(HUGE_PAGES, NEVER_SPLIT);
                    mimalloc::option_set(mi_option_purge_delay, PURGE_DELAY_MS);
                }
                Err(error) => tracing::warn!(%error, "huge pages are refused, which costs some speed"),
            }
        }
        None
    }
}

/// Left alone, the allocator keeps for each thread what a burst has freed, which can be most of a relay's memory.
/// It gets some time to use huge pages again, since one that comes back from the kernel must be cleared whole.
pub(crate) fn give_back() {
    mimalloc::collect(mimalloc::option_get(HUGE_PAGES) != NEVER_SPLIT);
}
