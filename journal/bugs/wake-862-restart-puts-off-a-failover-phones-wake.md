# wake-862: a crash of every custodian still puts off the wake of a phone with failover (open)

**Found by** an independent reviewer of [wake-738](wake-738-restart-puts-off-a-wake.md)'s fix, of which it is the remainder. Rank 3.

**How it showed.** A phone with failover was woken, collected, and confirmed after its call. More mail came, and all three custodians crashed. No wake came in 47 s. Without the crash one came.

**Cause.** By reading, only a receipt marks a call as heeded, and this phone's receipts come with its next call. So the quiet of 5 minutes stays.

**Open.** No fix has been tried. To mark the call at such a visit would wake the phone after a restart for mail that it has.

**Test.** `test_a_phone_with_failover_is_woken_again` is expected to fail.
