# restore-90: a node from an earlier history wins an election, if the histories are under a second apart (open)

**Found by** `one_node_from_an_earlier_history_rolls_nothing_back_however_high_its_terms`, which failed in 6 of 24 runs.

**How it shows.** All three nodes are wiped and recover, and the signing key is rotated. One node's data is then put back from before the wipe. It joins, and leads with its higher term. The relays prove its log old, so nothing is delivered meanwhile, but the newer key is lost and `status` asks for `rotate-key`.

**Cause.** A log counts as a later history only if its checkpoint is over 1,000 ahead, and a new reign's numbers begin at the time in milliseconds. In the two failures that we read, the new history began under a second after the old one's last election.

**A wrong guess.** We first blamed a busy machine and a peer that was not heard. It takes a fast one.

**No fix has been tried.** A new history could begin its numbers over 1,000 beyond the time. A smaller margin would have a node drop its log for a deposed leader's.

**Tests.** `so_it_does_under_a_second_later_in_the_open_bug_restore_90` is expected to fail. The test on real processes now waits 2 s before the wipe, and so no longer meets this case by chance.
