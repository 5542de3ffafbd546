"""A keyed leaving behind a held-up roster gets 503, and is told to come again after that roster. Its repeat is then
refused, since the roster counts as a later change. Deliveries stay closed, and the leaver is back in.

Promise: docs/http.md: "After 409 `pending` or 503 `unavailable`, repeat it".
"""

import pytest

from harness.command import need, wait_for
from harness.deployment import RELAYS
from harness.missions import members
from harness.outages import ORDERS, PENDING, power_cut, relays_return, with_orders_for_ben
from harness.servers import Server


@pytest.mark.heavy
@pytest.mark.bug("restore-840")
@pytest.mark.parametrize("way", ["leave", "held-up leave", "roster"])
def test_keyed_leaving_has_the_last_word(deploy, control, way):
    """Control: it has no key."""
    net = deploy(partitions=8)
    newer = ["device,mission,employee id", "ana,ridge,E100", *(f"d{n},harbour,E2{n:02}" for n in range(60))]
    older = [*newer, "ben,ridge,E101"]
    net.sync(*older)
    net.join({name: net.invites()[name] for name in ("ana", "ben")})
    for mission in ("ridge", "harbour"):
        net.op("mission", "set", mission, "--talk", "all")
    net.order("ana", "ridge", ORDERS)
    api, key = Server(net, None, "--timeout", "8s"), {} if control else {"Idempotency-Key": "ticket-1"}

    def take_out():
        if way == "roster":
            return api.call("/v1/roster/sync?wait_ms=8000", {"csv": "\n".join(newer) + "\n"}, key)
        return api.call("/v1/memberships?wait_ms=8000", {"devices": ["ben"], "leave": "ridge"}, key)

    def job(timeout):
        return net.sync(*older, options=("--timeout", timeout), must=False)

    power_cut(net)
    need(job("4s").code == PENDING, "it is not held up")
    if way == "held-up leave":
        need(take_out()[0] == 503, "it is not held up")
    relays_return(net)
    first = take_out()
    need(first[0] in (200, 409, 503), first)
    job("8s")
    answers = [take_out() for _ in range(4)]
    assert (answers[-1][0], net.recv("ben", "8s").texts) == (200, []), answers


@pytest.mark.heavy
@pytest.mark.bug("restore-841")
def test_late_repeat_of_an_unanswered_leaving_stops_no_mail(deploy, control):
    """Control: its first try was answered."""
    net = with_orders_for_ben(deploy)
    net.op("mission", "join", "dam", "ana", "ben")
    api, backup = Server(net, None, "--timeout", "6s"), net.backup()
    leaving = ("/v1/memberships", {"devices": ["ben"], "leave": "dam"}, {"Idempotency-Key": "ticket-1"})
    if not control:
        net.nodes.freeze(*RELAYS)
    need(api.call(*leaving)[0] == (200 if control else 503), "its first answer is another")
    net.nodes.thaw(*RELAYS)
    net.settle()
    need("ben" not in members(net, "dam"), "he has not left")
    net.op("mission", "join", "dam", "ben")
    power_cut(net, backup, relays_up=0)
    need(api.call(*leaving)[0] == 503, "it is not held up")
    net.nodes.start(*RELAYS)
    need(wait_for(lambda: net.is_well() or "repeat that now" in net.advice(), 40, 1), "the wait goes on")
    need(api.call(*leaving)[0] == 409, "it is not refused")
    assert net.becomes_well(20), net.advice()
