"""Ana queues eight films for a gateway that is connected all along, and whose consumer confirms within seconds. Each
fits her edge's share with a quarter to spare. Several end as `over_limit`, and her phone erases them.

No other sender is involved, and all would pass one after another. Her own uploader makes them "leave each other no
room". It is a race, which most runs lose.

Promise: docs/device-library.md gives `over_limit` to a file that does not fit its edge's share. docs/limits.md adds the
largest of several that block each other, but an application cannot tell the library to send them in turn.

Cause: when a piece is refused with `quota_exceeded`, `Uploader::next_load`
(crates/device-core/src/outbox/files/upload.rs) passes to the edge's next file, and each file retries after a pause of
its own. So the room that a confirmation frees goes to a later file, two are half stored, and `must_give_way`
(crates/relay/src/accept/whole_files.rs) ends one. Control: she queues each film once the last is delivered.
"""

import time

import pytest

from harness.command import MIB, need, wait_for
from harness.disks import small_relays
from harness.files import make_file, outgoing
from harness.library import HOUR, load
from harness.servers import Gateway

FILM_MIBS = range(14, 22)


@pytest.mark.bug("file-511")
def test_films_that_fit_one_by_one_all_come(deploy, control):
    net = small_relays(deploy)
    net.pair("ana", "desk")
    desk, ana = Gateway(net, "desk"), load(net, "ana")
    ana.follow()
    sent = []

    def states():
        return [outgoing(ana, it)["desk"] for it in sent]

    def is_over():
        time.sleep(1)
        desk.consume(0.1)
        return "OVER_LIMIT" in states() or not {"QUEUED", "ACCEPTED"} & set(states())

    for mibs in FILM_MIBS:
        film = str(make_file(net, "film.mp4", mibs * MIB))
        sent.append(ana.send(["desk"], b"see the film", HOUR, attach=[film]))
        need(not control or wait_for(is_over, 120), states())
    need(wait_for(is_over, 240), states())
    assert states() == ["DELIVERED"] * len(FILM_MIBS)
