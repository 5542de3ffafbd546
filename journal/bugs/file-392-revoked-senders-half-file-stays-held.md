# file-392: a revoked phone's half-sent file stays `held` until it expires

Open. It is left of [file-5](file-5-file-stays-coming.md). Nothing waits for such a file.

**Cause.** One relay's missing piece proves no loss, and only a sender can ask two.

**What would end it.** The poll for slips could bring each custodian's first hole, once both know of the revocation. It must first be shown that no copy still on its way can fill that hole. Not tried.

**Test.** `test_it_is_not_called_held_for_good`.
