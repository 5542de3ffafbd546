"""Revocations that a leader keeps while it waits to hear the relays, and carries out afterwards."""

import time

import pytest

from harness.command import CURRENT, need, wait_for
from harness.deployment import ZONES

bug = pytest.mark.bug

RELAYS = [f"{zone}-0" for zone in ZONES]
PENDING = 3


@pytest.fixture
def small(deploy):
    net = deploy(partitions=8)
    net.pair("ana", "ben")
    return net


def states(net):
    return {it["name"]: it["state"] for it in net.op("device", "list").records}


def ask(net, *words, key=None):
    return net.op(*words, "--yes", "--timeout", "4s", key=key, must=False)


def begin_hearing(net, backup=None, relays_up=1):
    net.nodes.kill(*net.nodes)
    if backup:
        net.load_backup(backup)
    net.nodes.start(*net.nodes.authorities, *RELAYS[:relays_up])
    time.sleep(10)


def end_hearing(net, relays_up=1):
    net.nodes.start(*RELAYS[relays_up:])
    net.settle()


@bug("restore-60")
@pytest.mark.parametrize("verb", ["revoke", "suspend"])
def test_issued_by_is_kept_under_a_key_that_is_newer_than_the_backup(small, control, verb):
    """Control: the backup has the key."""
    net = small
    net.add("rogue", key=net.add_operator("lee", "issuer"))
    net.grant("ana", "rogue")
    net.send("ana", "rogue", "last night's orders")
    early = net.backup("early")
    kim = net.add_operator("kim", "admin")
    begin_hearing(net, net.backup("late") if control else early)
    need(ask(net, verb, "--issued-by", "lee", key=kim).code == PENDING, "it is not pending")
    end_hearing(net)
    assert not net.recv("rogue").texts


@bug("restore-61")
def test_a_stolen_keys_request_does_not_overtake_the_keys_revocation(small, control):
    """Control: the key asks for nothing."""
    net = small
    kim = net.add_operator("kim", "revoker")
    begin_hearing(net)
    words = ("--admin", net.admin, "operator", "revoke", "kim", "--yes", "--timeout", "90s")
    first = net.spawn("operator", CURRENT, *words)
    time.sleep(3)
    if not control:
        ask(net, "revoke", "--mission", "ridge", key=kim)
    end_hearing(net)
    need(first.wait(90) == 0, "the key is not revoked")
    assert states(net) == {"ana": "active", "ben": "active"}


@bug("restore-62")
def test_a_request_that_was_refused_for_its_role_does_not_act_after_a_rollback(small, control):
    """Control: the key keeps its role."""
    net = small
    kim = net.add_operator("kim", "issuer")
    begin_hearing(net)
    need(ask(net, "revoke", "--device", "ben", key=kim).code == PENDING, "it is not pending")
    net.nodes.snapshot(*net.nodes.authorities)
    end_hearing(net)
    need(states(net)["ben"] != "revoked", "an issuer has revoked")
    net.replace_phone("ben", "ben2")
    if not control:
        net.op("operator", "renew", "kim", "--role", "admin", "--for", "1d")
    net.send("ana", "ben", "orders")
    net.nodes.kill(*net.nodes.authorities)
    net.nodes.put_back(*net.nodes.authorities)
    net.nodes.start(*net.nodes.authorities)
    time.sleep(5)
    net.settle()
    assert net.recv("ben2").texts == ["orders"]


@bug("restore-63")
def test_a_list_that_is_cut_in_a_name_newer_than_the_backup_revokes_no_other_phone(small, control):
    """Control: the backup has the longer name."""
    net = small
    net.add("unit-1")
    early = net.backup("early")
    net.add("unit-12")
    backup = net.backup("late") if control else early
    lost = net.root / "lost.txt"
    lost.write_text("ben\nunit-1")
    need(ask(net, "revoke", "--file", lost).code not in (0, PENDING), "an open authority takes the list")
    begin_hearing(net, backup)
    ask(net, "revoke", "--file", lost)
    end_hearing(net)
    assert states(net)["unit-1"] != "revoked"
    # The control's list is refused at once.
    assert states(net)["ben"] == ("active" if control else "revoked")


