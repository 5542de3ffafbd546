"""After a restore of the authority, a phone that the roster moves back into a zone never gets that zone's orders
again.

Last night's backup is restored, and `ana` had moved south since. That comes back from the relays, as it should.
Later the roster moves her north again. The sync exits with 0, and she is listed as a member. But her edge stays
held: the accepted order expires, and no new one reaches her. With ordinary missions (the control) the same files
reopen it.

Promise: held mail "flows again if the edge reopens"; a restore loses nothing that was confirmed.

Cause: a hold that a restore has brought back reopens only for a permit that the change in hand brings about
(crates/authority/src/state/directory/rules.rs). A new zone is no such change (fills.rs): tending sees the permit
only once it is old.
"""

import time

import pytest

from harness.command import need
from harness.missions import ANY_NUMBER, filled, members, order_gets_to


@pytest.mark.bug("permit-205")
def test_a_new_zone_reopens_a_restored_hold(net, control):
    north = "ridge; north-alerts" if control else "ridge"
    others = ("device,mission,zone", f"hq,{north},north", f"ben,{north},north")
    net.enrol(*others, f"ana,{north},north")
    filled(net, "north-alerts", "named" if control else "zone:north")
    net.recv("hq")
    net.order("hq", "north-alerts", "held meanwhile")
    backup = net.backup()
    net.sync(*others, "ana,ridge,south", options=ANY_NUMBER)
    time.sleep(3)
    net.restore(backup)
    net.settle()
    need("ana" not in members(net, "north-alerts") and not net.recv("ana").texts, "the restore has undone her move")

    net.sync(*others, f"ana,{north},north", options=ANY_NUMBER, meant=True)
    need("ana" in members(net, "north-alerts"), "she is no member")
    time.sleep(10)
    held, gets_new = net.recv("ana"), order_gets_to(net, "hq", "north-alerts", "ana")
    assert held.texts and gets_new, (
        f"she is a member, and her edge stays held: {held}, {net.op('why', 'hq', 'ana', plain=True)}"
    )
