"""After a blackout the console cannot cut a stolen phone off, and does not say how to. The phone collects once the
last relay is back.

The dialog offers *Revoke* only after a preview. While the authority waits for relays, the preview hangs for 15 s
and then says that the leader "is silent, or still waits for relays", and that it is "safe to ask again". Nothing is
held up, and nothing says that deliveries will start by themselves, or that `postern revoke --yes` would keep them
closed. The admin API's `dry_run` does the same.

Promise: the console revokes.

Cause: crates/console/assets/dialog.js always preview first, and a preview sets no brake
(crates/admin/src/message.rs).

The scene makes the page's own requests. It passes if deliveries stay closed, or if the answer names `--yes`. A fix
in the page alone needs these requests changed to match.
"""

import re

import pytest

from harness.command import need
from harness.outages import ORDERS, power_cut, relays_return
from harness.servers import Caller


@pytest.mark.bug("restore-200")
def test_a_revocation_from_the_console_keeps_the_phone_from_collecting(deploy, control):
    """Control: there is no blackout."""
    net = deploy(partitions=8)
    net.pair("ana", "ben")
    net.send("ana", "ben", ORDERS)
    console = net.spawn("operator", net.nodes.program, "--json", "--admin", net.admin, "console")
    link = re.search(r"http://([\d.:]+)/#login=(\w+)", console.stdout.readline().decode())
    need(link, "the console gave no link")
    login = Caller(net, link[1]).call("/console/login", {"token": link[2]})[1]["token"]
    if not control:
        power_cut(net)

    request = {"devices": ["ben"], "reason": "stolen"}
    status, told = Caller(net, link[1], login).call("/v1/revoke?wait_ms=0", request | {"dry_run": True})
    if status == 200:
        status, told = Caller(net, link[1], login).call(
            "/v1/revoke?wait_ms=0", request | {"shown": told["fingerprint"]}
        )

    if control:
        net.settle()
    else:
        relays_return(net)
    collected = net.recv("ben", "10s").texts
    assert not collected or "--yes" in told.get("message", ""), (
        f"the phone collected {collected}, and the operator was told: {told}"
    )
