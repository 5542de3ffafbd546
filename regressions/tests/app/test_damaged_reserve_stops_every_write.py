"""Each of the store's two files has one damaged block, at different places. Both lie in the reserve, which holds only
zeros and is most of a young store. The app then takes no write, also after a restart, though nothing is lost.

Promise (crates/app-store/src/lib.rs): what is damaged in one file is mended from the other.

Cause: the reserve is one long value. Where that is whole in neither file, the first file's is copied, and each write
fails at its bad block (`Value::compare` in crates/app-store/src/log.rs). Control: the second file is sound.
"""

import os

import pytest

from harness.browser import team
from harness.command import need
from harness.machines import Machines

BLOCK = 4096


@pytest.mark.bug("app-734")
def test_she_can_still_write(deploy, control):
    net, ana = team(deploy)
    ana.close()
    files = sorted(it for it in ana.profile.rglob("*") if it.is_file() and it.read_bytes().startswith(b"postern app"))
    need(len(files) == 2, files)
    Machines(net, "ana").spoil_block(files[0], 2 * BLOCK)
    if not control:
        with files[1].open("r+b") as file:
            file.seek(8 * BLOCK)
            file.write(os.urandom(BLOCK))
    ana.start()
    ana.unlock()
    ana.open("hq")
    ana.write("We need water")
    assert ana.shows("Sent, not yet delivered"), ana.text()
