"""A relay whose disk fails some of its syncs keeps its partitions for ever, and `status` never names the disk.

Each failed sync ends the worker, and its supervisor starts it again within 5 s. So the relay is down most of the
time, its mailboxes live on two copies, and revocations wait for its lease. Its sound neighbour never takes over.
`status` says by turns "silent; start the service or its machine, or else others in north take the mailboxes over
after a minute", `All is well.`, and now and then "check the route to the authority's nodes". Only the relay's log
has the cause, and an alert counts its restarts. `relay drain` does mend it.

Promise: the network returns to three copies unaided, partitions leave a custodian that is silent or whose disk is
stuck or slow, and `status` says what is wrong and what to do.

Cause: each boot's Hello ends the silence (`hear_hello`, crates/authority/src/leader/tracker.rs), and the planner
asks for 60 s without a break (`is_missed`, crates/placement/src/repair.rs). Nothing counts boots, and no report
tells why the last worker ended.
"""

import time

import pytest

from harness.command import need
from harness.library import HOUR, load
from harness.machines import preload

DISK = r"""
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static __thread int is_dirty;

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    is_dirty = 1;
    return ((__typeof__(&pwrite64))dlsym(RTLD_NEXT, "pwrite64"))(file, bytes, count, offset);
}

int fdatasync(int file) {
    static _Atomic int count;
    int had_work = is_dirty;
    is_dirty = 0;
    if (had_work && ++count % atoi(getenv("ONE_IN")) == 0) return errno = EIO, -1;
    return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(file);
}
"""


@pytest.mark.heavy
@pytest.mark.bug("custody-228")
def test_its_partitions_move(deploy, control):
    """Control: every sync fails, so that the relay does not get through its start."""
    net = deploy(partitions=8, per_zone=2)
    phones = [f"d{n}" for n in range(8)]
    net.team("hq", *phones)
    hq = load(net, "hq")
    hq.follow()
    preload(net, "north-0", DISK, ONE_IN="1" if control else "60")
    net.nodes.restart("north-0")
    deadline, heard = time.monotonic() + 150, set()
    while net.relay("north-0")["partitions"] and time.monotonic() < deadline:
        for _ in range(20):
            hq.send(phones, b"hold the bridge", HOUR)
            time.sleep(0.05)
        heard.update(net.problems() or ["all is well"])
    deaths = net.nodes.log("north-0").read_text().count("Input/output error")
    need(deaths, "no sync has failed")
    assert net.relay("north-0")["partitions"] == 0, (deaths, heard)
