"""A gateway that stays connected goes on saying that relays keep a sender's mail back, after the hold has ended and it
has got that mail, or after the mail is gone for good.

Promise (/openapi.json): `held` has "the senders whose mail relays keep back".

Cause: the list is that of the last verdict (`held_edges` in crates/device-core/src/links), and a relay gives one only
when it is asked. Control: the gateway starts again, and so asks.
"""

import pytest

from harness.command import need, wait_for
from harness.servers import Gateway


@pytest.mark.bug("http-730")
@pytest.mark.parametrize("end", ["resume", "revoke"])
def test_held_is_empty_once_the_hold_has_ended(net, control, end):
    net.pair("ana", "desk")
    net.send("ana", "desk", "We need water")
    net.op("suspend", "--edge", "ana:desk", "--yes")
    desk = Gateway(net, "desk")

    def page():
        return desk.must("/v1/events?wait=0")

    need(wait_for(lambda: page().get("held") == ["ana"], 30), "the hold is not told")
    net.op(end, "--edge", "ana:desk", "--yes")
    need(wait_for(lambda: page()["events"], 30), "neither the bundle nor a notice has come")
    desk.consume(1)
    if control:
        desk.crash_and_restart()
    assert wait_for(lambda: not page().keys() & {"held", "delayed"}, 30, 1), page()
