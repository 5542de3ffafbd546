# permit-673: `--issued-by` leaves a key's `confirm-time`

**Found by** the fix of [permit-332](permit-332-issued-by-misses-a-giving-up.md), as what it left. Open.

**How it shows.** The network keeps the time that the key has confirmed, which was that of the authority nodes' own clocks. The answer names the step under *NOT undone*.

**Why it stays.** What a step has ended stays ended, and only an operator can say which clocks are right.

**Test.** `issued_by_takes_back_the_keys_step_in_time`, which is expected to fail.
