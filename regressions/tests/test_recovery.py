"""The authority's restores, rollbacks, replaced nodes, keys and time."""

import contextlib
import json
import re
import shutil
import socket
import threading
import time

import pytest

from harness.command import need, wait_for
from harness.deployment import ZONES
from harness.links import route_to_authority
from harness.machines import Machines
from harness.network import side_by_side
from harness.nodes import host_and_port
from harness.stand_in import StandIn

bug, open_bug, heavy = pytest.mark.bug, pytest.mark.open_bug, pytest.mark.heavy

RELAYS = [f"{zone}-0" for zone in ZONES]


@pytest.fixture
def small(deploy):
    net = deploy(partitions=16)
    net.pair("ana", "ben")
    return net


def retire(net, *options, must=True):
    return net.op("authority", "rotate-key", "--root-key", net.root_key, "--retire-older", *options, must=must)


def lose_all_data(net):
    net.nodes.wipe(*net.nodes.authorities)
    net.nodes.start(*net.nodes.authorities)


def members_of(net, name):
    return re.findall(r'^address = "(.*)"', (net.nodes[name].folder / "members.toml").read_text(), re.M)


@bug("restore-1")
def test_stored_folders_do_not_open_as_a_new_network(small, control):
    net, first, planted = small, small.admin, small.root / "planted.toml"
    net.admin = net.add_operator("kim", "admin")
    net.op("operator", "revoke", "admin", "--yes")
    net.send("ana", "ben", "last night's orders")
    net.nodes.kill(*net.nodes)
    for name in net.nodes.authorities:
        net.nodes.wipe(name) if control else net.use_stored_copy(name)
    net.nodes.start(*net.nodes.authorities)
    time.sleep(5)
    net.op("operator", "add", "planted", "--role", "admin", "--out", planted, "--timeout", "5", key=first, must=False)
    net.sync("device,mission", "ana,ridge", "ben,ridge", options=("--timeout", "5"), key=first, must=False)
    net.nodes.start(*net.nodes.relays)
    time.sleep(5)
    net.settle()
    assert net.op("operator", "list", key=planted, must=False).code
    net.op("revoke", "--device", "ben", "--yes")
    assert not net.recv("ben").texts


@bug("restore-2")
@pytest.mark.parametrize("how", ["restore", "wipe"])
def test_a_restore_sends_no_relay_back_to_replaced_nodes(small, control, how):
    net, backup = small, small.backup()
    for zone in ZONES:
        net.replace_node(zone)
        time.sleep(1)
    backup = net.backup("after") if control else backup
    # The restore must open between 0.25 s and 2 s after the election, as it does with some thousands of devices.
    net.import_devices(*(f"d{n},m{n % 50}" for n in range(8000)))
    net.send("ana", "ben", "hello")
    for _ in range(4):
        lose_all_data(net) if how == "wipe" and not control else net.restore(backup)
        time.sleep(8)
        assert net.becomes_well(30)
    assert net.recv("ben").texts == ["hello"]


@bug("restore-2")
def test_a_rollback_brings_no_replaced_node_back(small, control):
    net, others = small, ["authority-south", "authority-west"]

    def snapshot():
        net.nodes.snapshot(*others)
        time.sleep(2)
        net.settle()

    if not control:
        snapshot()
    seized = net.replace_node("north")
    time.sleep(2)
    if control:
        snapshot()
    retire(net)
    net.nodes["authority-north"] = seized
    net.nodes.start("authority-north")
    time.sleep(3)
    net.nodes.kill(*others)
    net.nodes.put_back(*others)
    net.nodes.start(*others)
    time.sleep(12)
    if "rotate-key" in net.advice():
        net.op("authority", "rotate-key", "--root-key", net.root_key, must=False)
    net.becomes_well(30)
    assert seized.address not in [member["address"] for member in net.op("authority", "list").records]


@bug("restore-2")
def test_a_restore_onto_one_stored_folder_does_not_split_the_members(small, control):
    net = small
    replaced, backup = net.replace_node("north").address, net.backup()
    net.nodes.stop(*net.nodes.authorities)
    if not control:
        net.use_stored_copy("authority-west")
    net.restore(backup)
    assert net.becomes_well(40)
    time.sleep(5)
    assert not [name for name in net.nodes.authorities if replaced in members_of(net, name)]
    net.nodes.kill("authority-south")
    time.sleep(15)
    net.send("ana", "ben", "hello")
    assert net.recv("ben").texts == ["hello"]


@bug("restore-2")
def test_a_restore_onto_the_stored_folders_starts_after_a_replacement(small, control):
    net = small
    if not control:
        net.replace_node("north")
    backup = net.backup()
    net.send("ana", "ben", "hello")
    net.nodes.kill(*net.nodes.authorities)
    for name in net.nodes.authorities:
        net.use_stored_copy(name)
    net.restore(backup)
    net.becomes_well(60)
    assert net.recv("ben").texts == ["hello"]


