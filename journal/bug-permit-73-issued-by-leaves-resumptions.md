# permit-73 (open): `--issued-by` does not take back a key's resumptions

**Found by** reading, and shown on the authority's logic.

**How it shows.** An admin suspends a phone, and the stolen key resumes it. After `revoke --issued-by` it still collects. The runbook has the operator find such acts in the audit.

**Cause.** The command selects what a key has issued, reopened or released, but not what it has resumed.

**A possible cure, not tried.** Suspend the subjects of the key's resumptions again under their earlier causes, or `resume --issued-by` would lift that too.

**Test.** `a_keys_resumption_is_taken_back`, expected to fail.
