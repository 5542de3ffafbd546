"""A send fails for one recipient, and still waits for another. Its error named only the first, so whoever sent it again
to all doubled it for the second.

Control: the second has joined, and her copy is accepted.
"""

import pytest

from harness.command import need


@pytest.mark.bug("truth-662")
def test_the_error_counts_the_copies_that_are_still_queued(net, control):
    net.add("hq")
    invite = net.invite("ana")
    net.grant("hq", "ana")
    if control:
        net.dev("ana", "join", invite)
    sent = net.send("hq", "ana", "hold", "--to", "nobody", "--timeout", "5s", must=False)
    need("not reach 1 of 2" in sent.errors, sent)
    assert ("for 1 more it is still queued" in sent.errors) != control
