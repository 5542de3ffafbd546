"""A sender that has rebooted or missed a power cut puts mail from before a revocation on the new grant.

Promise: docs/promises.md: a revocation "is final, and a new grant revives nothing".

Cause: the device took it for proof that a count forward and a count back agree. Both can be too late by as much.
"""

import time

import pytest

from harness.command import need, wait_for
from harness.http_proxy import start_proxy
from harness.links import Paths
from harness.machines import Machines
from harness.outages import ORDERS, PENDING
from harness.servers import Gateway

GIVEN_UP = {"in_doubt", "withheld", "unknown"}


def offline(net):
    return "--proxy", f"http://{net.address()}", "--timeout", "1s"


def power_cut(net, lost_seconds=0):
    net.nodes.kill(*net.nodes)
    machines = Machines(net, *net.nodes, "operator")
    machines.boot("after the cut")
    time.sleep(lost_seconds)
    machines.shift_clocks(-lost_seconds)
    net.nodes.start(*net.nodes)
    time.sleep(3)
    net.settle()


def revoke_and_grant_again(net):
    net.op("revoke", "--edge", "ana:ben", "--yes")
    net.op("grant", "add", "ana", "ben", "--for", "1d", "--regrant")


def assert_a_pause_frees_nothing(net, is_paused, has_power_cut, seconds_ahead=0):
    machine = Machines(net, "ana")
    machine.boot("first")
    net.pair("ana", "ben")
    net.send("ana", "ben", "hello")
    net.recv("ben")
    machine.boot("second")
    machine.shift_clocks(seconds_ahead)
    queued = net.send("ana", "ben", ORDERS, *offline(net), must=False)
    need(queued.code == PENDING, queued)
    paused_at = time.monotonic()
    if has_power_cut:
        power_cut(net)
    revoke_and_grant_again(net)
    time.sleep(max(6, paused_at + seconds_ahead - time.monotonic()))

    pause = int(time.monotonic() - paused_at) if is_paused else 0
    clocks = ("unshare", "--time", "--fork", f"--boottime=-{pause}", f"--monotonic=-{pause}")
    follow = ("--home", net.home("ana"), "--json", "recv", "--follow", "--timeout", "8s")
    heard = net.spawn("ana", *clocks, net.nodes.program, *follow).communicate()[0].decode()
    assert net.recv("ben").texts == []
    need(queued.last["id"] in heard, f"it has no outcome: {heard}")


@pytest.mark.bug("phone-230")
def test_a_pause_through_a_power_cut_frees_nothing(deploy, control):
    """The sender reboots, queues without the time, and its machine is paused. Control: it is not."""
    assert_a_pause_frees_nothing(deploy(partitions=8), is_paused=not control, has_power_cut=True)


@pytest.mark.bug("phone-232")
def test_a_pause_frees_nothing(deploy, control):
    """The same with no power cut, where the count back was believed by itself."""
    assert_a_pause_frees_nothing(deploy(partitions=8), is_paused=not control, has_power_cut=False)


@pytest.mark.bug("phone-361")
def test_nor_does_one_that_lasts_just_as_long_as_the_wall_clock_was_ahead(deploy, control):
    """The same, after a boot with the wall clock 20 s ahead."""
    assert_a_pause_frees_nothing(deploy(partitions=8), is_paused=not control, has_power_cut=False, seconds_ahead=20)


@pytest.mark.bug("phone-231")
def test_a_time_that_was_heard_and_not_stored_frees_nothing(deploy, control):
    """The network's clocks lose 30 s. The sender has one slow answer, queues, and restarts. Control: it has none."""
    net = deploy(partitions=8)
    net.pair("ana", "ben")
    net.send("ana", "ben", "hello")
    net.recv("ben")
    net.dev("ana", "settings", "--failover", "on")
    power_cut(net, lost_seconds=30)

    routes = {} if control else Paths(net, delay=1.2).routes
    port = start_proxy(net, lambda _: b"HTTP/1.1 200 OK\r\n\r\n", routes)
    gateway = Gateway(net, "ana", "--proxy", f"http://{net.address() if control else f'127.0.0.1:{port}'}")
    order = {"to": ["ben"], "message": {"text": ORDERS}}

    def has_had_an_answer():
        return gateway.raw("/readyz")[0] == 200

    need(control or wait_for(has_had_an_answer, 60, 0.1), "no slow answer came")
    status, queued = gateway.call("/v1/bundles?wait=0", order)
    gateway.kill()
    need(status == 202, queued)
    net.dev("ana", "recv", *offline(net), must=False)
    revoke_and_grant_again(net)

    states = net.outcomes("ana", queued["id"], until=GIVEN_UP)
    assert net.recv("ben").texts == [], states
