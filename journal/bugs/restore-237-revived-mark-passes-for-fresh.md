# restore-237: a revived request can pass for fresh

**Found by** an independent reviewer of the fixes of restore-200 to -208, from the limits that their author had listed. Rank 2.

**How it showed.** The nodes' clocks were half an hour ahead when a revocation was held up. It was repeated, and the name got a new phone. After a restore, `status` said to "repeat that now".

**Cause.** A mark's date is by the nodes' wall clocks, and is compared with the last checkpoint that relays saved. By reading, the same follows if all relays lose power within 5 s of a giving-up.

**Open.** No fix was tried.

**Tests.** The scenes marked restore-237, which are expected to fail. They cover only the clocks.
