# A resumption lifted other suspensions

**Found by** an independent tester of permissions.

**How it showed.** A missing phone was suspended. `suspend --issued-by` and `resume --issued-by` then set it free, and so did the same with `--mission`.

**Cause.** A device or an edge had one suspension, which any resumption cleared.

**Fix.** Each suspension names its cause in the revocation itself, so that a restore keeps it (`state/directory/suspensions.rs`). A resumption by mission or key lifts that cause, and relays are told to resume only what has none left. The preview names the rest.

**Tests.** `resuming_a_mission_leaves_a_missing_phone_suspended`, and the model.

**Cost.** A suspension from before 0.4.0 has no cause on record, and must be resumed by name or by a list.

**Review.** A reviewer saw `resume --mission` exit with 0 after an upgrade and resume nobody. It names them as still closed, and the changelog has the step.
Refusing such a resumption was tried and taken out again: an existing test, like scripts that follow the manual, expects counts and exit 0 from a selection that needs nothing.
