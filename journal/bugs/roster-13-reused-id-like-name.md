# A reused id with a like name passed for a marriage

**Found** by a reading of the stated limits, and shown on real processes. The earlier holder's phone stayed in the mission.

**Cause.** Only the names and the mission were compared.

**Fix.** A new name stops the run if the row's hire date is within the last 60 days, or over 60 days after the phone was added. That needs no stored date.

**Test.** `crates/authority/tests/logic/people.rs`: `a_new_name_with_a_new_hire_date_or_a_note_is_no_marriage`.

**Cost and limits.** Without hire dates the file equals a marriage's, and passes. A rehire who marries needs `--same-people` once.
