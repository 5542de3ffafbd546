"""A blank, reused or unrecorded idempotency key passes a request off as done, or lets its repeat hit a later phone.

Promise: docs/http.md: "A change gets 200 only once it is committed", and a late repeat with a key "cannot hit the
name's next phone".

Cause: the authority answered a known id with its first revocation, whatever had happened since, and it knew no id
that had made none. The device library took any string for a key.
"""

import pytest

from harness.command import need
from harness.servers import Server

KEY, OTHER_KEY = {"Idempotency-Key": "ticket-1"}, {"Idempotency-Key": "ticket-2"}
ANA, EDGE = {"devices": ["ana"]}, {"edges": [{"from": "hq", "to": "ana"}]}
# A request, and the command after which it no longer holds.
UNDONE = {
    "device": ("revoke", ANA, "device replace ana --yes"),
    "mission": ("revoke", {"missions": ["ridge"]}, "device add cy --mission ridge"),
    "edge": ("revoke", EDGE, "grant add hq ana --for 1d --regrant"),
    "suspension": ("suspend", ANA, "resume --device ana --yes"),
    "resumption": ("resume", ANA, "suspend --device ana --yes"),
}


@pytest.mark.bug("permit-209")
@pytest.mark.parametrize("case", UNDONE)
def test_a_reused_key_is_not_called_committed(net, control, case):
    net.pair("hq", "ana")
    api, (route, body, undoing) = Server(net), UNDONE[case]
    first = api.must(f"/v1/{route}", body, KEY)
    if not control:
        net.op(*undoing.split())
    status, again = api.call(f"/v1/{route}", body, KEY)
    assert (status, again["number"]) == (200 if control else 409, first["number"])
    assert control or api.must(f"/v1/{route}", body, OTHER_KEY)["number"] > first["number"]


@pytest.mark.bug("permit-209")
@pytest.mark.parametrize("route", ["revoke", "suspend"])
def test_a_reused_key_does_not_cover_what_an_operator_has_issued_since(net, control, route):
    net.team("hq", "ana")
    net.add("ben", "cy", mission="dam")
    kim = net.root / "kim.toml"
    net.op("operator", "add", "kim", "--role", "issuer", "--out", kim)
    net.op("mission", "join", "ridge", "ben", key=kim)
    net.op("grant", "add", "cy", "hq", "--for", "1d", key=kim)
    api = Server(net)
    api.must(f"/v1/{route}", {"issued_by": "kim"}, KEY)
    if not control:
        net.op("mission", "join", "ridge", "cy", key=kim)
    assert api.call(f"/v1/{route}", {"issued_by": "kim"}, KEY)[0] == (200 if control else 409)


@pytest.mark.bug("permit-209")
def test_a_reused_key_does_not_call_the_second_phone_replaced(net, control):
    net.pair("hq", "ana")
    api = Server(net)
    first = api.must("/v1/devices/ana/replace", {}, KEY)
    if not control:
        net.join({"ana-2": first["invite"]})
    status, again = api.call("/v1/devices/ana/replace", {}, KEY)
    assert again == first if control else (status, again.get("code")) == (409, "refused")


@pytest.mark.bug("permit-209")
@pytest.mark.parametrize("blank", ["", " "], ids=["empty", "space"])
def test_a_blank_key_is_refused_everywhere(net, control, blank):
    net.team("hq", "ana")
    key, expected = ("order-1", 200) if control else (blank, 400)
    assert (net.send("ana", "hq", "All clear", "--idempotency-key", key, must=False).code == 0) == control
    order = {"to": ["ana"], "message": {"text": "Hold"}}
    assert Server(net, "hq").call("/v1/bundles?wait=20", order, {"Idempotency-Key": key})[0] == expected
    assert Server(net).call("/v1/suspend", ANA, {"Idempotency-Key": key})[0] == expected


