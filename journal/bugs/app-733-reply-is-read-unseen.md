# app-733: a reply above the keyboard counted as read, though no word of it had shown

**Found by** an independent tester of the clients. Rank 2.

**How it showed.** She types, and the keyboard leaves 280 or 300 px of the page. Of a reply, only its sender's name and the quote of her own words fit. It counts as read, so nothing calls her to it. A message with no quote showed its text or stayed unread, at each of five heights.

**Cause.** `shows` in `app/src/page/reading.ts` takes an entry that fills half of the box for seen, whichever part of it does.

**Fix.** An entry is in sight only if its text is too. Where the text would not fit, the conversation scrolls past the name and the quote.

**Test.** `test_reply_above_the_keyboard_is_read_unseen.py`.

**Review.** In a browser, at six heights from 200 to 720 px, no unseen reply counted as read.
