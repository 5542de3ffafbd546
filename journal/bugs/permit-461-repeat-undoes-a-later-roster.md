# permit-461: the repeat of a previewed sync undid its operator's next one

**Found by** an independent reviewer of [permit-252](permit-252-repeat-of-a-half-done-preview.md)'s fix, from its stated limit. Rank 2. Shown in the logic rig only.

**How it showed.** A previewed sync lost its leader half way. The same key synced a newer roster, which took someone off. The first sync's repeat was then carried out with its old fingerprint, though it lists her and no preview had shown her return.

**Cause.** A repeat looked in the audit trail for changes in between, and took its own key's syncs for its own parts.

**Fix.** Each change marks its operator's other previewed plans as overtaken, in the log. The repeat of such a plan is refused, unless its fingerprint still fits.

**Test.** `a_repeat_of_a_previewed_roster_brings_back_no_leaver_of_its_operators_next_one`, in `crates/authority/tests/logic/missions.rs`.

**Cost.** One more log entry for a previewed change that is overtaken before its operator has heard the commit.

**Review.** A reviewer only read the fix.
