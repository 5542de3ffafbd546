# A backup from before a retirement never opened if the relays were lost too

**Found by** an independent tester of the operator's tools.

**How it showed.** `status` asked for `rotate-key`, which exited with 2 and blamed the release.

**Cause.** The nodes' folders knew that keys 1 and 2 were retired, but only relays had had the cards of keys 2 and 3. Epochs have no gaps, so the next key had to be 2.
The authority demanded the invite key of the retirement along with it, and the command derives those only up to the new key's epoch.

**Fix.** A key that is retired from the start needs no invite key, and `rotate-key` makes as many as the gap takes.

**Test.** `a_retirement_whose_cards_are_lost_with_the_relays_does_not_keep_the_authority_closed`.
