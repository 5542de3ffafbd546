# roster-204: a sync gave no hint that it had moved a phone by name alone

**Found by** an independent tester of rosters.

**How it showed.** In a roster with no ids, one Ana Silva left `ridge` and another joined `harbour` in one night. The leaver's phone got `harbour`'s orders, and the sync said nothing of it.

**Cause.** A true move gives the very same file, so no rule can tell the two apart. But the sync did not say that it had guessed.

**Fix.** A sync or import, and its preview, list each joined phone that a row with no id gives a new mission, and advise a column of ids. Programs get `people.moved_by_name`.

**Wrong guess.** We first left out rosters whose column is headed `device`, as those name no people. The scene's has people under that heading.

**Test.** `test_roster_without_ids_gives_a_leaver_her_namesakes_orders.py`.

**Cost.** One more line for every move in such a roster. The move is still made.

**Review.** Only read. Nothing was found.
