"""A device whose only mission is one that the same command makes counts as being in no mission, and so as out of
`everyone`.

- The preview of `mission move ridge NEW ana` says that her edge from the fleet's lead ends. Tending reopens it a
moment later. - If a restore has brought back that edge's hold, tending cannot. She is listed in `everyone`, and
never gets its orders again.

If the mission exists already (the control), neither happens.

Promise: such a mission has "every device that is in any mission".

Cause: crates/authority/src/state/directory/rules.rs leaves out a mission that is yet to be made, and then
finds that she has none.
"""

import time

import pytest

from harness.command import need
from harness.missions import filled, members, order_gets_to


@pytest.mark.bug("permit-205")
@pytest.mark.parametrize("way", ["preview", "restore"])
def test_a_new_missions_first_member_is_in_the_fleet(net, control, way):
    net.add("hq", "ana")
    net.invite("zed", mission="harbour" if control else "dam")
    filled(net, "everyone", "all")

    if way == "preview":
        preview = net.op("mission", "move", "ridge", "harbour", "ana", "--dry-run")
        assert preview.last["ended"] == 0, f"no edge ends by this move: {preview}"
        return
    backup = net.backup()
    net.op("mission", "leave", "ridge", "ana", "--yes")
    net.restore(backup)
    net.settle()
    net.op("mission", "join", "harbour", "ana")
    need("ana" in members(net, "everyone"), "she is no member")
    time.sleep(10)
    assert order_gets_to(net, "hq", "everyone", "ana"), "she is in everyone, and her edge stays held"
