"""One `sudo postern --home DIR send --attach` left a service's device broken for the user that it runs as.

If the file was sent, that user can never attach one again. If it is still queued, the device also stops hearing that
its mail is accepted: each `send` exits with 3 and "the device is not connected", though its bundle arrives.

Promise (docs/device-library.md): several processes can open one folder and send. Root's "visit must not lock the
owner out" (crates/sys/src/sqlite_locks.rs), which SQLite sees to for its own files.

Cause: root kept `attachers.lock` and the side file (crates/device-store/src/side_files.rs), with mode 0600. Each
failure to read that file then hangs up every link, once a second (crates/device-core/src/device.rs).
Control: the folder's own user sends the file. So does the scene, if root is refused.
"""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.command import CURRENT, MIB

USER = 65534


class Desk:
    """The device `hq`, in a folder of another user's."""

    def __init__(self, net):
        net.team("hq", "ana", "ben")
        # A place that the user can reach. The mount is only in the scene's namespace.
        place = Path(os.environ["RUNTIME_DIRECTORY"], f"desk-{net.host}")
        place.parent.parent.chmod(0o711)
        net.mount(place, 300)
        program, self.as_user = shutil.copy(CURRENT, place), place / "as-user"
        self.as_user.write_text(
            f'#!/bin/sh\nexec setpriv --reuid {USER} --regid {USER} --clear-groups {program} "$@"\n'
        )
        self.as_user.chmod(0o755)
        self.net, self.home, self.file = net, shutil.copytree(net.home("hq"), place / "hq"), place / "map.bin"
        self.file.write_bytes(os.urandom(3 * MIB))
        subprocess.run(["chown", "-R", f"{USER}:{USER}", place], check=True)

    def run(self, *words, as_root=False):
        return self.net.call("hq", ["--home", self.home, "--json", *words], False, None if as_root else self.as_user)

    def send_file(self, timeout, as_root):
        words = ("send", "--to", "ana", "--attach", self.file, "--timeout", timeout, "--", "The map")
        if not as_root or self.run(*words, as_root=True).code in (1, 2):
            self.run(*words)


@pytest.mark.bug("phone-921")
def test_its_user_can_still_attach_a_file(net, control):
    desk = Desk(net)
    desk.send_file("30s", as_root=not control)
    answer = desk.run("send", "--to", "ben", "--attach", desk.file, "--", "The map")
    assert answer.code == 0, answer


@pytest.mark.bug("phone-921")
def test_its_user_can_still_send_to_others(net, control):
    desk = Desk(net)
    net.nodes.freeze(*net.nodes.relays)
    desk.send_file("1s", as_root=not control)
    net.nodes.thaw(*net.nodes.relays)
    answer = desk.run("send", "--to", "ben", "--timeout", "15s", "--", "Hold the bridge")
    assert answer.code == 0, f"{answer.errors}, and ben has {net.recv('ben').texts}"
