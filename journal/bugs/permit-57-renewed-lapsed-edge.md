# permit-57: a stolen key's renewal of a lapsed edge outlived the runbook

The fix below has given way to [closing all that the key touched](../issued-by.md).

**Found by** an independent tester of the fix for permit-50.

**How it showed.** The key ran `grant renew --expiring`, which revives lapsed edges. `revoke --issued-by` only suspended them, and after `resume --issued-by` mail flowed. So it did for years if the key had extended a term that had a day left.

**Cause.** A grant knew who had begun its explicit term, but not what others had added to it.

**Fix.** A grant keeps its last two extensions, each with the end before it, through restores and new phones. The command puts that end back. See [the rule](../issued-by.md).

**Tests.** `test_a_renewal_of_a_lapsed_edge_is_taken_back`, `permissions::lost_key`, and the model.

**Wrong turns, on paper.** If a renewal counted as beginning the term, a routine one would hide a thief's lapsed grant. Keeping every extension would grow a grant with each daily sync. So the older of the two stands for all before it.

**Cost.** Up to 80 bytes on a renewed grant. Good edges that the key has extended can lapse, until the runbook's `grant sync` or `grant add`.
