"""Snapshots that are made or received while a node's disk is full, nearly full, or fills just after the look."""

import time

import pytest

from harness.command import MIB, wait_for
from harness.disks import fill_phone, with_small_disks_at_the_nodes
from harness.machines import preload
from harness.outages import ORDERS, exited, with_orders_for_ben

NO_ROOM = r"""
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
ssize_t write(int fd, const void *bytes, size_t count) {
    char link[64], path[512] = "";
    const char *kind = getenv("KIND");
    if (memmem(bytes, count, kind, strlen(kind)) && !access(getenv("FULL"), F_OK)) {
        snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
        if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/draft-")) return errno = ENOSPC, -1;
    }
    return ((ssize_t (*)(int, const void *, size_t))dlsym(RTLD_NEXT, "write"))(fd, bytes, count);
}
"""


def fail_new_files(net, name, kind):
    """From the node's next start, while the file that this gives exists. The disk still says that it has room."""
    preload(net, name, NO_ROOM, KIND=f"authority {kind}", FULL=str(net.root / "full"))
    return net.root / "full"


def with_a_node_left_behind(deploy):
    """It is stopped, and the others' logs no longer reach back to it."""
    net = with_small_disks_at_the_nodes(deploy)
    name = next(it for it in net.nodes.authorities if it != net.leader())
    net.nodes.stop(name)
    net.pair("ana", "ben")
    net.send("ana", "ben", ORDERS)
    time.sleep(22)
    net.backup()
    time.sleep(2)
    return net, name


@pytest.mark.bug("restore-208")
@pytest.mark.parametrize("kind", ["snapshot", "log"])
def test_disk_that_fills_during_a_backup_ends_no_node(deploy, kind):
    net = with_orders_for_ben(deploy)
    for name in net.nodes.authorities:
        full = fail_new_files(net, name, kind)
    net.nodes.restart(*net.nodes.authorities)
    net.settle()
    # A short log is not written anew.
    time.sleep(20)
    full.touch()
    assert net.op("authority", "backup", net.root / "first", must=False).code == (kind == "snapshot")
    time.sleep(3)
    assert exited(net) == []
    full.unlink()
    net.nodes.crash_and_restart(*net.nodes.authorities)
    net.settle()
    net.backup()
    assert net.recv("ben").texts == [ORDERS]


@pytest.mark.bug("restore-208")
def test_full_follower_takes_its_snapshot_once_there_is_room(deploy):
    net, name = with_a_node_left_behind(deploy)
    net.fill_disk(name)
    net.nodes.start(name)
    time.sleep(8)
    assert (exited(net), "authority_disk_full" in net.problems()) == ([], True)
    (net.nodes[name].data / "other-file").unlink()
    assert wait_for((net.nodes[name].data / "snapshot").exists, 30)
    net.settle()


@pytest.mark.bug("restore-233")
def test_nearly_full_follower_refuses_a_snapshot_that_fits(deploy, control):
    """It wanted room for a second reserve too, and so never caught up. Control: its disk is not filled."""
    net, name = with_a_node_left_behind(deploy)
    leader = net.leader()
    if not control:
        fill_phone(net.nodes[name].data, 6 * MIB)
    net.nodes.start(name)
    assert wait_for((net.nodes[name].data / "snapshot").exists, 30), net.advice()
    time.sleep(5)
    net.nodes.kill(leader)
    assert net.op("revoke", "--device", "ben", "--yes", "--timeout", "60s", must=False).code == 0


@pytest.mark.bug("restore-234")
def test_disk_that_fills_as_a_snapshot_is_installed_ends_the_follower(deploy, control):
    """Raft stops if the copy in `install_snapshot` fails, though the reserve is unspent. Control: it does not fill."""
    net, name = with_a_node_left_behind(deploy)
    full = fail_new_files(net, name, "snapshot")
    if not control:
        full.touch()
    net.nodes.start(name)
    assert not wait_for(lambda: exited(net), 12)
