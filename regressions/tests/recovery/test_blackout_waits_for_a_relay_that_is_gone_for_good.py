"""After a power cut, all deliveries wait for a relay that was already written off or revoked. `status` says "start
it".

A zone's only relay dies, or is seized. The operator writes it off, or revokes it, with exit 0, and the other two go
on. Before its successor is there, the machines lose power, and every one that is in service comes back. Nothing is
delivered until someone brings the offline root key and writes the relay off (again). `status` says that the
authority waits until it has heard that relay, and to "start it", though it refuses that relay, and one line later
calls it gone.

Cause: `Hearing::stragglers` (crates/authority/src/leader/opening/hearing.rs) waits for every witness, also one that
`Roster::refusal` turns away, so that it can never be heard (crates/authority/src/leader/opening/admission.rs). Only
a write-off under the root key drops a witness (crates/authority/src/leader/admin/relays/write_off.rs), and the
command leaves that order out unless it is needed just then, even with `--root-key`
(crates/postern/src/nodes/write_off.rs).
"""

import time

import pytest

from harness.command import need, wait_for
from harness.outages import ORDERS, ask, with_orders_for_ben


@pytest.mark.bug("restore-207")
@pytest.mark.parametrize("verb", ["write-off", "revoke"])
def test_blackout_waits_for_a_relay_that_is_gone_for_good(deploy, control, verb):
    """Control: the zone has its new relay before the power cut."""
    net = with_orders_for_ben(deploy)
    net.nodes.kill("west-0")
    words = ("relay", verb, "west-0", *(["--root-key", net.root_key] if verb == "write-off" else []))
    need(wait_for(lambda: ask(net, *words, timeout="30s").code == 0, 60, 1), "the relay is not given up")
    if control:
        net.add_relay("west-1")
        net.settle()
    time.sleep(15)
    net.nodes.crash_and_restart(*(name for name in net.nodes if name != "west-0"))
    time.sleep(12)
    if is_told_to_start := "relay west-0; start it" in (advice := net.advice()):
        net.nodes.start("west-0")
    texts = net.recv("ben", "30s").texts
    # To wait for the root key may be right if that has not spoken yet. The advice must then work.
    assert texts == [ORDERS] or (verb == "revoke" and not is_told_to_start), advice
