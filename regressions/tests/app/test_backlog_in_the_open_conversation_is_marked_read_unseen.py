"""If over 50 messages come at once for the open conversation, it jumps to the last, and calls them all read.

She has left a conversation open while she had no signal. With fewer, it stops at the first new one, and the list
counts the rest as unread. With more, nothing tells that there are new messages above the five in sight.

Promise (app/src/page/conversation.tsx:12): only what has been in sight is marked as read. The brief: no gaps.

Cause: the page holds the latest 50 entries beyond those that were unread when she opened it
(app/src/page/home.tsx:56). The first unread one is then not in it, so `follow` goes to the end
(conversation.tsx:32-34), and `review` marks all up to there (conversation.tsx:24-26). By the code, opening a
conversation with over 550 unread does the same.
"""

import time

import pytest

from harness.browser import team


@pytest.mark.bug("app-1")
def test_what_she_has_not_seen_is_unread(deploy, control):
    net, ana = team(deploy)
    ana.open("hq")
    ana.go_offline()
    ana.expect("No connection.")
    count = 30 if control else 70
    for number in range(count):
        net.send("hq", "ana", f"Report {number}.")
    ana.come_online()
    ana.expect("Up to date.")
    time.sleep(2)
    seen = [it for it in ana.in_sight() if it.startswith("Report")]
    ana.back()
    unread = int(ana.text(".row .count") or 0)
    assert unread + len(seen) >= count - 2, f"of {count}, she has seen {seen}, and {unread} are unread"
