"""Orders with tickets, beside lost relays and after a time offline."""

import os
import subprocess
import sys
import time

import pytest

from harness.command import need, wait_for
from harness.library import HOUR, accepted, load, seconds, send_recorded
from harness.machines import Machines, let_hours_pass

bug, heavy = pytest.mark.bug, pytest.mark.heavy

# A primary's budget lets only the first order through.
TWO_ORDERS = """
import sys, time, postern
from datetime import timedelta
from pathlib import Path
device, until, role = postern.Device.load(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
wait = timedelta(seconds=10)
if role != "offline":
    device.sync(wait)
def send(key, payload):
    record = Path(sys.argv[1]).with_name(key)
    if not record.exists():
        record.write_text(device.prepare(["ana"], payload, until).text)
    return device.send_prepared(record.read_text(), payload)
first = send("17", b"blow the bridge")
time.sleep(3)
second = send("18", b"do NOT blow the bridge" + bytes(200_000))
for _ in range(20):
    device.sync(wait, None if role == "standby" else 10_000)
    if device.deliveries(first.id)[0].state.name != "QUEUED":
        break
print(*(device.deliveries(it.id)[0].state.name for it in (first, second)))
device.close()
"""


@bug("truth-85")
def test_a_standbys_repeat_of_the_newest_order_is_not_late(net, control):
    """Control: the primary syncs before it queues."""
    net.pair("hq", "ana")
    net.dev("hq", "settings", "--failover", "on")
    net.recv("hq")
    net.copy("hq", "standby")
    let_hours_pass(net, 1, "ana", "standby")
    until = int(time.time() + 4 * 3600) * 1000
    # The primary has been up, and out of reach, for that hour.
    Machines(net, "hq").shift_clocks(3600)
    an_hour_on = ("unshare", "--time", "--boottime", "3600", "--monotonic", "3600", "--fork")
    app = (sys.executable, "-c", TWO_ORDERS, net.home("hq"), str(until), "online" if control else "offline")
    environment = os.environ | net.nodes.environments["hq"]
    primary = subprocess.run([*an_hour_on, *app], capture_output=True, text=True, env=environment, check=False)
    need(primary.stdout.split() == ["ACCEPTED", "QUEUED"], primary.stdout + primary.stderr)
    net.app("standby", TWO_ORDERS, until, "standby")
    got = net.recv("ana")
    need([text[:22] for text in got.texts] == ["blow the bridge", "do NOT blow the bridge"], "an order is missing")
    assert not any(it.get("late") for it in got.bundles)


@bug("phone-85")
def test_a_keyed_order_is_accepted_with_one_relay_down_and_one_emptied(net, control):
    """Control: the order has no ticket."""
    net.team("hq", "ana")
    hq = load(net, "hq")
    hq.set_failover(True)
    hq.sync(seconds(20))
    hq.follow()
    time.sleep(1)
    down, emptied, _ = net.nodes.relays
    net.nodes.kill(down)
    time.sleep(1)
    net.nodes.wipe(emptied)
    net.nodes.start(emptied)
    sent = (
        hq.send(["ana"], b"go", HOUR)
        if control
        else send_recorded(net, hq, "17", ["ana"], b"go", hq.time() + 3_600_000)
    )
    assert wait_for(lambda: hq.deliveries(sent.id)[0].state.name == "ACCEPTED", 35)


@bug("phone-141")
def test_a_new_process_has_a_keyed_order_accepted_with_one_relay_down_and_one_emptied(net, control):
    """Control: the order has no ticket."""
    net.team("hq", "ana")
    net.dev("hq", "settings", "--failover", "on")
    net.recv("hq")
    down, emptied, _ = net.nodes.relays
    net.nodes.kill(down)
    time.sleep(1)
    net.nodes.wipe(emptied)
    net.nodes.start(emptied)
    hq = load(net, "hq")
    hq.follow()
    sent = (
        hq.send(["ana"], b"go", HOUR)
        if control
        else send_recorded(net, hq, "17", ["ana"], b"go", hq.time() + 3_600_000)
    )
    assert wait_for(lambda: hq.deliveries(sent.id)[0].state.name == "ACCEPTED", 35)


@bug("phone-85")
def test_a_standby_takes_no_repeat_for_new_while_relays_are_lost(net, control):
    """Control: no relay loses its disk."""
    net.pair("hq", "ana")
    net.dev("hq", "settings", "--failover", "on")
    net.recv("hq")
    net.copy("hq", "standby")
    until = int(time.time() + 3600) * 1000
    down, emptied, missed = net.nodes.relays
    net.nodes.stop(missed)
    hq = load(net, "hq")
    hq.sync(seconds(20))
    accepted(hq, send_recorded(net, hq, "17", ["ana"], b"blow the bridge", until))
    hq.close()
    net.op("revoke", "--edge", "hq:ana", "--yes", must=False)
    net.nodes.kill(down)
    net.nodes.kill(emptied)
    if not control:
        net.nodes.wipe(emptied)
    net.nodes.start(emptied, missed)
    net.op("grant", "add", "hq", "ana", "--regrant", must=False)
    standby = load(net, "standby")
    standby.follow()
    time.sleep(12)
    repeat = send_recorded(net, standby, "17", ["ana"], b"blow the bridge", until)
    time.sleep(5)
    net.nodes.start(down)
    assert wait_for(lambda: standby.deliveries(repeat.id)[0].state.name != "QUEUED", 60)
    assert standby.deliveries(repeat.id)[0].state.name != "ACCEPTED"
    assert not net.recv("ana").texts


@bug("truth-101")
@heavy
def test_orders_are_signed_in_turn_after_six_quiet_minutes(net, control):
    """Each server's last reading of the time is that old. Control: it is new."""
    net.team("hq", "ana")
    net.add("base", "post")
    net.op("mission", "set", "dam", "--talk", "all")
    net.op("mission", "join", "dam", "ana")
    net.dev("hq", "settings", "--failover", "on")
    base, post = load(net, "base"), load(net, "post")
    base.set_failover(True)
    base.follow()
    post.follow()
    time.sleep(3 if control else 360)

    def came():
        got = net.recv("ana")
        return [
            (text, it.get("mission"), bool(it.get("late"))) for text, it in zip(got.texts, got.bundles, strict=True)
        ]

    net.send_recorded("hq", "17", "advance", "--mission", "ridge")
    net.send_recorded("hq", "18", "not you: stay", "--to", "ana")
    by_command = came()
    net.send_recorded("base", "19", "advance", "--mission", "ridge")
    accepted(base, send_recorded(net, base, "20", "ridge", b"withdraw", base.time() + 3_600_000))
    by_library = came()
    net.op("mission", "join", "dam", "post")
    time.sleep(2)
    accepted(post, post.send_to_mission("dam", b"open the gates", HOUR))
    assert (by_command, by_library, came()) == (
        [("advance", "ridge", False), ("not you: stay", None, False)],
        [("advance", "ridge", False), ("withdraw", "ridge", False)],
        [("open the gates", "dam", False)],
    )
