# phone-220: a phone whose last `sync` on 0.4.0 ran out of budget opened in neither release

**Found by** an independent tester of the clients, who converted stores that 0.4.0's own binding had written.

**How it showed.** After the update every call failed with `damaged`, and 0.4.0 no longer took the store either. The phone lost what it had queued, and what it had signed for but not confirmed. It took no fault.

**Cause.** 0.4.0 kept an empty record under the letter `!` when mail had used a budget up while the outbox had questions. 0.5.0 gave that letter to another table, and had the conversion delete the old record. But the parts load themselves before each step of the conversion, and the outbox read the empty record as one of the new table. The stored sample had no such record.

**Fix.** The new table's keys all go on after the letter, so only those are read. A store that 0.5.0 failed on opens too, since its conversion had not begun.

**The same mistake elsewhere.** We compared the record under each letter in all five releases. One more table that a part loads has changed its type for good: `X`, whose old record begins with the new one, and so reads well. Deleting the record before the first load would also have worked, but needs a transaction that bypasses the parts.

**Test.** `a_store_opens_whose_last_sync_in_format_4_ran_out_of_budget`, seen to fail without the fix. The tester's scene needs a build of 0.4.0's binding, so it is not kept.

**Cost.** None.

**Review.** It was only read, with no find.
