"""Files that wait for four offline phones use up their sender's share, and stop its urgent mail to a fifth, online
one.

Promises: docs/device-library.md: files "hold up no other bundle", and an urgent bundle "goes ahead of other edges
and of files". docs/promises.md: "An offline recipient stops none to others". The share is in docs/limits.md, but
not that files may take all of it. A payload of 2 MiB stays queued, and so does each text behind it.

Cause: crates/relay/src/custody/mail/allowance.rs gives a file's pieces the same room as bundles, and usage.rs
counts both in one account. Only payloads of up to 16 KiB have a reserve.
"""

import pytest

from harness.command import MIB
from harness.disks import small_relays
from harness.files import attach, make_file

OFFLINE = ("cy", "di", "ed", "fay")


@pytest.mark.bug("file-7")
def test_urgent_mail_passes_files_that_wait_for_others(deploy, control):
    net = small_relays(deploy)
    net.team("hq", "ana", *OFFLINE)
    for name in OFFLINE:
        film = make_file(net, "film.mp4", MIB if control else 25 * MIB)
        attach(net, "hq", name, film, "--timeout", "5s", must=False)

    net.send_bytes("hq", "ana", 2 * MIB, "--urgent", "--timeout", "20s", must=False)
    net.send("hq", "ana", "Leave the valley", "--urgent", "--timeout", "20s", must=False)
    assert [bundle["seq"] for bundle in net.recv("ana").bundles] == [1, 2]
