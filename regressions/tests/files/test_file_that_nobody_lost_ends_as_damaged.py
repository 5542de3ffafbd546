"""A zone is cut off for some seconds while a file flows, and the recipient goes offline. The file is *accepted*, and
then destroyed as `damaged`.

No disk loses a byte, and no process dies. The recipient has the first pieces, and two zones have all the rest.

Promise: what is accepted reaches its recipient, and is never lost; either end can lose its link, and a file goes on
where it was; with a zone away, the other two accept and deliver.

Cause: the recipient fetches a piece at the relay that is cut off, and signs for it. Neither piece nor receipt
reaches a second zone. The sender gets that receipt, and raises `accepted` with it
(crates/device-core/src/outbox/files/inquiry.rs), so it skips the piece at the next relay. Once it has uploaded the
rest, both other custodians say that they lack the piece. It takes that for a loss, though it holds the receipt
itself (`hole_in`, :293, does not look at `received`), and fences the file (:207-209). That frees just those pieces
that the recipient still needs.
"""

import os
import time

import pytest

from harness.command import MIB, need, wait_for
from harness.library import HOUR, load, seconds
from harness.links import Paths
from harness.zones import links_between_zones


@pytest.mark.bug("file-21")
def test_a_file_outlasts_a_short_cut_between_zones(deploy, control):
    """Control: the recipient goes offline just before the cut, and not just after it."""
    net = deploy(partitions=4)
    north = [path for ends, path in links_between_zones(net).items() if "north-0" in ends]
    net.pair("hq", "ana", zone="north")
    hq, ana = load(net, "hq", Paths(net, 0, 8_000_000)), load(net, "ana")
    for phone in (hq, ana):
        phone.sync(seconds(10))
        phone.follow()
    (net.root / "map").write_bytes(os.urandom(30 * MIB))
    sent = hq.send(["ana"], b"The map is attached", HOUR, attach=[str(net.root / "map")])

    def file():
        return hq.file_deliveries(sent.id)[0]

    need(wait_for(lambda: file().received_bytes >= 4 * MIB, 30, 0.01), "the file does not flow")
    if control:
        ana.close()
        time.sleep(1)
    for path in north:
        path.stall()
    time.sleep(0.5)
    ana.close()
    need(wait_for(lambda: file().state.name != "QUEUED", 40, 0.01), "the sender did not go on in another zone")
    print("the sender has uploaded all:", file())
    time.sleep(5)
    for path in north:
        path.mend()
    net.becomes_well(15)

    ana = load(net, "ana")
    ana.follow()
    wait_for(lambda: file().state.name != "ACCEPTED" and ana.files()[0].state.name != "COMING", 30)
    assert file().state.name == "DELIVERED", f"the sender has {file()}, and the recipient {ana.files()}"
