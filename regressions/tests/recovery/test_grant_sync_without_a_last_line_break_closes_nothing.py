"""A `grant sync --yes` in a restore, under a key that is newer than the backup, must keep deliveries closed.

If its file ends in a name and without a line break, the command first asks whether that name may be cut short.
"""

import pytest

from harness.command import need
from harness.outages import PENDING, ask, power_cut, relays_return, with_orders_for_ben


@pytest.mark.bug("restore-423")
def test_grant_sync_without_a_last_line_break_closes_nothing(deploy, control):
    """Control: the file ends with a line break."""
    net = with_orders_for_ben(deploy)
    backup, kim, file = net.backup(), net.add_operator("kim", "admin"), net.root / "grants.csv"
    file.write_text("valid_for,from,to\n1d,ben,ana" + ("\n" if control else ""))
    power_cut(net, backup, relays_up=0)
    told = ask(net, "grant", "sync", file, "--max-ended", 9, key=kim)
    need(told.code == PENDING, told)
    relays_return(net, relays_up=0)
    assert net.recv("ben", "5s").texts == [], told
