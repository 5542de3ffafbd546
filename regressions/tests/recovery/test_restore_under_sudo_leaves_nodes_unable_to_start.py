"""`sudo postern authority restore` says "Restored. Start the nodes", and then no node starts.

The package runs a node as its own user, in a 0700 folder, and keeps backups in another user's 0700 folder. So of
the accounts that the manual sets up, only root can run its `authority restore FILE --dir FOLDER`. That leaves
`members.toml`, `data/backup` and `data/set-aside` to root, with modes 0600 and 0700. Each node then exits with
"Permission denied", until someone thinks of `chown`, which neither the command nor docs/authority.md mentions.

Cause: `restore` (crates/authority-node/src/setup.rs) writes new files as the caller (crates/net/src/secret.rs), and
neither keeps the folder's owner nor refuses another.
"""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.command import CURRENT
from harness.outages import ORDERS, exited, with_orders_for_ben

USER = 65534


@pytest.mark.bug("restore-209")
def test_restore_under_sudo_leaves_nodes_unable_to_start(deploy, control):
    """Control: the nodes' own user runs the restore. So does the scene, if root is refused."""
    net = with_orders_for_ben(deploy)
    nodes = net.nodes.authorities
    # A place that the user can reach. The mount is only in the scene's namespace.
    place = Path(os.environ["RUNTIME_DIRECTORY"], f"package-{net.host}")
    place.parent.parent.chmod(0o711)
    net.mount(place, 300)
    program, as_user = shutil.copy(CURRENT, place), place / "as-user"
    as_user.write_text(f'#!/bin/sh\nexec setpriv --reuid {USER} --regid {USER} --clear-groups {program} "$@"\n')
    as_user.chmod(0o755)
    backup = shutil.copy(net.backup(), place)
    net.nodes.stop(*nodes)
    for name in nodes:
        net.nodes[name].folder = shutil.copytree(net.nodes[name].folder, place / name)
    subprocess.run(["chown", "-R", f"{USER}:{USER}", place], check=True)
    net.nodes.start(*nodes, program=as_user)
    net.settle()

    net.nodes.stop(*nodes)
    for name in nodes:
        words = ["--timeout", "30s", "authority", "restore", backup, "--dir", net.nodes[name].folder]
        if control or net.call("operator", words, False, None).code != 0:
            net.call("operator", words, True, as_user)
    net.nodes.start(*nodes, program=as_user)
    net.op("authority", "resume-deliveries", "--yes", "--timeout", "20s", must=False)
    net.becomes_well(20)
    assert (exited(net), net.recv("ben", "10s").texts) == ([], [ORDERS])
