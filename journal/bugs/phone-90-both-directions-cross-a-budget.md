# phone-90: a `sync` passed its budget by a chunk in each direction

**Found by** the seeded test of budgets, which failed in 11 of 48 runs on a busy machine.

**How it showed.** A budget of 93 bytes moved 33,896: one chunk up, and one down.

**Cause.** One frame may cross the limit, and the phone took that right for its outbox once mail had used up the relay's credit. But a chunk could already be on its way behind a short frame that had used the credit up. We did not trace why the relay still sends it.

**Fix.** Mail that reaches the end of its credit counts as the crossing. The outbox then goes first in the next `sync`.

**What failed.** A first version went on waiting for the outbox's turn in the same `sync`, and 9 of 48 runs did not end.

**Test.** `every_bundle_gets_through_in_a_bounded_number_of_syncs`, unchanged, which then passed 48 of 48 runs.

**Cost.** A bundle may leave one `sync` later.