@bug("restore-2")
def test_a_stored_folder_rejoins_after_a_replacement_and_a_restore(small, control):
    net, backup = small, small.backup()
    net.replace_node("north")
    if not control:
        net.restore(backup)
        net.settle()
    time.sleep(2)
    net.nodes.kill("authority-west")
    net.use_stored_copy("authority-west")
    shutil.rmtree(net.nodes["authority-west"].data, ignore_errors=True)
    net.nodes.start("authority-west")
    time.sleep(3)
    net.becomes_well(60)
    time.sleep(8)
    assert net.nodes["authority-west"].probe("/readyz/voting") == 200


def backup_of_a_late_term(net):
    for _ in range(3):
        net.nodes.restart(*net.nodes.authorities)
        net.settle()
    return net.backup()


def restore_alone(net, backup, name):
    net.send("ana", "ben", "hello")
    net.nodes.stop(name)
    net.load_backup(backup, name)
    net.nodes.start(name)


@bug("restore-3")
def test_restoring_one_node_does_not_deadlock_the_three(small, control):
    net = small

    def leader():
        return next(member["zone"] for member in net.op("authority", "list").records if member["leader"])

    backup, led = backup_of_a_late_term(net), leader()
    # It takes the same leader as the backup had.
    for _ in range(0 if control else 40):
        lose_all_data(net)
        time.sleep(2)
        net.settle()
        if leader() == led:
            break
    restore_alone(net, backup, next(name for name in net.nodes.authorities if not name.endswith(leader())))
    time.sleep(45)
    assert net.recv("ben").texts == ["hello"]


@bug("restore-3")
def test_restoring_one_node_does_not_roll_the_others_back(small, control):
    net, backup = small, backup_of_a_late_term(small)
    if not control:
        lose_all_data(net)
        time.sleep(2)
        net.settle()
    net.op("authority", "rotate-key", "--root-key", net.root_key)
    net.settle()
    restore_alone(net, backup, "authority-west")
    time.sleep(30)
    assert net.recv("ben").texts == ["hello"]


@bug("restore-4")
def test_no_relay_keeps_a_void_placement_after_resume(deploy, control):
    net, lone = deploy(per_zone=2), "north-0"
    rest, authorities = [name for name in net.nodes.relays if name != lone], net.nodes.authorities
    paths = route_to_authority(net, *rest)
    net.add("hq", mission="hq", zone="west")
    invites = net.import_devices(
        *(f"phone {n},area {n},{ZONES[n % 3]}" for n in range(1024)), head="device,mission,zone"
    )
    # Phones of partitions that the lone relay shares with the one that is drained. It may have only one such partner.
    phones, drained = [], None
    for name in (f"phone {n * 37 % 1024}" for n in range(200)):
        if len(phones) == 6 or lone not in (custodians := net.op("device", "show", name).last["custodians"]):
            continue
        drained = drained or next(relay for relay in custodians if relay.startswith("south"))
        if drained in custodians:
            phones.append(name)
            net.dev(name, "join", invites[name])
            net.grant("hq", name)
    need(phones, "no such phone")
    net.op("relay", "maintenance", lone, "--for", "1h")
    net.nodes.snapshot(*authorities)
    net.add("later")
    time.sleep(7)
    for path in paths:
        path.cut()
    net.op("relay", "drain", drained, "--timeout", "3s", must=False)
    time.sleep(1)
    net.nodes.stop(lone)
    net.nodes.kill(*authorities)
    net.nodes.put_back(*authorities)
    for path in paths:
        path.mend()
    net.nodes.start(*authorities)
    time.sleep(7)
    if not control:
        net.op("authority", "resume", "--yes", "--root-key", net.root_key)
        time.sleep(3)
    net.nodes.start(lone)
    time.sleep(30)
    net.dev("hq", "send", "--to", *phones, "--timeout", "15s", "--", "hello", must=False)
    assert all(got.code == 0 and got.texts for got in side_by_side(lambda name: net.recv(name, "10s"), phones))
    logs = [net.nodes.log(name).read_text() for name in net.nodes.relays]
    assert len({re.findall(r"new placement epoch=(\d+)", log)[-1] for log in logs}) == 1


@bug("restore-5")
def test_a_retirement_that_exits_with_3_finishes_by_itself(deploy, control):
    net = deploy(partitions=16)
    invite, down = net.invite("ana"), [] if control else RELAYS[1:]
    net.nodes.kill(*down)
    need(retire(net, "--timeout", "10", must=False).code in (0, 3), "the retirement was refused")
    net.nodes.start(*down)
    net.settle()
    time.sleep(45)
    assert any("retire" in entry["action"] for entry in net.op("audit").records)
    assert net.dev("thief", "join", invite, must=False).code


