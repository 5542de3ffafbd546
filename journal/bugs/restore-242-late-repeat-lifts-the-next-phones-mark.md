# restore-242: after a restore, a late repeat lifts the mark for the name's next phone

**Found by** an independent reviewer of the fixes of restore-200 to -208, when a logic test for restore-230 failed in the case that was only meant as its guard. Rank 2.

**How it showed.** Ben's first phone had been revoked under an `Idempotency-Key`. In a restore, the revocation of his second was held up. A late repeat of the first request opened deliveries, and the second phone collected.

**Cause.** [A late repeat lifts no other mark](../marks-with-owners.md), but it counted as late only if this log had committed its revocation. A restored log commits nothing under the brake.

**Fix.** A commit by a lost log counts too, by the card that relays give back.

**What is left.** By reading, a repeat still lifts that mark if no relay had saved the commit's card.

**Tests.** The scene marked restore-242, and `a_late_repeat_in_a_restore_lifts_its_mark_unless_another_request_shares_it`.

**Fixed in 0.7.0.** What was left has gone with the marks. [Kept requests](../kept-requests.md) each have an id and a hold of their own, which no other request lifts.
