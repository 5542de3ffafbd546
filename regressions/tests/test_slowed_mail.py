"""Mail that is held up by what goes on beside it."""

import time

import pytest

from harness.command import CURRENT
from harness.deployment import ZONES
from harness.library import HOUR, accepted, load, seconds
from harness.radio import Radio

bug = pytest.mark.bug
heavy = pytest.mark.heavy


@heavy
@bug("truth-79")
def test_cancellations_do_not_slow_another_senders_mail(deploy, control):
    """The link carries the large bundle in 20 s. Control: the orders beside it are not cancelled."""
    net, rate = deploy(init=False), 30_000
    radio = Radio(net, 0.6, rate)
    net.init(partitions=8)
    net.found()
    net.first_relays([f"{zone}-0" for zone in ZONES])
    net.pair("hq", "ben", zone="north")
    net.add("cy")
    net.grant("cy", "ben")
    out = net.root / "out"
    words = ("--json", "--home", net.home("ben"), "recv", "--follow", "--timeout", "150s")
    net.spawn("ben", *radio.there, CURRENT, *words, out=out.open("w"))
    time.sleep(8)
    hq = load(net, "hq")
    hq.follow()
    net.send_bytes("cy", "ben", rate * 20)
    deadline = time.time() + 45
    while time.time() < deadline and out.stat().st_size < rate * 20:
        sent = accepted(hq, hq.send(["ben"], b"position", HOUR))
        time.sleep(1)
        if not control:
            hq.cancel(sent.id, seconds(10))
        time.sleep(2)
    assert out.stat().st_size >= rate * 20
