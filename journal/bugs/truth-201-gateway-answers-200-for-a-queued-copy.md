# The gateway answered 200 while a copy was queued

**Found by** an independent tester of the connectors.

**How it showed.** One recipient was revoked, and the other's copy was only on the gateway's disk. The answer was 200, "no longer queued".

**Cause.** The gateway made one word of all the copies' states, in which a failure outranks *queued*, and took its status from that word. `postern send` had another ranking.

**Fix.** The core answers both questions, apart: `Progress::is_queued` gives the status, and `State::of_bundle` the word, for the command too. *Unknown* now outranks other failures, and *queued* outranks *held*.

**Test.** The scene `test_gateway_answers_200_while_a_copy_is_queued`.

**Dropped on paper.** 202 for every queued copy: an order to a mission with one unused invite would never get 200. Those members stay the one exception, and `states` counts them.

**Cost.** None.

**Review.** It was only read, with no find.
