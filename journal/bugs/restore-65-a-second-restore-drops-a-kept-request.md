# restore-65: a second restore drops a kept request

The mechanism below is gone, and its tests are rewritten: see [keeping no request](../held-up-restrictions.md).

**Found by** an independent reviewer of the fixes to restores.

**How it showed.** During a restore, a revocation was answered "is kept". All nodes were then restored once more, the relays came back, and the phone collected. That goes for a backup taken after the request too. Restoring one node does no harm.
`status` did not list the kept request, and its own advice can be to restore once more.

**Cause.** A kept request is only in the nodes' log, which a restore replaces, and a backup leaves it out (`format.rs`).

**Fix.** Backups left kept requests out because the names might have passed to other phones. Since [restore-62](restore-62-a-refused-request-acts-after-a-rollback.md), relays say which requests have been judged, so a backup keeps them.
`authority restore` also takes over those in whatever it can still read of the data that it sets aside. A node that was down lacks some, so of equal backups the one with the most kept requests begins the new history.

**Tests.** The scenes `test_a_kept_request_outlives_a_second_restore` and `test_a_kept_request_outlives_a_second_restore_though_one_node_lacks_it`, which failed before, and `test_a_backup_does_not_turn_a_kept_request_against_the_new_phone`.

**Cost.** A restore reads the node's old data too. A kept request is pending, and only the nodes have it: it is lost if their data is wiped and the backup is older.
If it is lost in that way, and a backup or a folder that has it is put back later, it is tried then, on whoever has the names.
