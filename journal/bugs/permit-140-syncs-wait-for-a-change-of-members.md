# permit-140: a sync waits for a whole change of members

Open. [Long jobs](../long-jobs.md#what-is-left) says why.

**Found by** reading, and shown in the logic rig.

**How it shows.** `grant sync` and `device sync` can take permission away, but begin only when a job that changes members has ended. So does a `mission move` of a device that the job changes itself.
They say nothing false meanwhile, and do not time out. `mission leave`, `revoke` and `suspend` close the same edges at once.

**Test.** `permissions::overtaken::a_sync_of_grants_overtakes_a_change_of_members`, which is expected to fail.
