# truth-762: a backup could send an undated bundle behind the mail that had passed it

**Found by** the author of the fix of [phone-666](phone-666-backup-sends-a-passed-order.md), by reading, and shown in a test of the device. Rank 2. No release had it.

**How it showed.** A phone queues a bundle after a reboot, is backed up, and reboots again. It finds the bundle too old, and in an outage later mail passes it. The backup, which runs in the earlier boot, finds it valid and sends it. It came behind that mail, and was not marked `late`.

**Cause.** The mark of [truth-9](truth-9-valid-copy-dropped.md) was kept only once a fresh relay had answered.

**Fix.** That of phone-666: the mark is kept before anything passes.

**Test.** `no_backup_sends_an_undated_bundle_behind_what_has_passed_it`.

**Review.** Read only. A bundle that another copy can have found too old seeks the mark, whether or not its relay is fresh.
