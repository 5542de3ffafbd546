# permit-674: a release trusts a time that was set back too far before the phone's revocation

**Found by** the fix of [permit-216](permit-216-release-after-an-overcorrection.md), as what it left. Open.

**How it shows.** A network is founded ahead, and set back 20 s too far. A phone was stolen in the 20 s before that, and is revoked only afterwards. A release by the true time of the loss frees the thief's mail.

**Why it stays.** The record is that of a theft after a right correction, whose earlier reports must be freed (restore-82).

**Test.** `nor_does_it_if_the_loss_reads_as_after_it_and_the_phone_is_revoked_only_then`, which is expected to fail.
