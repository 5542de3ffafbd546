# permit-252: a previewed change that is half done cannot be repeated

**Found by** the fixer of permit-212, by reading. An independent reviewer of that fix wrote the test. Rank 3.

**How it shows.** A large roster sync with `shown` loses its leader between two parts. Its repeat is refused with "nothing was changed", though the first parts are in force. A new preview finishes it.

**Cause.** The fingerprint covers what is left to do, which the first parts have changed.

**Fix.** The [plan in the log](permit-212-repeat-of-a-pending-change.md) has the fingerprint. A repeat of the same request with that fingerprint goes on, unless the audit shows another change to devices, missions or grants since. It is then refused, and told that a part is done.

**Not chosen.** To log all that was shown, which is as large as the roster.

**Test.** `a_repeat_finishes_a_previewed_roster_that_is_half_done`, in `crates/authority/tests/logic/missions.rs`.

**Review.** Another sync by the same key in between, in the logic rig, showed [permit-461](permit-461-repeat-undoes-a-later-roster.md).
