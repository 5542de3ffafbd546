# restore-90: a node from an earlier history won an election, if the histories were under a second apart

**Found by** `one_node_from_an_earlier_history_rolls_nothing_back_however_high_its_terms`, which failed in 6 of 24 runs.

**How it showed.** All three nodes were wiped and recovered, and the signing key was rotated. One node's data was then put back from before the wipe. It joined, and led with its higher term. The relays proved its log old, so nothing was delivered meanwhile, but the newer key was lost and `status` asked for `rotate-key`.

**Cause.** A log counts as a later history only if its checkpoint is over 1,000 ahead, and a new reign's numbers begin at the time in milliseconds. In the two failures that we read, the new history began under a second after the old one's last election.

**Fix.** A recovery ends with checkpoint numbers 2,000 beyond those that an election would take. A smaller margin in the comparison would have had a node drop its log for a deposed leader's.

**Wrong guesses.** We first blamed a busy machine and a peer that was not heard. It takes a fast one. For a while the test on real processes waited 2 s before the wipe, which hid the bug; that pause is gone. The first test of the fix began each history from an empty log, and passed without the fix, since such a log waits 2 s for relays anyway.

**Test.** `a_new_history_is_told_from_one_that_began_a_moment_before`, seen to fail without the fix, and the test above.

**Cost.** For 2 s after a recovery, checkpoint numbers are ahead of the time. The next leader goes on from what relays have seen, as it does after wrong clocks.
