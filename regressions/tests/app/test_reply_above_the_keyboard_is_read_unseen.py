"""She types, and the keyboard leaves 300 px of the page. A reply comes, of which only its sender's name and the quote
of her own words fit. It counts as read, and nothing calls her to it.

Promise (docs/app.md): only what has been on the screen counts as read.

Cause: an entry that fills half of the box is in sight, whichever part of it does (`shows` in
app/src/page/reading.ts). Control: the keyboard is closed.
"""

import time

import pytest

from harness.browser import team

REPLY = "Not by the ford, it is mined"


@pytest.mark.bug("app-733")
def test_it_is_unread_until_its_text_has_shown(deploy, control):
    net, ana = team(deploy)
    ana.open("ridge")
    ana.write("Which way?")
    ana.expect("Sent, not yet delivered")
    question = net.recv("hq").bundles[0]["id"]
    ana.expect("Delivered")
    ana.type("We take the ford")
    if not control:
        ana.run("await page.setViewportSize({ width: 360, height: 300 })")
    time.sleep(2)
    net.order("hq", "ridge", REPLY, "--reply-to", question)
    ana.expect(REPLY)
    time.sleep(3)
    sight = ana.in_sight()
    assert REPLY in sight or ana.run("return page.title()") == "(1) Postern", sight
