# app-24: a full disk is called "No connection" (open)

**Found by** an independent reviewer of the web app's fixes. Rank 3.

**How it shows.** While another program takes every free byte, the top line changes between "storage is full" and "No connection" about every second, though the relays answer. 0.5.0 does the same.

**Likely cause.** The device hangs up when it cannot store a Welcome, and counts as unreachable between its dials. That was not traced, and no fix was attempted.

**A wrong guess.** I blamed the lookout of [app-3](app-3-wipe-needs-room.md), until 0.5.0 showed it too.

**Test.** `test_a_full_disk_is_not_called_a_missing_connection` is expected to fail.
