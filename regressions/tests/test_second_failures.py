"""One zone is down, and then something else goes wrong. The simulator has the relays' part, but no Raft."""

from harness.command import need, wait_for
from harness.machines import Machines


def test_leases_go_on_while_the_only_followers_syncs_take_two_seconds(net):
    machines = {name: Machines(net, name) for name in net.nodes.authorities}
    net.nodes.restart(*machines)
    net.settle()
    dead, slow = (f"authority-{node['zone']}" for node in net.status()["authority"] if node["state"] != "leading")
    net.nodes.kill(dead)
    need(wait_for(lambda: "authority_node_silent" in net.problems(), 30), "the death is not noticed")
    machines[slow].delay_syncs(2)
    assert wait_for(lambda: "authority_disk_slow" in net.problems(), 30)
    # That is longer than any lease lasts. With a sync for each it would take 48 s.
    awaited = net.status()["checkpoint"] + 24
    assert wait_for(lambda: net.status().get("checkpoint", 0) >= awaited, 30)
    assert wait_for(lambda: net.status()["diagnosis"]["delivering"] == "yes", 30)
