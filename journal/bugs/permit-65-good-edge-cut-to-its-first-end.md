# permit-65: `revoke --issued-by` cut a good edge back to its very first end

The fix below has given way to [closing all that the key touched](../issued-by.md).

**Found by** an independent tester of the fixes to `--issued-by`. The fix for permit-57 had caused it.

**How it showed.** An admin granted 10 seconds and then 10 days, the key 11 days, and the admin 12. After the command, the edge had lapsed. Its mail was kept.

**Cause.** Merging gave the key's extension the earlier end of a good one before it.

**Fix and cost.** As for [permit-63](permit-63-renewals-hide-a-revived-edge.md).

**Tests.** Its own went with the cutting back. `permissions::lost_key` checks that such an edge keeps its mail for the next grant.
