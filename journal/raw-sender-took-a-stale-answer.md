# A test's sender took one bundle's answer for the next one's

`oversized_longest_and_unopenable_bundles_block_nothing` stalled on a loaded machine: its recipient waited for good. That happened in 1 of 4 runs of the code from before the latest fixes too.

**Wrong guesses.** We first blamed the new scrub after each write, and then a lost wake in the relay's stream.

**Cause.** In a stalled run the relays had two bundles fewer than the test believed, and its sender's socket held an unread answer. After `Resubmit` the test's raw sender submits again, and may be answered twice. It ignored tickets, so the second answer passed for the next bundle's, whose body was never uploaded. The phone was right to wait at that gap. The library does go by tickets.

**Fix.** The raw sender waits for its own ticket. The test's workload, limits and assertions are as they were. In twelve runs on six cores, most met such a second answer.
