# `operator add` could not be repeated

**Found by** an independent tester of the authority.

**How it showed.** It exited with 3 while there was no leader, and the repeat with 2, since the first attempt had left its file.

**Cause.** The key is saved before it is sent, so that the authority never trusts a lost one. The repeat took that file for someone else's.

**Fix.** A file of this network is taken up if no operator has its key, or just this one with the same role and missions. Any other file is refused as before, and none is overwritten.

**Tests.** `a_lost_operator_key_and_all_that_it_issued_are_revoked`, and the regression scene.

**Cost.** Such a repeat sets the key's validity anew.
