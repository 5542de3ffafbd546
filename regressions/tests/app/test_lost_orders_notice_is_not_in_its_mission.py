"""The notice of an order that will not come stands in its sender's conversation, and the mission's shows no gap.

Cause: a notice does not name the mission (crates/device-core/src/inbox/items.rs).
"""

import pytest

from harness.browser import team


@pytest.mark.bug("app-17")
def test_it_stands_in_the_orders_place(deploy, control):
    net, ana = team(deploy)
    ana.go_offline()
    sent = net.dev("hq", "send", *(("--to", "ana") if control else ("--mission", "ridge")), "Go south")
    net.dev("hq", "cancel", sent.records[0]["id"])
    ana.come_online()
    ana.open("hq" if control else "ridge")
    assert ana.shows("hq took something back", where=".thread"), ana.text()
