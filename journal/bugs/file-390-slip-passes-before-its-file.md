# file-390: after a release, a slip passed while its file still waited

**Found by** the author of [file-30](file-30-slip-passes-a-closed-gate.md)'s fix, by reading.

**Cause.** The gate judges a piece by the late bound of its arrival. For its slip it was given the index's time, which was the early bound. A release between the two showed the name.

**Fix.** The index has the late bound for a piece. Nothing orders pieces by that time. Pieces that 0.5.0 has indexed may keep the early one.

**Test.** `no_release_shows_a_slip_unless_it_frees_the_file`.

**Review.** Only read.
