# phone-106: with a lost page and no room to mend it, `confirm` was refused after a restart

**Found by** a reviewer of the fix for [phone-2](phone-2-unreadable-item.md), and then shown on the real programs for 2 of a store's pages.

**How it showed.** The application handled what it could read, and was started again once there was room. `confirm` of its last number failed with `bad_input`, until it had read the inbox again.

**Cause.** The record of how far the inbox was shown could not be written without the lost page. That failure is passed over, so that a full disk keeps back no mail.

**Fix.** The number then goes into the file's header, which takes one page of log and no other page. A salvage keeps it, and `confirm` goes by the higher of the two.

**Test.** `test_what_was_shown_beside_a_lost_page_with_no_room_to_mend_it_can_be_confirmed`, which tries each page.

**Left.** On a disk that cannot take one page even after giving up its reserve, `confirm` is still refused until the inbox is read again. Nothing is lost.
