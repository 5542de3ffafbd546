# file-1403: an unsent bundle could lose its files

**Found by** seed 330005715.

**How it showed.** While the authority was out, relays without a lease stored a bundle, so its files started. Then its grant lapsed, and no relay confirmed it. The files expired a moment before their bundle, and their pieces were erased. The bundle was set aside, and went again without them.

**Fix.** Pieces stay for as long as any copy of their bundle is queued, since that can yet be set aside.

**Test.** `a_file_that_ends_ahead_of_its_unconfirmed_bundle_is_kept_for_sending_again`.
