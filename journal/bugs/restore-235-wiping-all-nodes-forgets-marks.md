# restore-235: wiping all three nodes forgets a held-up revocation

**Found by** an independent reviewer of the fixes of restore-200 to -208, from the limits that their author had listed. Rank 2.

**How it showed.** A revocation was held up, all nodes lost their data and were restored, and the phone collected. The answer had warned of it.

**Cause.** Only the nodes hold marks.

**Fix.** Each waiting relay saves a sealed copy of the marks until its next lease, and shows it in its Hello: see [the design](../marks-that-travel.md).

**What is left.** If no relay was in reach between the request and the wipe, no disk has anything of it. The result is the very state that a wipe without the request leaves, so only waiting for an operator after every such restore could cover it. The answer says so. That is restore-540, and restore-541 was the limit on the copy's size.

**Tests.** The scene marked restore-235, the wipes in `restore::brake_model`, and `a_relay_keeps_the_leaders_last_deposit_across_restarts_until_its_next_lease`.

**Review.** A second reader wiped all nodes a second after the request, just after a repeat, with no backup, with the copy on one relay alone, and with a relay put back to a settled copy. They also tried relays on 0.5.0, and a mark of 0.5.0 across the upgrade and a wipe. Each ran once, and none failed.
