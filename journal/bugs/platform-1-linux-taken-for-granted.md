# platform-1: the library took Linux for granted

**Found** by reading the standard library's and the kernels' sources. Nothing here has run on a phone.

| assumption | elsewhere | now |
| --- | --- | --- |
| `File::try_lock` and `File::lock` work | They always fail on Android in Rust 1.95, so no phone could collect | `flock` is called directly |
| `F_OFD_SETLK` takes a `flock` | On 32-bit Android that has short offsets, and the kernel reads long ones | `flock64` there |
| A socket takes a segment size of 1,200 before it connects | Apple's kernels refuse, which ended the dial | The refusal is passed over |
| `/proc` names the boot | Not on iOS, where each start counted as a reboot | `kern.boottime` there, and `Options::boot_id` for any application. The core reads no clock |

**Tests.** `regressions/tests/test_platforms.py` plays the two refusals with a preloaded library. The branches for Android's locks and Apple's boot have not been run.
