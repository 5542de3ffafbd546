# app-12: a send failed with no word, hung, or went twice

**Found by** an independent tester of the web app.

**How it showed.** A refusal was lost if she had left the conversation. A window that gave way while it prepared a file could send nothing afterwards. Each tap on "Send again" sent a copy.

**Cause.** Each state was in the wrong place. The refusal went with its component. Requests to a worker that was ended were never answered. And nothing stored that an entry had been sent again.

**Fix.** The refusal is part of [the draft](app-6-draft-loses-its-urgency.md), and "Not sent" shows at the top until she has dealt with it. Ending the worker refuses all its requests, and drops the window's drafts.
`SendAgain` names the entry, and marks it in the write that queues the copy, so a second request does nothing.

**Tests.** `test_refusal_is_lost_while_she_looks_elsewhere.py`, `test_window_that_gave_way_while_preparing_can_send_nothing.py` and `test_two_taps_on_send_again_send_two_copies.py`.

**Review.** A double tap on "Send it now" sent once. Found: [app-22](app-22-lock-clears-not-sent.md).
