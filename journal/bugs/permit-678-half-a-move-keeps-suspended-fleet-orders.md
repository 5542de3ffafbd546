# permit-678: half a move keeps the fleet's orders that `--issued-by` suspends

**Found by** an independent reviewer, by [comparing overlaps with both orders](permit-670-a-sync-saves-a-thiefs-place.md). Rank 3.

**How it showed.** A stolen key has given a phone its only mission, so `suspend --issued-by` stops its fleet's orders too. An operator's move of that phone overtakes the job, and is then refused for another name. The phone was between missions, and got the fleet's orders.

The other order was worse. If the phone was between missions first, `suspend --issued-by` did not find it at all.

**Cause.** Half a move keeps a device in the missions that fill themselves, and did not note what its last membership rested on.

**Fix.** The leaving's measure names the act that had made the membership, in a field that relays do not read. So a restore brings it back with the list. Between missions, a device's filled missions are suspended if all the acts behind those that it has left last are. `--issued-by` finds those acts: it suspends or resumes them, and a revocation ends the half move. The rest of the move ends the doubt too.

**Also weighed.** To go by whether the membership was suspended when it ended. A job suspends acts in its first part and memberships in later ones, so that misses the reported case, and no resumption could end it. A card for each half move would cost a large roster a card a mover, for good.

**Cost.** A part of a roster has one measure for each mission and act that it ends, where it had one for each mission. A half move that was logged before 0.6.0 names no act.

**Tests.** `a_refused_move_does_not_give_back_the_fleets_orders_that_issued_by_suspends` and `issued_by_finds_the_last_mission_of_a_phone_that_is_between_missions` failed without the fix. Each has a second phone, which another key had put in the same mission, and which keeps its orders. Both are in the logic rig only.

**Review.** On real programs, stranded two phones between missions. `suspend` and `revoke --issued-by` stopped the fleet's orders for the thief's alone, and `resume` gave them back. The changed test is stricter than before.
