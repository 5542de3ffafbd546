"""Relays whose folders cannot be written start before their disks are mounted, and accept mail that then vanishes.

Promises (P1, P7): an accepted bundle reaches its recipient, and *caught up* means that she has all that was
accepted. docs/relays.md: a node waits for its mount, and custodians that all start on an empty `data` accept
nothing.

Cause: both guards against custody-90 are files in the relay's folder, and a failure to write either is only a line
in the log (crates/mounts/src/lib.rs, crates/relay-node/src/disk_watch.rs). `status` says that all is well. The
authority does know that each relay has had another disk, but that makes none of them blank
(crates/relay/src/ledger/loss.rs).

The folders, with their settings and keys, are read-only here, as in a container. `data` is a disk of its own.
Control: the folders can be written.
"""

import subprocess

import pytest

from harness.command import need
from harness.deployment import RELAYS


def bind(net, source, target, options="bind"):
    subprocess.run(["mount", "-o", options, source, target], check=True)
    net.mounts.insert(0, target)


@pytest.mark.bug("custody-206")
def test_nothing_accepted_vanishes_under_a_late_mount(deploy, control):
    net = deploy(partitions=8, start=False)
    net.found()
    disks = {relay: (net.root / f"{relay}-disk", net.root / f"{relay}-mount-point") for relay in RELAYS}
    for relay, (disk, mount_point) in disks.items():
        node = net.invite_relay(relay)
        disk.mkdir(mode=0o700)
        mount_point.mkdir(mode=0o700)
        lines = [line for line in node.settings.read_text().splitlines(True) if not line.startswith("data")]
        node.settings.write_text("".join(lines))
        node.configure(f'data = "{mount_point}"')
        bind(net, disk, mount_point)
        if not control:
            bind(net, node.folder, node.folder, "bind,ro")
    net.nodes.start(*RELAYS)
    if not net.becomes_well(45):
        # To refuse such a folder, or to tell the operator of it, is a fix too.
        need(not control, net.advice())
        return
    net.pair("hq", "ana")
    net.send("hq", "ana", "before")

    net.nodes.kill(*RELAYS)
    for _, mount_point in disks.values():
        net.mounts.remove(mount_point)
        subprocess.run(["umount", "--lazy", mount_point], check=True)
    net.nodes.start(*RELAYS)
    net.becomes_well(15)
    early = net.recv("ana", "5s")
    is_accepted = net.send("hq", "ana", "early", "--timeout", "8s", must=False).code == 0
    for disk, mount_point in disks.values():
        bind(net, disk, mount_point)
    net.send("hq", "ana", "after", "--timeout", "60s", must=False)
    net.settle()
    later = net.recv("ana", "20s")
    outcome = {"caught up too soon": early.code == 0 and not early.texts, "mail": early.texts + later.texts}
    expected = {"caught up too soon": False, "mail": ["before", "early", "after"]}
    assert outcome == expected, f"accepted without the disks: {is_accepted}. {later}"
