# Half a roster opened edges that neither roster permits

**Found by** reading, and then shown on the authority's logic: 7,326 such edges among 480 devices.

**How it showed.** A large `device sync` lost its leader between two parts, and nobody repeated it. Those who had moved got edges to those who were yet to move out of the same mission.

**Cause.** Each part moved some devices whole, and the next leader made the edges fit what was logged.

**Fix.** A roster in parts logs all that it takes away before anything that it gives. So what is logged is always within the old roster or within the new one.

**Test.** `a_repeat_finishes_a_roster_whose_leader_was_lost_between_two_parts_and_nothing_is_destroyed`.

**Wrong turns.** At first the repeat took movers who were in no mission for leavers, and wanted proof that they were the same people. Their leaving now says that it is half of a move.

**Cost.** Up to twice as many parts. Until the repeat, movers may be in no mission, and their mail is held.
