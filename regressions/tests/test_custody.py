"""Relays that strand mail: moves, restarts, full and slow disks, and what they take on trust."""

import collections
import contextlib
import multiprocessing
import os
import queue
import re
import resource
import socket
import struct
import subprocess
import threading
import time
from pathlib import Path

import postern
import pytest

from harness.command import CURRENT, MIB, Answer, need, wait_for
from harness.deployment import ZONES
from harness.library import HOUR, accepted, bundles, load, seconds
from harness.links import Paths, Proxy, route_to_authority, wake_calls
from harness.machines import Machines
from harness.network import side_by_side
from harness.nodes import host_and_port
from harness.radio import Radio
from harness.stand_in import StandIn

bug, open_bug, heavy = pytest.mark.bug, pytest.mark.open_bug, pytest.mark.heavy

RELAYS = [f"{zone}-0" for zone in ZONES]
EIGHT = [f"phone{n}" for n in range(8)]


@heavy
@bug("custody-3")
@pytest.mark.parametrize("move", ["add", "drain", "failover"])
def test_a_move_in_a_large_network_strands_no_mail(deploy, control, move):
    net, others = deploy(start=False), ["north-1", "north-2", "north-3"]
    net.found()
    net.first_relays(RELAYS + ([] if move == "add" else [*others, "north-4", "north-5"]))
    edges = [(f"from{n}", f"to{n}") for n in range(100)]
    # Each in a mission of its own, so that they are in different partitions.
    rows = (f"{name},m-{name},north" for edge in edges for name in edge)
    invites = net.import_devices(*rows, head="device,mission,zone")
    net.grant_all(edges)
    for end in (1, 0):
        net.join({edge[end]: invites[edge[end]] for edge in edges})
    net.grant_all(net.crowd(20_000, 10))
    net.grant_all(edges, "20d")
    net.settle(120)
    for name in [] if control else others:
        if move == "add":
            net.add_relay(name)
            need(wait_for(lambda name=name: net.relay(name)["partitions"] > 200, 120), "nothing moved")
            net.settle(120)
        elif move == "drain":
            net.op("relay", "drain", name, "--timeout", "120s")
            net.settle(120)
        else:
            net.nodes.kill(name)
    if move == "failover" and not control:
        need(wait_for(lambda: not any(net.relay(name)["partitions"] for name in others), 150), "nothing moved")
        need(wait_for(lambda: not net.status()["copies"]["moving"], 150), "the move did not end")
    for sender, recipient in edges:
        net.send(sender, recipient, "order")
    got = side_by_side(lambda edge: net.recv(edge[1], "15s").texts or net.recv(edge[1], "15s").texts, edges, 25)
    assert got.count(["order"]) == len(edges)


def field(number, data):
    size = bytes([len(data)]) if len(data) < 128 else bytes([len(data) & 127 | 128, len(data) >> 7])
    return bytes([number << 3 | 2]) + size + data


@bug("custody-4")
def test_a_peers_made_up_receipt_frees_no_copy(net, control):
    net.pair("hq", "ana")
    net.send("hq", "ana", "hold the bridge")
    time.sleep(2)
    net.nodes.stop("west-0")
    west, grant = net.nodes["west-0"], bytes.fromhex(net.op("grant", "list").last["id"])
    disk = b"".join(path.read_bytes() for path in west.data.glob("*.log"))
    header = re.search(rb"[\x03\x04]\x01.." + re.escape(grant) + rb"(.{28})(.{6})", disk, re.S)
    need(header, "no envelope on the relay's disk")
    receipt = b"\2" + grant + header[1] + (1).to_bytes(6, "big") + header[2] + bytes(64)
    for peer in ("north-0", "south-0"):
        with socket.create_connection(host_and_port(net.nodes[peer].address)) as link:
            seized = StandIn(link, west.folder / "relay.key", b"postern-peer/1", is_server=False)
            for frame in [field(1, b"\x08\x01")] + ([] if control else [field(4, field(1, receipt))]):
                seized.send(frame)
                time.sleep(0.5)
    net.nodes.start("west-0")
    net.settle()
    time.sleep(3)
    assert net.recv("ana").texts == ["hold the bridge"]


