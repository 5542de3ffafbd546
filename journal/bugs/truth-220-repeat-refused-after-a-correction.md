# truth-220: a keyed repeat was refused after a correction of the time

**Found by** an independent tester.

**How it showed.** After `confirm-time`, the same request with `expires_at` got `key_taken`.

**Cause.** Its deadline was compared in authority time, under another offset than the first one's.

**Fix.** A keyed bundle keeps the deadline as it was asked for, in UTC. One that 0.5.0 has queued has none, and is compared as before.

**Tests.** `test_repeat_after_a_correction_of_the_time_is_refused.py`, and `a_keyed_repeat_finds_its_bundle_after_a_correction`.

**Review.** Only read.
