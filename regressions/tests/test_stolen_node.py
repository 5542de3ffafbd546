"""Relays believe a lease or a list of nodes only if most nodes have signed it with their own keys."""

import re
import shutil
import time

import pytest

from harness.command import need, released, wait_for
from harness.deployment import ZONES
from harness.nodes import Node

bug = pytest.mark.bug


def upgraded(net):
    net.upgrade_stopped()
    wait_for(lambda: all((net.nodes[relay].folder / "nodes.toml").exists() for relay in net.nodes.relays), 10)


def delivers(net):
    net.send("ana", "ben", "hello")
    return net.recv("ben").texts == ["hello"]


def rival_authority(net, seized, backup):
    """Release 0.4.0 on a seized node's folder, and on two more that are made from it. Gives the three names."""
    old, nodes = released("0.4.0"), {"north": Node("authority", seized, net.nodes["authority-north"].address, "")}
    members = (seized / "members.toml").read_text()
    keys = {"north": re.search(r'zone = "north"\n.*\nkey = "(.*)"', members)[1]}
    for zone in ZONES[1:]:
        node = nodes[zone] = Node("authority", net.root / f"rival-{zone}", net.address(), "")
        new = ["--dir", node.folder, "--zone", zone, "--address", node.address, "--metrics", net.address()]
        prepared = net.call("thief", ["--json", "authority", "prepare", "--from", seized, *new], True, old)
        keys[zone] = prepared.last["key"]
    members = f"version = 1\nsince = [0, 0]\nlearners = []\nplacement = {{ signer = 1, epoch = {2**60} }}\n"
    for zone, node in nodes.items():
        members += f'[[voters]]\nzone = "{zone}"\naddress = "{node.address}"\nkey = "{keys[zone]}"\n'
    for zone, node in nodes.items():
        net.call("thief", ["authority", "restore", backup, "--dir", node.folder], True, old)
        (node.folder / "members.toml").write_text(members)
        node.metrics = re.search(r'metrics = "(.*)"', node.settings.read_text())[1]
        net.nodes[f"rival-{zone}"] = node
    return [f"rival-{zone}" for zone in nodes]


@bug("restore-17")
@pytest.mark.parametrize("disks", ["kept", "rolled back"])
def test_a_seized_node_gives_no_lease_even_as_the_release_before(deploy, control, disks):
    net = deploy(released("0.4.0"), partitions=16)
    net.pair("ana", "ben")
    net.send("ana", "ben", "last night's orders")
    backup, seized, true_nodes = net.backup(), net.root / "seized", net.nodes.authorities
    shutil.copytree(net.root / "offline/authority-north", seized)
    net.nodes.snapshot(*net.nodes.relays)
    upgraded(net)
    rivals = rival_authority(net, seized, backup)
    net.nodes.kill(*true_nodes, *net.nodes.relays)
    for relay in net.nodes.relays if disks == "rolled back" else []:
        shutil.rmtree(net.nodes[relay].data)
        (net.root / f"{relay}.snapshot/data").rename(net.nodes[relay].data)
    net.nodes.start(*net.nodes.relays)
    if not control:
        net.nodes.start(*rivals, program=released("0.4.0"))
        logs = [net.nodes.log(name) for name in rivals]
        need(wait_for(lambda: any("checkpoints begin" in log.read_text() for log in logs), 60), "no rival opens")
    time.sleep(3)
    assert not net.recv("ben", "8s").texts
    net.nodes.kill(*rivals)
    net.nodes.start(*true_nodes)
    assert wait_for(lambda: net.recv("ben", "8s").texts == ["last night's orders"], 60)


def replaced_node(net):
    net.pair("ana", "ben")
    net.replace_node("north")
    net.backup()


def test_a_network_whose_nodes_were_replaced_under_0_4_0_upgrades_and_replaces_more(left_by):
    net, _ = left_by("0.4.0", replaced_node, partitions=16)
    backup, away = net.root / "backup", net.nodes.relays[0]
    upgraded(net)
    assert delivers(net)
    net.nodes.wipe(away)
    net.nodes.start(away)
    net.replace_node("south")
    net.restore(backup)
    net.settle()
    assert delivers(net)


