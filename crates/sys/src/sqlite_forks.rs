//! Lets a forked child use SQLite. A mutex that another thread held at the fork would stay locked for good.
#![allow(unsafe_code)]

use libsqlite3_sys::{
    SQLITE_MUTEX_STATIC_MAIN, SQLITE_MUTEX_STATIC_VFS3, SQLITE_OK, sqlite3_mutex, sqlite3_mutex_alloc,
    sqlite3_mutex_leave, sqlite3_mutex_try,
};

/// For once SQLite has started.
pub(crate) fn hold_mutexes_over_forks() {
    // SAFETY: the handlers take nothing, and live as long as the library.
    unsafe { libc::pthread_atfork(Some(take_all), Some(leave_all), Some(leave_all)) };
}

fn mutexes() -> impl Iterator<Item = *mut sqlite3_mutex> {
    // SAFETY: for these numbers it only returns a static.
    (SQLITE_MUTEX_STATIC_MAIN..=SQLITE_MUTEX_STATIC_VFS3).map(|number| unsafe { sqlite3_mutex_alloc(number) })
}

/// All or none, since SQLite does not say in which order it nests them.
extern "C" fn take_all() {
    // SAFETY: it leaves just those that it has taken.
    unsafe {
        while let Some(taken) = mutexes().position(|mutex| sqlite3_mutex_try(mutex) != SQLITE_OK) {
            mutexes().take(taken).for_each(|mutex| sqlite3_mutex_leave(mutex));
            std::thread::yield_now();
        }
    }
}

extern "C" fn leave_all() {
    // SAFETY: this thread took them before the fork.
    mutexes().for_each(|mutex| unsafe { sqlite3_mutex_leave(mutex) });
}
