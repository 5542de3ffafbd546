"""An urgent order that comes while "Delete this conversation" waits for her answer is destroyed unseen.

Its sender hears *delivered*, and nothing on the phone tells of it afterwards.

Promise (docs/app.md): an urgent message stands out until it is acknowledged. P1: an accepted bundle is never lost.

Cause: `Forget` names no last entry, as `MarkRead` does, so it takes whatever the conversation has by then, unread
and unacknowledged entries too (crates/app/src/protocol.rs, crates/app/src/history.rs). The dialog does not tell of
any (app/src/page/conversation.tsx:113-118).
"""

import time

import pytest

from harness.browser import team
from harness.command import need


@pytest.mark.bug("app-5")
def test_the_order_is_seen_or_kept(deploy, control):
    net, ana = team(deploy)
    for number in range(12):
        net.send("hq", "ana", f"Old report {number}")
    ana.expect("Old report 11")
    ana.open("hq")
    ana.tap("About this conversation")
    ana.tap("Delete this conversation")
    time.sleep(1)
    before = ana.in_sight()
    if control:
        ana.tap("Delete")
    order = net.send("hq", "ana", "Leave now", "--urgent", "--ask-ack").last["id"]
    need("delivered" in net.outcomes("hq", order), "it was not delivered")
    was_told = False
    if not control:
        was_told = ana.in_sight() != before
        ana.tap("Delete")
    time.sleep(3)
    assert was_told or ana.shows("Leave now", 5), f"it shows {ana.text()!r}"
