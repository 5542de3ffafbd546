"""Cancellations, and the marks that keep a backup from undoing them."""

import sys
import time

import pytest

from harness.command import need, wait_for
from harness.deployment import ZONES
from harness.links import isolate
from harness.machines import Machines
from harness.radio import Radio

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
    net.op("mission", "set", "ridge", "--talk", "leads", meant=True)
    time.sleep(2)
    net.recv("hq")
    if not control:
        Machines(net, "hq").boot("second")
    assert set(net.app("hq", CANCEL_NINE_ORDERS).split()) == {"YES"}
    later = net.order("hq", "ridge", "y").last["id"]
    assert net.dev("hq", "cancel", later, must=False).last["state"] == "cancelled"
    assert net.send("hq", "nobody", "x", must=False).last["state"] == "no_grant"


WRITE_DURING_A_DOWNLOAD = """
import sys, time, postern
from datetime import timedelta
device = postern.Device.load(sys.argv[1])
device.follow()
began, sent, relays, has_come = time.time(), 0, set(), False
while not has_come and time.time() - began < 105:
    if time.time() - began > 3 + 6 * sent:
        device.send([sys.argv[2]], b"report", timedelta(hours=1))
        sent += 1
    relays |= {device.status().relay} - {None}
    has_come = any(event.is_bundle() for event in device.next_events(timedelta(seconds=0.2)))
print(has_come, len(relays))
device.close()
"""


@pytest.mark.heavy
@bug("truth-78")
def test_a_bundle_without_a_grant_does_not_disturb_a_slow_transfer(deploy, control):
    net = deploy(init=False)
    radio = Radio(net, 0.3)
    net.init()
    net.found()
    net.first_relays([f"{zone}-0" for zone in ZONES])
    net.team("hq", "ana", "bo")
    net.send_bytes("ana", "hq", 80_000)
    radio.bytes_per_second = 2_000
    to = "bo" if control else "nobody"
    app = net.spawn("hq", *radio.there, sys.executable, "-c", WRITE_DURING_A_DOWNLOAD, net.home("hq"), to)
    assert app.communicate(timeout=120)[0].split() == [b"True", b"1"]
