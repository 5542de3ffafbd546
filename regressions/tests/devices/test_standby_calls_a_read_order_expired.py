"""A standby answers 409 `expired` for the ticket of an order that its primary has delivered.

Promise: docs/device-library.md: `expired` means "that the recipient has not had the bundle, and never will", and a
repeat "returns the first bundle, even after its deadline". Step 4 of the takeover in docs/dispatch.md sends from
each ticket that has no outcome. A desk that is told `expired` issues the order again. The true word is `unknown`.

Cause: crates/device-core/src/outbox/queue/tickets.rs refuses by the deadline before it asks whether the ticket is
another copy's. crates/gateway/src/problems.rs names that `expired`.
"""

import time

import pytest

from harness.command import need
from harness.servers import Gateway, desk_with_standby


@pytest.mark.bug("truth-200")
def test_a_read_order_is_not_called_expired(net, control):
    desk_with_standby(net, "ana")
    primary = Gateway(net, "desk")
    _, order = primary.prepare("Hold the bridge", to=["ana"], valid_for_seconds=3600 if control else 12)
    primary.must("/v1/bundles", order)
    primary.kill()
    need(net.recv("ana").texts == ["Hold the bridge"], "the order did not come")
    time.sleep(14)

    _, answer = Gateway(net, "standby").call("/v1/bundles", order)
    assert "expired" not in answer.values(), f"Ana has read the order, but the standby says {answer}"
