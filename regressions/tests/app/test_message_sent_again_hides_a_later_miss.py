"""Once she has sent a mission's message again to one member, another's miss has no call and no button.

Promise (docs/app.md): a message that fails for a replaced phone shows on every screen until she sends it again.

Cause: "sent again" was noted for the whole message, not for each recipient (crates/app/src/sending.rs).
"""

import pytest

from harness.browser import team
from harness.command import need, wait_for

AGAIN = "Send to those who missed it"


@pytest.mark.bug("app-450")
def test_the_second_new_phone_gets_it_too(deploy, control):
    net, ana = team(deploy, "ben", "cy")
    ana.open("ridge")
    ana.write("We need a doctor")
    ana.expect("Sent, not yet delivered")
    need(wait_for(lambda: not ana.text(".own .tone-waiting"), 60), ana.text())
    if not control:
        net.replace_phone("hq", "new-hq", "--broken")
        ana.tap(AGAIN)
        need(wait_for(lambda: net.recv("new-hq").texts, 60), ana.text())
    net.replace_phone("ben", "new-ben", "--broken")
    ana.back()
    assert ana.shows("Not delivered: ridge"), ana.text()
    ana.open("ridge")
    ana.tap(AGAIN)
    assert wait_for(lambda: net.recv("new-ben").texts, 60), ana.text()
    assert control or not net.recv("new-hq").texts
    assert net.recv("cy").texts == ["We need a doctor"]
