# A bundle that was given up goes after a restore

**Found by** an independent reader of the promises, where it stood as a limit, who then showed it on the real programs.

**How it showed.** A sender was told `no_grant`. The edge was then granted, the phone was restored from a backup that held the bundle, and it was delivered.

**Cause.** Giving up is recorded only in the phone's own store. With no edge there are no custodians to tell.

**Fix.** A device tells its own custodians by when all that it has given up was queued, and each Welcome repeats that time (`outbox/given_up.rs`). A store that hears a later time than its own is a backup.
It then gives up what it had queued before both that time and the recipient's grant, as `in_doubt`.

**The first fix covered only `no_grant`.** With the checker's excuse gone, three of 5,228 seeds showed the same of `withheld`, for a bundle that was queued between a revocation and a new grant (37000590, 37101035, 37104034).

**Tests.** `a_backup_does_not_send_what_its_original_has_given_up`, `every_custodian_tells_a_device_what_it_has_given_up`, and the scene.

**Dropped on paper.** Giving up every bundle that is older than its grant: a phone that queues offline for a new contact would lose its mail. Fencing the id once a grant appears, which fails if the original is lost first.

**Cost.** One note for each such device at its custodians, for 30 days. A restored phone can give up as `in_doubt` a bundle that its original had sent, or would have.

**What is left.** The application hears `no_grant` as the custodian does, and not after it. So the bundle can still go if the link breaks in that moment and the phone never connects again before its restore,
or if the backup reaches a custodian that has missed the note and not merged yet, or runs 0.3.0. To close that, `no_grant` would have to wait for two zones' disks, and a restored phone for a whole custodian. That was truth-53, whose fix has put a mark for each bundle in the place of the time.
