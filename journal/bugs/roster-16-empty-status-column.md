# An empty status column brought every leaver's phone back

**Found** by an independent tester of the operator's tools. Half of the staff was rehired with exit 0.

**Cause.** An empty status meant "stays", and the checks for a damaged file counted only what closes.

**Fix.** An empty status brings nobody back, unless the file gives a status only to leavers. A first version asked only whether the whole column was empty, which missed a column that is half lost. A column can also be missing altogether, so more returns than an ordinary day has leavers are refused too.

**Test.** `crates/authority/tests/logic/people.rs`: `a_damaged_file_brings_no_leaver_back`.

**Cost and limits.** Mending a file that had dropped many people takes `--same-people`, even with ids.

**The rest.** One or two leavers still came back if the column was missing, or was one of last days and had been emptied. No reader can tell that file from a rehire's, so the authority now remembers which columns said that she had left (`leaver_notes.rs`). She comes back only by a file in which one of them has a word, by a hire date after her leaving, or with `--same-people`. The note is part of her person's card, so a restore brings it back. The test is `a_leaver_stays_out_while_the_column_that_said_so_is_silent`.

It costs one more log entry in a sync with such leavers, and `--same-people` once for a rehire in a file that has lost the column for good. One scene's set-up did just that, and gained the flag. A leaver of 0.3.0 gets her note from the first file that lists her as left. A column of last days in which only her cell is emptied still equals a correction, and brings her back.

**A wrong turn.** The note first held only a class, the employer's word or a directory's, so that a renamed column would cost nothing. A reviewer then brought her back with someone else's contract end, a remaining `Full-Time`,
and `Suspended` in place of `accountEnabled`. The note now names the columns, and a rehire after a column is renamed takes `--same-people`. The scenes are in `test_roster_histories.py`.
