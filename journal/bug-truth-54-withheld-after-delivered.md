# truth-54: a sender hears *withheld* of a bundle that was read (open)

**Found by** the simulator, in seed 53010628, one of two failures in 20,000.

**How it shows.** The sender is told *delivered*, and 0.2 s later *withheld*. The recipient is revoked in that run. It has not been shown on real processes.

**Cause.** Not traced, and not tried on earlier code.

**No fix has been tried.** `postern-sim --seed 53010628` prints the trace.

**Test.** `a_sender_hears_no_withheld_of_what_was_handed_over_in_the_open_bug_truth_54` is expected to fail.
