# Any admin could revoke the root key

**Found by** an independent tester of the operator's tools.

**How it showed.** `operator revoke "(ROOT KEY)"` committed, and no root key worked again.

**Cause.** The guard compared bytes, while the look-up that followed it ignored case.

**Fix.** The guard uses the same look-up. The state also ignores a revocation of the root key, so one that 0.3.0 has logged no longer counts.

**Tests.** `no_spelling_revokes_the_root_key`. No test opens a stored state in which it was revoked.

**Cost.** None.
