# app-731: discarded mail was still called "on hold"

**Found by** an independent tester of the clients. Rank 3.

**How it showed.** A stolen phone's order is in quarantine, and the app says "They may come later". After `quarantine discard` it says so until it connects anew: for all of a minute in one run. An edge that was held with `bundle_missing` also kept its mark after it was revoked, beside "will not come".

**Cause.** As for [http-730](http-730-held-outlasts-the-hold.md). The app asks for a new verdict only after a held sender's bundle or notice, and a discard brings neither.

**Fix.** That of http-730.

**Test.** `test_discarded_mail_is_still_called_held.py`.