@bug("custody-5")
def test_a_phone_finds_relays_that_were_rebuilt_at_their_old_addresses(deploy, control):
    net = deploy(partitions=16)
    net.pair("hq", "ana")
    net.dev("ana", "recv")
    net.send("hq", "ana", "order")
    for old in RELAYS:
        net.nodes.kill(old)
        time.sleep(5)
        net.op("relay", "write-off", old, "--yes")
        net.add_relay(f"{old}-new", None if control else net.nodes[old].address)
        time.sleep(2)
        net.settle(60)
    assert net.recv("ana", "45s").texts == ["order"]


@bug("custody-6")
def test_a_broken_phones_mail_comes_before_its_successors(net, control):
    net.team("hq", "ana")
    texts, phone = [str(n) for n in range(6)], "ana" if control else "ana2"
    for text in texts[:-1]:
        net.send("ana", "hq", text)
    time.sleep(3)
    if not control:
        net.replace_phone("ana", phone, "--broken")
    time.sleep(3)
    net.send(phone, "hq", texts[-1])
    assert net.recv("hq").texts == texts


@bug("custody-6")
def test_also_when_the_recipient_is_short_of_disk(net, control):
    net.mount(net.home("hq"), 8)
    net.team("hq", "ana")
    net.send_bytes("ana", "hq", 10 * MIB)
    net.send("ana", "hq", "1: advance")
    time.sleep(2)
    if not control:
        net.replace_phone("ana", "ana2", "--broken")
    net.send("ana" if control else "ana2", "hq", "2: do not advance")
    first = net.recv("hq", "8s").texts
    subprocess.run(["mount", "-o", "remount,size=100m", net.home("hq")], check=True)
    assert [it for it in first + net.recv("hq").texts if len(it) < 99] == ["1: advance", "2: do not advance"]


@bug("custody-7")
@pytest.mark.parametrize("restarted", [["north-0"], ["north-0", "south-0"]], ids=["one", "both"])
def test_a_new_run_is_delivered_by_survivors_that_crashed_with_the_third(net, control, restarted):
    net.pair("hq", "ana")
    net.nodes.kill("west-0", *([] if control else restarted))
    if not control:
        net.nodes.start(*restarted)
    time.sleep(5)
    net.send("hq", "ana", "after", "--timeout", "30s")
    assert net.recv("ana").texts == ["after"]


@bug("custody-7")
def test_a_new_run_is_delivered_by_two_that_return_from_a_power_cut_of_all_three(net, control):
    net.pair("hq", "ana")
    net.nodes.kill(*(["west-0"] if control else RELAYS))
    if not control:
        Machines(net, *RELAYS).boot("later")
        net.nodes.start("north-0", "south-0")
    time.sleep(5)
    net.send("hq", "ana", "after", "--timeout", "30s")
    assert net.recv("ana").texts == ["after"]


@bug("custody-7")
def test_and_by_one_that_stays_up_and_one_that_reboots_as_the_third_dies(net, control):
    net.pair("hq", "ana")
    net.nodes.kill("west-0", *([] if control else ["north-0"]))
    if not control:
        Machines(net, "north-0").boot("later")
        net.nodes.start("north-0")
    net.send("hq", "ana", "after", "--timeout", "60s")
    got = net.recv("ana", "30s")
    assert (got.texts, got.code == 0) == (["after"], control)


@bug("custody-7")
@pytest.mark.parametrize("is_replaced", [False, True], ids=["restored", "replaced"])
def test_what_an_old_disk_lacked_after_a_reboot_comes_marked_as_late(net, control, is_replaced):
    net.team("hq", "ana")
    net.copy("hq", "backup")
    net.nodes.snapshot("north-0")
    net.settle()
    net.nodes.kill("south-0")
    net.send("hq", "ana", "attack", "--timeout", "60s")
    net.nodes.kill("north-0", "west-0")
    if not control:
        net.nodes.put_back("north-0")
    Machines(net, *RELAYS).boot("later")
    net.nodes.start("north-0", "south-0")
    time.sleep(3)
    if is_replaced:
        net.replace_phone("hq", "hq2", "--broken")
    net.send("hq2" if is_replaced else "backup", "ana", "retreat", "--timeout", "60s")
    first = net.recv("ana", "30s")
    net.nodes.start("west-0")
    net.settle()
    both = Answer(0, first.text + net.recv("ana").text)
    got = [(text, bundle.get("late", False)) for text, bundle in zip(both.texts, both.bundles, strict=True)]
    assert first.code != 0
    assert got == ([("attack", False), ("retreat", False)] if control else [("retreat", False), ("attack", True)])


