# app-22: a lock clears the sign of a failed send

**Found by** an independent reviewer of the web app's fixes. Rank 3.

**How it showed.** A send is refused, and the list says "Not sent: hq". After a lock it says nothing. The text is still in the draft. By the code, a send that a lock cuts while it prepares files leaves no sign either.

**Cause.** The refusal of [app-12](app-12-sends-that-fail-or-repeat.md) is only in the page's memory.

**Fix.** The stored draft has its refusal, and the view lists such conversations. A draft with files is stored as cut short at the tap, and the write that queues the message clears that.

**Left.** On a disk that takes no write, the refusal cannot be stored either.

**Tests.** `test_lock_clears_the_sign_of_a_failed_send.py` has both cases.

**Review.** Read, and its scenes played.