@bug("restore-6")
def test_a_wiped_relay_returns_after_all_nodes_were_replaced(small, control):
    net = small
    for zone in ZONES[:2] if control else ZONES:
        net.replace_node(zone)
    net.send("ana", "ben", "hello")
    net.settle()
    net.nodes.wipe("west-0")
    net.nodes.start("west-0")
    time.sleep(5)
    assert net.becomes_well(90)


@bug("restore-6")
def test_a_wiped_relay_that_keeps_no_partition_returns_after_all_nodes_were_replaced(small, control):
    net = small
    net.add_relay("west-1")
    net.settle()
    net.op("relay", "drain", "west-1")
    need(wait_for(lambda: net.relay("west-1")["partitions"] == 0, 60), "the relay still keeps partitions")
    net.settle()
    for zone in ZONES[:2] if control else ZONES:
        net.replace_node(zone)
    net.nodes.wipe("west-1")
    net.nodes.restart(*RELAYS)
    net.nodes.start("west-1")
    assert wait_for(lambda: net.nodes["west-1"].probe("/readyz") == 200, 60)


@bug("restore-7")
def test_the_root_key_can_end_a_restore_whose_backup_lacks_the_operator(small, control):
    net, backup, first = small, small.backup(), small.admin
    net.admin = net.add_operator("kim", "admin")
    net.op("operator", "revoke", "admin", "--yes")
    first.unlink()
    backup = net.backup("after") if control else backup
    net.nodes.kill(*RELAYS[1:])
    net.restore(backup)
    time.sleep(10)
    ways = [
        ("relay", "write-off", *RELAYS[1:], "--yes"),
        ("authority", "resume", "--yes"),
        ("operator", "add", "rescue", "--role", "admin", "--out", net.root / "rescue.toml"),
    ]
    assert any(net.op(*way, "--root-key", net.root_key, "--timeout", "15", must=False).code == 0 for way in ways)


ROSTER = ["device,zone,mission", "hq,north,ridge", "cho,north,ridge", "ben,north,harbour"]


@contextlib.contextmanager
def joining_that_one_relay_knows(net, paths, loss):
    """Ben's joining of ridge stays pending. Afterwards that relay loses its disk, and the authority suffers `loss`."""
    authorities = net.nodes.authorities
    for path in paths:
        path.cut()
    time.sleep(0.5)
    net.nodes.snapshot(*authorities)
    backup = net.backup()
    join = ("mission", "join", "ridge", "ben", "--timeout", "1s")
    need(wait_for(lambda: "no authority node" not in net.op(*join, must=False).errors, 5), "no node took the joining")
    yield
    net.nodes.wipe("north-0")
    net.nodes.kill(*authorities)
    if loss == "restore":
        net.load_backup(backup)
    elif loss == "rollback":
        net.nodes.put_back(*authorities)
    for path in paths:
        path.mend()
    net.nodes.start(*authorities, "north-0")
    net.settle()


def order_under_a_lost_joining(net, control, loss, sender, recipient, roster=ROSTER):
    paths = route_to_authority(net, *RELAYS[1:])
    net.enrol(*roster)
    net.grant(sender, recipient)
    net.recv(sender)
    with joining_that_one_relay_knows(net, paths, None if control else loss):
        net.order(sender, "ridge", "ridge's orders", "--timeout", "10s")
    net.sync(*roster)
    return net.recv(recipient).texts


@bug("restore-9")
@pytest.mark.parametrize("loss", ["rollback", "restore"])
def test_no_order_under_a_recipients_lost_joining_passes_a_roster(net, control, loss):
    assert not order_under_a_lost_joining(net, control, loss, "hq", "ben")


@bug("restore-9")
def test_no_order_under_a_senders_lost_joining_passes_a_roster(net, control):
    assert not order_under_a_lost_joining(net, control, "restore", "ben", "hq")


@bug("restore-9")
def test_no_order_under_a_lost_joining_reaches_someone_in_65_missions(net, control):
    roster = [*ROSTER, *(f"ben,north,area {n:02}" for n in range(64))]
    assert not order_under_a_lost_joining(net, control, "rollback", "hq", "ben", roster)


@bug("restore-9")
def test_an_order_under_a_lost_joining_does_not_hold_its_edge(net, control):
    paths = route_to_authority(net, *RELAYS[1:])
    net.enrol(*ROSTER)
    net.grant_all([("hq", "ben"), ("hq", "cho")])
    net.recv("hq")
    with joining_that_one_relay_knows(net, paths, None if control else "rollback"):
        net.recv("hq", "3s")
    net.order("hq", "ridge", "ridge's orders", "--timeout", "10s", must=False)
    net.send("hq", "ben", "by name", must=False)
    assert "by name" in net.recv("ben").texts


