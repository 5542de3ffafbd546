"""A standby hears *accepted* of an order that no relay will hand over, for a member who is in the mission.

The primary had the order blocked while ben was out, and died before its application had recorded that. Ben has
returned. A repeat of a cancelled order is `unknown` at once, but a block for a leaving goes unnoticed.
"""

import time

import pytest

from harness.command import need

ORDER = "Hold the bridge"


@pytest.mark.bug("truth-715")
def test_an_order_that_a_standby_calls_accepted_comes(net, control):
    net.team("hq", "ben")
    net.dev("hq", "settings", "--failover", "on")
    net.copy("hq", "standby")
    net.tickets["order"] = net.dev("hq", "prepare", "--mission", "ridge", "--", ORDER).last["ticket"]

    net.op("mission", "leave", "ridge", "ben", "--yes")
    time.sleep(2)
    if not control:
        need(net.send_recorded("hq", "order", ORDER, must=False).last["state"] == "not_member", "ben has not left")
    net.op("mission", "join", "ridge", "ben")
    time.sleep(2)

    net.recv("standby")
    state = net.send_recorded("standby", "order", ORDER, must=False).last["state"]
    heard = net.recv("ben")
    need(not control or state == "accepted", f"the order is {state}")
    assert state != "accepted" or heard.texts == [ORDER], f"it is {state}, and ben hears {heard.of('skipped')}"
