# restore-30: a revocation was dropped while half of the relays were unheard

The mechanism below is gone, and its tests are rewritten: see [keeping no request](../held-up-restrictions.md).

**Found by** an independent tester of the operator's tools.

**How it showed.** After an outage, one relay of three was up. `revoke --yes` exited with 3 and logged nothing. When the others came, the authority opened by itself, and the phone collected.

**Cause.** Until half of the relays are heard, the leader cannot tell whether the operator's key is revoked. It kept the request only as long as its link.

**Fix.** Once the hearing has lasted 3 s, the log keeps such a revocation or suspension as it was asked. When the log is whole, whichever node leads takes each through all the checks of a new request, before any lease and any later change.
A key that proves revoked achieves nothing. A backup brings none back, since its names may have passed to other phones.

**Tests.** `a_revocation_that_the_hearing_holds_up_is_in_the_first_checkpoint_unless_its_key_proves_revoked`, and the scene `test_a_revocation_is_taken_while_half_of_the_relays_are_unheard`.

**Cost.** Two kinds of log entry and a field in snapshots, in format 4. Each operator may have 1,024 requests or 8 MiB kept. Nobody is told if one then names no device, so the command must still be repeated.
A preview cannot be given meanwhile, so without `--yes` the command says that nothing is logged. Leavings and rosters are not kept: suspend the phone.

**Afterwards.** The fix caused [restore-40](restore-40-kept-revocation-deadlock.md) and [restore-41](restore-41-kept-revocation-after-rollback.md), and missed [restore-43](restore-43-newer-key-not-kept.md).
