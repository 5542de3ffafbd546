"""During a restore, `revoke --file --yes` of 3,000 phones keeps nothing closed if the key is newer than the backup.

That is the brief's incident. The command exits with 3 and leaves no mark. It does say that deliveries may start,
but its advice is to "cut a phone off with `revoke --yes`", which is what was typed. The relays return, and the
phones collect.

Cause: `hold_up_in_doubt` does not decode a request of over 64 KiB
(crates/authority/src/leader/admin/session/brake.rs), and the command offers no shorter form of it
(crates/operator/src/client.rs), though a mark is only a hash and 200 characters.
"""

import pytest

from harness.command import need
from harness.outages import PENDING, ask, power_cut, relays_return, with_orders_for_ben


@pytest.mark.bug("restore-201")
def test_long_list_under_a_newer_key_closes_nothing(deploy, control):
    """Control: the list has 100 phones."""
    net, names = with_orders_for_ben(deploy), [f"phone-{number}" for number in range(2_999)]
    net.import_devices(*(f"{name},mission-{number // 20}" for number, name in enumerate(names)))
    backup, kim = net.backup(), net.add_operator("kim", "admin")
    power_cut(net, backup, relays_up=1)
    lost = net.sheet("lost.csv", "ben", *(names[:99] if control else names))
    need(ask(net, "revoke", "--file", lost, key=kim, timeout="8s").code == PENDING, "it is not pending")
    relays_return(net, relays_up=1)
    assert net.recv("ben", "8s").texts == []
