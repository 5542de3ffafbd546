# A file cut in its last name put another phone into the mission

**Found** by an independent tester of the operator's tools. `unit-12` was cut to `unit-1`, which collected the other's orders.

**Cause.** Only a cut in a mission's name was looked for.

**Fix.** The reader says which cell the file ends in. The authority refuses the row if a cut would explain what it changes: a known phone in a new mission, or a new name or id that is the beginning of a known one.

**Test.** `crates/authority/tests/logic/people.rs`: `a_name_or_an_id_that_may_be_cut_short_moves_no_phone`.

**Lists and grants** were left out at first, since a typed list often lacks its last line break. But a cut list revoked the wrong phone for good, and said *committed* with the stolen one left out. They are now refused if the last name is the beginning of another device's that the list does not have (`check_open_end`). Two scenes show it.

**Cost.** A whole list that ends so needs a line break. The console's pasted list is not checked, since the operator sees all of it.
