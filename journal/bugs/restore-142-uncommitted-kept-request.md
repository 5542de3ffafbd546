# restore-142: a restore revives a request that only a dead leader had logged

Ended by [keeping no request](../held-up-restrictions.md).

**Found by** a reviewer of the fix for restore-65, which caused it.

**How it shows.** A leader dies after it has logged a kept revocation, and before a follower has it. It stays down while the operator repeats the revocation and replaces the phone. A later restore on all three nodes revokes the new phone.

**Cause.** `authority restore` takes kept requests over from the data that it replaces, and cannot tell which of them were committed.

**No fix was built.** The reviewer proposed to skip entries with a lower term than the backup's. But terms start again after all nodes have lost their data, so that would drop a revocation that was answered "is kept". Undoing the fix would too, and a stolen phone that collects is the worse bug.

**Test.** The heavy scene `test_a_restore_revives_no_request_that_only_a_dead_leader_has_logged` is expected to fail.
