"""A device on a file system that tells no size joined, and then never got mail: it said `disk_full`.

`ramfs` answers `statvfs` with zeros, and so does a FUSE mount that has no answer of its own.

Promise (docs/device-library.md): only a bundle that does not fit stays with the relays. An authority node takes such
a disk to have room (crates/authority-node/src/storage/room.rs).

Cause: `free_bytes` (crates/device-store/src/disk.rs) took 0 free blocks of 0 for a full disk.
Control: it is `tmpfs`.
"""

import subprocess

import pytest


@pytest.mark.bug("phone-922")
def test_mail_comes(net, control):
    home = net.home("ana")
    home.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs" if control else "ramfs", "-o", "mode=700", "none", home], check=True)
    net.mounts.append(home)
    net.pair("hq", "ana")
    net.send("hq", "ana", "Hold the bridge")
    answer = net.recv("ana", "8s")
    assert answer.texts == ["Hold the bridge"], answer
