"""Two ways in which the authority stood still for longer than its relays' leases.

Promise: none in so many words. Deliveries stopped, and a revocation had to wait for a new reign.
"""

import contextlib
import ctypes
import os
import time
from pathlib import Path

import pytest

from harness.command import need, wait_for
from harness.deployment import ZONES
from harness.machines import Machines

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_FOR_THREADS = 0x40000000


@contextlib.contextmanager
def logic_held_up(node):
    """Stops the one thread that applies commands, as a long one does."""
    threads = Path(f"/proc/{node.process.pid}/task").iterdir()
    [thread] = (int(it.name) for it in threads if (it / "comm").read_text() == "authority\n")
    ptrace = ctypes.CDLL(None).ptrace
    need(ptrace(PTRACE_SEIZE, thread, None, None) == ptrace(PTRACE_INTERRUPT, thread, None, None) == 0, "no ptrace")
    os.waitpid(thread, WAIT_FOR_THREADS)
    try:
        yield
    finally:
        ptrace(PTRACE_DETACH, thread, None, None)


@pytest.mark.bug("restore-1061")
@pytest.mark.parametrize("where", ["leader", "all"])
def test_a_long_command_causes_no_election(net, control, where):
    term, busy = net.status()["term"], [net.leader()] if where == "leader" else net.nodes.authorities
    with contextlib.ExitStack() as held:
        for name in [] if control else busy:
            held.enter_context(logic_held_up(net.nodes[name]))
        time.sleep(6)
    net.settle()
    assert net.status()["term"] == term


@pytest.mark.bug("restore-1061")
def test_a_leader_whose_logic_hangs_for_good_is_replaced(net, control):
    relays = [net.nodes[name] for name in net.nodes.relays]

    def is_releasing():
        return all(relay.probe("/readyz/releasing") == 200 for relay in relays)

    leader = net.leader()
    with logic_held_up(net.nodes[next(it for it in net.nodes.authorities if (it == leader) != control)]):
        time.sleep(12)
        assert wait_for(is_releasing, 40)


@pytest.mark.bug("restore-218")
def test_deliveries_go_on_through_an_election_beside_a_slow_disk(deploy, control):
    net = deploy(start=False)
    machines = {name: Machines(net, name) for name in net.nodes.authorities}
    net.found()
    net.first_relays([f"{zone}-0" for zone in ZONES])
    leader = net.leader()
    slow = next(name for name in machines if name != leader)
    machines[slow].delay_syncs(0 if control else 2)
    time.sleep(10)
    lost = [leader, leader.removeprefix("authority-") + "-0"]
    left = [net.nodes[name] for name in net.nodes.relays if name not in lost]

    def is_releasing():
        return any(relay.probe("/readyz/releasing") == 200 for relay in left)

    net.nodes.freeze(*lost)
    if wait_for(lambda: not is_releasing(), 15, 0.1):
        # The relays say so twice a second, and the pause used to be 21 s.
        assert wait_for(is_releasing, 8, 0.1)
