# roster-24: a grant that said `Approved: TBD` was made at once

**Found by** an independent tester of the operator's tools.

**How it showed.** `grant import` exited 0 and the device collected, though its row said `TBD` under `Approved`, `no` under `Approved by security`, or `Revoked` under `Access`.

**Cause.** Mostly our repair of [roster-22](roster-22-grants-that-are-not-in-force.md)'s fix, which had refused ordinary files. It took every word for a missing value as "in force", and passed over any heading with *by* or *on*. No column was judged by what it held.

**Fix.** A column is a status if its heading or its cells show one. There, a missing value is in force only if the whole column is empty. Under a heading about who approved or when it starts, a no, an undecided word or a day to come stops the run. So does a lone word such as `Revoked` under any heading.

**What failed.** A reviewer's 45 files showed that the first version still let `Approval: no` in, and that a cell of three words turned its own column's check off. It also stopped ordinary columns such as `Granted` with days, and `Notes` with one `approved`. Both are mended, and are in the tests. The reader still goes by words, so a column in other words, or another language, is passed over.

**Tests.** The scene `test_a_row_that_is_not_approved_grants_nothing`, seen to fail without the fix, and more cases in `a_grant_that_has_ended_or_has_yet_to_begin_stops_the_run`, with ordinary files beside them.

**Cost.** A file of grants with further columns is read once more. One whose status is filled in for some rows only now stops.
