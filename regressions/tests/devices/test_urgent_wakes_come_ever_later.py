"""While a phone stays away, the pause before each urgent wake doubles: 5, 10, 20, 40 s. The code's limit is 300 s.

Promise: docs/phones.md: "For more mail they call again after 5 minutes, or after 5 s if it is urgent".

Cause: crates/relay/src/wake/mod.rs.
"""

import time

import pytest

from harness.command import wait_for
from harness.links import wake_calls


@pytest.mark.bug("wake-4")
def test_each_urgent_order_draws_a_call_as_soon_as_the_manual_says(net, control):
    calls = wake_calls(net)
    net.pair("hq", "ana")
    net.dev("ana", "settings", "--wake-token", "one")
    # Until the restarted relays have looked at the mailbox.
    time.sleep(15)
    for order in range(1, 6):
        before = calls.qsize()
        net.send("hq", "ana", f"Order {order}", "--urgent")
        assert wait_for(lambda before=before: calls.qsize() > before, 20), f"no call for order {order}"
        time.sleep(2)
        if control:
            net.recv("ana")
