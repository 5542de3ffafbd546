"""A roster that lacks the dispatch server ends every edge of `everyone`. Its preview says that no edge ends, and the
sync's guard lets it through.

An HR export has no row for a server, so this is the likeliest damage of all. With an ordinary mission (the control)
the preview counts the edges, and the sync is refused.

Promise: docs/missions.md: even with `--yes`, a sync refuses a file if "over 10% of the edges end"; `--dry-run`
shows what a file would change.

Cause: crates/authority/src/leader/admin/missions/rearrange.rs takes the edges of filled missions out of a roster's
counts, since they "say nothing of whether a roster is damaged". That holds for a member's one edge, and not for a
lead's.
"""

import pytest

from harness.command import need
from harness.missions import filled, order_gets_to

HEAD, NAMES = "device,mission", [f"phone-{n}" for n in range(200)]


@pytest.mark.bug("permit-203")
@pytest.mark.parametrize("way", ["preview", "guard"])
def test_a_leads_edges_are_counted(net, control, way):
    own = "everyone" if control else "ridge"
    people = [f"{name},{own}" for name in NAMES]
    net.sync(HEAD, f"hq,{own}", *people)
    net.join({name: net.invites()[name] for name in ("hq", NAMES[0])})
    filled(net, "everyone", "named" if control else "all")
    need(order_gets_to(net, "hq", "everyone", NAMES[0]), "the orders do not flow")

    if way == "preview":
        preview = net.op("device", "sync", net.sheet("people.csv", HEAD, *people), "--dry-run", must=False)
        assert preview.last["ended"] == len(NAMES), f"all {len(NAMES)} edges would end: {preview}"
    else:
        done = net.sync(HEAD, *people, must=False)
        assert order_gets_to(net, "hq", "everyone", NAMES[0]), f"the file has ended every edge: {done}"
