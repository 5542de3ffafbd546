"""An offline sender reboots, writes well after its recipient's new phone has joined, and reboots again before it
connects. The bundle is never sent, though it is valid for a day. Its state is `unknown`: "It may have been
delivered, or may yet be." The new phone gets no notice.

A reboot after the writing does no harm. By the manual, each start or sleep of the app counts as a
reboot, and so does each start where the system hides the boot's id.

Cause: crates/device-core/src/clock.rs dates the bundle from the last contact on, so outbox/placing.rs bars it. Then
outbox/fate/vouching.rs turns the word into `unknown`.
"""

import time

import pytest

from harness.command import need
from harness.machines import Machines
from harness.outages import PENDING

SAYS_UNSENT = {"in_doubt", "recipient_replaced"}


@pytest.mark.bug("phone-200")
def test_mail_for_a_new_phone_comes_or_is_called_unsent(deploy, control):
    """Control: there is no first reboot."""
    net = deploy(partitions=8)
    phone = Machines(net, "ana")
    phone.boot("first")
    net.pair("ana", "ben")
    net.send("ana", "ben", "hello")
    net.recv("ben")
    net.replace_phone("ben", "ben2")
    time.sleep(30)

    if not control:
        phone.boot("second")
    offline = ("--proxy", f"http://{net.address()}", "--timeout", "1s")
    queued = net.send("ana", "ben", "the road is cut", *offline, must=False)
    need(queued.code == PENDING, queued)
    phone.boot("third")
    states = set(net.outcomes("ana", queued.last["id"], wait=8, until=SAYS_UNSENT))
    got = net.recv("ben2")
    assert got.texts == ["the road is cut"] or (not control and states & SAYS_UNSENT), (
        f"{states}, and the new phone got: {got}"
    )
