# file-774: beyond 16,384 awaited files, a restore lost the further ones

**Found by** a reader of the limits, who asked what happens past that one.

**How it showed.** In a device's logic tests, a recipient waits for 16,300 files, and the slips of 100 more are refused. It signed for their bundle all the same. By reading, a backup or standby then never hears of those files, and their sender sees *accepted* until they expire.

**Cause.** A receipt follows its slips without waiting for the answer. Only a gateway with failover waited ([file-31](file-31-gateway-signs-though-slips-are-refused.md)).

**Fix.** Any device waits like that while it has over half as many files as relays keep slips for. The bundle then stays at the relays, and tells the backup itself. The other half is for slips of files that have just ended, which relays drop every 10 s.

**Not taken.** To wait always would cost every report with a photo a round trip, and on relays of 0.5.0 would keep receipts back until the files have come.

**Cost.** Such a device signs one round trip later. Past the limit, its senders hear *delivered* only once earlier files have ended. On relays that keep no slips, that begins at 8,192 files.

**Test.** `no_bundle_is_signed_for_while_its_slips_may_be_beyond_the_relays_limit`, which failed without the fix.

**Review.** On real processes, a phone put off 9,000 files, and another 17,000, in bundles of 100. They signed for all 90 bundles, and for 162 of 170. Another sender's order was *delivered* meanwhile. Each was then restored from an earlier backup, and listed every file. The files were not fetched, and no relay of 0.5.0 was tried.

Every receipt now [waits for its slips](../receipts-wait-for-slips.md).
