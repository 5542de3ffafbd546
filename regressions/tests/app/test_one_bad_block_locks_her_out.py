"""With one unreadable block in one of the store's two files, the app never unlocks again, though the other is whole.

It says "Something went wrong. Try again." at each try. Her only way on is to erase everything, and the message that
it had shown as "Not sent yet" goes with that. The control overwrites the same block with noise, which the app
mends.

Promise (crates/app-store/src/lib.rs): what is damaged in one file is mended from the other.

Cause: a read's error in either file ends the whole opening (crates/app-store/src/copies.rs,
crates/app-store/src/log.rs). Only wrong bytes count as damage, and a disk reports a bad block as an error.
"""

import os

import pytest

from harness.browser import team
from harness.command import need, wait_for
from harness.machines import Machines


@pytest.mark.bug("app-10")
def test_the_other_file_serves(deploy, control):
    net, ana = team(deploy)
    ana.go_offline()
    ana.open("hq")
    ana.write("We need water")
    ana.close()
    files = [it for it in ana.profile.rglob("*") if it.is_file() and it.read_bytes().startswith(b"postern app store")]
    need(len(files) == 2, files)
    disk = Machines(net, "ana")
    if control:
        with max(files).open("r+b") as file:
            file.seek(4096)
            file.write(os.urandom(4096))
    else:
        disk.spoil_block(max(files), 4096)
    ana.come_online()
    ana.start()
    for _ in range(3):
        ana.run("await page.reload()")
        ana.unlock()
        if ana.shows("Up to date.", 5):
            break
    assert wait_for(lambda: "We need water" in net.recv("hq").texts, 10, 2), f"it shows {ana.text()!r}"
