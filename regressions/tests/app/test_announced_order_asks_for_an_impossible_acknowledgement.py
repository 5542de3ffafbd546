"""In an `announce` mission, an urgent order says "Please acknowledge" for good, and has no way to do so.

Promise (docs/app.md): an urgent message stands out until it is acknowledged, and its sender sees who has done so.
The manual's own fleet mission is `announce` (docs/missions.md, "The whole fleet"). The desk here did not even ask
for an acknowledgement.

Cause: every urgent bundle is made to ask (crates/app/src/history.rs), an acknowledgement is a bundle that needs an
edge back (crates/app/src/session.rs), and the page asks also where it has no button (app/src/page/entry.tsx:48).
"""

import time

import pytest

from harness.browser import team


@pytest.mark.bug("app-11")
def test_she_is_asked_only_for_what_she_can_give(deploy, control):
    net, ana = team(deploy, talk="leads" if control else "announce")
    net.order("hq", "ridge", "Leave the valley", "--urgent")
    ana.expect("Leave the valley")
    ana.open("ridge")
    time.sleep(2)
    shown = ana.text("article")
    assert "I have read this" in shown or "Please acknowledge" not in shown
