# app-6: a draft lost its urgency and its quote, and a lock erased it

**Found by** an independent tester of the web app.

**How it showed.** After a look at another conversation, the text went as a plain message. A lock, a change of language or a restart erased it with no word.

**Cause.** A draft was spread over three components and a map in the page's memory.

**Fix.** One `Draft` in `drafts.ts` has all of it. After each change the engine stores it in the encrypted log, and deletes it in the write that queues the message, so a kill cannot bring a sent text back.
A lock waits up to 2 s for the last write. If the store refuses one, the composer says so. A draft stays in view if she can no longer write there.

**Not chosen.** The browser's own storage is not under her lock. To copy each file as she picks it can take a gigabyte for a slip of the thumb, so the draft keeps their names and asks for them again.

**Tests.** `test_urgent_tick_and_quote_are_dropped_from_a_draft.py`, and "a draft outlasts a lock and a kill" in `app/tests/attention.js`.

**Cost.** Up to one small synced write for each key, with one under way at a time.

**Review.** A draft outlasted a lock and asked for its file again, and on a full disk it said that it was not saved. Found: [app-21](app-21-deleted-message-in-a-quote.md).
