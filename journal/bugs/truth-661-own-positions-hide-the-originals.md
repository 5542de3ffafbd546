# truth-661: a backup called a bundle unsent that waited at the relays

**Found by** the reviewer of [truth-9](truth-9-valid-copy-dropped.md), by reading, and repeated on real programs. Rank 2. No release had it.

**How it showed.** A phone had a bundle accepted, which its backup held undated and found too old. In an outage the backup sent another. It then said `in_doubt` of the first, with the advice to send it anew, and the recipient got the original's too.

**Cause.** Only positions beyond the store's own showed that another copy had sent something. The bundle that passed took the very number that the original had given to the first.

**Fix.** A copy that has been passed is *unknown*.

**Tests.** `positions_that_have_passed_a_bundle_hide_no_other_copy_of_it`, and `test_a_bundle_that_waits_at_the_relays_is_not_called_unsent`.

**Cost.** [truth-663](truth-663-passed-bundle-of-unknown-age.md).
