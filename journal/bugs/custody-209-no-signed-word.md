# custody-209: a relay had no signed word for a stolen phone

**Found by** an independent tester, in 3 of 10 tries with an authority that failed just after a commit. The app did not wipe itself.

**Cause.** The revocation comes with the leases, but the card that a phone believes came later, on the feed.

**Fix.** The leader sends the card to the phone's custodians on the lease link, ahead of the revocation. They keep it in memory, for dismissals only. Phones need no change.

**Wrong guess.** We first sent the card as the directory had it, and the new test showed that it still said *good*: it follows a revocation by one more log entry. The leader now signs the coming standing under the present number.

**Dropped on paper.** To show the phone the revocation itself would name other devices, and help no phone on 0.5.0.

**Tests.** `a_revoked_phones_custodians_have_its_card_ahead_of_the_revocation` in the authority, and `a_stolen_phone_gets_signed_word…` in the relay, whose stand-in for the authority now sends that frame.

**Cost.** A revocation waits for up to 64 signatures for each relay. Beyond 64 of one relay's phones at once, cards came only with the feed, until restore-544.

**Review.** Only read. No way was found for a good phone to get such a card.
