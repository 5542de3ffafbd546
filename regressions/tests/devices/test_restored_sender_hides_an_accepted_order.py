"""A backup holds a queued order, which its original then has accepted. The backup is restored while the edge takes no
orders for the mission. The member gets a notice, and never the order.

Cause: the backup sends the order's header alone on its own branch, and that could rank ahead of the order itself.
A recipient goes by whichever it gets first. See crates/relay/src/deliver/twins.rs.
"""

import time

import pytest

from harness.command import need
from harness.library import HOUR, load, seconds
from harness.machines import Machines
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


@pytest.mark.bug("custody-830")
def test_so_it_does_if_the_order_was_queued_between_two_reboots(deploy, control):
    """The phone can date only the text behind the order. Control: the original goes on, and not its backup."""
    net = deploy(partitions=8)
    phone = Machines(net, "hq", "backup")
    phone.boot("first")
    net.team("hq", "ben")
    net.recv("hq")
    offline = ("--proxy", f"http://{net.address()}", "--timeout", "1s")
    phone.boot("second")
    time.sleep(4)
    order = net.order("hq", "ridge", "Hold the bridge", *offline, must=False).last["id"]
    phone.boot("third")
    net.send("hq", "ben", "Report at noon", *offline, must=False)
    net.copy("hq", "backup")
    time.sleep(3)
    net.dev("hq", "recv", "--follow", "--timeout", "4s", must=False)
    need("accepted" in net.dev("hq", "deliveries", order).text, "the order was not accepted")

    net.grant("hq", "ben")
    for move in "leave", "join":
        net.op("mission", move, "ridge", "ben", "--yes")
        time.sleep(2)
        net.dev("hq" if control else "backup", "recv", "--follow", "--timeout", "5s", must=False)

    heard = net.recv("ben")
    assert heard.texts == ["Hold the bridge", "Report at noon"], f"ben hears {heard.of('skipped')}"