@bug("restore-64")
def test_an_expired_key_leaves_no_revocation(small, control):
    """Control: the key asks for nothing during the hearing."""
    net = small
    kim = net.add_operator("kim", "revoker", "--for", "2s")
    time.sleep(4)
    need(ask(net, "revoke", "--device", "ben", key=kim).code == 1, "the key is valid")
    begin_hearing(net)
    if not control:
        ask(net, "revoke", "--device", "ben", key=kim)
    end_hearing(net)
    assert net.status()["revocation"] == 0


@bug("restore-65")
@pytest.mark.parametrize("is_backup_new", [False, True], ids=["same-backup", "later-backup"])
def test_a_kept_request_outlives_a_second_restore(small, control, is_backup_new):
    """Control: there is no second restore."""
    net, backup = small, small.backup()
    net.add("cy")
    net.op("revoke", "--device", "cy", "--yes")
    net.send("ana", "ben", "last night's orders")
    begin_hearing(net, backup, relays_up=2)
    need("is kept" in repr(ask(net, "revoke", "--device", "ben", "cy")), "it is not kept")
    if is_backup_new:
        backup = net.backup("later")
    if not control:
        net.restore(backup)
    time.sleep(6)
    end_hearing(net, relays_up=2)
    assert not net.recv("ben").texts


@bug("restore-65")
@pytest.mark.parametrize("zone", ZONES)
def test_a_kept_request_outlives_a_second_restore_though_one_node_lacks_it(small, control, zone):
    """Control: there is no second restore."""
    net, backup = small, small.backup()
    net.send("ana", "ben", "last night's orders")
    begin_hearing(net, backup)
    net.nodes.kill(f"authority-{zone}")
    time.sleep(10)
    need(ask(net, "revoke", "--device", "ben").code == PENDING, "it is not pending")
    net.nodes.kill(*net.nodes.authorities)
    if not control:
        net.load_backup(backup)
    net.nodes.start(*net.nodes.authorities)
    end_hearing(net)
    assert not net.recv("ben").texts


@bug("restore-65")
def test_a_backup_does_not_turn_a_kept_request_against_the_new_phone(small, control):
    """Control: there is no restore."""
    net = small
    begin_hearing(net, net.backup("first"), relays_up=2)
    need("is kept" in repr(ask(net, "revoke", "--device", "ben", "cy")), "it is not kept")
    backup = net.backup("second")
    end_hearing(net, relays_up=2)
    net.add("cy")
    net.replace_phone("ben", "ben2")
    net.send("ana", "ben", "orders")
    if not control:
        net.restore(backup)
    time.sleep(5)
    net.settle()
    assert net.recv("ben2").texts == ["orders"]


@bug("restore-100")
def test_a_length_in_since_does_not_count_back_from_the_backup(small, control):
    """Control: the backup is fresh."""
    net = small
    lee = net.add_operator("lee", "issuer")
    net.add("good", key=lee)
    early = net.backup("early")
    time.sleep(30)
    lost = time.monotonic() - 15
    net.add("rogue", key=lee)
    begin_hearing(net, net.backup("late") if control else early)
    ago = f"{round(time.monotonic() - lost)}s"
    need(ask(net, "revoke", "--issued-by", "lee", "--since", ago).code == PENDING, "it is not pending")
    end_hearing(net)
    assert states(net) == {"ana": "active", "ben": "active", "good": "active", "rogue": "revoked"}


