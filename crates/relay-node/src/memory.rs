//! A worker's memory. Its serving thread touches edges and sessions all over the heap, so with small pages much of its
//! time goes on translating addresses.

use std::io;
use std::process::Command;

/// The allocator reads it before `main`. The program's other uses go without huge pages, for their size.
const HUGE_PAGES_VARIABLE: &str = "MIMALLOC_ALLOW_THP";
/// Memory is then given back only in whole huge pages.
const NEVER_SPLIT: &str = "2";

pub(crate) fn prepare(worker: &mut Command) -> &mut Command {
    worker.env(HUGE_PAGES_VARIABLE, std::env::var_os(HUGE_PAGES_VARIABLE).unwrap_or(NEVER_SPLIT.into()))
}

/// A worker inherits its supervisor's ban on them.
pub(crate) fn allow_huge_pages() -> io::Result<()> {
    let are_wanted = mimalloc::option_is_enabled(mimalloc::sys::mi_option_allow_thp);
    Ok(rustix::thread::disable_transparent_huge_pages(!are_wanted)?)
}

/// Left alone, the allocator keeps for each thread what a burst has freed, which can be most of a relay's memory.
/// It is given a few seconds to use that again, since a page that comes back from the kernel must be cleared.
pub(crate) fn give_back() {
    mimalloc::collect(false);
}
