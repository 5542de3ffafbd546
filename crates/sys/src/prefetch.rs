//! A hint to the processor.

const CACHE_LINE_BYTES: usize = 64;

/// Starts to bring all of the value into the cache, and does not wait. It does nothing on unknown processors.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    for offset in (0..size_of_val(value)).step_by(CACHE_LINE_BYTES).chain(size_of_val(value).checked_sub(1)) {
        prefetch_line(start.wrapping_add(offset));
    }
}

#[inline(always)]
#[allow(unsafe_code, unused_variables)]
fn prefetch_line(address: *const i8) {
    // SAFETY: neither instruction can fault or change memory, and every processor of its kind has it.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch(address, std::arch::x86_64::_MM_HINT_T0)
    };
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags))
    };
}
