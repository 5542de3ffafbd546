//! Stands in for libc's `clock_gettime`, and adds to the wall clock the milliseconds that the file
//! named by `POSTERN_SKEW_FILE` holds. For 64-bit Linux.

use std::ffi::{c_char, c_int, c_void};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;

const CLOCK_REALTIME: c_int = 0;
const CLOCK_REALTIME_COARSE: c_int = 5;
const RTLD_NEXT: *mut c_void = -1isize as *mut c_void;
const SECOND_NS: i64 = 1_000_000_000;

#[repr(C)]
pub struct Timespec {
    seconds: i64,
    nanos: i64,
}

type ClockGettime = unsafe extern "C" fn(c_int, *mut Timespec) -> c_int;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> Option<ClockGettime>;
}

/// # Safety
/// As for libc's: `time` must be writable.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn clock_gettime(clock: c_int, time: *mut Timespec) -> c_int {
    static REAL: OnceLock<ClockGettime> = OnceLock::new();
    // SAFETY: the name ends in NUL, and libc's function of that name has this type.
    let real =
        REAL.get_or_init(|| unsafe { dlsym(RTLD_NEXT, c"clock_gettime".as_ptr()) }.expect("libc has it"));
    // SAFETY: the caller's promise is passed on.
    let status = unsafe { real(clock, time) };
    if status == 0 && matches!(clock, CLOCK_REALTIME | CLOCK_REALTIME_COARSE) {
        // SAFETY: libc has just written to it.
        let time = unsafe { &mut *time };
        let shift_ms = shift_ms().unwrap_or(0);
        let nanos = time.nanos + shift_ms.rem_euclid(1_000) * 1_000_000;
        time.seconds += shift_ms.div_euclid(1_000) + nanos / SECOND_NS;
        time.nanos = nanos % SECOND_NS;
    }
    status
}

/// Opens the file anew each time, since a thread may have a descriptor table of its own.
fn shift_ms() -> Option<i64> {
    static PATH: OnceLock<Option<std::ffi::OsString>> = OnceLock::new();
    let mut bytes = [0; 8];
    let path = PATH.get_or_init(|| std::env::var_os("POSTERN_SKEW_FILE")).as_ref()?;
    File::open(path).ok()?.read_exact_at(&mut bytes, 0).ok()?;
    Some(i64::from_le_bytes(bytes))
}