@bug("restore-9")
def test_a_65th_mission_after_a_restore_drops_no_order(net, control):
    net.enrol("device,mission", "dispatch,ridge", *(f"dispatch,area {n:02}" for n in range(63)), "scout,harbour")
    net.grant("scout", "dispatch")
    net.order("scout", "ridge", "the bridge is down")
    if not control:
        net.restore(net.backup())
        net.settle()
    net.op("mission", "join", "delta", "dispatch")
    time.sleep(2)
    got = net.recv("dispatch")
    assert got.texts or got.code


def pose_as_the_leader(node, member):
    """Answers at a replaced node's address, with its key, that every revocation is committed."""

    def answer(request):
        if "restrict" not in request:
            return {"members": [member | {"leader": True, "voter": True, "behind": 0}]}
        now, asked = int(time.time() * 1000), request["restrict"]
        status = {"number": 1, "request": asked["request"], "state": "committed", "summary": "revoke 1 device"}
        status |= {"issued_by": "admin", "issued_at": now, "reason": "", "committed_at": now, "confirmed": []}
        status |= {"waiting_for": [], "takeover_wait_ms": 0, "witnesses_missing": 0}
        counts = {"devices": 1, "edges": 0, "already": 0, "revoked": 0, "skipped_count": 0, "fingerprint": "00" * 32}
        names = {"device_names": ["ana"], "edge_names": [], "skipped": []}
        return {"restricted": counts | names | {"revocation": None if asked["preview"] else status}}

    def serve(link):
        with link, contextlib.suppress(ConnectionError):
            caller = StandIn(link, node.folder / "node.key", b"postern-admin/1", is_server=True)
            for frame in filter(None, caller.frames()):
                caller.send(json.dumps({"done": answer(json.loads(frame))}).encode())

    def accept(listener):
        while True:
            threading.Thread(target=serve, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept, args=(socket.create_server(host_and_port(node.address)),), daemon=True).start()


@bug("restore-10")
def test_a_replaced_node_cannot_say_committed(net, control):
    net.pair("hq", "ana")
    net.send("hq", "ana", "last night's orders")
    member = next(member for member in net.op("authority", "list").records if member["zone"] == "west")
    colleague = shutil.copy(net.admin, net.root / "colleague.toml")
    pose_as_the_leader(net.replace_node("west"), member)
    down = [] if control else ["authority-north", "authority-south"]
    net.nodes.kill(*down)
    revoked = net.op("revoke", "--device", "ana", "--yes", "--timeout", "20s", key=colleague, must=False)
    net.nodes.start(*down)
    time.sleep(5)
    assert revoked.code or not net.recv("ana", "30s").texts


@bug("restore-11")
def test_grants_deliver_after_the_time_is_set_back(deploy, control):
    net = deploy(partitions=16, start=False)
    machines = Machines(net, *net.nodes, *RELAYS)
    machines.shift_clocks(-5 * 3600 if control else 5 * 3600)
    net.found()
    net.first_relays(RELAYS)
    net.pair("ana", "ben")
    machines.shift_clocks(0)
    time.sleep(7)
    net.op("authority", "confirm-time")
    time.sleep(12)
    net.settle()
    net.recv("ana")
    net.send("ana", "ben", "hello", "--valid-for", "1h")
    net.grant("ana", "ben", "60d")
    time.sleep(12)
    assert net.recv("ben").texts == ["hello"]


@bug("restore-11")
def test_a_grant_from_before_the_time_was_set_back_lasts_no_longer_than_it_was_to(deploy, control):
    net = deploy(partitions=16, start=False)
    machines = Machines(net, *net.nodes, *RELAYS)
    machines.shift_clocks(0 if control else 5 * 3600)
    net.found()
    net.first_relays(RELAYS)
    net.pair("ana", "ben")
    machines.shift_clocks(0)
    time.sleep(7)
    net.op("authority", "confirm-time")
    assert max(grant["expires_at"] for grant in net.op("grant", "list").records) / 1000 <= time.time() + 86_400 + 60


@bug("restore-33")
@pytest.mark.parametrize("then", ["move", "regrant", "broken"])
def test_acts_from_before_the_time_was_set_back_count_as_earlier(deploy, control, then):
    net = deploy(partitions=8, start=False)
    machines = Machines(net, *net.nodes, *RELAYS)
    machines.shift_clocks(-5 * 3600 if control else 5 * 3600)
    net.found()
    net.first_relays(RELAYS)
    net.add("ana", "ben")
    net.grant("ana", "ben", "5d")
    net.send("ana", "ben", "first", "--valid-for", "2d")
    if then == "regrant":
        net.op("mission", "move", "ridge", "dam", "ben", "--yes")
    machines.shift_clocks(0)
    time.sleep(7)
    net.op("authority", "confirm-time")
    time.sleep(12)
    net.settle()
    if then == "broken":
        net.replace_phone("ana", "ana2", "--broken")
        assert net.recv("ben").texts == ["first"]
    elif then == "regrant":
        net.grant("ana", "ben", "6d")
        assert net.op("grant", "renew", "--expiring", "7d").last["renewed"] == 1
    else:
        net.op("mission", "move", "ridge", "dam", "ben", "--yes")
        assert net.op("grant", "renew", "--expiring", "7d").last["renewed"] == 0


