# roster-21: an everyday word made a column of leavers harmless

**Found by** an independent tester of the operator's tools.

**How it showed.** The only word on leaving stood under `Login Enabled`, `Last Date of Service` or the like. The sync exited with 0, and the leaver collected.

**Cause.** One word from the list of other things excused a whole heading. The fix for roster-3 had mended that for headings with `status` alone.

**Fix.** The words that head a leaving too, such as `service` and `login`, excuse nothing beside a word of standing, such as `enabled`, `term` or `still`. A title that ends in `(Terminated)` stops the run, as a name does.

**What we dropped.** Demanding that every word of a heading be known would stop a directory's export at `onPremisesSyncEnabled` and its like.

**Tests.** `an_everyday_word_excuses_no_column_that_speaks_of_standing`, and a scene.

**Cost.** `Mobile Enabled` stops a run until it is named with `--column unread=`.
