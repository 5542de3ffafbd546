"""Ana has read an order with 100 photos, but has not fetched them, and her phone is then restored from a backup. On a
link of 8 KB/s, each `sync` hangs up after about a second and says that it is done. She never hears of a photo, though
all are accepted, and the link would bring them in seconds. With a byte budget of 20 KB they come.

Promise: docs/device-library.md, "A standby or a restored phone gets the files that had not been collected".

Cause: `SlipClerk::search` (crates/device-core/src/inbox/files/slips.rs) asks for up to 256 slips in one frame, and
`wants_slips` keeps a call open for `PATIENCE` and a handshake's time, even while the answer's bytes are arriving. The
next call asks for the same frame. Control: a fast link.
"""

import pytest

from harness.command import need, wait_for
from harness.files import incoming, make_file
from harness.library import HOUR, load, seconds, sender_and_phones
from harness.links import Paths


@pytest.mark.bug("file-515")
def test_a_restored_phone_finds_its_files_on_a_slow_link(net, control):
    hq = sender_and_phones(net, ["ana"])
    net.recv("ana")
    net.copy("ana", "restored")
    photos = [str(make_file(net, f"photo-of-the-bridge-{n}.jpg", 200)) for n in range(100)]
    sent = hq.send(["ana"], b"see the photos", HOUR, attach=photos)
    need({it.state.name for it in hq.wait_files_accepted(sent.id, seconds(60))} == {"ACCEPTED"}, "not accepted")
    need(net.recv("ana").texts == ["see the photos"], "the text did not come")

    def is_signed_for():
        net.recv("ana")
        hq.sync(seconds(20))
        return hq.deliveries(sent.id)[0].state.name == "DELIVERED"

    need(wait_for(is_signed_for, 60), "the text was not signed for")

    ana = load(net, "restored", Paths(net, bytes_per_second=None if control else 8_000))
    answers = [ana.sync(seconds(60)).is_done() for _ in range(8)]
    assert list(incoming(ana).values()) == ["DELIVERED"] * len(photos), f"the calls were done: {answers}"
