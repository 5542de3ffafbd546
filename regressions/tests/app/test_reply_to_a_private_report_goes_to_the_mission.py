"""A lead taps Reply on a report that only leads have had, and every member reads her answer.

Cause: a reply went to the conversation that it was written in, and no phone can tell who else has had a message.
Control: she chooses "Reply to all".
"""

import pytest

from harness.browser import team


@pytest.mark.bug("app-973")
def test_a_reply_goes_to_the_sender_alone(deploy, control):
    net, ana = team(deploy, "ben", "cem", talk="leads")
    net.op("mission", "join", "ridge", "ana", "--lead")
    ana.expect("cem")
    net.recv("ben")
    report = net.order("ben", "ridge", "I think that cem steals").last["id"]
    ana.open("ridge")
    ana.expect("steals")
    ana.tap("Reply to all" if control else "Reply")
    ana.expect("steals")
    if control:
        assert ana.shows("This goes to the whole mission (3)")
    ana.write("We will search his tent")
    ana.expect("Sent, not yet delivered")
    assert [it["message"].get("reply_to") for it in net.recv("ben").bundles] == [report]
    assert [len(net.recv(name).bundles) for name in ("cem", "hq")] == [control, 1 + control]
    assert "steals" in ana.text(".own blockquote")
