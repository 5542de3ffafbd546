# permit-121: `confirm-time` did not shorten an explicit term that a rule outlasted

Ended by its root cause: see [time that never goes back](../time-never-goes-back.md). What follows is the earlier state.

**Found by** an independent reviewer of the fix of [permit-80](permit-80-grant-outlasts-a-late-correction.md).

**How it showed.** The time is five hours ahead, and a mission's rule covers an edge that is also granted for 40 s. The time is corrected and the rule is narrowed. The edge stayed open for five hours.

**Cause.** The correction took only the grants that end with their explicit term.

**Fix.** It shortens every explicit term that was last set while the time was ahead. Under a rule that date comes from the term's extensions or origin, since the grant's last issue may be the rule's.

**Test.** `test_a_correction_shortens_an_explicit_term_under_a_rule`, and `a_correction_shortens_an_explicit_term_that_a_rule_outlasts`.

**Cost.** As for permit-80: a term that was given a date ends early by the step.
