"""A backup holds a queued order, which its original then has accepted. The backup is restored while the edge takes no
orders for the mission. The member gets a notice, and never the order.

Cause: the backup sends the order's header alone on its own branch, and that could rank ahead of the order itself
(`Entry::sending_time` in crates/relay/src/custody/mail/queue.rs). A recipient goes by whichever it gets first.
"""

import time

import pytest

from harness.command import need
from harness.library import HOUR, load, seconds
from harness.missions import fleet


@pytest.mark.bug("custody-830")
@pytest.mark.parametrize("change", ["leaving", "demotion"])
def test_a_restore_keeps_the_accepted_order(net, control, change):
    net.team("hq", "ben")
    fleet(net, "hq")
    mission = "ridge" if change == "leaving" else "everyone"
    hq = load(net, "hq")
    hq.sync(seconds(10))
    sent = hq.send([], b"Hold the bridge", HOUR, mission=mission)
    hq.send(["ben"], b"Report at noon", HOUR)
    hq.close()
    net.copy("hq", "backup")
    hq = load(net, "hq")
    hq.sync(seconds(20))
    need(hq.deliveries(sent.id)[0].state.name == "ACCEPTED", "the order was not accepted")
    hq.close()

    if change == "leaving":
        net.op("mission", "leave", mission, "ben", "--yes")
    else:
        net.op("mission", "join", mission, "hq", "--no-lead", "--yes")
    time.sleep(2)
    hq = load(net, "hq" if control else "backup")
    hq.sync(seconds(10))
    if change == "leaving":
        net.op("mission", "join", mission, "ben", "--yes")
    time.sleep(2)
    hq.sync(seconds(10))

    heard = net.recv("ben")
    assert heard.texts == ["Hold the bridge", "Report at noon"], f"ben hears {heard.of('skipped')}"
    assert all(it["reason"] == "branched" for it in heard.of("skipped"))
