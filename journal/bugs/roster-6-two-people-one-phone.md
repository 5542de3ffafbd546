# Two people in one file shared a phone

**Found** by an independent tester of permissions. A hire with someone's former name and `TBD` as her id was merged onto that person's phone.

**Cause.** A row with no id took any device that answered to its name, and rows for one device were merged unasked.

**Fix.** Rows that reach one device must agree in name and id. That alone would miss the night on which the first person's row is gone. So a row with no id also stops the run if other rows have ids and that phone has one, or if it gives a former name a new mission.

**Test.** `crates/authority/tests/logic/people.rs`: `two_people_never_share_a_phone`.

**Cost and limits.** A row whose id cell has been emptied needs its id again, or `--same-people`.