@bug("custody-7")
def test_a_write_off_ends_the_delay_of_two_restarted_survivors(deploy, control):
    net = deploy(partitions=64)
    net.pair("hq", "ana")
    for text in "abc":
        net.send("hq", "ana", text)
    net.nodes.kill("west-0")
    time.sleep(6)
    net.nodes.crash_and_restart("north-0", "south-0")
    if control:
        net.add_relay("west-1")
    time.sleep(6)
    net.op("relay", "write-off", "west-0", "--yes")
    time.sleep(15)
    got = net.recv("ana", "30s")
    assert (got.code, got.texts) == (0, ["a", "b", "c"])


@bug("custody-7")
def test_two_restarted_survivors_deliver_what_both_hold(net, control):
    net.pair("hq", "ana")
    net.send("hq", "ana", "before")
    net.nodes.kill("west-0")
    time.sleep(20)
    if not control:
        net.nodes.crash_and_restart("north-0", "south-0")
    time.sleep(5)
    net.send("hq", "ana", "after", "--valid-for", "60s", must=False)
    assert net.recv("ana", "80s").texts == ["before", "after"]


@heavy
@bug("custody-8")
def test_with_every_disk_full_deliveries_and_revocations_go_on(deploy, control):
    net = deploy(partitions=64, disks=dict.fromkeys(RELAYS, 200))
    net.pair("hq", "ana")
    net.add("stolen")
    net.grant("hq", "stolen")
    file = net.sheet("more.csv", "from,to,valid_for", *(f"{a},{b},10d" for a, b in net.crowd(10_000, 18)))
    for text in "abc":
        net.send("hq", "ana", text)
    for name in RELAYS:
        net.fill_disk(name)
    if not control:
        importing = net.spawn("operator", net.nodes.program, "--admin", net.admin, "grant", "import", file)
        with contextlib.suppress(subprocess.TimeoutExpired):
            importing.wait(30)
        importing.kill()
    time.sleep(5)
    assert net.recv("ana", "30s").texts == ["a", "b", "c"]
    assert net.op("revoke", "--device", "stolen", "--yes", must=False).code == 0


@heavy
@bug("custody-8")
def test_a_full_relay_frees_its_dead_files(deploy, control):
    net = deploy(partitions=64, disks={"north-0": 600})
    net.pair("hq", "ana", zone="south")
    edges = net.crowd(10_000, 18)
    for _ in range(12):
        net.send_bytes("hq", "ana", 8 * MIB)
    time.sleep(25)
    net.fill_disk("north-0")
    if not control:
        net.grant_all(edges)
    time.sleep(3)
    need(len(net.recv("ana", "60s").bundles) == 12, "the bundles did not come")

    def is_back():
        stored = sum(path.stat().st_size for path in net.nodes["north-0"].data.glob("*.log"))
        return not net.relay("north-0")["disk_full"] and stored < 100 * MIB

    assert wait_for(is_back, 120)


def is_full(net, name):
    return wait_for(lambda: net.relay(name)["disk_full"], 20)


@bug("custody-9")
def test_one_full_disk_stops_no_sender(deploy, control):
    net = deploy(partitions=64, disks=dict.fromkeys(RELAYS, 400))
    net.add("hq", "away", "online", *EIGHT, zone="south")
    net.grant_all([("hq", "away"), ("hq", "online"), *((name, "away") for name in EIGHT)])
    for _ in range(10):
        net.send_bytes("hq", "away", 4 * MIB)
    net.nodes.stop("north-0") if control else net.fill_disk("north-0")
    time.sleep(3)
    # They use up the files that the store had at hand.
    for name in EIGHT:
        net.send_bytes(name, "away", 8 * MIB)
        if not control:
            net.fill_disk("north-0")
    need(control or is_full(net, "north-0"), "north-0 is not full")
    assert net.send("hq", "away", "evacuate", "--timeout", "15s", must=False).code == 0
    assert net.send_bytes("hq", "online", 20_000, "--timeout", "15s", must=False).code == 0


