"""Seven senders' files wait for two offline phones. An eighth, who has nothing waiting, cannot get an urgent payload
of 2 MiB to a phone that is online, nor the text behind it.

Promises: docs/device-library.md: files "hold up no other bundle". docs/promises.md: "An offline recipient stops none
to others".

Cause: in crates/relay/src/custody/mail/allowance.rs each sender's files take half of the room that is left for large
bodies, and none of that room is kept for bundles. Control: the files are small.
"""

import pytest

from harness.command import MIB
from harness.disks import small_relays
from harness.files import attach, make_file

SENDERS = [f"camera-{n}" for n in range(7)]


@pytest.mark.bug("file-34")
def test_urgent_mail_passes_the_files_of_many_senders(deploy, control):
    net = small_relays(deploy)
    net.team("hq", "ana", "cy", "di", *SENDERS)
    film = make_file(net, "film.mp4", MIB if control else 25 * MIB)
    for sender in SENDERS:
        for offline in ("cy", "di"):
            attach(net, sender, offline, film, "--timeout", "4s", must=False)

    net.send_bytes("hq", "ana", 2 * MIB, "--urgent", "--timeout", "10s", must=False)
    net.send("hq", "ana", "Leave the valley", "--urgent", "--timeout", "10s", must=False)
    assert [bundle["seq"] for bundle in net.recv("ana").bundles] == [1, 2]
