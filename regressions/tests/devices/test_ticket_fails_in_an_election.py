"""A ticket for a mission that is asked for as a new leader starts waits for 10 s, and fails. The next one works.

Promise: docs/dispatch.md: `members_unknown` comes if no relay with a fresh lease answers. Here all leases stay fresh.

Cause: crates/device-core/src/links/mod.rs asked no more once it had a fresh lease, though the directory lagged.
Control: the second leader stays.
"""

import time

import pytest

from harness.servers import Gateway, desk_with_standby


@pytest.mark.bug("phone-233")
def test_tickets_are_made_through_an_election(net, control):
    desk_with_standby(net, "ana")
    desk, statuses = Gateway(net, "desk"), set()

    def ask_for_tickets(count, pause=0.2):
        for _ in range(count):
            statuses.add(desk.call("/v1/tickets", {"mission": "ridge", "message": {"text": "Go"}})[0])
            time.sleep(pause)

    for index in range(6):
        net.invite(f"new{index}")
        ask_for_tickets(1)
    net.nodes.kill(first := net.leader())
    ask_for_tickets(47)
    net.nodes.start(first)
    net.settle()
    if not control:
        net.nodes.freeze(net.leader())
    ask_for_tickets(400, pause=0.01)
    assert statuses == {200}