@bug("custody-9")
@pytest.mark.parametrize(("free", "zone"), [(12, "south"), (40, "north")])
def test_nor_does_a_disk_that_other_files_are_filling(deploy, control, free, zone):
    net = deploy(partitions=16, disks=dict.fromkeys(RELAYS, 400))
    net.add("hq", "away", "online", zone=zone)
    net.grant_all([("hq", "away"), ("hq", "online")])
    for _ in range(10):
        net.send_bytes("hq", "away", 4 * MIB)
    net.fill_disk("north-0")
    filler = net.nodes["north-0"].data / "other-file"
    os.truncate(filler, 0 if control else filler.stat().st_size - free * MIB)
    time.sleep(6)
    assert net.send("hq", "away", "evacuate", "--timeout", "30s", must=False).code == 0
    for size in (20_000, 8 * MIB):
        assert net.send_bytes("hq", "online", size, "--timeout", "30s", must=False).code == 0
    assert len(net.recv("online").bundles) == 2


def with_north_full(deploy, is_filled=True):
    net = deploy(partitions=64, disks={"north-0": 200})
    net.add("hq", *EIGHT, zone="south")
    net.grant_all([(name, "hq") for name in EIGHT])
    if is_filled:
        net.fill_disk("north-0")
    for name in EIGHT:
        net.send_bytes(name, "hq", 2 * MIB)
    need(not is_filled or is_full(net, "north-0"), "north-0 is not full")
    return net


def drains(net, name, timeout):
    return net.op("relay", "drain", name, "--timeout", timeout, must=False).code == 0


@bug("custody-10")
def test_a_relay_that_restarts_full_can_be_drained(deploy, control):
    net = with_north_full(deploy)
    if not control:
        net.nodes.restart("north-0")
    time.sleep(6)
    net.add_relay("north-1")
    net.add_relay("south-1")
    time.sleep(5)
    assert drains(net, "north-0", "45s")
    assert drains(net, "south-0", "45s")


@bug("custody-10")
def test_a_full_relay_holds_up_no_other_zones_drain(deploy, control):
    net = with_north_full(deploy, is_filled=not control)
    net.add_relay("south-1")
    time.sleep(3)
    assert drains(net, "south-0", "90s")
    assert net.op("relay", "remove", "south-0", must=False).code == 0


@bug("custody-10")
def test_a_small_newcomer_blocks_no_move(deploy, control):
    net, phones = deploy(partitions=16), [f"phone{n}" for n in range(16)]
    net.join(net.import_devices("hq,hq", *(f"{name},m-{name}" for name in phones)))
    net.grant_all([("hq", name) for name in phones])
    for name in phones:
        net.send_bytes("hq", name, 12 * MIB)
    net.invite_relay("north-1").configure(f"disk_bytes_max = {(1000 if control else 80) * MIB}")
    net.nodes.start("north-1")
    time.sleep(20)
    net.add_relay("south-1")
    net.add_relay("north-2")
    time.sleep(3)
    assert all(side_by_side(lambda name: drains(net, name, "100s"), ["north-1", "south-0"]))


@heavy
@bug("custody-11")
def test_a_new_relay_among_65536_partitions_stalls_no_revocation(deploy, control):
    net = deploy(partitions=65536, start=False)
    net.found()
    net.first_relays([f"{zone}-{index}" for zone in ZONES for index in range(8)], patience=660)
    net.pair("hq", "stolen")
    if not control:
        net.add_relay("north-8")
    time.sleep(10)
    assert net.op("revoke", "--device", "stolen", "--yes", "--timeout", "90s", must=False).code == 0


def sender_in_step(net):
    net.pair("ana", "base", zone="north")
    net.send("ana", "base", "hello")
    return load(net, "ana")


@bug("custody-12")
def test_a_whole_body_waits_for_its_envelope(net, control):
    ana = sender_in_step(net)
    sent = ana.send(["base"], os.urandom(60_000), HOUR)
    for turn in range(4):
        time.sleep(0 if turn == 0 else 2 if control else 40)
        ana.sync(seconds(20), byte_budget=55_000)
        if ana.deliveries(sent.id)[0].state != postern.State.QUEUED:
            return
    pytest.fail("60,000 bytes are still not accepted after four syncs of 55,000")


@bug("custody-12")
def test_a_restarted_relay_keeps_a_partial_upload(net, control):
    ana = sender_in_step(net)
    ana.send(["base"], os.urandom(1_000_000), HOUR)
    ana.sync(seconds(20), byte_budget=900_000)
    first = ana.status().traffic_bytes
    if not control:
        net.nodes.restart("north-0")
        net.settle()
    time.sleep(40)
    assert ana.sync(seconds(20)).is_done()
    assert ana.status().traffic_bytes - first <= 200_000


