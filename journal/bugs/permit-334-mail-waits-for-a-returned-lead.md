# permit-334: the model and the gate disagree about a returned lead's mail (open)

**Found by** a fresh seed of the operators' model. It errs on the safe side.

**How it shows.** A key makes ben a lead and takes him off the roster, and `suspend --issued-by` follows. A good roster lists him again. A bundle to him from a broken phone then waits as suspended, where the model has him collect it.

**Cause.** Not found. It may be the model's, whose part for [suspended returns](../acts-and-grounds.md) is new.

**Test.** `a_returned_leads_mail_fares_as_the_model_says`, which is expected to fail.
