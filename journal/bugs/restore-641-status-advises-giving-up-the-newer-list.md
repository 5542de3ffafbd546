# restore-641: `status` advises giving up the newer list

**Found by** an independent reviewer of the fix of restore-425, in simulated time. Rank 2.

**How it showed.** Three `grant sync`s were held up, and the second was repeated under its first id, as the admin API does for an `Idempotency-Key`. Its caller was told to repeat it after the first list. But `status` called it "done before", and said to give it up, which leaves the older list the last word. It also sorted the lists by their words, and showed only each one's latest try, so nobody could tell their order.

**Cause.** Any mark whose request has a number passed for a late repeat.

**Fix.** A list whose number is pending is still to be repeated. `status` names lists and leavings in their order, and says what to do if a job's file has changed.

**Test.** `status_names_lists_in_their_order_and_calls_none_done`, which failed before.

**Review.** On real programs, `status` named three keyed syncs of grants in their order, and called none done. One that had been repeated out of turn was then refused under its key, and told to sync again.
