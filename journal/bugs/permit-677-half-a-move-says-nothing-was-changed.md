# permit-677: a move that was half done said that nothing was changed

**Found by** an independent reviewer, by [comparing overlaps with both orders](permit-670-a-sync-saves-a-thiefs-place.md). Rank 3, and never released. Shown in the logic rig only.

**How it showed.** A move of several names takes some out ahead of a job, and is then refused for the others. With two such faults, the error also said "nothing was changed". A new leader's error named only the fault. And a device that a roster had put into the new mission already was now there by name, so no roster took it out of a filled one.

**Cause.** The error was built for a request that logs nothing before its checks, and only the leader's memory knew of the first round. That round kept what a joining confirms, since it changes no part.

**Fix.** The refusal goes by the half moves in the log too, and no longer says that nothing, or all, is done. The first round confirms nothing.

**Test.** `a_refused_move_that_is_half_done_says_so_also_to_a_new_leader_and_has_given_nothing`.

**Review.** On real programs, a move that overtook a job was refused half way, and said so.
