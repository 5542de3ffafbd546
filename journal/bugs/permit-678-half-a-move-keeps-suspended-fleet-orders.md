# permit-678: half a move keeps the fleet's orders that `--issued-by` suspends

**Found by** an independent reviewer, by [comparing overlaps with both orders](permit-670-a-sync-saves-a-thiefs-place.md). Rank 3. Open.

**How it shows.** A stolen key has given a phone its only mission, so `suspend --issued-by` stops its fleet's orders too. An operator's move of that phone overtakes the job, and is then refused for another name. The phone is between missions, and gets the fleet's orders. It would have got them if the move had succeeded.

**Cause.** Half a move keeps a device in the missions that fill themselves, and does not note what its last membership rested on.

**Not tried.** The leaving could name that act, which changes a stored format. Finish the move, or sync a roster.

**Test.** `a_refused_move_does_not_give_back_the_fleets_orders_that_issued_by_suspends`, which is expected to fail.
