# custody-1220: a slow relay never serves a phone that returns slowly (open)

**Found by** reading [the quickest custodian](../quickest-custodian.md), and shown in the relay's logic rig with dials 13 s apart.

**Cause.** A phone is served at its fourth try, but tries count only within 5 s of each other. After 40 failures a phone dials every 6 to 12 s.

**Open.** A fix that counts tries within 18 s passed the logic tests, and has not been played in the simulator. A whole minute would also count tries to come home, and let in a phone that is well served elsewhere.
