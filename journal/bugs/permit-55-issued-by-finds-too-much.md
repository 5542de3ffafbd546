# permit-55: `suspend --issued-by` found something where there was nothing

**Found by** [the model](../model-of-overlaps.md), in seeds 353824 and 356512. Neither had to do with a restore, and neither moved any mail.

**Seed 356512: the authority was wrong.** `device replace --broken` released a dormant grant, which never had a term, and whose edge was later revoked. The command claimed to take that release back.
It now passes over dormant grants. The test is `a_release_of_a_grant_that_never_had_a_term_is_not_said_to_be_taken_back`.

**Seed 353824: the model was wrong.** A replacement of `ben` overlapped the revocation of `ana`, so that her phone had a grant to his new one for a moment. The key later released that grant, and the command rightly took this back.
The model followed the order in which no such grant is made. It now learns of a grant between a phone that an overlap has revoked and one that the same overlap has made. Every verdict is still compared.

**Seed 356668** made the model panic, by asking one order's history about a phone that only the other order had made. That now counts as a disagreement of that history.

**Test.** `the_model_agrees_on_the_seeds_of_rare_overlaps_and_repeats`.
