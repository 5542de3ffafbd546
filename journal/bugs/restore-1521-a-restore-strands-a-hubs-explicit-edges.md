# restore-1521: a restore in the middle of a hub's replacement leaves its new phone without explicit edges (open)

**Found by** reading, in a review of [hubs](../hubs-in-parts.md).

**How it shows.** The authority is restored from before `device replace` of a hub, while that is passing its edges on. Relays give back the revocation, the new card and the first parts' grants, but the remainder was only in the log. A repeat under the same id then succeeds. In the test, the new phone has 4 of 60 edges. Rules make their own edges again.

**Way out.** A further replacement passes all of them on.

**What would end it.** After a restore, a remainder for each hub that has a standing grant of an earlier phone.

**Test.** `a_restore_in_the_middle_of_a_replacement_loses_no_explicit_edge`, which is expected to fail.
