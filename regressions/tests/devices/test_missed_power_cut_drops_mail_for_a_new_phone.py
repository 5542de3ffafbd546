"""A sender is offline through a short power cut of the network, and through its recipient's replacement, which comes
after the cut. What it writes well after the new phone has joined is never sent. Its state is `unknown`: "It may
have been delivered, or may yet be." The new phone gets no notice. The sender's phone has had no fault.

Cause: crates/device-core/src/outbox/placing.rs lets a bundle go only if it was dated in the grant's era, however
long after the revocation that was. Then crates/device-core/src/outbox/fate/vouching.rs turns the word into
`unknown`.
"""

import time

import pytest

from harness.machines import Machines

SAYS_UNSENT = {"in_doubt", "recipient_replaced"}


@pytest.mark.bug("phone-200")
def test_mail_for_a_new_phone_comes(deploy, control):
    """Control: the sender connects once between the power cut and the replacement."""
    net = deploy(partitions=8)
    net.pair("ana", "ben")
    net.send("ana", "ben", "hello")
    net.recv("ben")
    net.nodes.kill(*net.nodes)
    Machines(net, *net.nodes).boot("after the cut")
    net.nodes.start(*net.nodes)
    time.sleep(3)
    net.settle()
    if control:
        net.recv("ana")
    net.replace_phone("ben", "ben2")
    time.sleep(30)

    sent = net.send("ana", "ben", "the road is cut", must=False).last
    states = {sent["state"], *net.outcomes("ana", sent["id"], wait=6, until=SAYS_UNSENT)}
    got = net.recv("ben2")
    assert got.texts == ["the road is cut"], f"{states}, and the new phone got: {got}"
