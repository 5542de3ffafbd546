# custody-1220: a slow relay never served a phone that returned slowly

**Found by** reading [the quickest custodian](../quickest-custodian.md), and shown in the relay's logic rig with dials 13 s apart.

**Cause.** A phone is served at its fourth try, but tries counted only within 5 s of each other. After 40 failures a phone dials every 6 to 12 s.

**Fix.** Tries count within 18 s. A whole minute would also count tries to come home, which are 20 s apart from the second on, and so let in a phone that is well served elsewhere.

**Test.** `a_phone_that_can_reach_no_other_custodian_is_served_however_slowly_it_dials`.
