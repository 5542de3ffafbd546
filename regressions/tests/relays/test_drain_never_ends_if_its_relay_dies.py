"""If a relay dies before its drain is over, others take its mail over, but `relay drain` never ends: it waits for its
hour and says "still has 0 partitions and 1 bundle; the drain goes on". So does each repeat, though `status` says that
the relay can go.

Promise: `relay drain` waits until the relay holds nothing. docs/commands.md: after exit code 3 it is safe to repeat.

Cause: *drained* goes by the relay's last report, however old (`describe` in
crates/authority/src/leader/admin/status.rs). `relay remove` rightly asks only for a recent one.
"""

import pytest

from harness.command import need, wait_for


@pytest.mark.heavy
@pytest.mark.bug("truth-522")
def test_a_drain_ends_once_no_copy_is_needed(deploy, control):
    net = deploy(partitions=16, per_zone=2)
    net.pair("hq", "ana")
    net.send("hq", "ana", "waits")
    relay = net.op("why", "hq", "ana").last["custodians"][0]["relay"]
    need(wait_for(lambda: net.relay(relay)["bundles"], 30), "the relay reports no bundle")
    if not control:
        net.nodes.kill(relay)
    net.op("relay", "drain", relay, "--timeout", "1s", must=False)
    need(wait_for(lambda: not net.relay(relay)["partitions"] and not net.status()["copies"]["moving"], 180), "no move")

    drained = net.op("relay", "drain", relay, "--timeout", "30s", must=False)
    net.op("relay", "remove", relay)
    assert drained.code == 0, drained
