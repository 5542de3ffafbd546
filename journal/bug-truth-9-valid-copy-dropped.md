# A valid copy was dropped for another copy's earlier date

**Found by** an independent reader of the promises, where it stood as a limit, who then showed it on the real programs.

**How it showed.** A phone queued a bundle without knowing the time, and was backed up. After another reboot it dated the bundle so early that it had expired. The backup dated it
rightly, and relays accepted that copy, but the recipient dropped it.

**Cause.** The recipient passed over any bundle that had had a notice, so that it could not come behind later ones.

**Fix.** If the notice was for an expiry, and the sender was unsure of the date, the valid copy is delivered and marked `late`.

**Test.** `a_bundle_that_has_had_its_notice_under_an_earlier_date_comes_marked_on_another_branch`.

**Still open.** The first notice, which calls a valid bundle expired after two reboots. To trust the wall clock there would let a wrong one lengthen a validity.
