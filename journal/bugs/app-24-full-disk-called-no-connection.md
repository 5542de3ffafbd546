# app-24: a full disk is called "No connection"

**Found by** an independent reviewer of the web app's fixes. Rank 3.

**How it showed.** While another program takes every free byte, the top line changes between "storage is full" and "No connection" about every second, though the relays answer. 0.5.0 does the same.

**Cause.** The device hangs up when its store fails, and counts as unreachable until the next write fails.

**A wrong guess.** I blamed the lookout of [app-3](app-3-wipe-needs-room.md), until 0.5.0 showed it too.

**Fix.** For 15 s after a failure of the store, the app gives that as the reason for being unreachable, unless it has caught up meanwhile.

**Test.** `test_a_full_disk_is_not_called_a_missing_connection`.

**Review.** Read, and its scene played.
