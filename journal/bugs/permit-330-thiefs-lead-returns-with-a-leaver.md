# permit-330: a thief's lead of an ordinary mission came back with a leaver

**Found by** the operators' model, once it had rules of its own. Rank 2.

**How it showed.** A stolen key made someone a lead, and a roster left her out. After `--issued-by`, a roster that said nothing of leads made her a lead again.

**Cause.** A leaver gets her part back, and nothing said who had given it.

**Fix.** See [acts and grounds](../acts-and-grounds.md).

**Test.** `a_leaver_does_not_come_back_as_a_lead_of_the_thiefs_making`, whose seeds were seen to fail without the fix.

**Review.** A reviewer read the fix, and tried nothing new.