@contextlib.contextmanager
def again_and_again(*steps):
    """Repeats each step on a thread of its own."""
    is_over = threading.Event()

    def repeat(step):
        with contextlib.suppress(postern.PosternError):
            while not is_over.is_set():
                step()

    for step in steps:
        threading.Thread(target=repeat, args=(step,), daemon=True).start()
    try:
        yield
    finally:
        is_over.set()


@bug("custody-13")
def test_a_slow_disk_does_not_stop_live_mail_in_silence(net, control):
    machine, zones = Machines(net, "north-0"), {"hq": "south", "ana": "north", "camera": "west", "archive": "west"}
    net.nodes.restart("north-0")
    net.settle()
    for name, zone in zones.items():
        net.add(name, zone=zone)
    net.grant_all([("hq", "ana"), ("camera", "archive")])
    hq, ana, camera, archive = devices = [load(net, name) for name in zones]
    for device in devices:
        device.follow()
    time.sleep(2)
    arrived, stored, delays = {}, {}, []

    def listen(device):
        for event in device.next_events(seconds(0.2)):
            if event.is_bundle():
                arrived[event.id] = time.monotonic()
                device.confirm(event.number)
            elif event.is_delayed() and device is ana:
                delays.append(time.monotonic())

    def film():
        time.sleep(0.25)
        camera.wait_accepted(camera.send(["archive"], os.urandom(MIB), HOUR).id, seconds(60))

    with again_and_again(lambda: listen(ana), lambda: listen(archive), film):
        machine.delay_syncs(0 if control else 10)
        began = time.monotonic()
        while (end := time.monotonic()) < began + 45:
            sent = accepted(hq, hq.send(["ana"], b"live order", HOUR))
            stored[sent.id] = time.monotonic()
            time.sleep(0.5)
    machine.delay_syncs(0)
    told = {it: min([arrived.get(it, end), *(at for at in delays if at > since - 1)]) for it, since in stored.items()}
    assert max(told[it] - since for it, since in stored.items()) <= 10


@bug("custody-15")
def test_a_relay_waits_for_the_port_that_its_dead_predecessor_holds(net, control):
    net.nodes.kill("north-0")
    with contextlib.nullcontext() if control else socket.create_server(host_and_port(net.nodes["north-0"].metrics)):
        net.nodes.start("north-0")
        time.sleep(8)
    assert wait_for(lambda: net.nodes["north-0"].probe("/readyz") == 200, 30)


def is_called(calls, within):
    with contextlib.suppress(queue.Empty):
        return bool(calls.get(timeout=within))
    return False


@bug("custody-16")
def test_freed_mail_wakes_a_phone_that_was_woken_in_vain(net, control):
    calls = wake_calls(net)
    net.team("hq", "ana")
    if not control:
        net.dev("ana", "settings", "--wake-token", "ana")
        net.recv("ana")
    net.send("hq", "ana", "an order")
    need(is_called(calls, 3) != control, "the first call")
    net.op("suspend", "--edge", "hq:ana", "--yes")
    net.dev("ana", "settings", "--wake-token", "ana")
    need(not net.recv("ana").texts and not is_called(calls, 12), "the order was not held")
    net.op("resume", "--edge", "hq:ana", "--yes")
    assert is_called(calls, 40)


@bug("custody-16")
def test_new_mail_wakes_a_phone_that_collected_before_the_bridge_answered(net, control):
    calls = wake_calls(net, answers_after=0 if control else 0.5)
    net.team("hq", "ana")
    hq, ana = load(net, "hq"), load(net, "ana")
    ana.set_wake_token("token")
    ana.sync(seconds(20))
    time.sleep(6)
    accepted(hq, hq.send(["ana"], b"first", HOUR))
    need(is_called(calls, 30), "the first call")
    time.sleep(0.2 * control)
    ana.sync(seconds(20))
    time.sleep(10)
    accepted(hq, hq.send(["ana"], b"second", HOUR))
    assert is_called(calls, 45)


def call_in_silence(address, span):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    held, began = collections.deque(), time.monotonic()
    for made in range(span * 1500):
        link = socket.socket()
        link.setblocking(False)
        link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        link.bind((f"127.0.9.{1 + made % 200}", 0))
        link.connect_ex(host_and_port(address))
        held.append(link)
        if len(held) > 12000:
            held.popleft().close()
        time.sleep(max(0, began + made / 1500 - time.monotonic()))


