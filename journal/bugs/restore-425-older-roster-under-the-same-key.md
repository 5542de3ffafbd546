# restore-425: an older roster under the same key settles a held-up sync

**Found by** an independent reviewer of the fix of restore-236. Rank 2. Open.

**How it shows.** As restore-422, but the nightly job and the admin share a key. The leaver collects.

**Cause.** One key's syncs share one mark.

**Weighed, and not built.** A hash of the file in the mark tells the lists apart. But a job that exports its list anew for each try would then stop all mail until someone gives its first try up. The manual asks for a key for the job.

**Tests.** The scene marked restore-425, which is heavy, and expected to fail.
