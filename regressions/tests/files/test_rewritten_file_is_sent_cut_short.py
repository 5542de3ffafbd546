"""A file that is written anew while `send --attach` copies it goes out cut short. The command exits with 0.

The recipient gets bytes that were never the file's content, under a hash that fits them, as `delivered`. Promise:
docs/device-library.md, "`send` copies files into the store", and `delivered` means "the recipient has all of it".

Cause: crates/device/src/client/files.rs reads the file's length, but :41 and :43 never hold it, or the time of the
last change, against what was copied.
"""

import contextlib
import hashlib
import signal
from pathlib import Path

import pytest

from harness.command import MIB, need, wait_for
from harness.files import make_file, saved_files


def position_in(process, file):
    for link in Path(f"/proc/{process.pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            if link.readlink() == file:
                return int(Path(f"/proc/{process.pid}/fdinfo/{link.name}").read_text().split()[1])
    return 0


@pytest.mark.bug("file-10")
def test_a_file_arrives_in_one_of_its_versions_or_the_sender_is_told(net, control):
    net.pair("hq", "ana")
    export, newer = make_file(net, "export.db", 100 * MIB), b"the next export begins"
    versions = [hashlib.sha256(it).hexdigest() for it in (export.read_bytes(), newer)]
    sending = net.spawn_dev("hq", "send", "--to", "ana", "--attach", export, "--", "Tonight's export")
    need(wait_for(lambda: position_in(sending, export) > 4 * MIB, 30, 0.001), "the copy was not seen")
    sending.send_signal(signal.SIGSTOP)
    need(0 < position_in(sending, export) < 90 * MIB, "the copy was over too soon")
    if not control:
        export.write_bytes(newer)
    sending.send_signal(signal.SIGCONT)
    sending.communicate(timeout=120)

    received = saved_files(net, "ana").get("export.db")
    if received is None:
        assert sending.returncode in (1, 2) and not control
    else:
        assert hashlib.sha256(received).hexdigest() in versions, f"{len(received)} bytes came"
