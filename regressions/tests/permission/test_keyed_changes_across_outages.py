"""The repeat of a keyed change is refused although the change still holds, and a new invite is lost with it.
In the restore, a late repeat of a leaving also kept all deliveries closed until an operator came (restore-693).

Promise: docs/http.md: the repeat "gets 200 if the change still holds".

Cause: whatever would log under an answered key was refused (crates/authority/src/leader/admin/session/repeats.rs).
"""

import pytest

from harness.command import need, wait_for
from harness.deployment import RELAYS
from harness.outages import power_cut, with_orders_for_ben
from harness.servers import Server

KEY = {"Idempotency-Key": "ticket-1"}


@pytest.mark.heavy
@pytest.mark.bug("http-690")
@pytest.mark.parametrize("outage", ["election", "blackout", "restore"])
def test_repeats_after_an_outage_get_what_holds(deploy, control, outage):
    """Control: what still holds is not repeated."""
    net = with_orders_for_ben(deploy)
    net.op("device", "add", "cy", "--mission", "dam")
    net.op("mission", "join", "dam", "ana", "ben")
    api, backup = Server(net, None, "--timeout", "15s"), net.backup()
    invitation = ("/v1/devices/cy/invite", {}, KEY)
    rule = ("/v1/rules", {"missions": ["dam"], "talk": "leads"}, KEY)
    undone_rule = ("/v1/rules", {"missions": ["dam"], "talk": "all"}, KEY)
    undone_leaving = ("/v1/memberships", {"devices": ["ben"], "leave": "dam"}, KEY)
    invite = api.must(*invitation)["invite"]
    for request in (undone_rule, undone_leaving, rule):
        api.must(*request)
    net.op("mission", "join", "dam", "ben")
    if outage == "election":
        net.nodes.crash_and_restart(net.leader())
    else:
        power_cut(net, backup if outage == "restore" else None, relays_up=0)
        need(api.call(*undone_leaving)[0] in (409, 503), "it is served")
        net.nodes.start(*RELAYS)
        need(wait_for(lambda: net.is_well() or "repeat that now" in net.advice(), 40, 1), "the wait goes on")
        assert api.call(*undone_leaving)[0] == 409
    assert net.becomes_well(30), net.advice()
    assert [api.call(*it)[0] for it in (undone_rule, undone_leaving)] == [409, 409]
    if not control:
        assert api.call(*rule)[0] == 200
        assert api.call(*invitation)[1].get("invite") == invite
