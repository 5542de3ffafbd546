"""A good phone is left out of a self-filling mission for good, and misses all its orders, though no operator has made
an exception for it.

There are two ways, and in neither does a sync or the order's sender learn of anything amiss:

- A roster had moved her out of `alerts`, in the days when that was kept by hand. Later it gets `--members all`. - A
thief made her a lead of it, and `revoke --issued-by` took that away. The manual's way back, `device sync`, calls
her unchanged.

Promise: docs/missions.md: such a mission "keeps itself filled with every device that is in any mission. `mission
join` and `mission leave` make exceptions".

Cause: `is_eligible` (crates/authority/src/state/directory/fills.rs) takes any leaving of that mission, whoever made
it and whenever, for an exception.
"""

import pytest

from harness.command import need
from harness.missions import filled, order_gets_to, time_of_loss, undo_key

ROSTER = ("device,mission", "hq,ridge", "ben,ridge", "ana,ridge")


@pytest.mark.bug("permit-205")
@pytest.mark.parametrize("way", ["an old roster", "issued-by"])
def test_a_filled_mission_takes_in_every_device(net, control, way):
    net.enrol(*ROSTER)
    other = "harbour" if control else "alerts"
    if way == "an old roster":
        net.sync(*ROSTER[:-1], f"ana,{other}", meant=True)
        net.sync(*ROSTER, meant=True)
        filled(net, "alerts", "all")
    else:
        filled(net, "alerts", "all")
        kim, lost = net.add_operator("kim", "issuer"), time_of_loss()
        net.op("mission", "join", other, "ana", "--lead", key=kim)
        need(undo_key(net, "kim", lost).last.get("state") == "committed", "the key's acts were not undone")
    net.sync(*ROSTER)

    need(order_gets_to(net, "hq", "alerts", "ben"), "the orders do not flow")
    assert order_gets_to(net, "hq", "alerts", "ana"), "ana is in a mission, and gets no order to the whole fleet"
