"""Headquarters sends two films to sixteen phones, through six relays. The disks of two relays hang, so that some of the
phones have only one custodian that syncs. The others get the first film, and never the second.

Promise: docs/promises.md, an offline recipient stops no mail to others.

Cause: `Uploader::line_up` (crates/device-core/src/outbox/files/upload.rs) keeps a file back from all its recipients
while one of them is behind a file that has not been refused, and these pieces get no answer. Control: one disk hangs.
"""

import pytest

from harness.command import MIB, need, wait_for
from harness.deployment import ZONES
from harness.files import make_file, outgoing
from harness.library import HOUR, seconds, sender_and_phones
from harness.machines import Machines

PHONES = [f"phone-{n}" for n in range(16)]


@pytest.mark.heavy
@pytest.mark.open_bug("file-861")
def test_those_who_have_the_first_film_get_the_second(deploy, control):
    net = deploy(start=False, partitions=64)
    net.found()
    disks = Machines(net, "south-0") if control else Machines(net, "south-0", "west-0")
    net.first_relays([f"{zone}-{index}" for zone in ZONES for index in range(2)])
    hq, film = sender_and_phones(net, PHONES), str(make_file(net, "film.mp4", 2 * MIB))
    first, second = (hq.send(PHONES, b"see the film", HOUR, attach=[film]) for _ in range(2))

    def are_texts_accepted():
        hq.sync(seconds(5), 30_000)
        return all(it.state.name != "QUEUED" for it in hq.deliveries(second.id))

    def accepted(sent):
        return list(outgoing(hq, sent).values()).count("ACCEPTED")

    need(wait_for(are_texts_accepted, 60, 0), "the texts were not accepted")
    disks.delay_syncs(200)
    hq.follow()
    need(wait_for(lambda: accepted(first), 60), "the first film went to nobody")
    assert wait_for(lambda: accepted(second), 60 if control else 20)