@heavy
@bug("custody-17")
def test_silent_callers_do_not_delay_a_phone_with_a_pass(net, control):
    net.pair("hq", "ana")
    net.recv("ana")
    for name in [] if control else RELAYS:
        caller = multiprocessing.Process(target=call_in_silence, args=(net.nodes[name].address, 30))
        caller.start()
        net.cleanups.callback(caller.kill)
    time.sleep(10)
    end = time.monotonic() + 12
    while (began := time.monotonic()) < end:
        net.recv("ana", "12s")
        assert time.monotonic() - began <= 2
        time.sleep(0.5)


@heavy
@bug("custody-18")
def test_a_new_leader_moves_no_partition(deploy, control):
    net = deploy(partitions=16, per_zone=2)
    net.pair("scout", "hq")
    scout, hq = load(net, "scout"), load(net, "hq")
    scout.follow()
    hq.follow()

    def traffic():
        scout.send_all([postern.Outgoing(to=["hq"], payload=b"report", valid_for=HOUR)] * 40)
        scout.next_events(seconds(0))
        scout.confirm_outcomes(scout.outcomes())
        if numbers := [event.number for event in hq.next_events(seconds(0)) if event.is_bundle()]:
            hq.confirm(numbers[-1])
        time.sleep(0.2)

    def shares():
        return [relay["partitions"] for relay in net.status().get("relays", [])]

    with again_and_again(traffic):
        need(wait_for(lambda: shares() != [8] * 6, 300, 3), "the load was never evened out")
        time.sleep(25)
        net.becomes_well(30)
        before = shares()
        if not control:
            net.nodes.restart(*net.nodes.authorities)
        time.sleep(30)
        assert shares() == before


def over_radio(deploy, *link):
    net = deploy(init=False)
    radio = Radio(net, *link)
    net.init(partitions=8)
    net.found()
    net.first_relays(RELAYS)
    return net, radio


@heavy
@bug("custody-19")
def test_two_dropouts_do_not_starve_an_urgent_order(deploy, control):
    net, radio = over_radio(deploy, 0.08, 125_000)
    net.add("ben", "tracker", "maps", "boss", zone="north")
    net.grant_all([(name, "ben") for name in ["tracker", "maps", "boss"]])

    def follow(timeout):
        words = ("--json", "--home", net.home("ben"), "recv", "--follow", "--timeout", timeout)
        with (net.root / "out").open("w") as out:
            return net.spawn("ben", *radio.there, CURRENT, *words, out=out)

    for _ in range(1 if control else 2):
        app = follow("6s")
        time.sleep(3)
        radio.is_dark = True
        net.send("tracker", "ben", "position", "--valid-for", "10s")
        time.sleep(11)
        app.wait(30)
        radio.is_dark = False
    net.send_bytes("maps", "ben", 6_000_000)
    app = follow("60s")
    time.sleep(5)
    net.send("boss", "ben", "turn back", "--valid-for", "30s")
    app.wait(120)
    assert "turn back" in Answer(0, (net.root / "out").read_text()).texts


@heavy
@bug("custody-24")
def test_a_revocation_that_takes_seconds_to_arrive_costs_no_relay_its_leases(deploy, control):
    net = deploy(partitions=16)
    paths = route_to_authority(net, *RELAYS)
    net.pair("ana", "ben")
    net.import_devices(*(f"member{n},big" for n in range(450)))
    net.op("mission", "set", "big", "--talk", "all", "--yes", "--timeout", "120s")
    net.settle()
    time.sleep(5)
    for path in [] if control else paths:
        path.bytes_per_second = 1_000_000
    net.op("mission", "set", "big", "--talk", "none", "--yes", "--timeout", "20s", must=False)
    time.sleep(8)
    net.send("ana", "ben", "hello")
    assert net.recv("ben", "40s").texts == ["hello"]


