"""Wake tokens, budgets, full disks and wrong clocks, at a phone."""

import contextlib
import fcntl
import os
import struct
import subprocess
import time

import pytest
from postern import Outgoing, PosternError

from harness.command import need, wait_for
from harness.deployment import ZONES
from harness.library import HOUR, accepted, bundles, load, seconds
from harness.links import wake_calls
from harness.machines import Machines

bug, open_bug, heavy = pytest.mark.bug, pytest.mark.open_bug, pytest.mark.heavy


@bug("phone-31")
def test_a_pause_that_comes_with_a_404_is_kept(net, control):
    calls = wake_calls(net, status=429 if control else 404, pause=3600)
    net.team("hq", "ana")
    net.dev("ana", "settings", "--wake-token", "ana")
    net.recv("ana")
    net.send("hq", "ana", "an order")
    need(wait_for(calls.qsize, 30), "no call")
    assert not wait_for(lambda: calls.qsize() > 1, 20)


@bug("phone-32")
def test_a_token_that_is_set_in_a_suspension_outlasts_restarts(net, control):
    calls = wake_calls(net)
    net.team("hq", "ana")
    net.send("hq", "ana", "an order")
    net.op("suspend", "--device", "ana", "--yes")
    net.dev("ana", "settings", "--wake-token", "ana")
    need(not net.recv("ana", "3s").texts, "the order was not held")
    for relay in () if control else net.nodes.relays:
        net.nodes.restart(relay)
        time.sleep(1)
        net.settle()
    net.op("resume", "--device", "ana", "--yes")
    assert wait_for(calls.qsize, 40)


@bug("phone-65")
def test_mail_that_came_while_the_token_was_taken_back_causes_a_call(net, control):
    calls = wake_calls(net)
    net.pair("hq", "ana")
    if not control:
        net.dev("ana", "settings", "--wake-token", "one")
        time.sleep(7)
        net.dev("ana", "settings", "--no-wake-token")
    net.send("hq", "ana", "hold the bridge")
    time.sleep(2)
    net.dev("ana", "settings", "--wake-token", "two")
    assert wait_for(calls.qsize, 60)


def fill(folder):
    with (folder / "other").open("ab", buffering=0) as file:
        for size in (1 << 24, 1 << 20, 1 << 12):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)


def long_inbox(net, mib):
    net.mount(net.home("ana"), mib)
    net.team("hq", "ana")
    hq, ana = load(net, "hq"), load(net, "ana")
    accepted(hq, hq.send_all([Outgoing(to=["ana"], payload=bytes(1000), valid_for=HOUR)] * 10_000)[-1])
    need(ana.sync(seconds(60)).is_done(), "not collected")
    return hq, ana


@bug("phone-33")
def test_a_long_inbox_is_confirmed_on_a_full_disk(net, control):
    _, ana = long_inbox(net, 200)
    last = bundles(ana)[-1].number
    time.sleep(2)
    if not control:
        fill(net.home("ana"))
    ana.confirm(last)
    time.sleep(2)
    ana.send(["hq"], b"all well", HOUR)


@bug("phone-108")
@pytest.mark.parametrize("budget", [10_000, 1])
def test_a_budgeted_phone_gets_past_one_full_relay(deploy, control, budget):
    net = deploy(disks={"north-0": 96})
    net.pair("ana", "hq", zone="north")
    ana = load(net, "ana")
    ana.sync(seconds(10))
    if not control:
        net.fill_disk("north-0")
    time.sleep(12)
    sent = [ana.send(["hq"], payload, HOUR) for payload in (os.urandom(12_000), b"help")]
    for _ in range(15):
        ana.sync(seconds(10), budget)
        time.sleep(0.3)
    assert [ana.deliveries(it.id)[0].state.name for it in sent] == ["ACCEPTED"] * 2


