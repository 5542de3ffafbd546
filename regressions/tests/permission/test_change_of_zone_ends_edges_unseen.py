"""A roster whose zones have changed ends every edge of a zone's mission, and no preview, guard or role sees it.

- `device sync --dry-run` says that no edge ends. - The sync goes through with `--yes`, although all the network's
edges end. - `device import`, which "takes nobody out", does the same under an issuer's key.

The control makes the same change to an ordinary mission.

Promise: a sync refuses a file if over 10% of the edges end; `--dry-run` shows what a file would change.

Cause: a new zone is a "correction" (crates/authority/src/leader/admin/roster/roster_sync.rs, devices/mod.rs), which
is outside the difference that the sync works out. Tending holds the edges afterwards
(crates/authority/src/state/directory/fills.rs). A roster's counts also leave out all edges of filled missions
(missions/rearrange.rs), which has a scene of its own.
"""

import time

import pytest

from harness.command import need
from harness.missions import order_gets_to

HEAD, NAMES = "device,mission,zone", [f"phone-{n}" for n in range(60)]


@pytest.mark.bug("permit-201")
@pytest.mark.parametrize("way", ["preview", "guard", "issuer"])
def test_edges_that_a_new_zone_ends_are_counted(net, control, way):
    own = "alerts" if control else "ridge"
    hq = f"hq,{own},north"
    net.sync(HEAD, hq, *(f"{name},{own},north" for name in NAMES))
    net.join({name: net.invites()[name] for name in ("hq", NAMES[0])})
    net.op("mission", "set", "alerts", "--talk", "announce", *(() if control else ("--members", "zone:north")))
    net.op("mission", "join", "alerts", "hq", "--lead")
    need(order_gets_to(net, "hq", "alerts", NAMES[0]), "the orders do not flow")
    damaged = net.sheet("damaged.csv", HEAD, hq, *(f"{name},ridge,south" for name in NAMES))

    if way == "preview":
        preview = net.op("device", "sync", damaged, "--dry-run", must=False)
        assert preview.last["ended"] == len(NAMES), f"all {len(NAMES)} edges would end: {preview}"
        return
    if way == "guard":
        done = net.op("device", "sync", damaged, "--yes", must=False)
    else:
        done = net.op("device", "import", damaged, must=False, key=net.add_operator("kim", "issuer"))
    time.sleep(2)
    assert order_gets_to(net, "hq", "alerts", NAMES[0]), f"the file has ended every edge: {done}"
