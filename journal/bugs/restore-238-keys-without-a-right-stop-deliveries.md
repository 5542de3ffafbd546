# restore-238: some keys with no right still stop all deliveries

**Found by** an independent reviewer of the fixes of restore-200 to -208, from the limits that their author had listed. Rank 3.

**How it showed.** In a blackout, a mission's key named an unknown device, or 65 of other missions. Or a key that had expired during the outage named any. Deliveries then waited for an operator.

**Cause.** A mark keeps 64 names at most, an unknown one may be misspelt, and a key is judged as of the last checkpoint.

**Open.** It errs on the closed side, and no fix was tried.

**Tests.** The scenes marked restore-238, which are expected to fail.
