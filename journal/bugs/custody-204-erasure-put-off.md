# Later revocations put an erasure off

**Found by** an independent tester of the store.

**How it showed.** With one more phone revoked each minute, the first one's bundle was still on all three disks after 15.5 minutes.

**Cause.** The cleaner took the condemned segment with the least that lived on, at a fixed pace. A run with one purged bundle stayed last in line.

**Fix.** A segment gets a deadline when it becomes dangerous, which nothing moves. Sweeps and the wipes of emptied files go by it, and sweeps speed up if their usual pace would miss one. On a full disk an erasure
gives way to sweeps that make room only until its deadline. Three minutes past it, `status` says `erasure_late`.

**Tests.** `later_erasures_put_no_earlier_one_off` in the store, which failed before, and `an_erasure_that_is_late_says_so`. In one run of `test_later_revocations_put_an_erasure_off.py` the bundle went between 496 and 558 s.

**Cost.** A segment that would soon have died by itself may now be swept before an emptier one.

**Review.** Only read, with no find.
