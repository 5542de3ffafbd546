# A file cut before its last status brought a leaver back

The rest is ended in [declared-rosters.md](../declared-rosters.md).

**Found** by an independent tester of permissions. The file ended just after a comma, the sync exited 0, and she collected her held mail.

**Cause.** Only a missing cell counted as a cut, and an empty or shortened one did not.

**Fix.** Refusing every file that ends in a status or a last day would refuse many whole ones. So the reader refuses a last row that is shorter than all others, or alone lacks a status, and else tells the authority which cell may be cut. Such a row brings no leaver back.

**Test.** `crates/authority/tests/logic/people.rs`: `a_damaged_file_brings_no_leaver_back`, and `a_file_that_stops_before_its_last_status_is_refused` in the reader's tests.

**Cost and limits.** A file that is cut just before a new leaver's last day looks whole, and she stays until the next one. Byte for byte it is the file of the night before from an exporter that writes no last line break, so only refusing all such files would help, and many are whole. A scene for it is expected to fail.
