"""A leaver whom the roster brings back in another zone collects her old zone's held orders, while the sync runs.

She left the north, and that was committed. The next file that lists her has her in the south, so no file ever put
her back in `north-alerts`. It takes no fault: her phone need only be connected. It is a race, and the day's joiners
widen it. With ordinary missions (the control) she gets nothing.

Promise: once a leaving is committed, no relay hands that mission's orders to the leaver; a file goes in whole.

Cause: crates/authority/src/leader/admin/roster/roster_sync.rs logs her return first, and line 352 her new zone. In
between she is back under her old zone, so the return reopens the edge
(crates/authority/src/state/directory/rules.rs). Tending holds it again afterwards.
"""

import time

import pytest

from harness.command import need
from harness.library import bundles, load
from harness.missions import ANY_NUMBER, filled, members

HEAD, ROUNDS, JOINERS = "device,mission,zone,employee id", 4, 300


@pytest.mark.bug("permit-201")
def test_a_return_to_another_zone_opens_nothing_of_the_old(net, control):
    north = "ridge; north-alerts" if control else "ridge"
    others, in_north = [f"hq,{north},north,E100", f"ben,{north},north,E217"], f"ana,{north},north,E342"
    net.enrol(HEAD, *others, in_north)
    filled(net, "north-alerts", "named" if control else "zone:north")

    for turn in range(ROUNDS):
        net.sync(HEAD, *others, in_north, options=ANY_NUMBER, meant=True)
        time.sleep(1)
        net.recv("hq"), net.recv("ana")
        need("ana" in net.order("hq", "north-alerts", f"for the north alone, {turn}").text, "the order is not for her")
        net.sync(HEAD, *others, options=ANY_NUMBER)
        ana = load(net, "ana")
        ana.follow()
        time.sleep(2)
        need(not [it for it in bundles(ana) if it.payload.endswith(b"%d" % turn)], "the leaver got the order")

        others += [f"new-{turn}-{n},harbour,south,N{turn}x{n}" for n in range(JOINERS)]
        net.sync(HEAD, *others, "ana,ridge,south,E342", options=ANY_NUMBER)
        time.sleep(2)
        need("ana" not in members(net, "north-alerts"), "she is a member")
        got = [it.payload for it in bundles(ana)]
        ana.close()
        assert not got, f"she has never been back in the north, and collects {got}"
