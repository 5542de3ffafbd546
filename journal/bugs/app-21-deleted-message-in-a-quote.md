# app-21: a deleted message stayed on the screen as a draft's quote

**Found by** an independent reviewer of the web app's fixes. Rank 2.

**How it showed.** She began a reply, and deleted the conversation. The message still showed above her draft, until the app was locked.

**Cause.** The fix of [app-6](app-6-draft-loses-its-urgency.md) gave the draft a copy of what it answers, which outlived the original.

**Fix.** The draft has only the id, and the quote is looked up each time. Her own text stays.

**Test.** `test_deleted_message_stays_in_the_drafts_quote.py`.

**Review.** The draft keeps nothing of the quoted message but its id. In Chromium, the draft's quote said that the message is not on this phone, after a deletion and a lock.
