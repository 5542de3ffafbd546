# phone-108: one full relay stopped a budgeted phone's edge

**Found by** an independent tester of the clients.

**How it showed.** The nearest custodian's disk was full. A report of 12 KB had not left after 30 calls of `sync` with 10,000 bytes, though the other two custodians would have accepted it.

**Cause.** The refusal came when the budget was spent, so no other relay was dialled. Hanging up forgot it, and the next call paid the same relay for the same bundle.

**Fix.** The store lists the custodians whose refusals have ended budgets. They are dialled last, the latest last of all, until all is accepted.
Only refusals count. A stale lease at every relay would otherwise move a long upload from one to the next.

**Test.** `test_a_budgeted_phone_gets_past_one_full_relay`.

**Cost.** Once the outbox has been empty, the next report tries the nearest relay again, which can take one call. Until then the phone uses a relay that is further away.
