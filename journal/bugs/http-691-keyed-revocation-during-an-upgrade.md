# http-691: a keyed revocation failed in the midst of an upgrade

**Found by** a reviewer of http-600. No release had it.

**How it showed.** With the admin API on 0.6.0 and the authority on 0.5.0, the keyed revocation of an operator got 409 `invalid`, and the key went on working.

**Cause.** Release 0.5.0 can read neither a request under a key nor the note of an answer. Rank 2.

**Fix.** If the leader cannot read the one, the client sends it bare, and it goes without the other. Until the authority is upgraded, a key thus does what it did in 0.5.0.

**Test.** `test_keyed_revocation_in_the_midst_of_an_upgrade.py`.

**Considered and dropped.** To ask for the leader's release first: a revocation is served where `status` is not.

**Review.** Made 14 keyed changes twice each against an authority on 0.5.0, and all got 200. After its upgrade, the same server refused late repeats of a joining and of a suspension.