@bug("phone-106")
def test_what_was_shown_beside_a_lost_page_with_no_room_to_mend_it_can_be_confirmed(net, control):
    net.team("hq", "ana")
    hq, ana, home = load(net, "hq"), load(net, "ana"), net.home("copy")
    texts = [f"order {number:04} ".encode() * (10 if number % 10 else 500) for number in range(300)]
    accepted(hq, hq.send_all([Outgoing(to=["ana"], payload=text, valid_for=HOUR) for text in texts])[-1])
    need(ana.sync(seconds(30)).is_done(), "not collected")
    ana.close()
    whole, refused = (net.home("ana") / "device.db").read_bytes(), []
    net.mount(home, 16)
    for start in range(4096, len(whole), 4096):
        for file in home.iterdir():
            file.unlink()
        (home / "device.db").write_bytes(whole if control else whole[:start] + bytes(4096) + whole[start + 4096 :])
        (home / "room").write_bytes(bytes(len(whole) + 400_000))
        fill(home)
        (home / "room").unlink()
        handled = 0
        with contextlib.suppress(PosternError.Temporary), contextlib.closing(load(net, "copy")) as copy:
            copy.open_inbox()
            while batch := copy.next_events(seconds(0)):
                handled = max([handled, *(it.number for it in batch if it.is_bundle())])
        (home / "other").unlink()
        with contextlib.closing(load(net, "copy")) as copy:
            try:
                copy.confirm(handled)
            except PosternError.Permanent:
                refused.append(start // 4096)
    assert not refused


@bug("phone-67")
def test_an_inbox_is_confirmed_on_a_disk_that_is_full_for_the_second_time(net, control):
    _, ana = long_inbox(net, 200)
    items = bundles(ana)
    ana.confirm(items[0].number)
    time.sleep(3)
    if not control:
        fill(net.home("ana"))
        ana.confirm(items[1].number)
        time.sleep(3)
        need(not (net.home("ana") / "device.db.reserve").exists(), "the reserve was not needed")
        (net.home("ana") / "other").unlink()
    ana.sync(seconds(20))
    time.sleep(2)
    fill(net.home("ana"))
    ana.confirm(items[-1].number)


CONFIRMS_AND_DIES = """
device = postern.Device.load(sys.argv[1])
device.open_inbox()
while events := device.next_events(timedelta()):
    last = events[-1].number
time.sleep(1.2)
device.confirm(1)
time.sleep(0.2)
device.send_all([postern.Outgoing(to=["hq"], payload=b"x", valid_for=timedelta(hours=1))] * 40)
device.confirm(last)
os.kill(os.getpid(), signal.SIGKILL)
"""


@bug("phone-33")
def test_a_phone_that_died_after_confirming_goes_on_with_a_full_disk(net, control):
    long_inbox(net, 1300)[1].close()
    net.app("ana", CONFIRMS_AND_DIES)
    if not control:
        fill(net.home("ana"))
    assert net.recv("ana").code == 0
    net.send("ana", "hq", "all well")


@bug("phone-18")
def test_a_step_forward_cuts_no_validity_though_the_phones_clock_was_wrong_too(deploy, control):
    net, off, relays = deploy(partitions=16, start=False), 25 * 60, [f"{zone}-0" for zone in ZONES]
    machines = Machines(net, *net.nodes, *relays, *(() if control else ("ana",)))
    machines.shift_clocks(-off)
    net.found()
    net.first_relays(relays)
    invites = net.import_devices("ana,ridge", "ben,ridge")
    net.grant("ana", "ben")
    net.nodes.kill(*net.nodes)
    machines.boot("second")
    net.nodes.start(*net.nodes)
    net.settle()
    net.join(invites)
    net.recv("ana")
    machines.shift_clocks(0)
    time.sleep(8)
    net.settle()
    net.send("ana", "ben", "hello", "--valid-for", "10m", must=False)
    assert net.recv("ben").texts == ["hello"]


@bug("phone-40")
@pytest.mark.parametrize(("members", "budget"), [(120, 10_000), (60, 4_000)])
def test_a_cancelled_order_does_not_stop_a_budgeted_phone(net, control, members, budget):
    net.add("lead")
    names = [f"p{n}" for n in range(members)]
    net.join(net.import_devices(*(f"{name},ridge" for name in names)))
    net.grant_all([("lead", name) for name in names] + [("p0", "lead")])
    time.sleep(1)
    net.dev("lead", "contacts")
    lead = load(net, "lead")
    order = lead.send(names, b"move at dawn", HOUR)
    need(lead.sync(seconds(20)).is_done(), "the order was not accepted")
    net.send_bytes("p0", "lead", 40_000)
    if not control:
        lead.cancel(order.id, seconds(0))  # as when it is out of coverage: `pending`
        lead.go_offline()
    photo, got, traffic = lead.send(["p0"], os.urandom(40_000), HOUR), 0, []
    for _ in range(100):
        before = lead.status().traffic_bytes
        result = lead.sync(seconds(8), budget)
        traffic.append(lead.status().traffic_bytes - before)
        got += len(bundles(lead))
        if result.is_done():
            break
        time.sleep(0.3)
    state, cancelled = lead.deliveries(photo.id)[0].state.name, {it.state.name for it in lead.deliveries(order.id)}
    print(len(traffic), "syncs; photo", state, "; collected", got, "; order", cancelled, traffic[:5], traffic[-1])
    assert (state, got) == ("ACCEPTED", 1)


SHUT_DOWN, WITHOUT_FLUSHING = 0x8004587D, 2


@bug("phone-41")
def test_a_wiped_folder_can_join_after_a_power_cut(net, control):
    home, image = net.home("ana"), net.root / "disk"
    home.mkdir(parents=True)
    subprocess.run(
        f"truncate -s 64M {image}; mkfs.ext4 -q {image}; mount -o loop {image} {home}", shell=True, check=True
    )
    net.mounts.append(home)
    net.add("ana")
    net.dev("ana", "wipe", "--yes")
    if not control:
        folder = os.open(home, os.O_RDONLY)
        fcntl.ioctl(folder, SHUT_DOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(folder)
    subprocess.run(f"umount {home}; mount -o loop {image} {home}", shell=True, check=True)
    joined = net.dev("ana", "join", net.invite("bo"), must=False)
    assert joined.code == 0, joined


@bug("phone-42")
def test_a_sync_that_has_spent_its_budget_hangs_up(net, control):
    names = [f"p{n}" for n in range(20)]
    net.add("lead")
    net.join(net.import_devices(*(f"{name},ridge" for name in names)))
    net.grant_all([("lead", name) for name in names])
    net.dev("lead", "contacts")
    lead, results = load(net, "lead"), []
    lead.send(names, os.urandom(60_000), HOUR)
    while not (result := lead.sync(seconds(8), 30_000 if control else 10_000)).is_done() and len(results) < 30:
        results.append(result)
    assert all(it.is_out_of_bytes() for it in results), [str(it) for it in results]
