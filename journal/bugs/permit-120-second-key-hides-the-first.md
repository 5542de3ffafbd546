# permit-120: a second stolen key hid the first one's resumptions, ends and ids from `--issued-by`

The fix below has given way to [closing all that the key touched](../issued-by.md).

**Found by** an independent reviewer of the fix of permit-73.

**How it showed.** `ana` is suspended. The lost key adds an operator, and both resume her. The runbook undoes the lost key, and then revokes and undoes the other. She went on collecting. A mission's later end stayed in the same way.

**Cause.** In the first run the second key was not revoked yet, so its act counted as a good key's and kept the first in force. In the second run it had lifted nothing, or had replaced only the thief's own value.

**Fix.** Where the key's act follows one by another revoked key since `--since`, both are taken back. So the order of the runs does not matter. The runbook also revokes added operators before it undoes anything.

**Test.** `test_a_key_that_the_thief_adds_hides_nothing`, and `a_second_lost_key_does_not_hide_the_first_ones_acts`. Neither covers ids, which take the same path as ends.

**Cost.** That also takes back the act of a good key that has been revoked since, if the lost key has repeated it. Without `--since`, such a key's ends and ids stay, since it may have retired long ago.

**Not chosen.** Doubting all the keys that the lost one has added. Operators bear no date, and the lost key may have added every good one.
