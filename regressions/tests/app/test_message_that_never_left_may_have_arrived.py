"""The app gives up an urgent message that it never sent, and says "May or may not have arrived".

The desk's phone is replaced while she is offline. She writes to it afterwards, and the app is locked or asleep before
her next connection. Nothing says "Not sent", and no screen calls her to it. If it has files, or was for a mission whose
other members get it, there is no "Send again" either.

Promise (docs/device-library.md): `in_doubt` means that it is not sent. P5: a sender is told of what will not come.

Cause: each start of the app counts as a reboot, so the device cannot tell that the message is newer than the
revocation, and ends it as `in_doubt`. The app has no text for that state, and treats it as `unknown`
(crates/app/src/view.rs, `tone_of` and `calls`). Only a message that may be too old is set aside for her to send.

Control: the app runs on from its last connection.
"""

import time

import pytest

from harness.browser import team
from harness.command import need, wait_for


@pytest.mark.bug("app-310")
@pytest.mark.parametrize("kind", ["text", "order", "file"])
def test_it_comes_or_she_is_told_that_it_did_not(deploy, control, kind):
    net, ana = team(deploy, "ben")
    chat, file = "ridge" if kind == "order" else "hq", net.root / "patients.txt"
    file.write_text("names")
    ana.go_offline()
    if not control:
        ana.lock()
    net.replace_phone("hq", "new-hq", "--broken")
    # Beyond any doubt that the clocks leave.
    time.sleep(8)
    if not control:
        ana.unlock()
    ana.open(chat)
    ana.type("We need a doctor")
    if kind == "file":
        ana.attach(file)
    ana.run("await page.getByLabel('Urgent').check()")
    ana.write("We need a doctor")
    if not control:
        ana.lock()
        ana.unlock()
        ana.open(chat)
    ana.come_online()
    ana.expect("Up to date.")
    need(wait_for(lambda: not ana.text(".own .tone-waiting"), 60), ana.text())
    if not control:
        assert "Not sent" in ana.text(".own .fate"), ana.text()
        ana.delete_conversation()
        assert ana.shows(f"Not sent: {chat}"), ana.text()
        ana.open(chat)
        ana.tap("Send to those who missed it" if kind == "order" else "Send again")
        need(wait_for(lambda: len(ana.messages()) == 2 and not ana.text(".own .tone-waiting"), 60), ana.text())
    bundles = net.recv("new-hq").bundles
    assert [(it.get("urgent"), len(it.get("files", []))) for it in bundles] == [(True, kind == "file")]
    assert len(net.recv("ben").bundles) == (kind == "order")
    ana.back()
    assert "Not sent" not in ana.text()
