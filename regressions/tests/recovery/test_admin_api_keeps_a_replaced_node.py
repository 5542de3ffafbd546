"""After a node is replaced by the manual, a running admin API revokes nothing once one more node is down, though two
are up and its `admin.toml` has been saved. Its answer says to run `authority list --save`, which does not help.

Promise: docs/authority.md: the authority's "three nodes serve while any two are up", and all that a replacement asks of
operators is `authority list --save`. docs/http.md: the admin API "keeps no state".

Cause: each token's `admin.toml` is read once (crates/postern/src/operate/admin_api.rs). A client learns the present
nodes only when it looks for the leader, and most of the old ones must then agree (crates/operator/src/client.rs).
"""

import pytest

from harness.command import need
from harness.deployment import ZONES
from harness.servers import Server


@pytest.mark.bug("restore-520")
def test_the_admin_api_revokes_while_two_nodes_are_up(net, control):
    net.pair("hq", "ana")
    api = Server(net, None, "--timeout", "15s")
    api.must("/v1/status")
    leader = net.leader()
    net.replace_node(next(zone for zone in ZONES if zone not in leader))
    net.op("authority", "list", "--save")
    if control:
        api.crash_and_restart()
    api.must("/v1/status")

    net.nodes.kill(leader)
    need(net.op("revoke", "--device", "ana", "--dry-run", "--timeout", "60s").last["devices"] == 1, "no preview")
    status, answer = api.call("/v1/revoke?wait_ms=60000", {"devices": ["ana"], "reason": "stolen"})
    assert status == 200, answer
