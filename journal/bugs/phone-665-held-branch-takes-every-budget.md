# phone-665: a phone on tiny budgets fetched one bundle for ever

**Found by** the simulator, as seed 5512275 of an unfinished change, and traced by a reviewer. Rank 2.

**How it showed.** A restored sender's old branch had a gap that would never close. A bundle of its new branch waited for the verdict that confirms that. Relays handed it over 2,248 times, and no verdict came.

**Cause.** The phone called the bundle unwanted. A relay overrides that if it has a receipt for the predecessor, since it sends that as a reminder. But this bundle lacked no predecessor. It was dropped again, and its chunk used up each budget ahead of the verdict.

**Fix.** A `Gap` says that it waits for another branch, and the relay then leaves it out in any case.

**Not built.** A relay that never overrides would also serve phones on 0.5.0, but cost each restored phone on a budget another call.

**Tests.** `a_bundle_that_waits_for_another_branch_is_left_out_though_its_predecessor_has_a_receipt` and `a_rewind_says_which_gap_only_waits_for_another_branch`. The cause is read from the seed's trace. That seed was not played again with the fix, since later changes give it another course.

**Cost.** Two bytes for such a gap. Both the phone and its relay must be on 0.6.0.
