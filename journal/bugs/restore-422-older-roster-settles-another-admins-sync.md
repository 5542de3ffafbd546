# restore-422: a job's older roster settles another admin's held-up sync

**Found by** an independent reviewer of the fix of restore-236. Rank 2.

**How it showed.** In a blackout, a nightly sync was held up, and then an admin's newer roster with a leaver. The relays came back, and the job tried again, as the manual advises. Deliveries opened, and the leaver collected.

**Cause.** Any full admin's sync lifted every key's mark, since a later list overtakes an earlier one. But the list that is logged later need not be the newer.

**Fix.** A sync lifts only its own key's mark.

**Cost.** If the job does not try again, another admin must give its request up, even after a sync of their own.

**What is left.** Two lists under one key still settle each other: restore-425.

**Tests.** `another_admins_sync_is_no_repeat`.
