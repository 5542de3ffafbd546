"""Cancellations that stand still."""

import time

import pytest

from harness.command import need, wait_for
from harness.links import isolate
from harness.machines import Machines

bug = pytest.mark.bug


@bug("truth-76")
@pytest.mark.parametrize("is_written_off", [True, False], ids=["written-off", "only-cut"])
def test_a_cancellation_leaves_a_relay_that_is_cut_off(net, control, is_written_off):
    paths = isolate(net, "west-0")
    net.add("hq", zone="north" if control else "west")
    net.add("ana", zone="north")
    net.grant("hq", "ana")
    bundle = net.send("hq", "ana", "attack").last["id"]
    time.sleep(1)
    for path in paths:
        path.cut()
    if is_written_off:
        need(wait_for(lambda: not net.op("relay", "write-off", "west-0", "--yes", must=False).code, 20), "it runs")
    time.sleep(12)
    answers = [net.dev("hq", "cancel", bundle, "--timeout", "10s", must=False).last["state"] for _ in range(2)]
    assert not net.recv("ana").texts
    assert not is_written_off or answers[-1] == "cancelled"


CANCEL_NINE_ORDERS = """
device = postern.Device.load(sys.argv[1])
orders = [device.send_to_mission("ridge", b"x", timedelta(hours=1)).id for _ in range(9)]
device.follow()
for order in orders:
    device.wait_accepted(order, timedelta(seconds=60))
for order in orders:
    print(*{copy.answer.name for copy in device.cancel(order, timedelta(seconds=30))})
device.close()
"""


@pytest.mark.heavy
@bug("truth-77")
def test_a_few_cancelled_orders_leave_room_for_marks(net, control):
    net.add("hq")
    net.join(net.import_devices(*(f"p{n},ridge" for n in range(500))))
    net.op("mission", "join", "ridge", "hq", "--lead")
    net.op("mission", "set", "ridge", "--talk", "leads")
    time.sleep(2)
    net.recv("hq")
    if not control:
        Machines(net, "hq").boot("second")
    assert set(net.app("hq", CANCEL_NINE_ORDERS).split()) == {"YES"}
    later = net.order("hq", "ridge", "y").last["id"]
    assert net.dev("hq", "cancel", later, must=False).last["state"] == "cancelled"
    assert net.send("hq", "nobody", "x", must=False).last["state"] == "no_grant"
