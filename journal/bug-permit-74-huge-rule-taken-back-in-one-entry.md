# permit-74 (open): `--issued-by` takes a huge mission's rule back in one entry

**Found by** reading. The authority's logic shows the single entry. Such an entry stalled the authority in custody-47, but that was not measured for this command.

**Cause.** The command logs all that it undoes as one revocation, so that one commit and one report cover it.

**A possible cure, not tried.** Log the rule in parts first, as `mission set` does. Until then, run `mission set --talk none` before the command.

**Test.** `a_huge_missions_rule_is_taken_back_in_parts`, expected to fail.
