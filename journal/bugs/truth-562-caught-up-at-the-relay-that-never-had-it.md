# truth-562: *caught up* behind a lost bundle, at the relay that never had it

**Found by** the fixer of [truth-202](truth-202-caught-up-behind-a-lost-bundle.md), as what that left.

**How it showed.** A bundle is accepted by two custodians while the third is away, and both their disks damage it. The third has the next bundle, no damage of its own, and says *caught up*.

**Cause.** A verdict told only of its own relay's damage.

**Fix.** Each merge ends with the peer's time of damage. A verdict gives the later of its relay's own, and the time by which both other custodians had had some. One damaged peer is not enough, since an accepted bundle is in two zones.

**Test.** `a_verdict_tells_of_damage_at_both_other_custodians`.

**Cost.** [truth-563](truth-563-unrelated-damage-delays-a-gap.md) takes two damaged custodians, where it took three.

**Beyond it.** A disk that was wiped or rolled back finds no damage, and a peer on 0.5.0 tells of none. Two such faults are beyond the limits of P1, which P7 shares.

**Review.** Read, and its test run again. Its cost is now paid only if the two custodians' damage overlaps: [truth-631](truth-631-repaired-damage-delays-a-gap.md).
