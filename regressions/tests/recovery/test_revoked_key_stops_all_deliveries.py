"""A key that has expired, or whose revocation is committed, keeps the whole network's deliveries closed.

It sends one `revoke --yes` while the authority waits for relays: after a blackout if it has expired, and after a
restore from a backup older than its revocation if it is revoked. When every relay is back, the authority knows that
the key is void, and still delivers nothing until an operator steps in. `status` tells that operator to "repeat that
now".

Cause: `Mark::is_revokers` (crates/authority/src/state/brake.rs) looks only at the role, so
crates/authority/src/leader/reign.rs keeps the mark of a key that had ended before the hearing began.
"""

import time

import pytest

from harness.command import need
from harness.outages import ORDERS, ask, power_cut, relays_return, with_orders_for_ben


@pytest.mark.bug("restore-205")
@pytest.mark.parametrize("key", ["expired", "revoked"])
def test_revoked_key_stops_all_deliveries(deploy, control, key):
    """Control: the key asks for nothing during the wait."""
    net, backup = with_orders_for_ben(deploy), None
    if key == "expired":
        kim = net.add_operator("kim", "revoker", "--for", "2s")
        time.sleep(6)
    else:
        kim, backup = net.add_operator("kim", "revoker"), net.backup()
        net.op("operator", "revoke", "kim", "--yes")
    need(ask(net, "revoke", "--device", "ana", key=kim).code == 1, "the key is valid")
    power_cut(net, backup, relays_up=1)
    if not control:
        ask(net, "revoke", "--device", "ana", key=kim)
    relays_return(net, relays_up=1)
    assert net.recv("ben", "20s").texts == [ORDERS], net.advice()
