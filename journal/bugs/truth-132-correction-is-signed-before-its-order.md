# truth-132: a correction was signed before the order that it follows

**Found by** an independent reviewer of the fix for truth-101, which caused it. No release has it.

**How it showed.** A phone queued a mission order 30 s after it had read the time, and a correction to one name 50 ms later.
A backup's or standby's copy of the order then came behind the correction unmarked. Or the backup's copy of the correction came marked `late`.

**Cause.** An order signed the counted time, and any other bundle the early bound, which lagged by up to a second. So one process's times went back.

**Fix.** Every bundle signs the counted time. See `outbox/dating.rs`.

**Dropped on paper.** Keeping the two rules, and raising a time that is before the last one. Equal times leave the order unmarked, and bundles that are dated later would need the same guard.

**Tests.** `a_correction_is_signed_after_its_order`, and the scenes of `test_corrections.py`.

**Cost.** One more small record for most bundles, until they are forgotten.
