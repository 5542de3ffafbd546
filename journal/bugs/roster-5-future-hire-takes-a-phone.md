# A `Pre-hire` row gave a leaver's phone to a new hire

**Found** by an independent tester of permissions. Two syncs exited 0, and the former employee's phone collected the new hire's orders.

**Cause.** A row that counted as left was spared the checks, since it gives no mission, but still stored its id or its new name. The next day's row then matched a known id.

**Fix.** Such a row stores nothing.

**Test.** `crates/authority/tests/logic/people.rs`: `a_row_that_counts_as_left_changes_no_identity`.

**Cost and limits.** Someone who leaves on the day on which the roster gains its ids has none, so a rehire needs `device identify` to get her old phone.
