"""In an outage, a late repeat of a keyed request that was long committed stops all deliveries until an operator comes.

The caller is told to repeat it, and that opens nothing. `status` says "repeat that now", which by the command revokes
the name's new phone.

Cause: neither an intent nor a mark had the request's id (crates/authority/src/leader/admin/session/brake.rs).
"""

import pytest

from harness.command import need, wait_for
from harness.deployment import RELAYS
from harness.outages import KEPT, ask, power_cut, relays_return, with_orders_for_ben
from harness.servers import Server

KEY = {"Idempotency-Key": "ticket-1"}


@pytest.mark.bug("restore-230")
@pytest.mark.parametrize(("verb", "outage"), [("replace", "blackout"), ("replace", "restore"), ("revoke", "restore")])
def test_late_keyed_repeat_stops_all_deliveries(deploy, control, verb, outage):
    """Control: it is repeated only after the outage."""
    net = with_orders_for_ben(deploy)
    api, backup = Server(net), net.backup()
    if verb == "replace":
        request = ("/v1/devices/ben/replace", {}, KEY)
        net.dev("new-ben", "join", api.must(*request)["invite"])
    else:
        request = ("/v1/revoke", {"devices": ["ben"]}, KEY)
        api.must(*request)
        net.replace_phone("ben", "new-ben")
    net.recv("ana")
    net.send("ana", "ben", "new orders")
    power_cut(net, backup if outage == "restore" else None, relays_up=0)
    if not control:
        need(api.call(*request)[0] == 503, "it is served")
    net.nodes.start(*RELAYS)
    need(wait_for(lambda: net.is_well() or "repeat that now" in net.advice(), 60, 1), "the wait goes on")
    assert "repeat that now" not in net.advice()
    api.call(*request)
    assert net.recv("new-ben", "30s").texts == ["new orders"], net.advice()


@pytest.mark.bug("restore-241")
def test_late_keyed_list_under_a_newer_key_passes_for_fresh(deploy, control):
    """A list has no id until the authority has helped to read it. Control: it is not repeated in the outage."""
    net = with_orders_for_ben(deploy)
    backup, first_admin = net.backup(), net.admin
    net.admin = net.add_operator("kim", "admin")
    api, net.admin = Server(net), first_admin
    request = ("/v1/revoke", {"list": "Lost phones:\n- ben\n"}, KEY)
    api.must(*request)
    net.replace_phone("ben", "new-ben")
    power_cut(net, backup, relays_up=0)
    if not control:
        need(api.call(*request)[0] == 503, "it is served")
    net.nodes.start(*RELAYS)
    need(wait_for(lambda: net.is_well() or "repeat that now" in net.advice(), 60, 1), "the wait goes on")
    assert "repeat that now" not in net.advice()


@pytest.mark.bug("restore-242")
def test_late_keyed_repeat_after_a_restore_lifts_the_next_phones_mark(deploy, control):
    """A restored log has committed nothing yet, so the repeat did not count as late. Control: there is no repeat."""
    net = with_orders_for_ben(deploy)
    api, backup, request = Server(net), net.backup(), ("/v1/revoke?wait_ms=0", {"devices": ["ben"]}, KEY)
    api.call(*request)
    net.replace_phone("ben", "new-ben")
    net.recv("ana")
    net.send("ana", "ben", "new orders")
    power_cut(net, backup, relays_up=0)
    need(KEPT in ask(net, "revoke", "--device", "ben").errors, "it is not held up")
    relays_return(net, relays_up=0)
    if not control:
        api.call(*request)
    assert net.recv("new-ben", "15s").texts == []
