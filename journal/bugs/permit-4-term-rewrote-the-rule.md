# `mission set --term` wrote the whole rule

**Found by** an independent tester of permissions, and a review of restores.

**How it showed.** `--term` or `--until` lifted the suspension of a thief's `--talk all` and hid who had set it, reopened holds that a restore had brought back, and undid a `--talk none` that ran at the same moment.

**Cause.** The handler filled in the missing fields from the rule as it was then, and the log could not tell a new term from a new rule.

**Fix.** A change without `--talk` is logged as `Retime`, which lifts no suspension and confirms no lost rule. It keeps the rule's issuer, unless it moves the end of an unsuspended rule later.
Commands that change missions take turns (`leader/lanes.rs`), from before they read the state until their entry is applied. That also covers two joinings, or a roster and a joining, that write one membership.

**Tests.** `a_new_term_undoes_no_narrowing`, `a_term_or_an_end_neither_resumes_a_rule_nor_hides_who_made_it`, `a_term_or_an_end_alone_confirms_no_lost_rule`.

**Cost.** A leaving waits while a roster is compared and logged. Revoking and suspending by name wait for nothing.
