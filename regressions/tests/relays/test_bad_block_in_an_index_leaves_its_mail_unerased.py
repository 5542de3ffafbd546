"""If one block of an index cannot be written, no block of the sound file beside it is ever overwritten.

Promise (P6): 15 minutes after a revocation, the revoked device's key opens nothing on a running relay's disk. If a
file cannot be overwritten, the relay overwrites every block that it can (docs/relays.md).

Cause: a segment and its index are shredded in one job, the index first (crates/store/src/space.rs), and a job ends at
its first error. So each new try ends at the same block.

The scene keeps the file open, to see what its blocks hold. Control: the index has no bad block.
"""

import os
import time

import pytest

from harness.command import need, wait_for
from harness.deployment import RELAYS
from harness.library import send_all, sender_and_phones
from harness.machines import Machines
from harness.segments import runs

BLOCK = 4096


@pytest.mark.bug("custody-230")
def test_the_sound_file_is_overwritten(deploy, control):
    net = deploy(partitions=8, start=False)
    disk = Machines(net, "north-0")
    net.found()
    net.first_relays(RELAYS)
    hq = sender_and_phones(net, ["ana"])
    send_all(hq, [(["ana"], os.urandom(4_000)) for _ in range(100)])
    hq.close()
    need(wait_for(lambda: runs(net, "north-0"), 90), "nothing is sorted")
    time.sleep(2)
    [run] = runs(net, "north-0")
    need(wait_for(run.with_suffix(".index").exists, 60), "the run has no index")
    with run.open("rb", buffering=0) as file:

        def blocks_left():
            return sum(any(os.pread(file.fileno(), BLOCK, at)) for at in range(0, 100 * BLOCK, BLOCK))

        need(blocks_left() == 100, "the run does not hold the bundles")
        if not control:
            disk.spoil_block(run.with_suffix(".index"), 0, for_good=True)
        net.op("revoke", "--device", "ana", "--yes", "--timeout", "60s")
        need(wait_for(lambda: not run.exists(), 900, 1), "the run is not let go")
        # Time for three tries.
        wait_for(lambda: not blocks_left(), 60, 1)
        assert blocks_left() == 0, f"{blocks_left()} of 100 blocks are as they were. {net.advice()}"
