# The audit missed an invite that was made by id

**Found by** an independent tester of permissions.

**How it showed.** `audit NAME` did not find a `device invite` that had named the device by its id, or by its person's new name.

**Cause.** The entry had the name as it was typed.

**Fix.** It has the device's name.

**Tests.** `the_audit_finds_an_invite_that_was_made_by_id`.

**Cost.** None. Earlier entries stay as they are.
