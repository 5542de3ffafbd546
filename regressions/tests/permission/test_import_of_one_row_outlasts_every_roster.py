"""A device that an import of one new row has put into a filled mission stays there, whatever later rosters say.

Promise: docs/missions.md: `device sync` "makes all missions match a spreadsheet".

Cause: the audit trail calls such an import `device add` (crates/authority/src/leader/admin/devices/mod.rs), and a sync
goes by that.
"""

import pytest

from harness.command import need
from harness.missions import ANY_NUMBER, filled, order_gets_to

OTHERS = ("device,mission,zone", "hq,ridge,north")


@pytest.mark.bug("permit-233")
def test_a_roster_takes_back_what_a_short_import_gave(net, control):
    net.enrol(*OTHERS)
    filled(net, "alerts", "zone:north")
    more = ["ben,ridge,south"] if control else []
    net.join(net.import_devices("ana,alerts,south", *more, head=OTHERS[0]))
    need(order_gets_to(net, "hq", "alerts", "ana"), "she never got its orders")

    net.sync(*OTHERS, *more, "ana,ridge,south", options=ANY_NUMBER, meant=True)
    assert not order_gets_to(net, "hq", "alerts", "ana")
