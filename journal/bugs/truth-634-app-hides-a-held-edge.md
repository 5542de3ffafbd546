# truth-634: the app showed nothing of mail that waits for its sender

**Found by** the reviewer of [custody-225](custody-225-two-envelopes-keep-a-phone-delayed.md), whose fix caused it, by reading. Rank 3.

**How it showed.** An edge is held with `bundle_missing`. The app had said *delayed*. It now said that it was up to date, and marked no conversation.

**Cause.** The app reads no `Held` event. It asks which senders' mail the relays hold, and this hold is the phone's own.

**Fix.** `awaited_senders` names those senders. The app marks their conversations as on hold, with a text that blames no organization.

**Test.** `a_loss_behind_a_gap_that_may_yet_close_holds_up_only_its_edge` checks that list. No test shows the text in a browser.

**Review.** In Chromium, a faulty sender's two envelopes marked its conversation, with those words, also after a lock. Other mail came. The mark outlasted the edge's revocation: [app-731](app-731-discarded-mail-is-called-held.md).