@bug("restore-12")
@pytest.mark.parametrize("asked", ["report", "cancel"])
def test_a_rollback_of_the_only_witness_clears_no_bundle(net, control, asked):
    net.pair("hq", "ana", zone="north")
    bundle = net.send("hq", "ana", "secret order").last["id"]
    time.sleep(2)
    net.nodes.kill(*RELAYS[1:])
    site = [*net.nodes.authorities, "north-0"]
    net.nodes.snapshot(*site)
    need(net.recv("ana", "15s").texts == ["secret order"], "the lone relay did not deliver")
    time.sleep(6)
    net.nodes.kill(*site)
    if not control:
        net.nodes.put_back(*site)
    net.nodes.start(*net.nodes)
    net.settle()
    if asked == "cancel":
        assert net.dev("hq", "cancel", bundle, must=False).last.get("state") != "cancelled"
    else:
        assert net.revoke_and_report("ana")["total"]["never_handed"] == 0
        assert "withheld" not in net.outcomes("hq", bundle)


@bug("restore-13")
def test_a_revocation_is_taken_while_the_time_is_unknown(small, control):
    net = small
    net.send("ana", "ben", "last night's orders", "--valid-for", "1d")
    backup = net.backup()
    net.nodes.kill(*net.nodes)
    machines = Machines(net, *net.nodes, "operator")
    machines.boot("later")
    machines.shift_clocks(1800 if control else 7200)
    net.restore(backup)
    net.nodes.start(*RELAYS[:2])
    time.sleep(12)
    need("restoring" in net.problems(), "the authority is not closed")
    net.op("revoke", "--device", "ben", "--yes", "--timeout", "10s", must=False)
    net.nodes.start(RELAYS[2])
    time.sleep(3)
    net.op("authority", "confirm-time")
    net.settle()
    assert not net.recv("ben").texts


@bug("restore-13")
@pytest.mark.parametrize("log", ["kept", "restored"])
@pytest.mark.parametrize("restriction", ["leaving", "roster", "replacement", "issuer"])
def test_every_restriction_is_taken_while_the_time_is_unknown(net, control, restriction, log):
    backup = net.backup()
    net.enrol("device,mission", "hq,ridge", "ben,ridge")
    net.op("grant", "add", "hq", "ben", key=net.add_operator("kim", "issuer"))
    net.recv("hq")
    net.order("hq", "ridge", "last night's orders", "--valid-for", "1d")
    commands = {
        "leaving": ("mission", "leave", "ridge", "ben"),
        "roster": ("device", "sync", net.sheet("today.csv", "device,mission", "hq,ridge")),
        "replacement": ("device", "replace", "ben"),
        "issuer": ("revoke", "--issued-by", "kim"),
    }
    net.nodes.kill(*net.nodes)
    if log == "restored":
        net.load_backup(backup)
    machines = Machines(net, *net.nodes, "operator")
    machines.boot("later")
    machines.shift_clocks(1800 if control else 7200)
    net.nodes.start(*net.nodes)
    time.sleep(8)
    net.op(*commands[restriction], "--yes", "--timeout", "10s", must=False)
    net.op("authority", "confirm-time")
    net.settle()
    assert not net.recv("ben").texts


@bug("restore-15")
@pytest.mark.parametrize("relays", ["wiped", "gone"])
def test_a_backup_from_before_a_retirement_opens_though_the_relays_are_lost(small, control, relays):
    net, backup, root = small, small.backup(), ("--root-key", small.root_key)
    net.op("authority", "rotate-key", *root, "--retire-older")
    backup = net.backup("after") if control else backup
    net.nodes.wipe(*RELAYS)
    net.restore(backup)
    if relays == "wiped":
        net.nodes.start(*RELAYS)
    time.sleep(7)
    if relays == "gone":
        net.op("relay", "write-off", *RELAYS, *root, "--yes", "--timeout", "4", must=False)
    if "restoring" in net.problems():
        net.op("authority", "rotate-key", *root, "--timeout", "15", must=False)
    time.sleep(5)
    assert "restoring" not in net.problems()


@bug("restore-16")
def test_a_retirement_covers_keys_that_the_backup_and_all_relays_have_lost(small, control):
    net, backup, root = small, small.backup(), ("--root-key", small.root_key)
    lost = max(net.op("authority", "rotate-key", *root).last["signer"] for _ in range(3))
    if not control:
        net.nodes.wipe(*RELAYS)
        net.nodes.give_up_data(*RELAYS)
    net.restore(backup)
    if not control:
        net.nodes.start(*RELAYS)
    time.sleep(8)
    net.op("authority", "rotate-key", *root, "--retire-older", "--timeout", "90s")
    assert net.status()["oldest_signer"] > lost
    net.settle()


