"""A relay that returns after its partitions have moved sends a cancelled file to three peers without end.

It does so as fast as the links allow, and by the code until the file expires. `relay drain` never ends, and
`status` says that all is well.

Promise (docs/promises.md, docs/relays.md): relays come and go, and a drained relay sheds its partitions.

Cause: the relay offers the partition to its custodians. Each turns the first piece down, since its file is
cancelled, and sends the fence back so that the next answer will lack it (crates/relay/src/repair/merge.rs). But the
relay takes notes only for its own partitions (crates/relay/src/evidence/cancelling.rs). Its answer ends after one
piece with "more", and the merge is asked for again at once (merge.rs). It makes no difference if the relay had the
fence before it stopped: a start brings the freed pieces back, and does not drop them again
(crates/relay/src/custody/recovery.rs, unlike `Custody::keep_note`).

One relay is down for a little over a minute. Control: the file is not cancelled.
"""

import os
import time
from pathlib import Path

import pytest

from harness.command import MIB, need, wait_for


def loopback_bytes():
    return int(next(line for line in Path("/proc/net/dev").read_text().splitlines() if "lo:" in line).split()[1])


@pytest.mark.bug("custody-203")
@pytest.mark.parametrize("cancelled", ["before it stops", "while it is down"])
def test_the_relay_is_drained(deploy, control, cancelled):
    net = deploy(partitions=4)
    net.pair("hq", "ana", zone="south")
    net.recv("ana")
    (net.root / "map").write_bytes(os.urandom(5 * MIB))
    bundle = net.send("hq", "ana", "the map", "--attach", str(net.root / "map")).records[0]["id"]
    need(wait_for(lambda: net.relay("north-0")["bundles"] == 6, 20), "the relay lacks the file")

    def cancel_if(moment):
        if moment == cancelled and not control:
            # An undelivered bundle's file is fenced only once every relay has answered for the bundle.
            is_delivered = moment == "while it is down"
            if is_delivered:
                net.recv("ana")
                net.outcomes("hq", bundle)
            net.dev("hq", "cancel", bundle, "--timeout", "5s", must=False)
            net.dev("hq", "recv", "--follow", "--timeout", "3s", must=False)
            need(wait_for(lambda: net.relay("south-0")["bundles"] == 1 - is_delivered, 20), "the file is not cancelled")

    cancel_if("before it stops")
    net.nodes.stop("north-0")
    cancel_if("while it is down")
    net.add_relay("north-1")
    net.op("relay", "drain", "north-0", "--timeout", "2s", must=False)
    need(wait_for(lambda: net.relay("north-1")["partitions_whole"] == 4, 120, 1), "the partitions have not moved")
    net.nodes.start("north-0")
    need(wait_for(lambda: net.relay("north-0")["reporting"], 30), "the relay is not back")
    time.sleep(3)
    before = loopback_bytes()
    drain = net.op("relay", "drain", "north-0", "--timeout", "30s", must=False)
    sent = (loopback_bytes() - before) // MIB
    assert drain.code == 0, f"{sent} MiB have gone between the nodes in 30 s. {drain.errors} {net.advice()}"
