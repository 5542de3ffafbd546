"""A key whose own revocation is held up can give that up, and the stolen phone's too. The phone collects.

The admin takes steps 1 and 2 of docs/respond-to-a-theft.md during a restore, and is told of both that "deliveries
stay closed until you [repeat it], unless the nodes are wiped or restored again". The lost key, a mere revoker's,
then runs `authority resume-deliveries`. `status` says `All is well.`, the key stays valid, and the phone gets its
mail.

Cause: `resume_deliveries` (crates/authority/src/leader/admin/session/brake.rs) lifts anyone's marks, and does not
look whether one of them names the caller.
"""

import pytest

from harness.command import need
from harness.outages import PENDING, ask, power_cut, relays_return, with_orders_for_ben


@pytest.mark.bug("restore-202")
def test_stolen_key_gives_up_its_own_revocation(deploy, control):
    """Control: the lost key is not used."""
    net = with_orders_for_ben(deploy)
    kim = net.add_operator("kim", "revoker")
    power_cut(net, net.backup(), relays_up=1)
    for words in (("operator", "revoke", "kim"), ("revoke", "--device", "ben")):
        need(ask(net, *words).code == PENDING, "it is not pending")
    relays_return(net, relays_up=1)
    if not control:
        ask(net, "authority", "resume-deliveries", key=kim, timeout="10s")
    assert net.recv("ben", "10s").texts == []
