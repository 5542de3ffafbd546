"""The app gives up an urgent message that it never sent, and says "May or may not have arrived".

The desk's phone is replaced while she is offline. She writes to it afterwards, and the app is locked or asleep before
her next connection. Nothing says "Not sent", and no screen calls her to it. If it has files, or was for a mission whose
other members get it, there is no "Send again" either.

Promise (docs/device-library.md): `in_doubt` means that it is not sent. P5: a sender is told of what will not come.

Cause: each start of the app counts as a reboot, so the device cannot tell that the message is newer than the
revocation, and ends it as `in_doubt`. The app has no text for that state, and treats it as `unknown`
(crates/app/src/view.rs, `tone_of` and `calls`). Only a message that may be too old is set aside for her to send.
"""

import time

import pytest

from harness.browser import team
from harness.command import need, wait_for


@pytest.mark.open_bug("app-310")
def test_it_comes_or_she_is_told_that_it_did_not(deploy, control):
    net, ana = team(deploy)
    ana.go_offline()
    ana.lock()
    net.replace_phone("hq", "new-hq", "--broken")
    # Beyond any doubt that the clocks leave.
    time.sleep(8)
    ana.unlock()
    ana.open("hq")
    ana.type("We need a doctor")
    ana.run("await page.getByLabel('Urgent').check()")
    ana.write("We need a doctor")
    if not control:
        ana.lock()
        ana.unlock()
        ana.open("hq")
    ana.come_online()
    ana.expect("Up to date.")
    need(wait_for(lambda: not ana.text(".own .tone-waiting"), 60), ana.text())
    fate = ana.text(".own .fate")
    assert net.recv("new-hq").bundles or "Not sent" in fate or "Not delivered" in fate, fate
