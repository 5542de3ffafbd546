# custody-224: a phone that asked and never read filled a relay's memory

**Found by** an independent tester of the core.

**How it showed.** One enrolled phone sent `Rewind`s and read nothing. The relay grew by about 30 MB a second.

**Cause.** Each Rewind queued its sender's card again. Papers leave that queue only while the link's backlog is short, so the backlog never grew to where the relay stops reading. In the test of floods, phones always read.

**Fix.** A card is queued once until the queue is empty. Later entries were skipped when their turn came anyway.

**Test.** `test_unread_rewinds_fill_a_relays_memory`, which the tester saw fail.

**Cost.** None.

**Review.** Only read, with no find.
