# Two look-alike missions that were added at once both passed

**Found** by a reading of the stated limits, and shown on real processes.

**Cause.** Requests that add devices take turns and check the devices' names again, but did not check their missions' again.

**Fix.** They do now.

**Test.** `look_alike_missions_that_are_added_at_once_do_not_both_pass` in `crates/authority/tests/logic/people.rs`.

**Cost and limits.** A `mission set` or `mission join` does not take that turn, so it can still race with a `device add`, and a scene is expected to fail. Letting additions share their lane would close that, but a `mission leave` would then wait for a large import.
