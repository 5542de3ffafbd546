"""A replaced relay that returns with a cancelled file sends it to its successors without end, at full speed.

Promise: "The network returns to three copies unaided, and relays come and go under load".

Cause: a custodian turns the piece down, and sends the fence so that the next answer lacks it
(crates/relay/src/repair/merge.rs). `take_notes` (crates/relay/src/evidence/cancelling.rs) ignores notes for a
partition that the relay no longer has. The piece fills an answer, which so ends with "more", and the merge is
repeated with no pause (merge.rs). Simulator seed 2620015796.
"""

import os
import re
import subprocess
import time

import pytest

from harness.command import MIB, need, wait_for


def bytes_served(net, relay):
    """On the connections that others have made to it."""
    sockets = subprocess.check_output(["ss", "-tin", "src", net.nodes[relay].address], text=True)
    return sum(map(int, re.findall(r"bytes_acked:(\d+)", sockets)))


@pytest.mark.bug("custody-203")
@pytest.mark.parametrize("cancelled", ["before", "meanwhile"])
def test_a_replaced_relay_that_returns_with_a_cancelled_file_comes_to_rest(deploy, control, cancelled):
    net = deploy(partitions=4)
    net.pair("hq", "ana")
    net.recv("ana")
    time.sleep(1)
    (net.root / "map").write_bytes(os.urandom(2 * MIB))
    sent = net.send("hq", "ana", "the map", "--attach", str(net.root / "map")).records[0]["id"]
    time.sleep(3)

    if cancelled == "before" and not control:
        net.dev("hq", "cancel", sent)
    net.nodes.kill("north-0")
    if cancelled == "meanwhile" and not control:
        # An undelivered bundle's file is fenced only once every relay has answered for the bundle.
        net.recv("ana")
        net.outcomes("hq", sent)
        net.dev("hq", "cancel", sent, "--timeout", "3s", must=False)
    net.add_relay("north-1")
    time.sleep(2)
    # So that it gets no partition back.
    net.op("relay", "drain", "north-0", "--timeout", "3s", must=False)
    need(wait_for(lambda: net.relay("north-0")["partitions"] == 0, 120, 1), net.advice())
    time.sleep(5)
    net.nodes.start("north-0")
    time.sleep(10)

    before = bytes_served(net, "north-0")
    time.sleep(2)
    served = (bytes_served(net, "north-0") - before) // MIB
    assert served < 10, f"in an idle network, it sent {served} MiB in 2 s: {net.advice()}"