@heavy
@bug("custody-19")
@pytest.mark.parametrize(("round_trip", "patience"), [(0.15, 20), (2.5, 100)], ids=["near", "far"])
def test_an_expiring_backlog_does_not_end_every_link_of_a_distant_phone(deploy, control, round_trip, patience):
    (net, radio), names = over_radio(deploy, round_trip), [f"tracker{n}" for n in range(30)]
    net.add("hq", "boss", *names)
    net.grant_all([(name, "hq") for name in ["boss", *names]])
    net.dev("hq", "recv")
    order, trackers = net.send_bytes("boss", "hq", 200_000).last["id"], [load(net, name) for name in names]
    for tracker in trackers:
        tracker.follow()

    def report():
        for tracker in trackers:
            tracker.send(["hq"], os.urandom(200), HOUR if control else seconds(10))
            time.sleep(1 / len(trackers))

    with again_and_again(report):
        time.sleep(12)
        words = ("--json", "--home", net.home("hq"), "recv", "--timeout", f"{patience}s")
        recv = net.spawn("hq", *radio.there, CURRENT, *words)
        text = recv.communicate(timeout=patience + 60)[0].decode()
    assert recv.returncode == 0
    assert order in [bundle["id"] for bundle in Answer(0, text).bundles]


@heavy
@bug("custody-22")
def test_delivered_bodies_stop_no_sender_at_the_slowest_custodian(deploy, control):
    net, piece = deploy(partitions=4, start=False), (256 << 10) - control
    net.found()
    relays = {zone: net.invite_relay(f"{zone}-0") for zone in ZONES}
    slow = Proxy(relays["west"].address, bytes_per_second=10 * MIB)
    relays["north"].configure(f'routes."{relays["west"].address}" = "{slow.address}"')
    net.nodes.start(*net.nodes.relays)
    net.settle()
    net.add("hq", zone="north")
    net.add("ana", zone="south")
    net.grant("hq", "ana")
    paths = Paths(net)
    paths[relays["south"].address].delay = 0.15
    paths[relays["north"].address].address = relays["north"].address
    hq, ana = load(net, "hq", paths), load(net, "ana")
    hq.follow()
    ana.follow()

    def arrive(count, size):
        got = []
        hq.send_all([postern.Outgoing(to=["ana"], payload=os.urandom(size), valid_for=HOUR) for _ in range(count)])

        def has_all():
            got.extend(ana.confirm(bundle.number) for bundle in bundles(ana))
            return len(got) >= count

        return wait_for(has_all, 60, 0.02)

    for _ in range(30):
        need(arrive(64, piece), "a file did not arrive")
        time.sleep(1)
    time.sleep(35)
    net.nodes.stop("north-0")
    time.sleep(3)
    assert arrive(1, 100_000)


@bug("custody-23")
def test_a_restored_senders_reports_do_not_restart_a_long_download(net, control):
    photo = 1_500_000
    net.pair("ana", "hq")
    net.copy("ana", "backup")
    net.send_bytes("ana", "hq", photo)
    if not control:
        net.copy("backup", "ana")
    time.sleep(3)
    ana, sizes = load(net, "ana"), []

    def report():
        for text in (b"position", b"battery"):
            ana.send(["hq"], text, HOUR)
        ana.sync(seconds(3))
        time.sleep(5)

    def has_photo():
        sizes.extend(len(bundle.payload) for bundle in bundles(hq))
        return photo in sizes

    with again_and_again(report):
        time.sleep(1)
        hq = load(net, "hq", Paths(net, bytes_per_second=100_000))
        hq.follow()
        assert wait_for(has_photo, 90)


