# permit-210: a late repeat with a key revokes the name's next phone

**Found by** an independent tester of permissions.

**How it showed.** Two systems acted on one theft. The second one's request got 200. Its repeat, after the replacement, revoked the new phone and destroyed its mail.

**Cause.** The phone was revoked already, so the request logged nothing, and nothing knew its key again. The same held for a suspension or a `broken` replacement that had been refused because the phone was revoked.

**Fix.** Before it answers such a request, the admin API has the authority note the answer on a card. See [the design](../keys-and-repeats.md). A keyed `POST /v1/replacements` refuses to replace a phone that came after its own.

**Tests.** `test_late_repeat_revokes_the_new_phone.py` and `test_keys_are_done_once.py`, in `regressions/tests/permission/`. The second restarts all authority nodes before the repeat.

**Cost.** A card for each such request, kept for good.
