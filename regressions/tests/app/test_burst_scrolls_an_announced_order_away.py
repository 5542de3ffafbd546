"""While she looks away, a few plain messages scroll an announced urgent order off the screen, as read.

Promise (docs/app.md): if she cannot write to its sender, an urgent message shows until she has read it.

Cause: it counts as read the moment that it shows, and the conversation follows new messages past what is read
(app/src/page/reading.ts).
"""

import pytest

from harness.browser import team


@pytest.mark.bug("app-380")
def test_it_stays_in_sight(deploy, control):
    net, ana = team(deploy, talk="announce")
    net.order("hq", "ridge", "Good morning")
    ana.open("ridge")
    net.order("hq", "ridge", "Leave the valley", "--urgent")
    ana.expect("Leave the valley")
    for number in range(1 if control else 10):
        net.order("hq", "ridge", f"Weather {number}")
        ana.expect(f"Weather {number}")
    assert "Leave the valley" in ana.in_sight()
