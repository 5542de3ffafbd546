# permit-334: the model and the gate disagreed about a returned lead's mail

**Found by** a fresh seed of the operators' model, 304099. The fault was the model's.

**How it showed.** A key makes ben a lead and takes him off the roster, and `suspend --issued-by` follows. A good roster lists him again, and says nothing of leads. An order to him then waited as suspended, where the model had him collect it.

**Cause.** The model suspended the membership of a leaver, who has none. That overwrote the step at which he had left, so it forgot that he had led until then, and brought him back as a plain member. The authority brings him back as a lead by the suspended appointment, as [acts and grounds](../acts-and-grounds.md) wants and permit-330 tests.

**Fix.** For a leaver, the model suspends only the appointment. It now demands the closed outcome, where it had demanded the open one.

**Test.** `a_returned_leads_mail_fares_as_the_model_says`.

**Review.** A reviewer read the model, and agrees. It still suspends the appointment's step, which suspends the lead at her return, and it accepts one outcome as before.
