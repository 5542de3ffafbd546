"""Lists, pages and `why` call a device revoked, suspended or gone from its mission while a relay may still deliver.

Promise: docs/authority.md: a change that takes permission away is not done until it is committed.

Cause: crates/authority/src/leader/admin/devices/listing.rs read the log's state, and never asked how far the log is
committed.

The control lets the change commit before it looks.
"""

import pytest

from harness.command import need, wait_for
from harness.servers import Server

# What each command leaves of ana and of her edge from hq, once it is committed.
CHANGES = {
    "revoke --device ana --yes": ("revoked", "revoked"),
    "suspend --mission ridge --yes": ("suspended", "suspended"),
    "revoke --edge hq:ana --yes": ("active", "revoked"),
    "mission leave ridge ana --yes": ("active", "ended"),
    "mission set ridge --talk none --yes": ("active", "ended"),
    "device replace ana --yes": ("invited", "revoked"),
}
PENDING = {"revoked": "revocation_pending", "suspended": "suspension_pending", "ended": "end_pending"}


@pytest.mark.bug("console-1")
@pytest.mark.parametrize("command", CHANGES)
def test_no_answer_shows_a_pending_restriction_as_done(net, control, command):
    net.team("hq", "ana")
    api, final = Server(net), CHANGES[command]

    def check(is_pending):
        device, mission = api.must("/v1/devices/ana")["device"], api.must("/v1/missions/ridge")
        states = device["state"], api.must("/v1/grants?from=hq")["items"][0]["state"]
        assert states == tuple(PENDING.get(state, state) if is_pending else state for state in final)
        assert (mission.get("pending") is not None) == is_pending
        members = [it["name"] for it in api.must("/v1/devices?mission=ridge")["items"]]
        is_member = is_pending or "leave" not in command
        assert ("ana" in members, device["mission"] == "ridge", mission["devices"] == 2) == (is_member,) * 3
        obstacles = [it["code"] for it in net.op("why", "hq", "ana").last["obstacles"]]
        assert ("pending" in obstacles) == is_pending
        if is_pending:
            assert mission["revoked"] == mission["suspended"] == api.must("/v1/devices?state=revoked")["total"] == 0
            assert not [code for code in obstacles if code.endswith(("revoked", "suspended", "ended"))]

    if control:
        net.op(*command.split())
    else:
        net.nodes.freeze("south-0", "west-0")
        need(net.op(*command.split(), "--timeout", "2s", must=False).code == 3, "it was not pending")
        check(is_pending=True)
        net.nodes.thaw("south-0", "west-0")
        api.must("/v1/revocations/1?wait_ms=60000")
    check(is_pending=False)


@pytest.mark.bug("console-1")
def test_a_commit_that_no_relay_heard_of_stays_in_force_and_is_made_again_after_a_restore(net):
    net.pair("hq", "ana")
    net.send("hq", "ana", "last night's orders")
    backup = net.backup()
    net.nodes.kill("west-0")
    net.op("revoke", "--device", "ana", "--yes", "--timeout", "2s", must=False)

    def is_saved():
        status = net.op("revocation", "status", "1", must=False).last
        return status.get("state") == "committed" or status.get("witnesses_missing") == 0

    need(wait_for(is_saved, 30), "the relays have not saved it")
    net.nodes.kill("north-0", "south-0")
    net.op("revocation", "status", "1", "--wait")
    net.restore(backup)
    net.nodes.start(*net.nodes.relays)
    assert not net.recv("ana").texts
    net.settle()
    assert net.op("device", "show", "ana").last["device"]["state"] == "revoked"


@pytest.mark.bug("console-10")
def test_no_relay_is_listed_as_revoked_before_the_commit(net, control):
    if not control:
        net.nodes.kill("south-0", "west-0")
    patience = "60s" if control else "4s"
    is_committed = net.op("relay", "revoke", "west-0", "--yes", "--timeout", patience, must=False).code == 0
    need(is_committed == control, "only the control commits")
    assert (net.relay("west-0")["state"] == "revoked") == is_committed
