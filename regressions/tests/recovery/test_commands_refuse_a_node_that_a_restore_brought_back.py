"""After a restore onto a node that had been replaced, every command fails while that node leads, `revoke` too.

The replacement is lost with all machines' data. The operator restores onto the stored folders, and the root key
vouches for them. The network delivers. Whenever the node that is back wins an election, the `admin.toml` that
`replace` wrote gets exit 3 from every command, with the advice to "start the relays", which run. `authority list
--save` fails too.

Cause: crates/operator/src/client.rs counts no vote for a key in `replaced`. Only `list --save` takes a key off that
list (crates/operator/src/profile.rs), and it needs a leader that is not on it. `--vouch-for` does not.
"""

import pytest

from harness.command import need, wait_for
from harness.outages import ask


@pytest.mark.bug("restore-210")
def test_commands_refuse_a_node_that_a_restore_brought_back(deploy, control):
    """Control: another node leads."""
    net = deploy(partitions=8)
    net.pair("ana", "ben")
    backup, earlier = net.backup(), net.admin.read_text()
    old = net.replace_node("north")
    # The operator has only the file that `replace` wrote. The scene looks on with the earlier one.
    own = net.root / "own.toml"
    net.admin.rename(own)
    # Another operator has the same, and vouches for nothing.
    others = net.root / "others.toml"
    others.touch(0o600)
    others.write_text(own.read_text())
    net.admin.touch(0o600)
    net.admin.write_text(earlier)
    net.nodes.kill(*net.nodes.authorities)
    net.nodes.pop("new-north")
    net.nodes["authority-north"] = old
    net.nodes.wipe(*net.nodes.relays)
    net.nodes.give_up_data(*net.nodes.relays)
    for name in net.nodes.authorities:
        net.use_stored_copy(name)
    net.load_backup(backup)
    net.nodes.start(*net.nodes)

    def elect(is_north):
        for _ in range(25):
            need(wait_for(net.status, 30), "no leader")
            if ((leader := net.leader()) == "authority-north") == is_north:
                return
            net.nodes.stop(leader)
            need(wait_for(net.status, 30), "no leader")
            net.nodes.start(leader)
            need(wait_for(lambda: net.nodes[leader].probe("/readyz/voting") == 200, 30), "it does not vote")
        need(False, "the wrong node wins every election")

    logs = [net.nodes.log(relay) for relay in net.nodes.relays]
    need(wait_for(lambda: any("refusing a placement" in log.read_text() for log in logs), 60), "nobody asks to vouch")
    elect(is_north=False)
    folders = [net.root / "offline" / name for name in net.nodes.authorities]
    net.op("authority", "rotate-key", "--root-key", net.root_key, "--vouch-for", *folders, "--timeout", "60s", key=own)
    net.settle()
    elect(is_north=not control)
    net.settle()
    answer = ask(net, "revoke", "--device", "ben", key=own, timeout="25s")
    assert answer.code == 0, answer
    answer = ask(net, "revoke", "--device", "ana", key=others, timeout="25s")
    assert answer.code == 0, answer
