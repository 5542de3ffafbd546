# console-10: a relay is listed as revoked while that is pending

**Found by** the fixer of console-1, by reading. An independent reviewer of that fix wrote the scene. Rank 3.

**How it showed.** With two of three relays down, `relay revoke` exits with 3, and `status` and `relay list` say `revoked`. `status` does name the pending revocation. `operator list` is as early, but there the authority refuses the key as soon as the revocation is logged.

**Cause.** A relay's state is read from the log, as a device's [was](console-1-pending-looks-done.md).

**Fix.** Until the commit, its state is `revocation_pending`. The cost is that 0.5.0's command cannot read `status` meanwhile.

**Test.** `test_no_relay_is_listed_as_revoked_before_the_commit`, in `regressions/tests/permission/test_pending_restriction_looks_done.py`.

**Review.** Only read. No find.
