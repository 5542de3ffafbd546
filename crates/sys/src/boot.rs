//! The name of the machine's present boot, within which `BootTime`s can be compared.

use postern_wire::BootId;

/// `None` if the system does not say.
#[cfg(not(target_vendor = "apple"))]
pub fn boot_id() -> Option<BootId> {
    std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?.trim().replace('-', "").parse().ok()
}

/// The moment of the boot, to the microsecond. Setting the wall clock moves it, which counts as a reboot and is safe.
#[cfg(target_vendor = "apple")]
#[allow(unsafe_code)]
pub fn boot_id() -> Option<BootId> {
    let mut time = libc::timeval { tv_sec: 0, tv_usec: 0 };
    let (name, mut bytes) = (c"kern.boottime".as_ptr(), size_of_val(&time));
    // SAFETY: `time` has room for `bytes`, and nothing is set.
    let code =
        unsafe { libc::sysctlbyname(name, (&raw mut time).cast(), &raw mut bytes, std::ptr::null_mut(), 0) };
    (code == 0)
        .then(|| BootId((i128::from(time.tv_sec) * 1_000_000 + i128::from(time.tv_usec)).to_be_bytes()))
}
