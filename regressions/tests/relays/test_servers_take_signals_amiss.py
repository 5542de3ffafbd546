"""As a container's first process, long-lived commands ignore SIGTERM. And SIGHUP, which tools send after they have
rotated a log or renewed a certificate, ends a server.

Promise (docs/run-a-network.md): SIGTERM stops any command, and servers go on after SIGHUP.

Cause: the kernel gives a first process only the signals that it handles, and SIGHUP's default is to end a process.
"""

import os
import signal
import time
from pathlib import Path

import pytest

from harness.command import CURRENT, need, wait_for
from harness.servers import TOKEN, Gateway, Server


@pytest.mark.bug("node-3")
@pytest.mark.parametrize("command", ["authority", "admin-api", "console", "recv"])
def test_a_containers_first_process_stops(net, control, command):
    """Control: it is the second process."""
    net.add("ana")
    tokens, node = net.root / "tokens", net.nodes.authorities[0]
    tokens.touch(0o600)
    tokens.write_text(TOKEN)
    if command == "authority":
        net.nodes.kill(node)
    words = {
        "authority": ("authority", "run", "--dir", net.nodes[node].folder),
        "admin-api": ("--admin", net.admin, "admin-api", "--listen", net.address(), "--token-file", tokens),
        "console": ("--admin", net.admin, "console"),
        "recv": ("--home", net.home("ana"), "recv", "--follow"),
    }[command]
    container = net.spawn("operator", "unshare", *([] if control else ["--pid"]), "--fork", CURRENT, *words)
    time.sleep(3)
    need(container.poll() is None, "it did not start")
    os.kill(int(Path(f"/proc/{container.pid}/task/{container.pid}/children").read_text()), signal.SIGTERM)
    assert wait_for(lambda: container.poll() is not None, 20)


@pytest.mark.bug("node-3")
def test_servers_go_on_after_a_hangup(net):
    net.pair("ana", "desk")
    desk, api = Gateway(net, "desk"), Server(net)
    servers = [desk.process, api.process, *(net.nodes[name].process for name in net.nodes)]
    for server in servers:
        os.killpg(server.pid, signal.SIGHUP)
    time.sleep(1)
    assert [server.poll() for server in servers] == [None] * len(servers)
    net.send("ana", "desk", "report")
    assert desk.must("/v1/events?wait=30")["events"][0]["from"] == "ana"
