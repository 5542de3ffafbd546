"""`mission set --members zone:north` puts the south out of a mission and exits with 0. A southern phone then collects
the mission's order.

Another mission keeps the edge open. There are two ways:

- A relay is cut from the authority. The command does not wait out its lease. - No fault at all: the download has
begun, and all the rest of it is handed over.

The control puts the same phone out by `mission leave`. The scene
history/test_leaver_collects_a_fleet_order_after_the_commit.py has the other two ways of dropping out.

Promise: no relay hands a mission's orders to one who has left; "a rule narrows. That commits like a revocation".

Cause: `set_fill` (crates/authority/src/state/directory/fills.rs) makes no `LeaveMission`, so there is nothing to
commit. Only the grant's next edition stops the order, and only its envelope: chunks are not checked against it
(crates/relay/src/deliver/stream.rs).
"""

import time

import pytest

from harness.command import MIB, need, wait_for
from harness.library import bundles, load
from harness.links import Paths, route_to_authority
from harness.missions import filled, members


@pytest.mark.bug("permit-200")
@pytest.mark.parametrize("way", ["cut relay", "download"])
def test_narrowing_commits_like_a_leaving(net, control, way):
    net.team("hq", "ben", zone="south")
    filled(net, "everyone", "all")
    net.recv("hq"), net.recv("ben")

    def put_out():
        if control:
            net.op("mission", "leave", "everyone", "ben", "--yes")
        else:
            net.op("mission", "set", "everyone", "--members", "zone:north", "--talk", "announce", meant=True)

    if way == "cut relay":
        paths = route_to_authority(net, "south-0")
        net.order("hq", "everyone", "last night's orders")
        for path in paths:
            path.stall()
        put_out()
        got = net.recv("ben").texts
    else:
        (net.root / "orders").write_bytes(bytes(15 * MIB))
        net.dev("hq", "send", "--mission", "everyone", "--file", net.root / "orders")
        paths = Paths(net, bytes_per_second=600_000)
        ben, taken = load(net, "ben", paths), []
        ben.follow()
        need(wait_for(lambda: paths.bytes > 200_000, 20, 0.05), "the download did not begin")
        put_out()
        before = paths.bytes
        need(before < 5 * MIB, "the command took too long")
        wait_for(lambda: taken.extend(bundles(ben)) or taken, 50)
        got = taken and f"{(paths.bytes - before) // MIB} MiB of it came after the command's exit"
    time.sleep(1)
    need("ben" not in members(net, "everyone"), "he is still a member")
    assert not got, f"he is out, and collects the order: {got}"
