"""An order with a file reaches the relays, but its sender hangs up before the answer. A member then leaves the mission,
the sender connects once, and the member returns. She reads the order, and its file stays *coming*.

Promise (docs/missions.md): a leaver's mail "is only held, and flows again if the edge reopens".

Cause: `follow_bundle` (crates/device-core/src/outbox/files/course.rs) dropped the file of an order that is given up as
*unknown*, taking it that the recipient never reads of it.
Control: the sender does not connect during the leaving.
"""

import time

import pytest

from harness.command import need
from harness.files import file_states, make_file, recv_files


@pytest.mark.bug("file-910")
def test_the_file_of_an_order_that_outlasts_a_leaving_comes(net, control):
    net.team("hq", "ana", "ben", zone="north")
    net.nodes.freeze("south-0", "west-0")
    sent = net.order("hq", "ridge", "The map is attached", "--attach", make_file(net), "--timeout", "3s", must=False)
    net.nodes.thaw("south-0", "west-0")
    need(sent.code == 3, sent)
    time.sleep(2)

    net.op("mission", "leave", "ridge", "ana", "--yes")
    if not control:
        net.dev("hq", "recv", "--follow", "--timeout", "5s", must=False)
    net.op("mission", "join", "ridge", "ana")
    net.dev("hq", "recv", "--follow", "--timeout", "5s", must=False)

    got = recv_files(net, "ana", "10s")
    need(got.texts == ["The map is attached"], got)
    assert file_states(got) == ["delivered"], got