@bug("custody-29")
def test_a_relay_opens_its_shutter_before_any_socket_that_callers_reach(net):
    """A dying process's files are closed from the highest number down, and a scrape's number is used again."""
    need(wait_for(lambda: net.nodes["north-0"].probe("/readyz") == 200, 60), "the relay did not start")
    supervisor = net.nodes["north-0"].process.pid
    worker = Path("/proc", Path(f"/proc/{supervisor}/task/{supervisor}/children").read_text().split()[0])
    numbers = {}
    for path in (worker / "fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            numbers[str(path.readlink())] = int(path.name)

    def lowest(table):
        sockets = [f"socket:[{row.split()[9]}]" for row in (worker / "net" / table).read_text().splitlines()[1:]]
        return min(numbers[name] for name in sockets if name in numbers)

    assert lowest("netlink") < lowest("tcp")


@bug("custody-31")
def test_a_relay_whose_disk_is_stuck_is_replaced(deploy, control):
    net = deploy(partitions=16, per_zone=2)
    machine = Machines(net, "north-0")
    net.nodes.restart("north-0")
    net.settle()
    net.pair("hq", "ana")
    net.send("hq", "ana", "before")
    if not control:
        machine.delay_syncs(3_600)
        net.add("ben")
        assert wait_for(lambda: net.relay("north-1")["partitions"] == 16, 150)
    net.send("hq", "ana", "after")
    assert net.recv("ana").texts == ["before", "after"]


@bug("custody-20")
def test_relays_reach_the_authority_while_each_look_up_takes_2_s(net, control):
    net.pair("hq", "ana")
    machines, addresses = Machines(net, *RELAYS), [net.nodes[name].address for name in net.nodes.authorities]
    machines.delay_look_ups(0 if control else 2)
    net.nodes.kill(*RELAYS)
    for name in RELAYS:
        for address in addresses:
            net.nodes[name].configure(f'routes."{address}" = "named-{address}"')
    net.nodes.start(*RELAYS)
    assert net.becomes_well(60)
    net.send("hq", "ana", "order")
    assert net.recv("ana").texts == ["order"]


def cancelled_since_norths_snapshot_and_west_dead(deploy):
    net = deploy(partitions=8)
    net.pair("hq", "ana")
    hq = load(net, "hq")
    hq.follow()
    accepted(hq, hq.send(["ana"], b"one", HOUR))
    net.recv("ana")
    sent = accepted(hq, hq.send(["ana"], b"attack", HOUR))
    time.sleep(1)
    net.nodes.snapshot("north-0")
    need(hq.cancel(sent.id, seconds(10))[0].answer.name == "YES", "not cancelled")
    hq.close()
    net.nodes.kill("west-0")
    time.sleep(11)
    return net


@bug("custody-40")
def test_no_old_disk_brings_a_cancelled_bundle_back_after_a_write_off(deploy, control):
    net = cancelled_since_norths_snapshot_and_west_dead(deploy)
    if not control:
        net.op("relay", "write-off", "west-0", "--yes")
    # south-0 is only down, and keeps its disk, with the block on it.
    net.nodes.kill("north-0", "south-0")
    net.nodes.put_back("north-0")
    net.nodes.start("north-0")
    assert net.recv("ana", "25s").texts == []


@bug("custody-43")
def test_an_empty_successor_does_not_vouch_for_an_old_disks_cancellations(deploy, control):
    net = cancelled_since_norths_snapshot_and_west_dead(deploy)
    net.op("relay", "write-off", "west-0", "--yes")
    net.invite_relay("west-1")
    net.nodes.kill("north-0", "south-0")
    net.nodes.put_back("north-0")
    net.nodes.start("north-0")
    if not control:
        net.nodes.start("west-1")
    assert net.recv("ana", "30s").texts == []
    net.nodes.start("south-0")
    net.send("hq", "ana", "after", "--timeout", "60s")
    assert net.recv("ana", "60s").texts == ["after"]


def ends_half_a_million_edges_in_stride(net, devices, missions):
    net.import_devices(*(f"d{at},m{at % missions}" for at in range(devices)))
    names = [f"m{at}" for at in range(missions)]
    net.op("mission", "set", *names, "--talk", "all", "--timeout", "150s")
    code = net.op("mission", "set", *names, "--talk", "none", "--timeout", "70s", must=False, meant=True).code
    assert (code, [net.nodes.log(relay).read_text().count("is stale") for relay in RELAYS]) == (0, [0, 0, 0])


@heavy
@bug("custody-46")
def test_ending_the_rules_of_3000_missions_pauses_no_relay(net):
    ends_half_a_million_edges_in_stride(net, 40_000, 3_000)


@heavy
@bug("custody-47")
def test_ending_the_rule_of_one_mission_of_700_pauses_no_relay(net):
    ends_half_a_million_edges_in_stride(net, 700, 1)


@bug("custody-59")
def test_a_revoked_relay_can_be_written_off_once_another_has_its_name(net, control):
    net.pair("hq", "ana")
    net.send("hq", "ana", "order")
    time.sleep(3)
    net.nodes.kill("north-0")
    net.nodes.wipe("south-0")
    net.nodes.start("south-0")
    net.op("relay", "revoke", "north-0", "--yes")
    (net.root / "north-0").rename(net.root / "seized")
    net.add_relay("north-1" if control else "north-0")

    def advice():
        return [it["mend"] for it in net.status()["problems"] if it["code"] == "relay_awaited"]

    need(wait_for(advice, 60), "the revoked relay is not awaited")
    time.sleep(5)
    assert control or "two relays" in net.op("relay", "write-off", "north-0", "--yes", must=False).errors
    assert net.op(*advice()[0].split()[1:], "--yes", must=False).code == 0
    net.settle(60)
    assert net.recv("ana").texts == ["order"]
