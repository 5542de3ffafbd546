"""The root key vouches for the nodes, and one of them is then replaced. An operator who saves the list of nodes
during a restore notes the backup's signing key, so that older card would pass for a later word on the replaced node.
"""

import tomllib

import pytest

from harness.command import need, wait_for


@pytest.mark.bug("restore-643")
def test_saving_the_nodes_in_a_restore_revives_an_old_card(deploy, control):
    """Control: there is no restore."""
    net = deploy(partitions=8)
    backup, folders = net.backup(), [net.nodes[name].folder for name in net.nodes.authorities]
    vouched = net.op("authority", "rotate-key", "--root-key", net.root_key, "--vouch-for", *folders).last["signer"]
    net.replace_node("north")
    if not control:
        net.nodes.kill(*net.nodes)
        for name in net.nodes.authorities:
            net.op("authority", "restore", backup, "--dir", net.nodes[name].folder, "--root-key", net.root_key)
        net.nodes.start(*net.nodes.authorities)
        need(wait_for(lambda: "restoring" in net.problems(), 60), "the authority waits for nobody")
    net.op("authority", "list", "--save")
    profile = tomllib.loads(net.admin.read_text())
    need(profile["replaced"], "no node is listed as replaced")
    assert profile.get("replaced_by_signer", 0 if control else vouched) >= vouched
