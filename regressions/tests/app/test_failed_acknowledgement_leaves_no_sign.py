"""If her acknowledgement cannot be delivered, no screen but the order's own place says so.

Here the desk's phone is replaced while the acknowledgement waits. One that expires on her phone does the same.

Promise (docs/app.md): an urgent message shows on every screen until it is acknowledged, and its sender sees who has
done so.

Cause: the tap takes the order off the conversation's open ones for good (crates/app/src/history.rs, `note_own_ack`).
Its button comes back when the acknowledgement fails (view.rs, `can_ack`), but its call does not.
"""

import pytest

from harness.browser import team
from harness.command import need, wait_for


@pytest.mark.bug("app-312")
def test_an_order_that_asks_again_shows_in_the_list(deploy, control):
    net, ana = team(deploy)
    net.order("hq", "ridge", "Leave by the north road", "--ask-ack")
    ana.expect("Please acknowledge")
    ana.open("ridge")
    ana.go_offline()
    if not control:
        ana.tap("I have read this")
        ana.expect("Your acknowledgement")
    net.replace_phone("hq", "new-hq", "--broken")
    ana.come_online()
    ana.expect("Up to date.")
    need(wait_for(lambda: "I have read this" in ana.text(), 60), ana.text())
    ana.back()
    assert ana.shows("Please acknowledge", 5), ana.text()
    ana.open("ridge")
    ana.tap("I have read this")
    ana.expect("Your acknowledgement: Sent")
    ana.back()
    assert "Please acknowledge" not in ana.text()