def test_a_node_is_not_replaced_while_too_few_others_can_sign_for_it(deploy):
    net = deploy(partitions=16)
    net.pair("ana", "ben")
    net.nodes.kill("authority-south")
    address, folder = net.address(), net.root / "new-north"
    new = ("--dir", folder, "--zone", "north", "--address", address)
    key = net.op("authority", "prepare", "--from", net.nodes["authority-west"].folder, *new).last["key"]
    net.nodes[folder.name] = node = Node("authority", folder, address, net.address())
    node.configure(f'metrics = "{node.metrics}"')
    net.nodes.start(folder.name)
    replace = ("authority", "replace", "north", "--address", address, "--key", key)
    refused = net.op(*replace, "--timeout", "15s", must=False)
    assert refused.code == 3 and "too few of the other" in refused.errors
    assert delivers(net)
    net.nodes.start("authority-south")
    net.op(*replace, "--timeout", "60s")
    net.nodes.kill("authority-north")
    assert wait_for(lambda: net.status().get("ready"), 30) and delivers(net)


@bug("restore-120")
def test_a_folder_of_a_lost_history_rejoins_in_the_midst_of_a_replacement(deploy, control):
    """Its list has by then the number of the others', but the earlier nodes and a higher term."""
    net = deploy(partitions=16)
    net.pair("ana", "ben")
    members = net.nodes["authority-west"].folder / "members.toml"
    earlier = members.read_text().partition("[placement]")[0]
    net.replace_node("north")
    need(wait_for(lambda: str(net.status()["placement_epoch"]) in members.read_text(), 10), "the list has no number")
    net.nodes.kill("authority-west")
    need(wait_for(lambda: net.status().get("ready"), 30), "the other two do not go on")
    if not control:
        number = "".join(members.read_text().partition("[placement]")[1:])
        members.write_text(re.sub(r"since = \[\d+", f"since = [{99 << 32}", earlier) + number)
    net.nodes.start("authority-west")
    # The leader may not have missed it yet, so `status` alone would say nothing.
    assert wait_for(lambda: net.nodes["authority-west"].probe("/readyz/voting") == 200, 30)
    assert net.nodes["new-north"].address in members.read_text()
    assert net.becomes_well(30)
    assert net.nodes.log("authority-west").read_text().count("starting again") <= 1


def vouch(net):
    folders = [net.nodes[name].folder for name in net.nodes.authorities]
    net.op("authority", "rotate-key", "--root-key", net.root_key, "--vouch-for", *folders, "--timeout", "60s")


def test_the_root_key_vouches_for_nodes_whose_chain_is_lost(deploy):
    net = deploy(partitions=16)
    net.pair("ana", "ben")
    backup = net.backup()
    net.replace_node("north")
    net.replace_node("south")
    net.nodes.stop(*net.nodes.authorities)
    # The newer nodes cannot decrypt the backup, so `restore` would leave them their data, and the chain in it.
    net.nodes.wipe(*net.nodes.authorities, *net.nodes.relays)
    net.nodes.give_up_data(*net.nodes.relays)
    for name in net.nodes.authorities:
        (net.nodes[name].folder / "relays.toml").unlink()
    net.load_backup(backup)
    net.nodes.start(*net.nodes)
    assert wait_for(lambda: "nodes_unproven" in net.problems(), 60)
    vouch(net)
    net.settle()
    assert delivers(net)


def test_the_root_key_brings_back_relays_that_know_nodes_which_the_authority_has_forgotten(deploy):
    net = deploy(partitions=16)
    net.pair("ana", "ben")
    backup, profile = net.backup(), net.admin.read_text()
    old = net.replace_node("north")
    net.nodes.kill(*net.nodes.authorities)
    net.nodes.pop("new-north")
    net.nodes["authority-north"] = old
    # The newer file would rightly refuse the old node, whenever that wins the election.
    net.admin.write_text(profile)
    net.nodes.wipe(*net.nodes.relays)
    net.nodes.give_up_data(*net.nodes.relays)
    for name in net.nodes.authorities:
        net.use_stored_copy(name)
    net.load_backup(backup)
    net.nodes.start(*net.nodes)
    logs = [net.nodes.log(relay) for relay in net.nodes.relays]
    need(wait_for(lambda: any("refusing a placement" in log.read_text() for log in logs), 60), net.advice())
    vouch(net)
    net.settle()
    assert delivers(net)


def test_a_relay_follows_after_every_node_was_replaced_while_it_was_away_and_with_one_node_down(deploy):
    net = deploy(partitions=16)
    net.pair("ana", "ben")
    away = net.nodes.relays[0]
    net.nodes.stop(away)
    for zone in ZONES:
        net.replace_node(zone, settles=False)
        if zone == "north":
            net.op("authority", "rotate-key", "--root-key", net.root_key, "--timeout", "60s")
    net.nodes.kill("new-south")
    net.nodes.start(away)
    assert wait_for(lambda: net.nodes[away].probe("/readyz") == 200, 90)
