# `Fired` and `Formerly employed` meant "stays"

**Found** by an independent tester of field use. The sync exited 0, and the leaver's phone collected the next order.

**Cause.** One column's unknown word was dropped if another column said "stays". And a phrase meant "stays" if one of its words did, whatever the others were.

**Fix.** A status means "stays" only if all its words are from one small vocabulary, and no column makes up for another. Numbers under `Status` are codes, and need `--active` or `--left`. Those options no longer turn a yes under `Suspended` round.

**Test.** `crates/operator/tests/leavers.rs`: `a_status_means_stays_only_if_all_of_it_is_understood`.

**Cost and limits.** A company's own word, such as `Field Tier 2` beside `Active`, now needs `--active`. An older test had that word pass, and was changed: nothing but a list of words could tell it from `Let go`.
