"""A standby hears *accepted* of an order that no relay will hand over, for a member who is in the mission.

The primary had the order blocked while ben was out, and died before its application had recorded that. Ben has
returned. A repeat of a cancelled order is `unknown` at once, but a block for a leaving goes unnoticed.
"""

import time

import pytest

from harness.command import need
from harness.library import load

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


@pytest.mark.bug("truth-715")
def test_nor_does_a_backup_call_a_blocked_orders_file_accepted(net, control, tmp_path):
    """Control: the original never connects while ben is out."""
    net.team("hq", "ben")
    net.recv("hq")
    (file := tmp_path / "map").write_bytes(bytes(5_000))
    offline = ("--proxy", f"http://{net.address()}", "--timeout", "1s")
    order = net.order("hq", "ridge", ORDER, "--attach", file, *offline, must=False).last["id"]
    net.copy("hq", "backup")

    net.op("mission", "leave", "ridge", "ben", "--yes")
    time.sleep(2)
    need(control or "not_member" in net.outcomes("hq", order), "the order was not blocked")
    net.op("mission", "join", "ridge", "ben")
    time.sleep(2)

    net.dev("backup", "recv", "--follow", "--timeout", "5s", must=False)
    states = [it.state.name for it in load(net, "backup").file_deliveries(order)]
    assert states == ["ACCEPTED" if control else "UNKNOWN"]