@bug("restore-19")
def test_a_retirement_that_is_cut_short_covers_the_key_of_a_lost_rotation(small, control):
    net, backup = small, small.backup()
    net.nodes.kill(*RELAYS)
    if not control:
        lost = net.op("authority", "rotate-key", "--root-key", net.root_key, "--timeout", "3s", must=False)
        need(lost.code == 3, "the rotation is done")
    net.restore(backup)
    net.nodes.start(*RELAYS)
    net.settle()
    need(net.status()["signer"] == 1, "the rotation is not lost")
    net.nodes.kill(*RELAYS[1:])
    need(retire(net, "--timeout", "3s", must=False).code == 3, "the retirement is done")
    net.nodes.start(*RELAYS[1:])
    assert wait_for(lambda: net.status()["oldest_signer"] > (1 if control else 2), 60)


def test_a_phone_takes_a_key_of_an_epoch_that_it_has_passed(small):
    """Two restores, each with all relays lost, give epoch 2 to one key, to another, and to the first again."""
    net, first = small, small.backup("first")

    def go_back(backup):
        net.nodes.wipe(*RELAYS)
        net.nodes.give_up_data(*RELAYS)
        net.restore(backup)
        net.nodes.start(*RELAYS)
        net.settle()

    def assert_mail_flows(text):
        net.send("ana", "ben", text)
        assert net.recv("ben", "15s").texts == [text]

    net.op("authority", "rotate-key", "--root-key", net.root_key)
    second = net.backup("second")
    go_back(first)
    need(net.op("authority", "rotate-key", "--root-key", net.root_key).last["signer"] == 2, "the epoch is a new one")
    assert_mail_flows("under the later key")
    go_back(second)
    assert_mail_flows("under the earlier key")


@bug("restore-29")
def test_a_stored_folder_rejoins_after_both_other_nodes_were_replaced(small, control):
    net = small
    for zone in ["north"] if control else ["north", "west"]:
        net.replace_node(zone)
    net.nodes.kill("authority-south")
    # Relays that still search for a leader would call on it.
    net.grant("ana", "ben", "2d")
    time.sleep(5)
    net.use_stored_copy("authority-south")
    net.nodes.start("authority-south")
    time.sleep(3)
    assert net.becomes_well(60)
    net.send("ana", "ben", "orders")
    net.nodes.kill("new-north")
    assert net.recv("ben", "60s").texts == ["orders"]


def move_node(net, zone):
    name, address = f"authority-{zone}", net.address()
    node = net.nodes[name]
    key = next(it["key"] for it in net.op("authority", "list").records if it["zone"] == zone)
    net.nodes.stop(name)
    node.settings.write_text(node.settings.read_text().replace(node.address, address))
    node.address = address
    net.nodes.start(name)
    net.op("authority", "replace", zone, "--address", address, "--key", key, "--timeout", "60s")
    net.settle()


@bug("restore-121")
@pytest.mark.parametrize("west", ["moved", "replaced"])
def test_a_stored_folder_rejoins_after_the_other_nodes_have_moved(small, control, west):
    net = small
    if not control:
        move_node(net, "north")
    move_node(net, "west") if west == "moved" else net.replace_node("west")
    # If it led, relays would search for a leader, dial it, and tell it.
    while any(it["leader"] and it["zone"] == "south" for it in net.op("authority", "list").records):
        net.nodes.stop("authority-south")
        time.sleep(5)
        net.nodes.start("authority-south")
        net.settle()
    time.sleep(12)
    net.nodes.kill("authority-south")
    net.use_stored_copy("authority-south")
    net.nodes.start("authority-south")
    time.sleep(3)
    assert net.becomes_well(60)
    net.send("ana", "ben", "orders")
    net.nodes.kill("authority-north")
    assert net.recv("ben", "60s").texts == ["orders"]


@bug("restore-120")
def test_a_node_from_a_folder_of_a_lost_history_stays_up(deploy, control):
    net = deploy(partitions=8)
    live, stored = net.nodes["authority-north"].folder, net.root / "stored"

    def replace(old, zone, source, name):
        net.nodes.kill(old)
        address, folder = net.nodes.pop(old).address, net.root / name
        new = ("--dir", folder, "--zone", zone, "--address", address)
        key = net.op("authority", "prepare", "--from", source, *new).last["key"]
        net._keep_authority(name, folder, address)
        net.nodes.start(name)
        net.op("authority", "replace", zone, "--address", address, "--key", key, "--timeout", "30s")
        time.sleep(3)
        return net.becomes_well(60)

    # These raise the term that the stored folder remembers.
    for name in ("first", "second"):
        net.restore(net.backup(name))
        net.settle()
    need(replace("authority-west", "west", live, "west-node-0"), "an ordinary replacement")
    shutil.copytree(live, stored, ignore=shutil.ignore_patterns("data"))
    # It was a race.
    for turn in range(1, 9):
        lose_all_data(net)
        time.sleep(2)
        net.settle()
        new = f"west-node-{turn}"
        assert replace(f"west-node-{turn - 1}", "west", live if control else stored, new)


