# Not a bug: a return to a mission, across a restore and a retirement

**The suspicion.** Under an outgoing key a leaving is believed, and the return after it is not. So someone who left and rejoined in the stretch that a restore loses could be out again.

**What was run.** `a_return_outlasts_a_restore_and_a_retirement_if_it_was_done_or_is_repeated`, on the authority's logic and not on real processes.

**Result.** A return that two relays of three had saved is back, since the leader hears half of the relays before it takes a retiring key. One that only a single relay had was still pending.
The manual says that such a joining may be lost and must be repeated, and its repeat reopens the edge.
