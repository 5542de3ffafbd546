# check-2: a broken set-up passed for an open bug, and CI played no control

**Found by** an independent review of the tests.

**How it showed.** `open_bug` took any exception for the expected failure. A scene that never reached its check looked just like one that showed its bug. And since CI played no control, a fix that refused ordinary use would have passed.

**Fix.** Only an `AssertionError` counts, and set-ups use `need`, which raises something else. Rust tests of open bugs name their own assertion in `should_panic`. CI plays every control.

**Test.** The first run with the narrower mark failed four of 175 scenes, each for a slip that we had made in moving them onto the shared harness: a browser that was not started, a path in place of a text, and a manual that was looked for in the wrong folder. The old mark would have called all four expected.

**Cost.** The scenes take about twice as long in CI.

**Review.** A second reader found the mark as described, and that every `should_panic` names its message. "Every control" leaves out the heavy scenes, which CI still skips with theirs.
The mark is not strict, so a scene that has stopped showing its bug fails nothing.

**Still left out of CI** are the heavy scenes, of which one takes 17 minutes.

**One control was a race.** In `test_small_budgets_get_done_though_many_receipts_are_owed`, the control asks once, right after the last reader has signed, and once heard 9 of 10. By reading, that receipt had not reached the lead's custodian yet. The set-up now waits until every relay has freed those bundles.
