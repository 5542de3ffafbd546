"""A key whose own revocation is held up repeats the admin's held-up suspension, and resumes. The phone collects.

`status` then lists only the key's revocation, and deliveries start once the admin has repeated that.

Promise: such a key gives up nothing (docs/authority.md).

Cause: `Hold::finish` (crates/authority/src/leader/admin/session/brake.rs) took any key's repeat.
"""

import pytest

from harness.command import need
from harness.outages import PENDING, ask, power_cut, relays_return, with_orders_for_ben


@pytest.mark.bug("restore-232")
def test_stolen_key_repeats_and_undoes_a_held_up_suspension(deploy, control):
    """Control: the lost key is not used."""
    net = with_orders_for_ben(deploy)
    kim = net.add_operator("kim", "revoker")
    power_cut(net)
    for words in (("operator", "revoke", "kim"), ("suspend", "--device", "ben")):
        need(ask(net, *words).code == PENDING, "it is not pending")
    relays_return(net)
    for verb in [] if control else ["suspend", "resume"]:
        ask(net, verb, "--device", "ben", key=kim)
    ask(net, "operator", "revoke", "kim")
    assert net.recv("ben", "10s").texts == []
    assert ask(net, "suspend", "--device", "ben", timeout="60s").code == 0
