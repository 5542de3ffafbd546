"""Name servers that are slow or out."""

from harness.links import wake_calls
from harness.machines import Machines


def test_mail_flows_after_the_leaders_death_while_no_name_resolves(net, control):
    net.pair("hq", "ana")
    machines, leader = Machines(net, *net.nodes), net.leader()
    net.nodes.kill(*net.nodes.relays)
    for name in [leader, *(it for it in net.nodes if it != leader)]:
        for other in net.nodes:
            net.nodes[name].configure(f'routes."{net.nodes[other].address}" = "named-{net.nodes[other].address}"')
        net.nodes.crash_and_restart(name)
    net.settle()
    net.send("hq", "ana", "before")
    assert net.recv("ana").texts == ["before"]
    leader = net.leader()
    if not control:
        machines.fail_look_ups()
    net.nodes.kill(leader)
    # A commit takes a new leader, and relays that have found it.
    net.op("suspend", "--device", "hq", "--yes", "--timeout", "60s")
    net.op("resume", "--device", "hq", "--yes")
    net.send("hq", "ana", "after")
    assert net.recv("ana", "30s").texts == ["after"]


def test_a_phone_is_woken_while_each_look_up_takes_longer_than_a_call_may(net, control):
    Machines(net, *net.nodes.relays).delay_look_ups(0 if control else 5)
    calls = wake_calls(net, host="named-127.0.0.1")
    net.pair("hq", "ana")
    net.dev("ana", "settings", "--wake-token", "one")
    net.recv("ana")
    net.send("hq", "ana", "advance")
    calls.get(timeout=60)
