"""In a network that was founded with its clocks ahead and then set back too far, `quarantine release --before` frees a
thief's mail.

The operator gives the true time of the loss. If the network was founded on the right time (the control), the same
wrong correction frees nothing. A second, right correction also ends the leak. docs/promises.md does say that a
confirmed time is taken on trust.

Promise: a release delivers only what was sent before that time; after a correction the time "counts as earlier".

Cause: crates/authority/src/state/steps.rs allows for a step back only if the time lies after the founding. An
earlier one keeps all of today's offset, the wrong part too.
"""

import time

import pytest

from harness.command import utc
from harness.machines import Machines

RELAYS, TOO_FAR = ["north-0", "south-0", "west-0"], 20


@pytest.mark.bug("permit-216")
def test_a_release_frees_nothing_from_after_the_loss(deploy, control):
    net = deploy(partitions=8, start=False)
    machines = Machines(net, *net.nodes, *RELAYS, "operator")
    machines.shift_clocks(0 if control else 3600)
    net.found()
    net.first_relays(RELAYS)
    net.team("ana", "hq")
    time.sleep(2)
    lost = time.time()
    time.sleep(4)
    net.send("ana", "hq", "from the thief")
    net.op("revoke", "--device", "ana", "--yes")

    machines.shift_clocks(-TOO_FAR)
    time.sleep(7)
    net.op("authority", "confirm-time")
    time.sleep(TOO_FAR)
    net.settle()
    net.op("quarantine", "release", "--device", "ana", "--before", utc(lost), "--yes", must=False)
    assert not net.recv("hq").texts, "the release has freed what was sent after the loss"
