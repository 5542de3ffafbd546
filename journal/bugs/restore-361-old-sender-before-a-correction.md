# restore-361: a sender on 0.4.0 revives mail while the time is behind (open)

**Found by** the author of [restore-215's fix](restore-215-old-sender-revives-mail.md), as what it leaves.

**How it shows.** Every machine boots with the time of its shutdown. An edge is revoked and granted again, and a sender on 0.4.0 connects before the time is corrected. It puts what it had queued during the cut on the new grant.

**Why no fix exists.** Such a sender decides alone, by one comparison: its own count of when it queued the bundle, against the grant's `follows_at`. Its code cannot change, and it seals the bundle for the new grant, so no relay can tell afterwards.
Take a cut of length L that no clock has seen, with a bundle that is queued just before the revocation. Its twin is a cut of no length, with a bundle that is queued L after the revocation, and so under the new grant. The authority's log and clocks are the same in both, and so is the sender's count. One bundle must be dropped and the other sent, and the same `follows_at` serves both.
L has no bound. So the only safe `follows_at` is one that drops such a sender's good mail on every edge that is granted again after any blackout. restore-215's fix tried a part of that, and it lost mail after a plain upgrade.

**What ends it.** Updating the phone, or `authority confirm-time` before the edge is granted again. No code was tried for this proof.

**Test.** `a_sender_that_reads_no_steps_is_never_told_too_early_a_time_of_a_revocation` is expected to fail.

**Review.** Read. The twin holds, given that the authority takes no phone's word on the time.
