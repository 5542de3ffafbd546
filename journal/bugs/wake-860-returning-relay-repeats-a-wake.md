# wake-860: a relay that returns wakes a phone again for the same mail (open)

**Found by** an independent reviewer of [wake-738](wake-738-restart-puts-off-a-wake.md)'s fix. Rank 3. It is older than that fix.

**How it showed.** A phone collected while one custodian was down, and was then woken for more mail. When that relay returned, or one that had been wiped, the phone got one more wake.

**Cause.** By reading, `receipt_kept` takes an old receipt that a merge brings for a sign that the phone has come since the last call.

**Open.** No fix has been tried. To ignore such receipts would put a wake off where the phone has really come.

**Test.** `test_a_relay_that_returns_does_not_repeat_the_last_call` is expected to fail.
