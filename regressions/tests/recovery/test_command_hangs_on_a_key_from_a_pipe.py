"""A command whose `admin.toml` comes through a named pipe, as from a vault, never ends.

Cause: each search for the leader opens the file again (crates/operator/src/profile.rs).

Control: the file is a plain copy.
"""

import os
import shutil

import pytest

from harness.command import wait_for


@pytest.mark.bug("restore-621")
def test_a_key_from_a_pipe_revokes(net, control):
    net.add("ana")
    key = net.root / "key"
    if control:
        shutil.copy(net.admin, key)
    else:
        os.mkfifo(key, 0o600)
        net.spawn("operator", "cp", net.admin, key)
    command = net.spawn("operator", net.nodes.program, "--admin", key, "revoke", "--device", "ana", "--yes")
    assert wait_for(lambda: command.poll() is not None, 45), "it outlasts its timeout"
    assert command.returncode == 0
