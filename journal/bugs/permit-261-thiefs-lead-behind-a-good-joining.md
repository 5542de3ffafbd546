# permit-261: a thief's lead hides behind a good joining

**Found by** an independent reviewer of [permit-232](permit-232-thiefs-membership-returns-with-a-leaver.md)'s fix. Rank 2.

**How it shows.** An operator has joined a phone to the fleet by name. A stolen key takes it off the roster, joins it as lead, and takes it off again. `revoke --issued-by` says *committed*, and after the next good roster the phone gives the fleet orders. 0.5.0 does the same.

**Cause.** A membership that dates from a return keeps the time of the first joining, even where the return gave it another part. The model's `first_by` does the same, so it agrees.

**Fix.** Who named a member and who made it a lead are kept apart, and a joining by name sets both anew. See [acts and grounds](../acts-and-grounds.md).

**Tests.** `test_thiefs_lead_hides_behind_a_good_joining.py` and `model::filled`.

**Review.** A reviewer read the fix, and tried nothing new.
