"""After a power cut, every machine boots with the time of its shutdown. An edge is then revoked and granted again,
and the time is corrected. A sender on 0.4.0 puts what it had queued during the cut on the new grant, and it comes.

Promise: what was queued before an edge's revocation never goes on a later grant.

Cause: the sender has counted through the outage and the authority has not, so the revocation is dated before the
bundle. Later senders compare times only within one era (journal/regrants.md), but 0.4.0 reads none.
"""

import time

import pytest

from harness.command import need, released, wait_for
from harness.machines import Machines
from harness.outages import PENDING

# Longer than a loaded machine takes to start the network and revoke.
OUTAGE = 60


@pytest.mark.bug("restore-215")
def test_revoked_mail_stays_off_the_new_grant(deploy, control):
    """Control: the machines boot with the right time."""
    net, old = deploy(partitions=8), released("0.4.0")
    net.dev("ana", "join", net.invite("ana"), program=old)
    net.add("hq")
    net.grant("ana", "hq")
    net.dev("ana", "send", "--to", "hq", "hello", program=old)
    need(net.recv("hq").texts == ["hello"], "the edge does not work")

    net.nodes.kill(*net.nodes)
    time.sleep(OUTAGE)
    queued = net.dev("ana", "send", "--to", "hq", "--timeout", "1s", "before", must=False, program=old)
    need(queued.code == PENDING, queued)
    machines = Machines(net, *net.nodes, "operator")
    machines.boot("after the cut")
    machines.shift_clocks(0 if control else -OUTAGE)
    net.nodes.start(*net.nodes)
    net.settle()
    net.op("revoke", "--edge", "ana:hq", "--yes", "--timeout", "60s")
    net.op("grant", "add", "ana", "hq", "--regrant", "--for", "1d")
    machines.shift_clocks(0)
    need(wait_for(lambda: net.op("authority", "confirm-time", must=False).code == 0, 60), "the time was not corrected")
    need(wait_for(lambda: net.status()["time"]["early"] / 1000 > time.time() - 10, 60), "the time is still behind")
    time.sleep(3)
    net.settle()

    net.dev("ana", "recv", must=False, program=old)
    net.dev("ana", "send", "--to", "hq", "after", program=old)
    got = net.recv("hq").texts
    need("after" in got, "the new grant does not work")
    assert got == ["after"]
