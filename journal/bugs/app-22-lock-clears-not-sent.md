# app-22: a lock clears the sign of a failed send (open)

**Found by** an independent reviewer of the web app's fixes. Rank 3.

**How it shows.** A send is refused, and the list says "Not sent: hq". After a lock it says nothing. The text is still in the draft. By the code, a send that a lock cuts while it prepares files leaves no sign either.

**Cause.** The refusal of [app-12](app-12-sends-that-fail-or-repeat.md) is only in the page's memory.

**Not attempted.** The stored draft would need a mark from the tap on Send, and a conversation with no entries would need calls.

**Test.** `test_lock_clears_the_sign_of_a_failed_send.py` is expected to fail.
