"""An order to the whole fleet is accepted, and its lead stops leading while the order's file is still on its way up.
The text comes, and the file ends as `not_member` at both ends, though nobody has left. In a mission with named members
it comes, and docs/missions.md says that accepted orders "fare as in any other mission".

Cause: a file's pieces are admitted as new orders are, by the missions that the grant lists. A former lead's grant has
the mission only under `not_led`, which admits nothing (`Gate::admit_order` in crates/gate/src/check.rs).
"""

import time

import pytest

from harness.command import need
from harness.files import make_file, outgoing, recv_files
from harness.library import HOUR, load, seconds
from harness.missions import fleet


@pytest.mark.bug("file-711")
def test_an_accepted_orders_file_outlasts_a_change_of_lead(net, control):
    net.team("hq", "ana")
    if control:
        net.op("mission", "set", "everyone", "--talk", "announce")
        net.op("mission", "join", "everyone", "ana")
        net.op("mission", "join", "everyone", "hq", "--lead")
    else:
        fleet(net, "hq")
    time.sleep(1)
    hq = load(net, "hq")
    hq.sync(seconds(10))
    film = make_file(net, size=3_000_000)
    sent = hq.send([], b"Leave by this road", HOUR, mission="everyone", attach=[str(film)])
    for _ in range(20):
        if hq.deliveries(sent.id)[0].state.name == "QUEUED":
            hq.sync(seconds(20), 30_000)
    need(hq.deliveries(sent.id)[0].state.name == "ACCEPTED", "the order was not accepted")
    need(outgoing(hq, sent) == {"ana": "QUEUED"}, "the file has left already")

    net.op("mission", "join", "everyone", "hq", "--no-lead", "--yes")
    time.sleep(2)
    hq.sync(seconds(20))
    hq.sync(seconds(20))

    heard = recv_files(net, "ana", "20s")
    need(heard.texts == ["Leave by this road"], "the order did not come")
    assert heard.of("file"), f"ana hears {heard.of('file_skipped')}, and hq {outgoing(hq, sent)}"
