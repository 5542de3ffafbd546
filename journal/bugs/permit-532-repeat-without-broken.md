# permit-532: a repeat without `--broken` passed for a quarantine

**Found by** reading, and shown on the real programs.

**How it showed.** `device replace --broken` is pending. The operator learns that the phone was stolen, and runs it again without `--broken`. That exited with 0, while all that the thief had sent was delivered.

**Cause.** A replacement soon after a slow one is taken for its repeat, whatever its options.

**Fix.** The preview says whether the first has released the phone's mail. The command and the admin API then refuse a repeat without `--broken`, and say how to delete what is not yet collected. A repeat that adds `--broken` is told that the mail is quarantined.

**Not chosen.** To take the release back in the repeat. Commands of 0.5.0 send every repeat without `--broken`.

**Test.** `test_a_repeat_without_broken_does_not_pass_for_a_quarantine`, which failed on the programs before.

**Review.** A reviewer added `test_nor_does_it_through_the_admin_api`, which fails on the programs before.
