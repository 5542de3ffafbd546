"""In a restore, `revoke --file --yes` of a list with notes closes nothing if the key is newer than the backup.

The command exits with 3 and leaves no mark. It does say that deliveries may start, but its advice is to "cut a
phone off with `revoke --yes`", which is what was typed. The relays return, and the phone collects. restore-53
mended such a list, and restore-43 such a key, but not the two together.

Cause: to read such a list, the command first asks `FindNames` (crates/operator/src/lists.rs). A leader that doubts
the key does not answer that, and only a request that itself cuts off is offered to it
(crates/operator/src/client.rs).
"""

import pytest

from harness.command import need
from harness.outages import PENDING, ask, power_cut, relays_return, with_orders_for_ben


@pytest.mark.bug("restore-201")
def test_list_with_notes_under_a_newer_key_closes_nothing(deploy, control):
    """Control: the backup has the key."""
    net = with_orders_for_ben(deploy)
    early, kim = net.backup("early"), net.add_operator("kim", "admin")
    power_cut(net, net.backup("late") if control else early, relays_up=1)
    lost = net.sheet("lost.csv", "device,notes", "ben,left in a taxi")
    need(ask(net, "revoke", "--file", lost, key=kim, timeout="8s").code == PENDING, "it is not pending")
    relays_return(net, relays_up=1)
    assert net.recv("ben", "8s").texts == []
