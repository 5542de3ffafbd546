"""Wake tokens, full disks and wrong clocks, at a phone."""

import contextlib
import os
import time

import pytest
from postern import Outgoing

from harness.command import need, wait_for
from harness.deployment import ZONES
from harness.library import HOUR, accepted, bundles, load, seconds
from harness.links import wake_calls
from harness.machines import Machines

bug, open_bug, heavy = pytest.mark.bug, pytest.mark.open_bug, pytest.mark.heavy


@bug("phone-31")
def test_a_pause_that_comes_with_a_404_is_kept(net, control):
    calls = wake_calls(net, status=429 if control else 404, pause=3600)
    net.team("hq", "ana")
    net.dev("ana", "settings", "--wake-token", "ana")
    net.recv("ana")
    net.send("hq", "ana", "an order")
    need(wait_for(calls.qsize, 30), "no call")
    assert not wait_for(lambda: calls.qsize() > 1, 20)


@bug("phone-32")
def test_a_token_that_is_set_in_a_suspension_outlasts_restarts(net, control):
    calls = wake_calls(net)
    net.team("hq", "ana")
    net.send("hq", "ana", "an order")
    net.op("suspend", "--device", "ana", "--yes")
    net.dev("ana", "settings", "--wake-token", "ana")
    need(not net.recv("ana", "3s").texts, "the order was not held")
    for relay in () if control else net.nodes.relays:
        net.nodes.restart(relay)
        time.sleep(1)
        net.settle()
    net.op("resume", "--device", "ana", "--yes")
    assert wait_for(calls.qsize, 40)


def fill(folder):
    with (folder / "other").open("ab", buffering=0) as file:
        for size in (1 << 24, 1 << 20, 1 << 12):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)


def long_inbox(net, mib):
    net.mount(net.home("ana"), mib)
    net.team("hq", "ana")
    hq, ana = load(net, "hq"), load(net, "ana")
    accepted(hq, hq.send_all([Outgoing(to=["ana"], payload=bytes(1000), valid_for=HOUR)] * 10_000)[-1])
    need(ana.sync(seconds(60)).is_done(), "not collected")
    return hq, ana


@bug("phone-33")
def test_a_long_inbox_is_confirmed_on_a_full_disk(net, control):
    _, ana = long_inbox(net, 200)
    last = bundles(ana)[-1].number
    time.sleep(2)
    if not control:
        fill(net.home("ana"))
    ana.confirm(last)
    time.sleep(2)
    ana.send(["hq"], b"all well", HOUR)


CONFIRMS_AND_DIES = """
device = postern.Device.load(sys.argv[1])
device.open_inbox()
while events := device.next_events(timedelta()):
    last = events[-1].number
time.sleep(1.2)
device.confirm(1)
time.sleep(0.2)
device.send_all([postern.Outgoing(to=["hq"], payload=b"x", valid_for=timedelta(hours=1))] * 40)
device.confirm(last)
os.kill(os.getpid(), signal.SIGKILL)
"""


@bug("phone-33")
def test_a_phone_that_died_after_confirming_goes_on_with_a_full_disk(net, control):
    long_inbox(net, 1300)[1].close()
    net.app("ana", CONFIRMS_AND_DIES)
    if not control:
        fill(net.home("ana"))
    assert net.recv("ana").code == 0
    net.send("ana", "hq", "all well")


@open_bug("phone-18")
def test_a_step_forward_cuts_no_validity_though_the_phones_clock_was_wrong_too(deploy, control):
    net, off, relays = deploy(partitions=16, start=False), 25 * 60, [f"{zone}-0" for zone in ZONES]
    machines = Machines(net, *net.nodes, *relays, *(() if control else ("ana",)))
    machines.shift_clocks(-off)
    net.found()
    net.first_relays(relays)
    invites = net.import_devices("ana,ridge", "ben,ridge")
    net.grant("ana", "ben")
    net.nodes.kill(*net.nodes)
    machines.boot("second")
    net.nodes.start(*net.nodes)
    net.settle()
    net.join(invites)
    net.recv("ana")
    machines.shift_clocks(0)
    time.sleep(8)
    net.settle()
    net.send("ana", "ben", "hello", "--valid-for", "10m", must=False)
    assert net.recv("ben").texts == ["hello"]
