# restore-543: `status` calls a relay that has lost its power "heard again"

**Found by** a reader of 0.5.0's known issues. Rank 3.

**How it showed.** From 1.5 s to 4 s after a relay fell silent with its link open, `status` said that it was heard again.

**Cause.** The planner stops counting a relay after 1.5 s of silence, but its last report passes for recent for 4 s. A relay that was well and uncounted was taken for one that had come back.

**Fix.** An uncounted relay is *silent* unless it was heard within those 1.5 s. The sentence also lost its "again", since a relay that both peers miss is uncounted without ever falling silent.

**Wrong guess.** The test first passed on the old code: the stand-in relays named no peers that they were in touch with, so none was ever left uncounted.

**Test.** `status_does_not_say_of_a_relay_that_has_lost_its_power_that_it_is_heard_again`, which failed before.

**Review.** Its tests were run; the reviewer tried nothing more.
