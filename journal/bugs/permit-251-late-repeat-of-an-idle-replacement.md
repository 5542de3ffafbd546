# permit-251: a keyed replacement that did nothing is carried out by its late repeat

**Found by** an independent reviewer of the fix of permit-210. Rank 3.

**How it showed.** A keyed `POST /v1/replacements` named an active phone, and rightly changed nothing. The phone was then revoked. The repeat gave the name a new invite. It revokes no phone.

**Cause.** [A request is known again](../keys-and-repeats.md) by its revocation, by a phone that it invited, or by a note of a number or a refusal. This one left none of those.

**Fix.** The admin API has a third kind of note made, whenever a replacement leaves a name as it was. A repeat that then finds anything to do is refused.

**Test.** `test_a_replacement_that_found_no_revoked_phone_is_not_done_by_its_late_repeat`, in `regressions/tests/permission/test_keys_are_done_once.py`.

**Cost.** One card for such a request.

**Review.** A reviewer read the fix, and tried nothing new.
