"""A restore takes a bundle's unsent files from its sender. If the sender connects on a byte budget, however large, only
one of them ends with each search. The others stay *coming*, and the pauses between searches grow to a day.

Cause: on a budget, a relay names one such file an edge (`tell_of_awaited_files` in crates/relay/src/accept/awaited.rs),
and the search then counts as done (crates/device-core/src/outbox/files/orphans.rs).
"""

import time

import pytest

from harness.command import need
from harness.files import incoming, make_file
from harness.library import HOUR, load, seconds


@pytest.mark.bug("file-716")
def test_a_restored_sender_on_a_budget_ends_all_its_lost_files(net, control):
    net.team("ana", "ben")
    net.copy("ana", "backup")
    ana, ben = load(net, "ana"), load(net, "ben")
    photos = [str(make_file(net, f"photo{n}.jpg", 500_000)) for n in range(12)]
    sent = ana.send(["ben"], b"see the photos", HOUR, attach=photos)
    for _ in range(20):
        if ana.deliveries(sent.id)[0].state.name == "QUEUED":
            ana.sync(seconds(20), 30_000)
    ana.close()
    ben.sync(seconds(5))
    need(list(incoming(ben).values()) == ["COMING"] * 12, f"ben has {incoming(ben)}")

    net.copy("backup", "ana")
    ana = load(net, "ana")
    for _ in range(30):
        ana.sync(seconds(10), None if control else 1_000_000)
        time.sleep(1)
    ben.sync(seconds(5))

    assert "COMING" not in incoming(ben).values(), f"after 30 calls of ana's, ben has {sorted(incoming(ben).values())}"
