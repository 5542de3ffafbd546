"""Two taps on "Send again" send the message twice, and its recipient gets both.

Promise (the brief; docs/promises.md, P5): duplicates are removed. app/src/page/parts.tsx:48: a double tap sends
once.

Cause: the guard lasts only until the engine has answered, which takes some milliseconds. Nothing notes that an
entry was sent again, so its button stays for good (app/src/page/entry.tsx:86-88), and each tap makes a bundle with
a new id.
"""

import time

import pytest

from harness.browser import team
from harness.command import need


@pytest.mark.bug("app-12")
def test_it_comes_once(deploy, control):
    net, ana = team(deploy)
    ana.open("hq")
    ana.write("Send 40 tents")
    ana.expect("Sent, not yet delivered")
    net.replace_phone("hq", "new-hq", "--broken")
    ana.expect("Send again")
    time.sleep(3)
    ana.tap("Send again")
    time.sleep(0.25)
    if not control and ana.run("return page.getByRole('button', { name: 'Send again', disabled: false }).count()"):
        ana.tap("Send again")
    ana.expect("Sent, not yet delivered")
    time.sleep(2)
    texts = net.recv("new-hq").texts
    need(texts, "nothing came")
    assert texts == ["Send 40 tents"]
