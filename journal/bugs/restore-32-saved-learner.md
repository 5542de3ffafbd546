# An abandoned replacement locked operators out

**Found by** an independent tester of the operator's tools. The fix of restore-10 had caused it.

**How it showed.** `authority replace` exited with 3, and the old node was kept. After `authority list --save`, one dead node made `revoke` exit with 3, while the authority led and the stolen phone collected.

**Cause.** `--save` wrote the dead learner into `admin.toml`. A command wants its leader confirmed by most of the nodes there, which was now three of four.

**Fix.** Only voters are saved. **Test.** `test_an_abandoned_replacement_locks_no_operator_out`.

**Cost.** None. The learner stays in `authority list` until its zone's next replacement.
