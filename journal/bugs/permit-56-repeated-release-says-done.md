# permit-56: the authority undid a release of an earlier phone's last reports

**Found by** [the model](../model-of-overlaps.md), in seed 368253, as a release that said done while a revocation was pending. It has not been shown on real processes.

**How it showed.** `ana` left a mission, got a new phone, and her explicit grant then ran out. A release of her old phone's reports said done. The leader at once reopened the edge and held it again, which ended the release, so nothing was delivered.

**Cause.** A new phone's grant knows that its end is final by the limit on the grant before it. The release put another limit on that one, and the edge then looked as if it had merely lapsed.

**Fix.** A limit on released mail no longer hides the edge's own from the other grants. The model had the same mistake, and was mended likewise.
That mending first went too far, as seed 406869 showed: a limit that is the very end of the edge still counts.

**Wrong guess.** That the repeat waited for the wrong number.

**Test.** `a_release_of_an_earlier_phones_reports_is_not_undone_by_the_authority`, and the seed.
