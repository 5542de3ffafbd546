# permit-252: a previewed change that is half done cannot be repeated

**Found by** the fixer of permit-212, by reading. An independent reviewer of that fix wrote the test. Rank 3. **Open.**

**How it shows.** A large roster sync with `shown` loses its leader between two parts. Its repeat is refused with "nothing was changed", though the first parts are in force. A new preview finishes it.

**Cause.** The fingerprint covers what is left to do, which the first parts have changed.

**Not tried.** The log would have to keep what was shown, so that a new leader can tell the rest of it from something unseen.

**Test.** `a_repeat_finishes_a_previewed_roster_that_is_half_done`, in `crates/authority/tests/logic/missions.rs`, is expected to fail.
