# permit-1625: a renewal missed the edges that a hub's new phone was yet to be given

**Found by** the model of [interrupted commands](../interrupted-commands.md), in seed 420001150. No release had it.

**How it showed.** `grant renew` ran while a hub's replacement was passing its edges on. It took the old phone's grants for dead, and said done. The new phone then got them with their old ends.

**Fix.** A renewal also chooses a grant that is yet to be passed on. Its entry already finds whichever grant speaks for the edge by then.

**Test.** `a_routine_renewal_misses_no_edge_that_is_yet_to_be_passed_on`.
