# A namesake brought a leaver's phone back

**Found** by a reading of the stated limits, and shown on real processes. Under the heading `device`, a leaver's name came back unasked within seven days.

**Cause.** It was by design: refusing the file would have kept that night's real leavers in.

**Fix.** The exception is gone, and so is its reason. A return without an id or `--same-people` is left out and reported, the other rows are applied, and the command exits with 1.

**Test.** `crates/authority/tests/logic/people.rs`: `a_devices_name_brings_no_leaver_back_and_the_other_rows_go_in`. It replaces the test of the exception.

**Cost and limits.** Mending a bad file that has no ids takes `--same-people`.
