# restore-65: a second restore drops a kept request

**Open.** No fix has been tried.

**Found by** an independent reviewer of the fixes to restores.

**How it showed.** During a restore, a revocation was answered "is kept". All nodes were then restored once more, the relays came back, and the phone collected. That goes for a backup taken after the request too. Restoring one node does no harm.
`status` did not list the kept request, and its own advice can be to restore once more.

**Cause.** A kept request is only in the nodes' log, which a restore replaces, and a backup leaves it out (`format.rs`).

**Suggested fix.** The reviewer proposed only that `status` and `authority backup` say that kept requests must be repeated. That would warn of the bug, and not end it.

**Test.** The scene `test_a_kept_request_outlives_a_second_restore`, which is expected to fail.
