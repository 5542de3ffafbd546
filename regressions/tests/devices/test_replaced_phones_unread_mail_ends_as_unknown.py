"""With every relay well, a sender hears *unknown*, for good, of orders that a replaced phone never got. The report
calls them *never handed*.

It hits what was queued up to a minute after the phone's last contact, if the edge also has a later bundle, and the
phone's own custodian is the last of the three to answer, as any in another region is. Without the later bundle (the
control), the sender hears `recipient_replaced`. An application that sends again on that word does not, so the new
phone never gets those orders.

Promise: its senders are told; docs/device-library.md: the state is `unknown` "where the custodians cannot vouch".

Cause: crates/relay/src/evidence/cancelling.rs answers on two statements as soon as they prove the one bundle that
was asked about. That answer's `known_from` counts the third custodian as silent.
crates/device-core/src/outbox/fate/vouching.rs decides the whole edge by it, and so gives up the earlier bundles,
whose own answers are a moment away.
"""

import time

import pytest

from harness.command import need
from harness.links import route


@pytest.mark.bug("truth-205")
def test_a_sender_is_told_what_a_replaced_phone_never_got(net, control):
    net.add("hq", zone="south")
    net.add("ana", zone="north")
    net.grant("hq", "ana")
    for relay in ("south-0", "west-0"):
        for path in route(net, relay, ["north-0"]):
            path.delay = 0.04
    net.recv("ana")
    first = net.send("hq", "ana", "Hold the bridge").last["id"]
    time.sleep(70)
    if not control:
        net.send("hq", "ana", "Report at noon")

    number = net.op("device", "replace", "ana", "--yes").last["number"]
    time.sleep(3)
    total = net.op("revocation", "report", number).last["devices"][0]["total"]
    need(total["never_handed"] == sum(total.values()) > 0, total)
    states = net.outcomes("hq", first, 20, until=["recipient_replaced", "withheld"])
    assert states[-1:] in (["recipient_replaced"], ["withheld"]), (
        f"the report says {total}, and the sender hears {states}"
    )
