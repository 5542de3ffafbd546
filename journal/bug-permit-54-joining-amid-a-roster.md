# permit-54: a joining that overlaps a roster may end as neither order would (open)

**Found by** [the model](model-of-overlaps.md), in seed 343128. It has not been shown on real processes.

**How it shows.** A `device sync` adds `cem` as a lead, while a `mission join` makes him a plain member. Both succeed, and an edge to `cem` is open that the model has closed.

**Tried.** Only reading. A roster leaves its lane while it adds devices, so the joining may fall between the adding and the making of the lead.

**Test.** `the_model_agrees_on_a_joining_that_overlaps_a_roster` is expected to fail.
