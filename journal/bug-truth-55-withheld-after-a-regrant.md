# truth-55: a bundle that was queued after a regrant is given up as *withheld* (open)

**Found by** the simulator, in seed 53018968, one of two failures in 20,000. Seed 37307675 of earlier code looked alike.

**How it shows.** An edge is revoked and granted again. Three seconds later its sender queues a bundle, and then gives it up as *withheld*. It has not been shown on real processes.

**Cause.** Not traced.

**No fix has been tried.** `postern-sim --seed 53018968` prints the trace.

**Test.** `nothing_is_withheld_after_a_regrant_in_the_open_bug_truth_55` is expected to fail.
