"""A member who was out for a while is told that an order to the whole fleet was *cancelled*. It stands, and everyone
else has got it.

Cause: crates/gate/src/check.rs tells the two words apart by `returned_at`, which only a `ReturnToMission` for the
order's own mission sets (crates/gate/src/revocations.rs). A mission with `--members all` keeps only its leads on
record, so a member who drops out and comes back by her other missions gets no such measure
(crates/authority/src/state/directory/difference.rs).
"""

import time

import pytest

from harness.command import need
from harness.library import HOUR, load, seconds
from harness.missions import fleet


@pytest.mark.bug("permit-206")
def test_a_leavers_notice_of_a_fleet_order_does_not_say_cancelled(net, control):
    net.team("hq", "ana", "ben")
    fleet(net, "hq")
    hq = load(net, "hq")
    hq.sync(seconds(10))
    hq.send([], b"Leave the valley", HOUR, mission="ridge" if control else "everyone")
    hq.close()

    net.op("mission", "leave", "ridge", "ana", "--yes")
    time.sleep(1)
    told = [it["state"] for it in net.recv("hq").of("outcome") if it["to"] == "ana"]
    net.op("mission", "join", "ridge", "ana")
    time.sleep(1)
    net.recv("hq")
    need(net.recv("ben").texts == ["Leave the valley"], "the order did not go out")

    reasons = [notice["reason"] for notice in net.recv("ana").of("skipped")]
    assert "cancelled" not in reasons, f"ana hears {reasons} of an order that stands, and its sender {told}"
