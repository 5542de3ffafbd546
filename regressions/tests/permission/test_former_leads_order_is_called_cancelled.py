"""A lead of the whole fleet queues an order offline, and stops leading before it connects. It hears `not_member`, and
each member is told that the order was *cancelled*, which nobody has asked for.

Cause: the former lead's grants stop naming the mission, so it has the custodians block the order.
`Permit::cancellation` in crates/gate/src/check.rs tells that from a wished cancellation only by a leaving or a return,
and a demotion is neither.
"""

import time

import pytest

from harness.command import need
from harness.library import HOUR, load, seconds
from harness.missions import fleet


@pytest.mark.bug("truth-710")
@pytest.mark.parametrize("leads_again", [False, True])
def test_a_former_leads_order_is_not_called_cancelled(net, control, leads_again):
    net.team("hq", "ana")
    fleet(net, "hq")
    hq = load(net, "hq")
    hq.sync(seconds(10))
    hq.send([], b"Leave the valley", HOUR, mission="everyone")
    hq.close()

    if not control:
        net.op("mission", "join", "everyone", "hq", "--no-lead", "--yes")
    time.sleep(1)
    told = [it["state"] for it in net.recv("hq").of("outcome")]
    time.sleep(1)
    net.recv("hq")
    if leads_again:
        net.op("mission", "join", "everyone", "hq", "--lead", "--yes")
        time.sleep(1)

    heard = net.recv("ana")
    reasons = [notice["reason"] for notice in heard.of("skipped")]
    need(heard.texts or reasons, "ana has heard nothing of the order")
    assert "cancelled" not in reasons, f"ana hears {reasons} of an order that nobody cancelled, and its sender {told}"
