"""If one block of a segment cannot be written, the relay removes the file with all behind that block still in it.

Promise (P6): 15 minutes after a revocation, the revoked device's key opens nothing on a running relay's disk. The
store overwrites each file before it removes it, since freed blocks are out of its reach (crates/store/README.md).

Cause: `wipe` ends at the first write or sync that fails (crates/store/src/disk/file.rs), though such an error
concerns only its own range. `Op::Shred` then removes the file all the same (file.rs). So one bad block leaves up to
8 MiB of sound ones in the file system's free space, for good. A device's wipe does go on behind a bad page.

The scene keeps the file open, to see what its blocks hold once the relay has let go of them. It takes about 4
minutes.
"""

import os
import time

import pytest

from harness.command import MIB, need, wait_for
from harness.machines import Machines

BLOCK = 4096


@pytest.mark.bug("custody-205")
def test_the_sound_blocks_are_overwritten(deploy, control):
    net = deploy(start=False)
    disk = Machines(net, "north-0")
    net.found()
    net.first_relays(["north-0", "south-0", "west-0"])
    net.pair("hq", "ana")
    for _ in range(12):
        net.send_bytes("hq", "ana", MIB // 4)
    time.sleep(2)
    segment = max(net.nodes["north-0"].data.glob("*.log"), key=lambda it: len(it.read_bytes().rstrip(b"\0")))
    with segment.open("rb", buffering=0) as file:
        mail = {at: os.pread(file.fileno(), BLOCK, at) for at in range(MIB // 4, 3 * MIB, BLOCK)}
        need(all(map(any, mail.values())), "the segment does not hold the bundles")

        def blocks_left():
            return sum(os.pread(file.fileno(), BLOCK, at) == block for at, block in mail.items())

        if not control:
            disk.spoil_block(segment, 32 * BLOCK, for_good=True)
        net.op("revoke", "--device", "ana", "--yes", "--timeout", "60s")
        wait_for(lambda: not blocks_left() or not os.fstat(file.fileno()).st_nlink, 900, 2)
        left, names = blocks_left(), os.fstat(file.fileno()).st_nlink
        assert left == 0, f"{left} of {len(mail)} blocks are as they were, under {names} names. {net.advice()}"
