"""On a disk that is too full to number its line, `recv --save` into a pipe prints a file without a number, and
removes it. That signs for it, so a standby does not get it, though no reader has confirmed it.

Promise: docs/commands.md: "A pipe erases nothing".

Cause: `tell_end_of_file` (crates/postern/src/field/recv.rs) removed the file to make room. Control: the disk has room.
"""

import json
import threading
import time

import pytest

from harness.command import need, wait_for
from harness.disks import fill_phone
from harness.files import attach, make_file


@pytest.mark.bug("file-572")
def test_a_file_is_kept_until_its_line_has_a_number(net, control):
    home, folder, events = net.home("desk"), net.root / "in", []
    net.mount(home, 32)
    net.team("desk", "ana")
    net.dev("desk", "settings", "--failover", "on")
    attach(net, "ana", "desk", make_file(net, "photo"))
    obstacle = folder / f"{net.recv('desk').bundles[0]['id']}-1"
    obstacle.mkdir(parents=True)
    need(net.dev("desk", "recv", "--save", folder, must=False).code == 3, "the file was saved")
    desk = net.spawn_dev("desk", "recv", "--confirm", "reader", "--follow", "--save", folder)
    threading.Thread(target=lambda: events.extend(map(json.loads, desk.stdout)), daemon=True).start()

    def told(kind):
        return [event for event in events if event["event"] == kind]

    need(wait_for(lambda: told("caught_up"), 30), "the desk did not catch up")

    if not control:
        (home / "device.db.reserve").unlink()
        fill_phone(home, 0)
    obstacle.rmdir()
    need(wait_for(obstacle.is_file, 60), "the file was not saved")
    time.sleep(1)
    (home / "photos").unlink(missing_ok=True)

    assert wait_for(lambda: told("file"), 60)
    assert "number" in told("file")[0]
