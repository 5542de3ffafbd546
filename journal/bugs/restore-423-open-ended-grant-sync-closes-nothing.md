# restore-423: a `grant sync` whose file lacks its last line break closes nothing

**Found by** an independent reviewer of the fix of restore-236. Rank 2.

**How it showed.** In a restore with no relay up, under a key that is newer than the backup, the command exited with 3 and left no mark. The edge that it was to withdraw delivered. The file ended in a device's name.

**Cause.** The command first asks whether that name may be cut short, and did not say what the question led up to.

**Fix.** It announces itself first, as `device sync` does, also in the admin API.

**Tests.** The scene marked restore-423.
