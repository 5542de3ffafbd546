# `revoke --issued-by` missed a renewal that the key had under way

**Found by** [the model](../model-of-overlaps.md), in seeds 343942 and 348614. It has not been shown on real processes.

**How it showed.** A key's `grant renew` overlapped `revoke --issued-by` for that key. The edges were renewed, and were not suspended.

**Cause.** The revocation chose its edges while the renewal was planned but not yet applied.

**Fix.** A command with `--issued-by` first waits for the grants, renewals and syncs that are ahead of it. Later ones already waited for it.

**Test.** `a_revocation_by_issuer_misses_no_renewal_that_is_under_way`.

**Cost.** That wait. Revoking and suspending by name wait for nothing, as before.
