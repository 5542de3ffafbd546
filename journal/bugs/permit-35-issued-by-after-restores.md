# After a restore, `--issued-by` missed an edge that the key had extended

**Found by** [the model](../model-of-overlaps.md), in seed 321918. It has not been shown on real processes.

**How it showed.** A key extended a mission, and both ends of an edge left that, which cut the edge back to its old end. The authority was restored from a backup older than the extension. `suspend --issued-by` for that key then left the edge open.

**Cause.** A restore took a relay's copy of a grant only if that lasted longer. This one lasted just as long, but alone knew of the key's issue.

**Fix.** A restore also takes a copy that tells of an issue which the log lacks, and merges all of its issues.

**Test.** `the_model_agrees_on_a_suspension_by_issuer_after_two_restores`.

**Wrong turn.** Keeping the copy's last issuer when it is adopted did nothing, since the copy was never adopted.

**Cost.** A restore logs a few more grants.
