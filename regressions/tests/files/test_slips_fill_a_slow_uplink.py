"""Ana is on a link of 2 KB/s, so her application has put files off. Four orders come that list 100 photos each. From
then on her phone fills its uplink without end, and her urgent call for help stays `queued`. With 100 photos in all,
each bundle of hers takes half a minute.

Promise: docs/device-library.md, files "hold up no other bundle", and an urgent bundle goes ahead of them.

Cause: `SlipClerk::leave` (crates/device-core/src/inbox/files/slips.rs) writes all slips at once, past the uplink's
window, and all again after 2 to 30 s. It then forgets the earlier requests, so their answers count for nothing. Where
the slips take longer than that pause, they are never known to be kept. Control: the orders list two photos each.
"""

import time

import pytest

from harness.command import need, wait_for
from harness.files import make_file
from harness.library import HOUR, load, seconds, sender_and_phones
from harness.links import Paths


@pytest.mark.heavy
@pytest.mark.bug("file-516")
def test_files_that_are_put_off_hold_up_no_urgent_bundle(net, control):
    hq = sender_and_phones(net, ["ana"])
    net.grant("ana", "hq")
    net.recv("ana")
    photos = [str(make_file(net, f"photo-of-the-bridge-{n}.jpg", 200)) for n in range(2 if control else 100)]
    for _ in range(4):
        hq.wait_files_accepted(hq.send(["ana"], b"see the photos", HOUR, attach=photos).id, seconds(60))

    ana = load(net, "ana", Paths(net, bytes_per_second=2_000))
    ana.put_files_off(True)
    ana.follow()
    need(wait_for(lambda: len(ana.files()) == 4 * len(photos), 180), "the orders did not come")
    # Long enough for each slip to have left once.
    time.sleep(90)

    call = ana.send(["hq"], b"help", HOUR, urgent=True)
    assert ana.wait_accepted(call.id, seconds(45))[0].state.name != "QUEUED"
