# app-1: an urgent order came with no sign, and a backlog was marked read unseen

**Found by** an independent tester of the web app.

**How it showed.** She had scrolled up by 200 pixels, and an urgent order changed nothing on the screen. Of 70 messages that came at once she saw 7, and none counted as unread.

**Cause.** A conversation had one number for "read up to here", so whatever she jumped over was read. The page held only the latest entries, so a backlog pushed the first unread one out of it.
And the line at the top told only of other conversations, and only while they had something unread.

**Fix.** A conversation keeps the ranges that she has seen, and the page reports exactly the entries that are half in sight with no dialog over them. The entries shown are anchored where she is.
The engine works out each conversation's *calls*: urgent, to acknowledge, not sent, unread. The list, the top line, a line below the thread and every dialog draw from those, and a tap on a line goes to the entry.

**Not chosen.** A larger window moves the bug to a larger backlog. Keeping the one number, and refusing to move it across a jump, calls an order unread that she has just acknowledged.

**Tests.** `test_urgent_order_below_the_view_gives_no_sign.py`, `test_backlog_in_the_open_conversation_is_marked_read_unseen.py`, and `app/tests/attention.js`, where the order is the 31st of 731.

**Cost.** Scrolling to the end no longer clears the count. Each kind of call takes a line of a small screen. The rows gain fields, and old ones read as they are.

**Review.** An order that came during a download of 200 MiB showed. An order and an unread message that 0.5.0 had stored still called after the update. Over 100 open orders broke it: [app-20](app-20-oldest-order-deleted-unseen.md).
