# permit-674: a release trusts a time that was set back too far before the phone's revocation

**Found by** the fix of [permit-216](permit-216-release-after-an-overcorrection.md), as what it left. Open.

**How it shows.** A network is founded ahead, and set back 20 s too far. A phone was stolen in the 20 s before that, and is revoked only afterwards. A release by the true time of the loss frees the thief's mail.

**Why no fix exists.** Take a right correction, and a theft 17 s after it. Every stamp, the step and the time that the operator gives are the same as here, and the last mail before the step is then a good report that must be freed (restore-82). Only a clock that is right could tell the two apart, and all that the network has are 20 s behind.

**What failed.** We let every time that reads as before the founding count as the founding. The test then passed. But by the same line of code, restore-82's two scenes would free nothing without `--clocks-were-right`; we did not run those. An operator who has just confirmed the clocks gives that option, and has the same leak.

**Test.** `nor_does_it_if_the_loss_reads_as_after_it_and_the_phone_is_revoked_only_then`, which is expected to fail.

**Review.** A second reader agrees, by reading, that the records are the same in both cases.