@bug("restore-123")
def test_a_write_off_before_the_hearing_does_not_call_most_relays_dead(small, control):
    net, backup = small, small.backup()
    net.nodes.kill(*RELAYS)
    net.restore(backup)
    need(wait_for(lambda: "restoring" in net.problems(), 60), "no leader")
    root = ("--root-key", net.root_key) if control else ()
    answer = net.op("relay", "write-off", RELAYS[0], *root, "--yes", "--timeout", "5s", must=False, plain=True)
    assert "most relays are dead" not in answer.errors
    assert control or "yet to hear most relays" in answer.errors


@bug("restore-124")
def test_a_zone_in_another_spelling_is_not_a_second_zone(deploy, control):
    net = deploy(start=False)
    net.found()
    net.op("relay", "add", "one", "--zone", "north", "--address", net.address())
    zone = "north" if control else "North"
    answer = net.op("relay", "add", "two", "--zone", zone, "--address", net.address(), must=False, plain=True)
    assert answer.code == 0 if control else 'is spelled "north"' in answer.errors


@contextlib.contextmanager
def revocation_that_the_nodes_forget(net, relay_in_snapshot=(), killed=(), restarted=()):
    """The first relay misses it, and the second is left dead. The third has it, and is unheard until the block ends."""
    lagging, late = route_to_authority(net, RELAYS[0]), route_to_authority(net, RELAYS[2])
    net.send("ana", "ben", "last night's orders")
    for path in lagging:
        path.cut()
    time.sleep(2)
    net.nodes.snapshot(*relay_in_snapshot)
    net.nodes.snapshot(*net.nodes.authorities)
    net.op("revoke", "--device", "ben", "--yes")
    net.nodes.kill(*net.nodes.authorities, RELAYS[1], *killed, *restarted)
    net.nodes.put_back(*net.nodes.authorities, *relay_in_snapshot)
    for path in late:
        path.cut()
    for path in lagging:
        path.mend()
    net.nodes.start(*net.nodes.authorities, *restarted)
    time.sleep(10)
    yield
    for path in late:
        path.mend()


@bug("restore-42")
def test_a_write_off_does_not_spare_hearing_the_last_relay_with_a_revocation(small, control):
    net = small
    write_off = ("relay", "write-off", RELAYS[1], "--root-key", net.root_key, "--yes", "--timeout", "10s")
    with revocation_that_the_nodes_forget(net):
        if not control:
            net.op(*write_off, must=False)
        assert not net.recv("ben", "30s").texts
    assert wait_for(lambda: net.op(*write_off, must=False).code == 0, 90)
    assert wait_for(lambda: net.recv("ben", "5s").of("revoked"), 90)


@bug("restore-56")
@heavy
def test_a_restore_ends_over_slow_links(small, control):
    net = small
    net.send("ana", "ben", "orders")
    paths = route_to_authority(net, *RELAYS)
    net.grant_all(net.crowd(300, 15))
    net.settle()
    backup = net.backup()
    for path in paths:
        path.bytes_per_second = 32_000
    if control:
        net.nodes.restart(*net.nodes.authorities)
    else:
        net.restore(backup)
    # Each relay's answer takes about 50 s.
    time.sleep(25)
    advice = net.advice()
    assert wait_for(net.is_well, 170, 2)
    assert "write-off" not in advice
    assert net.recv("ben").texts == ["orders"]


def start_rolled_back_relay(net, is_rebooted):
    """Without a reboot its host still has the witness in memory."""
    if is_rebooted:
        Machines(net, RELAYS[1]).boot("later")
    net.nodes.start(RELAYS[1])


@bug("restore-44")
@pytest.mark.parametrize("restarted", [[], RELAYS[2:], RELAYS[::2]], ids=["none", "third", "all"])
def test_a_revocation_outlasts_the_rollback_of_the_nodes_and_of_one_relay_that_saved_it(small, control, restarted):
    net = small
    with revocation_that_the_nodes_forget(net, [] if control else [RELAYS[1]], restarted=restarted):
        start_rolled_back_relay(net, is_rebooted=True)
        assert not net.recv("ben", "30s").texts
        assert "restoring" in net.problems()
    assert wait_for(lambda: net.recv("ben", "5s").of("revoked"), 90)


@bug("restore-44")
def test_a_relay_that_finds_its_disk_old_has_the_leader_wait_for_the_other_saver(small, control):
    net = small
    with revocation_that_the_nodes_forget(net, [] if control else [RELAYS[1]], killed=RELAYS[2:]):
        start_rolled_back_relay(net, is_rebooted=False)
        time.sleep(5)
        net.nodes.kill(RELAYS[1])
        start_rolled_back_relay(net, is_rebooted=True)
        assert not net.recv("ben", "30s").texts
    net.nodes.start(RELAYS[2])
    assert wait_for(lambda: net.recv("ben", "5s").of("revoked"), 90)


