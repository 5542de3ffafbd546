# Two look-alike missions that were added at once both passed

The limit is ended in [declared-rosters.md](../declared-rosters.md).

**Found** by a reading of the stated limits, and shown on real processes.

**Cause.** Requests that add devices take turns and check the devices' names again, but did not check their missions' again.

**Fix.** They do now.

**Test.** `look_alike_missions_that_are_added_at_once_do_not_both_pass` in `crates/authority/tests/logic/people.rs`.

**The rest.** A `mission set` or `mission join` did not take that turn, and still raced with a `device add`. Sharing a lane would have made a `mission leave` wait for a large import. So each request now claims its new missions' names just before it logs them, and checks them against the state and the others' claims (`claim_missions`). Nobody waits. The test is `a_rule_and_a_device_bring_no_look_alike_missions_at_once`.

**Limit.** A claim ends with its request, so it does not cover an import that goes on being issued after its command or its leader has died.
