# permit-676: a sync that overtook a demotion saved the lead

**Found by** an independent reviewer, by [comparing overlaps with both orders](permit-670-a-sync-saves-a-thiefs-place.md). Rank 2. Shown in the logic rig only.

**How it showed.** A long `mission join` makes leads plain members, and a roster leaves one of them out before her part. The demotion was *committed*. A later roster that said nothing of leads brought her back as a lead.

**Cause.** The job passes over a leaver, so as not to bring her back. Her leaving had noted that she led until then.

**Fix.** The job logs her leaving of that mission once more, which drops the note. She comes back as a member.

**Test.** `a_night_off_the_roster_that_overtakes_a_demotion_does_not_save_the_lead`.

**Cost.** The demotion's audit entry says that she leaves.

**Review.** On real programs, a roster overtook the demotion of 450 leads. Its leaver came back as a plain member.
