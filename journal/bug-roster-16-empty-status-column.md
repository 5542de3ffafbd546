# An empty status column brought every leaver's phone back

**Found** by an independent tester of the operator's tools. Half of the staff was rehired with exit 0.

**Cause.** An empty status meant "stays", and the checks for a damaged file counted only what closes.

**Fix.** An empty status brings nobody back, unless the file gives a status only to leavers. A first version asked only whether the whole column was empty, which missed a column that is half lost. A column can also be missing altogether, so more returns than an ordinary day has leavers are refused too.

**Test.** `crates/authority/tests/logic/people.rs`: `a_damaged_file_brings_no_leaver_back`.

**Cost and limits.** Mending a file that had dropped many people takes `--same-people`, even with ids. One or two leavers still come back if the column is missing, or if it is one of last days and has been emptied, since that file equals a rehire's.
