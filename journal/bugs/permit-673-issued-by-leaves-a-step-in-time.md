# permit-673: `--issued-by` leaves a key's `confirm-time`

**Found by** the fix of [permit-332](permit-332-issued-by-misses-a-giving-up.md), as what it left. Open.

**How it shows.** The network keeps the time that the key has confirmed, which was that of the authority nodes' own clocks. The answer names the step under *NOT undone*.

**Why no fix exists.** A key cannot choose the time: `confirm-time` takes the nodes' wall clocks, and refuses if the caller's is seconds from those. So the step is wrong only if those clocks were, and the record is the same either way. To take it back would put a network whose clocks were right at a time that none of its clocks shows.

Neither way is the safe one. A step forward cannot be taken back, since [the time never goes back](../time-never-goes-back.md) and what it has ended stays ended. A step back has moved no stamp and no end, but only the offset to UTC, and the time of a loss already counts by the earlier of its two readings.

**Test.** `issued_by_takes_back_the_keys_step_in_time`, which is expected to fail.

**Review.** A second reader agrees, by reading, that no automatic undoing is safe.
