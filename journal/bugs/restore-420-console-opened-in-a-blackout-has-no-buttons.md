# restore-420: a console that is opened in a blackout has no button to revoke

**Found by** an independent reviewer of the fix of restore-236. Rank 2.

**How it showed.** After a power cut, with one relay still down, a new login showed neither *Revoke* nor *Suspend*. So nothing could be sent without a preview.

**Cause.** The buttons were hidden until the authority had named the operator's role, which it does not while it waits for relays.

**Fix.** They are hidden only once the role is known to be too low. The authority judges the request anyway.

**What is left.** A device's page needs an answer too. So in that wait it takes the list on *Revocations*, and a replacement takes the command.

**Tests.** `a_console_that_is_opened_after_a_blackout_can_keep_deliveries_closed`, in Chromium.