@pytest.mark.bug("permit-210")
@pytest.mark.parametrize(
    ("route", "body"),
    [("revoke", ANA), ("suspend", ANA), ("devices/ana/replace", {"broken": True})],
    ids=["revoke", "suspend", "replace"],
)
def test_a_request_that_did_nothing_is_known_to_the_next_leader(net, control, route, body):
    net.pair("hq", "ana")
    net.op("revoke", "--device", "ana", "--yes")
    api = Server(net)
    first = api.call(f"/v1/{route}", body, KEY)
    again = api.call(f"/v1/{route}", body, KEY)
    need((again[0], again[1].get("number")) == (first[0], first[1].get("number")), again)
    net.replace_phone("ana", "ana-2")
    if not control:
        net.nodes.crash_and_restart(*net.nodes.authorities)
        api.crash_and_restart()
        net.settle()
        assert api.call(f"/v1/{route}", body, KEY)[1].get("code") == "refused"
    assert api.must("/v1/devices/ana")["device"]["state"] == "active"


@pytest.mark.bug("permit-210")
def test_a_late_repeat_replaces_no_later_phone(net, control):
    net.pair("hq", "ana")
    api = Server(net)
    net.op("revoke", "--device", "ana", "--yes")
    api.must("/v1/replacements", ANA, KEY)
    net.op("revoke", "--device", "ana", "--yes")
    assert api.call("/v1/replacements", ANA, OTHER_KEY if control else KEY)[0] == (200 if control else 409)


@pytest.mark.bug("permit-212")
def test_a_leavings_counts_are_told_until_its_commit_is(net, control):
    net.team("hq", "ana", "ben")
    api, leaving = Server(net), ANA | {"leave": "ridge"}
    if not control:
        net.nodes.kill("west-0")
        need(api.call("/v1/memberships?wait_ms=0", leaving)[1].get("code") == "pending", "it was not pending")
    assert [api.must("/v1/memberships", leaving)["left"] for _ in range(2)] == [1, 0]


@pytest.mark.bug("permit-212")
def test_a_leavings_counts_outlast_the_leader(net, control):
    net.team("hq", "ana", "ben")
    api, leaving = Server(net), ANA | {"leave": "ridge"}
    net.nodes.kill("west-0")
    need(api.call("/v1/memberships?wait_ms=0", leaving)[1].get("code") == "pending", "it was not pending")
    if not control:
        net.nodes.crash_and_restart(*net.nodes.authorities)
    net.nodes.start("west-0")
    assert api.must("/v1/memberships", leaving)["left"] == 1


@pytest.mark.bug("permit-250")
@pytest.mark.parametrize("backup_is", ["older", "newer"])
def test_a_reused_key_is_not_called_committed_while_the_new_phones_relays_are_unheard(deploy, control, backup_is):
    """The backup is older or newer than the first theft. Control: the restore hears every relay."""
    net = deploy(per_zone=2, partitions=8)
    net.pair("hq", "ana")
    api, backups = Server(net, None, "--timeout", "20s"), {"older": net.backup("older")}
    api.must("/v1/revoke", ANA, KEY)
    backups["newer"] = net.backup("newer")
    net.replace_phone("ana", "ana-2")
    unheard = [] if control else net.op("device", "show", "ana").last["custodians"]
    net.nodes.kill(*net.nodes.authorities, *unheard)
    net.load_backup(backups[backup_is])
    net.nodes.start(*net.nodes.authorities)
    if not control:
        net.op("revocation", "list", "--timeout", "60s")
        # Nor *pending*, after which the caller may wait for that number.
        assert api.call("/v1/revoke?wait_ms=0", ANA, KEY)[0] == 503
        net.nodes.start(*unheard)
    net.settle()
    assert api.call("/v1/revoke", ANA, KEY)[1].get("code") == "refused"


@pytest.mark.bug("permit-251")
def test_a_replacement_that_found_no_revoked_phone_is_not_done_by_its_late_repeat(net, control):
    net.pair("hq", "ana")
    api = Server(net)
    need(api.must("/v1/replacements", ANA, KEY)["added"] == 0, "an active phone was replaced")
    net.op("revoke", "--device", "ana", "--yes")
    if not control:
        api.call("/v1/replacements", ANA, KEY)
    assert api.must("/v1/devices/ana")["device"]["state"] == "revoked"
