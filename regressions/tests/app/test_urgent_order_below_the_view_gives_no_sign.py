"""While she has scrolled up a little in a conversation, an urgent order in it changes nothing on the screen.

Promise (docs/app.md): an urgent message stands out until it is acknowledged.

Cause: the line above the conversation tells only of other conversations (app/src/page/home.tsx:37), the list is
hidden on a phone, and the thread follows new entries only within 60 pixels of its end
(app/src/page/conversation.tsx:21, 31). An installed app shows no title.
"""

import time

import pytest

from harness.browser import team
from harness.command import need, wait_for


@pytest.mark.bug("app-1")
def test_something_on_the_screen_tells_of_it(deploy, control):
    net, ana = team(deploy)
    ana.open("ridge")
    for number in range(12):
        net.order("hq", "ridge", f"Report {number}")
        ana.expect(f"Report {number}")
    time.sleep(1)
    if not control:
        ana.run("await page.getByRole('log').hover(); await page.mouse.wheel(0, -200)")
    time.sleep(1)
    before = ana.in_sight()
    need(any("Report" in it for it in before), before)
    net.order("hq", "ridge", "Leave now", "--urgent", "--ask-ack")
    need(wait_for(lambda: "Leave now" in ana.messages(), 20), "the order did not come")
    assert wait_for(lambda: ana.in_sight() != before, 10), f"the screen still has only {before}"
