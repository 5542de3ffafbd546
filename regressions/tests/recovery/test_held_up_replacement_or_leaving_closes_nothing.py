"""A `device replace` or `mission leave` that a blackout holds up keeps nothing closed, and the phone collects.

The authority waits for a relay. `device replace ben --yes`, which revokes a stolen phone, waits out its whole
timeout and exits with 3. So does `mission leave`. `status` lists neither. When the relay is back, deliveries start
by themselves, before any repeat can be served, and the phone gets its mail. This is restore-30, by the other
commands that cut off.

Promise (P2): "A revocation that a restore holds up is not done until it is repeated. Deliveries wait for that."
`device replace` "revokes a phone" (docs/missions.md), and "leaving a mission commits like a revocation".
docs/authority.md names only `revoke`, `suspend` and `operator revoke`, and does not say that the others are
unguarded.

Cause: `Request::cuts_off` (crates/admin/src/message.rs) and `Cutoff::of` (crates/authority/src/state/brake.rs) know
only `Restrict` and `RevokeOperator`, so these are only parked (crates/authority/src/leader/admin/mod.rs). `device
replace --yes` also begins with a preview (crates/postern/src/operate/replace.rs).
"""

import pytest

from harness.command import need
from harness.outages import ORDERS, PENDING, ask, power_cut, relays_return

COMMANDS = {"replace": ("device", "replace", "ben"), "leave": ("mission", "leave", "ridge", "ben")}


@pytest.mark.bug("restore-200")
@pytest.mark.parametrize("command", COMMANDS)
def test_held_up_replacement_or_leaving_closes_nothing(deploy, control, command):
    """Control: the operator types `revoke` instead."""
    net = deploy(partitions=8)
    net.team("ana", "ben")
    net.order("ana", "ridge", ORDERS)
    power_cut(net)
    words = ("revoke", "--device", "ben") if control else COMMANDS[command]
    need(ask(net, *words, timeout="10s").code == PENDING, "it is not held up")
    relays_return(net)
    assert net.recv("ben", "8s").texts == []
