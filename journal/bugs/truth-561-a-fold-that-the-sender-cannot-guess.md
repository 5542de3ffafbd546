# truth-561: a sender that cannot guess a receipt's fold hears *unknown* (open)

It is what the fix of [truth-52](truth-52-read-between-cancelled-ends-unknown.md) leaves. One run has over 64 skips, and the sender does not know them: it is a backup from before the cancellations, or the recipient missed bundles on many separate absences. So it is with either phone on 0.5.0.

**Why it stays.** Relays keep one receipt for a run, with 832 bytes for skips. A run of *n* positions can have 2ⁿ outcomes, so no such receipt tells them all to a reader who knows nothing. A longer one is refused by released relays. The word is weak, but true.

**Test.** `a_backup_hears_of_every_bundle_that_was_read_between_many_cancelled_ones` is expected to fail.