@bug("restore-140")
def test_a_whole_list_with_no_last_line_break_is_carried_out_while_one_relay_is_away(small, control):
    net = small
    kim = net.add_operator("kim", "revoker")
    backup = net.backup()
    net.send("ana", "ben", "last night's orders")
    begin_hearing(net, backup, relays_up=2)
    lost = net.root / "lost.txt"
    lost.write_text("ben\n" if control else "ben")
    need(ask(net, "revoke", "--file", lost, key=kim).code in (0, PENDING), "refused")
    ask(net, "operator", "revoke", "kim")
    end_hearing(net, 2)
    assert (states(net)["ben"], net.recv("ben", "5s").texts) == ("revoked", [])


@bug("restore-140")
def test_but_not_one_that_is_cut_in_a_name_newer_than_the_backup(small):
    net = small
    net.add("unit-1")
    backup = net.backup()
    net.add("unit-12")
    begin_hearing(net, backup, relays_up=2)
    lost = net.root / "lost.txt"
    lost.write_text("ben\nunit-1")
    ask(net, "revoke", "--file", lost)
    end_hearing(net, 2)
    assert states(net)["unit-1"] != "revoked"


@bug("restore-141")
def test_the_last_admin_is_not_locked_out_by_its_own_kept_revocation(small, control):
    net = small
    begin_hearing(net, net.backup())
    if not control:
        ask(net, "operator", "revoke", "admin")
    net.nodes.start(RELAYS[1])
    assert net.op("device", "list", "--timeout", "60s", must=False).code == 0


def names_logged(net, node, names):
    logged = b"".join(file.read_bytes() for file in net.nodes[node].data.iterdir() if file.is_file())
    return {name for name in names if f'"name":"{name}"'.encode() in logged}


def log_a_request_on_the_leader_alone(net, leader, names):
    """It is a race, which is tried for four names at a time. The followers stay frozen."""
    followers = [node for node in net.nodes.authorities if node != leader]
    for start in range(0, len(names), 4):
        some, until = names[start : start + 4], time.monotonic() + 2
        revoke = ("--admin", net.admin, "revoke", "--yes", "--timeout", "2s", "--device")
        commands = [net.spawn("operator", CURRENT, *revoke, name) for name in some]
        while not names_logged(net, leader, some) and time.monotonic() < until:
            pass
        net.nodes.freeze(*followers)
        time.sleep(0.3)
        is_alone = names_logged(net, leader, some).difference(*(names_logged(net, it, some) for it in followers))
        if not is_alone:
            net.nodes.thaw(*followers)
        for command in commands:
            command.wait()
        if is_alone:
            return followers
    return need(False, "no request is on the leader alone")


@pytest.mark.heavy
@pytest.mark.open_bug("restore-142")
def test_a_restore_revives_no_request_that_only_a_dead_leader_has_logged(small, control):
    """Control: that leader's data is wiped before the restore."""
    net, names = small, [f"p{number:02}x" for number in range(24)]
    net.add(*names)
    begin_hearing(net)
    leader = "authority-" + next(it["zone"] for it in net.status()["authority"] if it["state"] == "leading")
    followers = log_a_request_on_the_leader_alone(net, leader, names)
    net.nodes.kill(*net.nodes.authorities)
    net.nodes.start(*followers, *RELAYS[1:])
    need(wait_for(lambda: net.status().get("ready"), 60), "not ready")
    net.op("revoke", "--device", *names, "--yes")
    for name in names:
        net.replace_phone(name, f"{name}-new")
    backup = net.backup()
    if control:
        net.nodes.wipe(leader)
    net.restore(backup)
    time.sleep(5)
    net.settle()
    assert {it["name"] for it in net.op("device", "list").records if it["state"] == "active"} >= set(names)


@pytest.mark.open_bug("restore-143")
def test_a_kept_revocation_outlasts_a_later_end_of_its_key(small, control):
    net = small
    kim = net.add_operator("kim", "revoker")
    begin_hearing(net, net.backup(), relays_up=2)
    need(ask(net, "revoke", "--mission", "ridge", key=kim).code == PENDING, "not kept")
    if not control:
        ask(net, "operator", "revoke", "kim")
    end_hearing(net, 2)
    assert states(net)["ben"] == "revoked"
