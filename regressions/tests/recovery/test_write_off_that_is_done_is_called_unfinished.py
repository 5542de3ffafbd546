"""`relay write-off --root-key`, run as `status` advises, takes effect. But it waits out its timeout, exits with 3, and
blames the leader.

It says that the leader "is silent, or still waits for relays". Neither is so: the leader answers, and now waits for
`confirm-time` or `rotate-key`. A script that repeats the command until it exits with 0 never gets to that step. It
takes a blackout of over an hour, or a restore from before a rotation, with one relay gone.

Promise: exit codes; the command that `status` names ends the wait.

Cause: crates/authority/src/leader/admin/relays/write_off.rs logs it as a change that most relays must save before
the answer (session/call.rs), and a leader without time or key feeds no relay. `authority resume` has the exception
(session/closed.rs).
"""

import time

import pytest

from harness.command import need
from harness.deployment import RELAYS
from harness.machines import Machines
from harness.outages import power_cut


@pytest.mark.bug("restore-212")
@pytest.mark.parametrize("missing", ["time", "signing key"])
def test_a_write_off_says_what_it_has_done(deploy, control, missing):
    """Control: neither is missing. It also passes with exit code 3, if the command names the true next step."""
    net, backup = deploy(partitions=8), None
    if missing == "time":
        net.nodes.kill(*net.nodes)
        machines = Machines(net, *net.nodes, "operator")
        machines.boot("later")
        machines.shift_clocks(0 if control else 7200)
    else:
        backup = net.backup()
        if not control:
            net.op("authority", "rotate-key", "--root-key", net.root_key)
            net.settle()
    power_cut(net, backup)
    need(f"relay write-off {RELAYS[2]} --root-key" in net.advice(), "status advises something else")

    words = ("relay", "write-off", RELAYS[2], "--root-key", net.root_key, "--yes", "--timeout", "20s")
    told = net.op(*words, must=False)
    time.sleep(1)
    need(net.relay(RELAYS[2])["state"] == "written_off", "it has not taken effect")
    if told.code != 0:
        told = net.op(*words, must=False)
    assert told.code == 0 or "confirm-time" in told.errors or "rotate-key" in told.errors, told
