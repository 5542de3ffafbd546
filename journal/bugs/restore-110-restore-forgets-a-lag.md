# restore-110: a restore forgot that the time had been behind, and a release freed a thief's mail

**Found by** looking for the relatives of [restore-80](restore-80-restore-forgets-a-step-back.md), and shown on the authority's logic with the relays' gate.

**How it showed.** The network's time is two hours behind when a phone is lost. It is corrected, and the authority is restored from a backup from before that. A release by the true time of the loss freed what the thief had sent.

**Cause.** Only the authority's log had the step.

**Fix.** Each such step has a card, which every relay keeps.

**Test.** `a_restore_does_not_forget_that_the_time_was_behind`.
