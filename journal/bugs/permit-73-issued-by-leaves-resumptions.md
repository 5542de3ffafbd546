# permit-73: `--issued-by` did not take back a key's resumptions

**Found by** reading, and shown on the authority's logic.

**How it showed.** An admin suspends a phone, and the stolen key resumes it. After `revoke --issued-by` it still collected.

**Cause.** The command selected what a key had issued, reopened or released, but not what it had resumed.

**Fix.** It reads the list of revocations for the causes that only the key has lifted, and gives each again. So `resume --issued-by` does not lift them, and `resume --mission` lifts its own.
An edge is followed to its names' present phones. The same goes for another key's memberships and rules that this one has resumed. Nothing new is stored, so it holds after a restore, and for acts under earlier releases.

**Test.** `permissions::resumptions`. The model of operators' commands follows it too.

**Cost.** The command cannot tell the owner's resumptions from the thief's. Without `--since`, all of them are taken back, and the preview names them.