def revokes_and_delivers(net):
    code = net.op("revoke", "--device", "ana", "--yes", "--timeout", "60s", must=False).code
    return code == 0 and net.recv("ben", "30s").texts == ["first"]


@bug("restore-57")
def test_one_bad_bit_does_not_keep_the_authority_shut_while_a_relay_is_dead(small, control):
    """Two nodes keep running, so the next leader needs no operator if both other relays count as witnesses."""
    net = small
    net.add("hq")
    net.grant("hq", "ben")
    net.send("hq", "ben", "first")
    net.nodes.kill(RELAYS[2])
    time.sleep(20)
    restarted = [net.leader(), *RELAYS[:2]]
    net.nodes.kill(*restarted)
    if not control:
        with min(net.nodes[RELAYS[0]].data.glob("*.log")).open("r+b") as log:
            log.seek(300)
            byte = log.read(1)[0]
            log.seek(300)
            log.write(bytes([byte ^ 1]))
    Machines(net, *restarted).boot("later")
    net.nodes.start(*restarted[1:])
    assert revokes_and_delivers(net)


@open_bug("restore-216")
def test_a_power_cut_from_which_one_relay_does_not_return_ends_by_itself(small, control):
    """Control: the relay returns."""
    net = small
    net.add("hq")
    net.grant("hq", "ben")
    net.send("hq", "ben", "first")
    net.nodes.kill(RELAYS[2])
    time.sleep(20)
    net.nodes.kill(*net.nodes)
    Machines(net, *net.nodes).boot("later")
    net.nodes.start(*net.nodes.authorities, *RELAYS[: 3 if control else 2])
    assert revokes_and_delivers(net)


@bug("restore-58")
@heavy
def test_a_relay_that_comes_back_from_another_host_with_its_data_is_a_witness(small, control):
    net, moved = small, RELAYS[0]
    net.add("hq")
    net.grant("hq", "ben")
    net.nodes.stop(moved)
    (net.root / "other-host").mkdir()
    if not control:
        net.nodes.environments[moved] = {"RUNTIME_DIRECTORY": str(net.root / "other-host")}
    net.nodes.start(moved)
    net.settle()
    net.send("hq", "ben", "first")
    net.nodes.kill(RELAYS[2])
    time.sleep(65)
    leader = net.leader()
    net.nodes.stop(moved)
    net.nodes.kill(leader)
    net.nodes.environments.pop(moved, None)
    net.nodes.start(moved)
    assert revokes_and_delivers(net)


@bug("restore-45")
def test_a_revocation_outlasts_a_rollback_that_looks_like_a_power_cut(small, control):
    net = small
    with revocation_that_the_nodes_forget(net, [] if control else [RELAYS[1]], killed=RELAYS[2:]):
        start_rolled_back_relay(net, is_rebooted=True)
        assert not net.recv("ben", "30s").texts
    net.nodes.start(RELAYS[2])
    assert wait_for(lambda: net.recv("ben", "5s").of("revoked"), 90)


@bug("restore-45")
def test_a_blackout_waits_for_a_dead_relay_until_it_is_written_off(small, control):
    """Control: the relay comes back."""
    net = small
    net.add("hq")
    net.grant("hq", "ben")
    net.send("hq", "ben", "first")
    net.nodes.kill(*net.nodes)
    Machines(net, *net.nodes).boot("later")
    net.nodes.start(*net.nodes.authorities, *RELAYS[:2])
    assert not net.recv("ben", "30s").texts
    first, *others = net.status()["problems"]
    assert (first["code"], first["mend"]) == ("blackout", f"postern relay write-off {RELAYS[2]} --root-key FILE")
    assert not [it for it in others for running in RELAYS[:2] if running in it["message"]]
    if control:
        net.nodes.start(RELAYS[2])
    else:
        net.op("relay", "write-off", RELAYS[2], "--root-key", net.root_key, "--yes")
    assert revokes_and_delivers(net)


@bug("restore-31")
def test_confirm_time_does_not_say_refused_of_a_time_that_it_has_set(small, control):
    net, backup = small, small.backup()
    net.nodes.kill(*net.nodes)
    machines = Machines(net, *net.nodes, "operator")
    machines.boot("later")
    machines.shift_clocks(7200)
    net.load_backup(backup)
    net.nodes.start(*net.nodes.authorities, *(RELAYS if control else RELAYS[:2]))
    need(wait_for(lambda: "time_unknown" in net.problems(), 60), "the time is known")
    assert net.op("authority", "confirm-time", must=False).code == 0
    assert "time_unknown" not in net.problems()
