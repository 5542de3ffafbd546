# restore-235: wiping all three nodes forgets a held-up revocation

**Found by** an independent reviewer of the fixes of restore-200 to -208, from the limits that their author had listed. Rank 2.

**How it showed.** A revocation was held up, all nodes lost their data and were restored, and the phone collected. The answer had warned of it.

**Cause.** Only the nodes hold marks.

**Open.** No fix was tried. Relays that are up could hold them too, which helps only if any is.

**Tests.** The scenes marked restore-235, which are expected to fail.
