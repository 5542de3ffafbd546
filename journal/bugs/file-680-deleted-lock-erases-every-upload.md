# file-680: a gateway erased its own uploads once its lock file was deleted

**Found by** an independent reviewer of file-513's fix, which caused it. Rank 2.

**How it showed.** `attachers.lock` was deleted beside a running gateway. Bundles with two uploads then got 409 `refused`, also with new uploads.

**Cause.** The gateway kept its lock on the deleted file, and looked for it in a new one. So it took itself for dead.

**Fix.** Before it looks, a client takes its lock again if the file is another. Another process that looks first can still erase the uploads of that moment. Their bundle is refused, and the next uploads last.

**Test.** `test_uploads_outlast_their_lock_file`.

**Review.** On real programs, the lock file was deleted or replaced six times among seven uploads. All seven were sent and came whole.
