"""A sender is offline through a short power cut of the network, and through its recipient's replacement, which comes
after the cut. What it then writes is never sent, and its state was `unknown`, as if it may have been delivered.

No clock can prove that such a bundle is newer than the revocation (phone-361), so it must come back as unsent, and go
when it is sent anew. Relays can vouch for what is queued over a minute after the old phone was last heard.
"""

import time

import pytest

from harness.machines import Machines

SAYS_UNSENT = {"in_doubt", "recipient_replaced"}


@pytest.mark.bug("phone-200")
def test_mail_for_a_new_phone_comes_or_comes_back(deploy, control):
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
    time.sleep(30 if control else 65)

    sent = net.send("ana", "ben", "the road is cut", must=False).last
    states = {sent["state"], *net.outcomes("ana", sent["id"], wait=6, until=SAYS_UNSENT)}
    got = net.recv("ben2")
    if not control:
        assert (got.texts, bool(states & SAYS_UNSENT)) == ([], True), f"{states}, and the new phone got: {got}"
        net.send("ana", "ben", "the road is cut")
        got = net.recv("ben2")
    assert got.texts == ["the road is cut"], f"{states}, and the new phone got: {got}"
