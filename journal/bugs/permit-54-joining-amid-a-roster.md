# permit-54: a roster undid a joining that overlapped it

**Found by** [the model](../model-of-overlaps.md), in seed 343128. It has not been shown on real processes.

**How it showed.** A `device sync` added `cem` as a lead, while a `mission join` made him a plain member. Both succeeded, and he led, with a lead's edges.

**Cause.** A roster adds a joiner as a plain member, outside its lane, and then gives him the rest. The joining fell between the two, and found nothing to do.

**Fix.** A joining or a move that names a joiner of the running roster waits for that roster. Leavings wait for nothing, as before: the roster already respects those.

**Test.** `a_roster_undoes_no_demotion_of_its_own_joiner`, and the seed.

**Cost.** That wait, for those devices alone.
