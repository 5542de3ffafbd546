"""A key for one mission ends the edges to every other mission's phones, by a roster that leaves out the lead of
`everyone`.

`hq` is in `ridge`, and leads `everyone`. The key for `ridge` cannot run `mission leave everyone hq`, but its sync
does just that. Nor can it mend the harm: its corrected file brings `hq` back as a plain member of `everyone`, and
so does not reopen those edges. With an ordinary `everyone` (the control), the sync takes `hq` out of `ridge` alone.

Promise: docs/missions.md: such a key "changes only that mission", and changes an edge only if "both ends are in its
missions".

Cause: crates/authority/src/leader/admin/roster/roster_sync.rs makes `hq` a leaver, and takes it out of the filled
missions without asking the scope. The guard knows only explicit edges to the outside
(session/scope.rs).
"""

import pytest

from harness.command import need
from harness.missions import filled, order_gets_to

HEAD = "device,mission,employee id"


@pytest.mark.bug("permit-203")
def test_a_missions_key_leaves_the_fleets_lead_in_place(net, control):
    net.enrol(HEAD, "hq,ridge,E100", "ana,ridge,E217", "zed,harbour,E342")
    if control:
        net.op("mission", "join", "everyone", "ana", "zed")
    filled(net, "everyone", "named" if control else "all")
    rita = net.add_operator("rita", "admin", "--mission", "ridge")
    need(
        net.op("mission", "leave", "everyone", "hq", "--yes", key=rita, must=False).code,
        "the key decides about everyone",
    )
    need(order_gets_to(net, "hq", "everyone", "zed"), "the fleet's orders do not flow")

    net.sync(HEAD, "ana,ridge,E217", key=rita, must=False)
    net.sync(HEAD, "hq,ridge,E100", "ana,ridge,E217", key=rita, must=False)

    assert order_gets_to(net, "hq", "everyone", "zed"), (
        "a key for ridge has ended the edge from hq to a phone of harbour"
    )
