"""A previewed change that was `pending` is `refused` when it is repeated: "nothing was changed". But it is in force.

Promise: docs/http.md: "After 409 `pending` or 503 `unavailable`, repeat it", and "pass the answer's `fingerprint`
on as `shown`". A caller who does both never hears `committed`, nor gets a sync's invites in an answer. Revocations
and grant syncs can be repeated in this way.

Cause: the fingerprint is held against the state that the first request has changed, in
crates/authority/src/leader/admin/: roster/roster_sync.rs, missions/members.rs and restrict/mod.rs.
"""

import pytest

from harness.command import need
from harness.servers import Server

ROSTER = "device,mission,employee id\nhq,ridge,E100\nana,ridge,E217\nben,ridge,E342\n"
CHANGES = {
    "memberships": {"devices": ["ana"], "leave": "ridge"},
    "roster/sync": {"csv": ROSTER.replace("ana,ridge,E217", "cy,ridge,E408"), "max_ended": 10},
    "resume": {"devices": ["ben"]},
}


@pytest.mark.bug("permit-212")
@pytest.mark.parametrize("route", CHANGES)
def test_a_previewed_change_that_is_pending_can_be_repeated(net, control, route):
    net.enrol(*ROSTER.splitlines())
    net.op("mission", "set", "ridge", "--talk", "all")
    net.op("suspend", "--device", "ben", "--yes")
    api, change = Server(net), CHANGES[route]
    if not control:
        preview = api.must(f"/v1/{route}", change | {"dry_run": True})
        change = change | {"shown": preview.get("members", preview)["fingerprint"]}
    net.nodes.kill("west-0")
    first = api.call(f"/v1/{route}?wait_ms=500", change)[1]
    need(first.get("code") == "pending", first)

    status, answer = api.call(f"/v1/{route}", change)
    assert (status, answer.get("state")) == (200, "committed"), answer
