# roster-202: a grant opened up to 14 hours before its `valid_from`

**Found by** an independent tester of permissions.

**How it showed.** A night shift's grant from 20:00Z was imported at 08:00Z, and the day's mail passed under it.

**Cause.** A row grants at once, so one whose start lies ahead is refused. That check allowed 14 hours for zones east of UTC, whatever the cell said.

**Fix.** The allowance is gone. We weighed keeping it for a date alone. But the manual says that such a date is in UTC, and the grant's end was already counted so.

**Tests.** `no_grant_opens_before_its_start`, seen to fail without the fix, and the scene.

**Cost.** East of UTC, a row that starts today is refused in the early morning, unless it has an offset. The message says so.

**Review.** By reading, the comparison is right. A start with a zone's name could still be early: [roster-230](roster-230-days-offset-read-as-a-time.md).
