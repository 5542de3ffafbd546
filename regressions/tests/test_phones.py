"""The device library inside real applications: its store, its syncs and its clock."""

import contextlib
import os
import random
import re
import signal
import sqlite3
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from postern import Device, Options, Outgoing, PosternError, State

from harness.command import MIB, Answer, need, wait_for
from harness.deployment import ZONES
from harness.library import HOUR, accepted, bundles, events, load, seconds
from harness.links import Paths
from harness.machines import Machines
from harness.network import side_by_side

bug, open_bug, heavy = pytest.mark.bug, pytest.mark.open_bug, pytest.mark.heavy

RELAYS = [f"{zone}-0" for zone in ZONES]

BACKS_ITSELF_UP = """
import shutil, subprocess
home = sys.argv[1]
device = postern.Device.load(home)
time.sleep(1.5)
if sys.argv[2] == "True":
    subprocess.run(["cp", "-a", home, home + ".backup"])
else:
    shutil.copytree(home, home + ".backup")
print("backed up")
for line in sys.stdin:
    device.send(["hq"], line.strip().encode(), timedelta(hours=1))
    print("queued")
device.close()
"""


@bug("phone-1")
def test_an_application_that_copies_its_own_folder_loses_nothing(net, control):
    net.team("hq", "ana", "ben")
    queued = []

    def start(name):
        app = net.spawn_app(name, BACKS_ITSELF_UP, control)
        app.stdout.readline()
        return app

    def queue(app, text):
        os.write(app.stdin.fileno(), f"{text}\n".encode())
        assert app.stdout.readline() == b"queued\n"
        queued.append(text)

    app = start("ana")
    net.dev("ana", "outbox", must=False)
    for index in range(3):
        queue(app, f"ana app {index}")
    app.kill()
    app.wait()

    app = start("ben")
    net.nodes.freeze(*RELAYS)
    for index in range(3):
        queued.append(f"ben command {index}")
        assert net.send("ben", "hq", queued[-1], "--timeout", "0", must=False).code in (0, 3)
        queue(app, f"ben app {index}")
    app.communicate()
    net.nodes.thaw(*RELAYS)
    assert [net.recv(name).code for name in ("ana", "ben")] == [0, 0]
    assert sorted(net.recv("hq").texts) == sorted(queued)


BECOMES_A_DAEMON = """
device = None if sys.argv[2] == "True" else postern.Device.load(sys.argv[1])
time.sleep(0.3)
if os.fork():
    sys.exit()
time.sleep(1)
device = device or postern.Device.load(sys.argv[1])
for index in range(3):
    print(device.send(["hq"], b"report", timedelta(hours=1)).id)
os._exit(0)
"""


@bug("phone-1")
def test_what_a_forked_child_has_queued_arrives(net, control):
    net.team("hq", "ana")
    queued = net.app("ana", BECOMES_A_DAEMON, control).split()
    net.recv("ana")
    assert [bundle["id"] for bundle in net.recv("hq").bundles] == queued


CALLS_IN_A_CHILD = """
device = None if sys.argv[2] == "True" else postern.Device.load(sys.argv[1])
time.sleep(0.5)
if os.fork():
    os.wait()
    sys.exit()
signal.alarm(25)
def step(name, call):
    try:
        return call()
    except postern.PosternError:
        print(name, "refused")
    except Exception:
        print(name, "panicked")
device = device or postern.Device.load(sys.argv[1])
if sent := step("send", lambda: device.send(["hq"], b"from a worker", timedelta(hours=1))):
    step("wait", lambda: device.wait_accepted(sent.id, timedelta(seconds=3)))
step("sync", lambda: device.sync(timedelta(seconds=3)))
step("close", device.close)
print("ended")
os._exit(0)
"""


@bug("phone-1")
def test_calls_in_a_forked_child_work_or_fail_plainly(net, control):
    net.team("hq", "ana")
    said = net.app("ana", CALLS_IN_A_CHILD, control)
    assert said.endswith("ended")
    assert "panicked" not in said
    assert "send refused" in said or net.recv("hq").texts


STARTS_A_POOL = """
import multiprocessing
start = lambda: multiprocessing.get_context("fork").Pool(1)
pool = start() if sys.argv[2] == "True" else None
device = postern.Device.load(sys.argv[1])
device.sync(timedelta(seconds=20))
pool = pool or start()
device.close()
print("closed")
sys.stdin.read()
"""


@bug("phone-1")
def test_close_frees_the_folder_while_a_forked_child_lives(net, control):
    net.team("hq", "ana")
    need(net.spawn_app("ana", STARTS_A_POOL, control).stdout.readline(), "the application failed")
    assert net.recv("ana").code == 0


COLLECTS_AND_DIES = """
device = postern.Device.load(sys.argv[1])
device.sync(timedelta(seconds=20))
time.sleep(2)
os.kill(os.getpid(), signal.SIGKILL)
"""


@bug("phone-2")
def test_a_missing_side_file_costs_no_later_bundle(net, control):
    net.team("hq", "ben", "ana")
    net.send_bytes("hq", "ana", 2 * MIB)
    net.app("ana", COLLECTS_AND_DIES)
    for side in [] if control else net.home("ana").glob("*.side-*"):
        side.unlink()
    later = {net.send(sender, "ana", "later").last["id"] for sender in ("hq", "ben")}
    ana, got, end = load(net, "ana"), set(), time.monotonic() + 8
    while time.monotonic() < end:
        with contextlib.suppress(PosternError):
            ana.follow()
            for event in ana.next_events(seconds(0.5)):
                got |= {event.id} if event.is_bundle() else set()
                if event.is_bundle() or event.is_skipped():
                    ana.confirm(event.number)
        time.sleep(0.05)
    ana.close()
    got |= {bundle["id"] for _ in range(2) for bundle in net.recv("ana", "5s").bundles}
    assert later <= got


@bug("phone-3")
def test_a_store_of_a_later_format_is_left_alone(net, control):
    net.add("hq")
    # She never joins, so the bundle stays in the outbox.
    net.invite("ana")
    net.grant("hq", "ana")
    (net.root / "map").write_bytes(os.urandom(2 * MIB))
    home, sender = net.home("hq"), net.spawn_dev("hq", "send", "--to", "ana", "--file", net.root / "map")
    wait_for(lambda: list(home.glob("*.side-*")), 20, 0.05)
    time.sleep(1.5)
    if not control:
        sender.kill()
    sender.wait()
    # Stands in for a later release, which has moved the rows that name side files to a table of their own.
    with contextlib.closing(sqlite3.connect(home / "device.db", isolation_level=None)) as store:
        store.executescript(
            "CREATE TABLE long_records AS SELECT * FROM records WHERE side_file IS NOT NULL;"
            "DELETE FROM records WHERE side_file IS NOT NULL; PRAGMA user_version = 99"
        )

    def files():
        return {path.name: hash(path.read_bytes()) for path in [home / "device.db", *home.glob("*.side-*")]}

    before = files()
    assert net.dev("hq", "outbox", must=False).code
    assert files() == before


QUEUES_A_PHOTO_AND_DIES = """
device = postern.Device.load(sys.argv[1], postern.Options(store_key=bytes.fromhex(sys.argv[2])))
device.send(["hq"], os.urandom(1 << 20), timedelta(hours=1))
os.kill(os.getpid(), signal.SIGKILL)
"""


@heavy
@bug("phone-3")
def test_an_encrypted_store_is_wiped_without_its_key(net, control):
    key = os.urandom(32)
    Device.join(str(net.home("ana")), net.invite("ana"), seconds(30), Options(store_key=key)).close()
    (net.root / "key").write_bytes(key)
    # It depends on a random nonce.
    for _ in range(700):
        net.copy("ana", "copy")
        net.app("copy", QUEUES_A_PHOTO_AND_DIES, key.hex())
        assert net.dev("copy", "wipe", "--yes", *["--store-key-file", net.root / "key"] * control, must=False).code == 0


@bug("phone-4")
def test_wipe_after_a_chdir_wipes_no_other_device(net, control, monkeypatch):
    net.team("ana", "ben")
    for name in ("ana", "ben"):
        (net.root / name).mkdir()
        net.home(name).rename(net.root / name / "phone")
    monkeypatch.chdir(net.root / "ana")
    with contextlib.closing(Device.load(str(net.root / "ana/phone") if control else "phone")) as ana:
        monkeypatch.chdir(net.root)
        with contextlib.suppress(PosternError):
            ana.sync(seconds(10))
        monkeypatch.chdir(net.root / "ben")
        ana.wipe()
    assert not list((net.root / "ana/phone").iterdir())
    assert list((net.root / "ben/phone").iterdir())


@bug("phone-5")
def test_an_outbox_over_the_budget_goes_out_bit_by_bit(net, control):
    net.team("hq", "ana")
    net.send("hq", "ana", "order")
    ana = load(net, "ana", Paths(net))
    ana.send_all([Outgoing(to=["hq"], payload=os.urandom(200), valid_for=HOUR) for _ in range(100)])
    for _ in range(50):
        if ana.sync(seconds(10), byte_budget=50_000 if control else 20_000).is_done():
            break
        time.sleep(0.05)
    assert (len(net.recv("hq").bundles), len(bundles(ana))) == (100, 1)


def lead_with_members(net, count):
    names = [f"p{index}" for index in range(count)]
    net.enrol("device,mission,lead", "hq,ridge,yes", *(f"{name},ridge,no" for name in names))
    net.op("mission", "set", "ridge", "--talk", "leads")
    time.sleep(1)
    return names


@bug("phone-5")
def test_a_lead_with_300_members_keeps_to_its_budget(net, control):
    names, paths = lead_with_members(net, 10 if control else 300), Paths(net, delay=0.02)
    hq = load(net, "hq", paths)
    need(hq.sync(seconds(30)).is_done() and sum(it.has_joined for it in hq.contacts()) == len(names), "not in step")

    def excess(budget):
        time.sleep(0.5)
        before = paths.bytes
        hq.sync(seconds(30), byte_budget=budget)
        time.sleep(1)
        return paths.bytes - before - budget

    handshake_and_chunk = 3_072 + 16_384
    side_by_side(lambda name: net.send(name, "hq", "all well"), names)
    assert excess(60_000) <= handshake_and_chunk
    hq.sync(seconds(30))
    hq.send_to_mission("ridge", b"move", HOUR)
    assert excess(5_000) <= handshake_and_chunk


def phone_with_12_mib(net):
    net.mount(net.home("ana"), 12)
    net.team("hq", "ana")
    return load(net, "hq"), load(net, "ana")


@bug("phone-6")
def test_a_download_resumes_on_a_small_disk(net, control):
    hq, ana = phone_with_12_mib(net)
    hq.send(["ana"], os.urandom(4_500_000), HOUR)
    accepted(hq, hq.send(["ana"], b"leave now", HOUR))
    for _ in range(40):
        if ana.sync(seconds(20), byte_budget=None if control else 1_000_000).is_done():
            break
        time.sleep(0.3)
    assert len(bundles(ana)) == 2


@bug("phone-6")
def test_mail_follows_a_cancelled_bundle_that_did_not_fit(net, control):
    hq, ana = phone_with_12_mib(net)
    ana.follow()
    photo = accepted(hq, hq.send(["ana"], os.urandom(10_000_000), HOUR))
    time.sleep(3)
    hq.cancel(photo.id, seconds(20))
    accepted(hq, hq.send(["ana"], b"leave now", HOUR))
    if control:
        ana.go_offline()
        ana.follow()
    assert wait_for(lambda: b"leave now" in [bundle.payload for bundle in bundles(ana)], 60)


@bug("phone-7")
def test_a_sync_collects_though_another_thread_only_pushes(net, control):
    net.team("hq", "ana")
    hq, ana = load(net, "hq"), load(net, "ana", Paths(net, delay=0.1))
    for _ in range(5):
        accepted(hq, hq.send_all([Outgoing(to=["ana"], payload=b"order", valid_for=HOUR)] * 5)[-1])
        pusher = threading.Timer(0.05, lambda: control or ana.sync(seconds(30), collect=False))
        pusher.start()
        result = ana.sync(seconds(30))
        pusher.join()
        time.sleep(1)
        got = bundles(ana)
        assert (result.is_done(), len(got)) == (True, 5)
        ana.confirm(got[-1].number)


def error_of(call):
    try:
        return str(call())
    except PosternError as error:
        return error.code


@bug("phone-7")
def test_calls_say_closed_after_close_and_not_joined_after_a_wipe(net, control):
    net.team("hq", "ana")
    ana = load(net, "ana", Paths(net, delay=0.5))
    with ThreadPoolExecutor() as threads:
        waiting = threads.submit(error_of, lambda: (ana.next_events if control else ana.sync)(seconds(30)))
        time.sleep(0.2)
        ana.close()
    assert waiting.result() == "closed"
    other = load(net, "ana")
    sent = other.send(["hq"], b"report", HOUR)
    net.dev("ana", "wipe", "--yes")
    calls = [other.outcomes, lambda: other.deliveries(sent.id), lambda: other.wait_accepted(sent.id, seconds(1))]
    calls = [lambda: other.send(["hq"], b"report", HOUR)] if control else calls
    assert {error_of(call) for call in calls} == {"not_joined"}


@heavy
@bug("phone-8")
def test_a_sync_is_not_done_before_the_directory_has_come(net, control):
    count = 200 if control else 40_000
    net.dev("hq", "join", net.import_devices("hq,base", *(f"p{n},m{n // 40}" for n in range(count)))["hq"])
    net.grant_all([("hq", f"p{n}") for n in range(count)])
    time.sleep(3)
    for _ in range(3):
        listed = net.dev("hq", "contacts")
        assert len(listed.records) == count or listed.errors


@bug("phone-9")
def test_the_collector_hears_revoked_whichever_process_heard_it(net, control):
    # It is a race of two links.
    names = [f"p{index}" for index in range(8)]
    net.team("hq", *names)
    for sender in [] if control else [load(net, name) for name in names]:
        accepted(sender, sender.send(["hq"], b"report", HOUR))
    collectors = [net.spawn_dev(name, "recv", "--follow", out=subprocess.DEVNULL) for name in names]
    time.sleep(2)
    net.op("revoke", "--yes", "--device", *names)
    assert wait_for(lambda: all(collector.poll() is not None for collector in collectors), 40)


@heavy
@bug("phone-10")
def test_a_restored_device_with_a_budget_is_told_all_and_gets_new_mail(net, control):
    names = lead_with_members(net, 600)
    net.dev("hq", "recv")
    net.copy("hq", "backup")

    def report_all():
        side_by_side(lambda name: net.send(name, "hq", "all well" * 40), names)

    with contextlib.closing(load(net, "hq")) as hq:
        hq.follow()
        report_all()
        need(hq.sync(seconds(30)).is_done() and len(bundles(hq)) == len(names), "the reports did not come")
    hq = load(net, "backup", Paths(net, bytes_per_second=200_000))

    def catch_up(first_budget):
        for count in range(60):
            if hq.sync(seconds(30), byte_budget=30_000 if count else first_budget).is_done():
                break
        return events(hq)

    notices = [event for event in catch_up(None if control else 30_000) if event.is_skipped()]
    assert sum(notice.count for notice in notices if notice.reason == "restored") == len(names)
    report_all()
    assert sum(event.is_bundle() for event in catch_up(30_000)) == len(names)


@bug("phone-11")
def test_refused_calls_do_not_restart_a_download(net, control):
    net.team("hq", "ana")
    net.send_bytes("hq", "ana", 500_000)
    net.send("hq", "ana", "leave now")
    ana, got = load(net, "ana", Paths(net, bytes_per_second=100_000)), []
    ana.follow()

    def has_both():
        need(control or error_of(lambda: ana.send_to_mission("dam", b"here", HOUR)) == "bad_input", "not refused")
        got.extend(bundles(ana))
        return len(got) == 2

    assert wait_for(has_both, 60, 0.5)


STORES_A_NUMBER_AND_DIES = """
device = postern.Device.load(sys.argv[1])
device.sync(timedelta(seconds=20))
last = [event for event in device.next_events(timedelta(0)) if event.is_bundle()][-1]
print(last.number)
if sys.argv[2] == "True":
    device.confirm(last.number)
os.kill(os.getpid(), signal.SIGKILL)
"""


@bug("phone-12")
def test_confirm_works_after_a_restart(net, control):
    net.team("hq", "ana")
    for text in "abc":
        net.send("hq", "ana", text)
    stored = int(net.app("ana", STORES_A_NUMBER_AND_DIES, control))
    with contextlib.closing(load(net, "ana")) as ana:
        ana.open_inbox()
        ana.confirm(stored)
    assert not net.recv("ana").texts


@bug("phone-13")
def test_confirmed_plaintext_leaves_the_store(net, control):
    net.team("hq")
    options = Options(store_key=os.urandom(32) if control else None)
    ana = Device.join(str(net.home("ana")), net.invite("ana"), seconds(30), options)
    net.cleanups.callback(ana.close)
    hq, chance, numbers = load(net, "hq"), random.Random(1), []
    while len(numbers) < 10_000:
        burst = [b"SECRET-END " + b"." * chance.randrange(300) for _ in range(chance.randrange(1, 40))]
        accepted(hq, hq.send_all([Outgoing(to=["ana"], payload=text, valid_for=HOUR) for text in burst])[-1])
        ana.sync(seconds(20))
        ana.send(["hq"], b"seen", HOUR)
        numbers += [bundle.number for bundle in bundles(ana)]
        ana.confirm(chance.choice(numbers[-60:]))
    ana.confirm(numbers[-1])
    time.sleep(5)

    # By another process, so that this one closes no descriptor of the open store.
    def is_readable():
        return net.spawn("ana", "grep", "-rq", "SECRET-END", net.home("ana")).wait() == 0

    assert not is_readable()
    ana.close()
    assert not is_readable()


@heavy
@bug("phone-14")
def test_every_outcome_comes_as_an_event(net, control):
    net.team("hq", "ana")
    hq, ana = load(net, "hq"), load(net, "ana")
    ana.follow()
    for _ in range(5 if control else 15):
        hq.send_all([Outgoing(to=["ana"], payload=b"x", valid_for=HOUR)] * 10_000)
    while hq.status().queued or hq.outbox():
        hq.sync(seconds(60))
    told = sum(event.is_state_changed() and event.state == State.DELIVERED for event in events(hq))
    assert told >= len(hq.outcomes())


@bug("phone-15")
def test_an_idempotency_key_is_not_reused_for_an_order(net, control):
    net.team("hq", "ana", "ben")
    net.op("mission", "join", "harbour", "hq", "ana")
    net.op("mission", "set", "harbour", "--talk", "all")
    time.sleep(1)
    ways = ["--to ana ben", "--to ben"] if control else ["--mission ridge", "--mission harbour"]
    for index, way in enumerate([*ways, "--to ana"]):
        net.dev("hq", "send", "--idempotency-key", "order-17", *way.split(), "--", index, must=False)
    assert net.recv("ana").texts == ["0"]


@heavy
@bug("phone-16")
def test_recv_does_not_cut_off_a_backlog_for_a_slow_reader(deploy, control):
    net, senders = deploy(partitions=16), [f"from{n}" for n in range(4)]
    net.team("hq", *senders)

    def send(name):
        device = load(net, name)
        device.follow()
        for _ in range(2):
            last = device.send_all([Outgoing(to=["hq"], payload=b"x", valid_for=HOUR)] * 10_000)[-1]
        accepted(device, last)

    side_by_side(send, senders)
    recv = net.spawn_dev("hq", "recv")
    for _ in recv.stdout:
        time.sleep(0 if control else 0.001)
    assert recv.wait() == 0


@bug("phone-18")
def test_no_bundle_is_accepted_already_expired_after_the_clocks_are_set(deploy, control):
    net, off = deploy(partitions=16, start=False), 25 * 60
    machines = Machines(net, *net.nodes, *RELAYS)
    machines.shift_clocks(-off)
    net.found()
    net.first_relays(RELAYS)
    invites = net.import_devices("ana,ridge", "ben,ridge")
    net.grant("ana", "ben")
    net.nodes.kill(*net.nodes)
    # The machines boot with the time of their shutdown, and are set later.
    machines.boot("second")
    machines.shift_clocks(0 if control else -off)
    net.nodes.start(*net.nodes)
    net.settle()
    net.join(invites)
    net.recv("ana")
    machines.shift_clocks(0)
    time.sleep(8)
    net.settle()
    sent = net.send("ana", "ben", "hello", "--valid-for", "10m", must=control)
    assert sent.code or net.recv("ben").texts == ["hello"]


@bug("phone-18")
def test_no_bundle_outlives_its_validity_after_the_time_is_set_back(deploy, control):
    net = deploy(partitions=16, start=False)
    machines = Machines(net, *net.nodes, *RELAYS, "operator")
    net.found()
    net.first_relays(RELAYS)
    net.pair("ana", "ben")
    if not control:
        machines.shift_clocks(3600)
        time.sleep(2)
        net.op("authority", "confirm-time")
        time.sleep(4)
    net.recv("ana")
    machines.shift_clocks(0)
    time.sleep(2)
    net.op("authority", "confirm-time")
    time.sleep(12)
    net.settle()
    net.send("ana", "ben", "hello", "--valid-for", "8s")
    time.sleep(20)
    assert not net.recv("ben").texts


@bug("phone-19")
@pytest.mark.parametrize("tear", ["kill", "full-disk"])
def test_recv_glues_no_bundle_to_a_torn_line(net, control, tear):
    net.pair("ana", "ben")
    folder, is_full = net.root / "out", tear == "full-disk"
    net.mount(folder, 1 if is_full else 256)

    def recv():
        with path.open("ab") as file:
            return net.spawn_dev("ben", "recv", out=file)

    for attempt in range(10):
        path = folder / f"mail-{attempt}.jsonl"
        path.touch()
        if is_full and not control:
            (folder / "other").write_bytes(bytes(MIB - 4096))
        sent, first = net.send_bytes("ana", "ben", 8000 if is_full else 12 * MIB).last["id"], recv()
        while not (control or is_full) and first.poll() is None:
            if path.stat().st_size:
                first.kill()
        first.wait()
        is_torn = not path.read_bytes().endswith(b"\n")
        (folder / "other").unlink(missing_ok=True)
        for _ in range(2):
            recv().wait()
        assert sent in [bundle["id"] for bundle in Answer(0, path.read_text()).bundles]
        if is_torn or control or is_full:
            break


QUEUES_TWO_AND_DIES = """
device = postern.Device.load(sys.argv[1])
device.send(["ana"], os.urandom(2 << 20), timedelta(days=7))
device.send(["ben"], b"report", timedelta(days=7))
os.kill(os.getpid(), signal.SIGKILL)
"""


@bug("phone-20")
@pytest.mark.parametrize("damage", ["flipped", "missing"])
def test_a_damaged_bundle_in_the_outbox_stops_no_other_edge(net, control, damage):
    net.team("phone", "ana", "ben")
    net.app("phone", QUEUES_TWO_AND_DIES)
    (side,) = net.home("phone").glob("*.side-*")
    content = bytearray(side.read_bytes())
    content[100] ^= not control
    side.write_bytes(content)
    if damage == "missing" and not control:
        side.unlink()
    net.recv("phone", "5s")
    net.recv("ben")
    net.send_bytes("ben", "phone", MIB)
    net.send("ben", "phone", "order")
    got = []
    for attempt in range(5):
        got.append(net.recv("phone", "5s"))
        assert got[-1].code == 0
        assert net.send("phone", "ben", f"later {attempt}", "--timeout", "5s", must=False).code == 0
    assert sum(len(answer.bundles) for answer in got) == 2
    assert len(net.recv("ben").bundles) >= 5


KEEPS_SENDING = """
device = postern.Device.load(sys.argv[1])
print("loaded")
while True:
    device.send(["ben"], b"position", timedelta(hours=1))
    time.sleep(0.005)
"""


def freeze_in_a_write(net, app, is_writing):
    inode = (net.home("hq") / "device.db-shm").stat().st_ino
    for _ in range(5000):
        app.send_signal(signal.SIGSTOP)
        os.waitpid(app.pid, os.WUNTRACED)
        # SQLite's write lock is byte 120 of that file.
        if bool(re.search(rf"WRITE \S+ \S+:{inode} 120 ", Path("/proc/locks").read_text())) == is_writing:
            return
        app.send_signal(signal.SIGCONT)
        time.sleep(0.0013)
    need(False, "it was never caught")


@heavy
@bug("phone-27")
def test_members_who_have_not_joined_slow_nothing(net, control):
    net.team("hq", "ana")
    mission = "other" if control else "ridge"
    net.op("mission", "join", "ridge", "hq", "--lead")
    net.op("mission", "set", "ridge", "--talk", "leads", meant=True)
    net.import_devices(*(f"phone-{index}-x,{mission}" for index in range(1000, 1900)))
    net.op("mission", "join", mission, "hq", "--lead")
    net.op("mission", "set", mission, "--talk", "leads", meant=True)
    with contextlib.closing(load(net, "hq")) as hq:
        while len(hq.contacts()) < 901:
            hq.sync(seconds(20))
        for _ in range(700):
            hq.send_to_mission("ridge", b"hold", 24 * HOUR)
        need(hq.sync(seconds(300)).is_done(), "the orders did not leave")
    began = time.monotonic()
    net.send("hq", "ana", "by name", "--timeout", "120s")
    assert time.monotonic() - began < 5


@bug("phone-21")
def test_a_frozen_process_makes_no_other_overrun_its_timeout(net, control):
    net.team("hq", "ana", "ben")
    late = net.invite("late")
    net.dev("hq", "recv")
    app = net.spawn_app("hq", KEEPS_SENDING)
    app.stdout.readline()
    hq = load(net, "hq")
    with ThreadPoolExecutor() as pool:
        # This one has queued its bundle before the freeze, and waits for a recipient to join.
        early = pool.submit(net.send, "hq", "late", "order", "--timeout", "3s", must=False)
        time.sleep(1)
        freeze_in_a_write(net, app, is_writing=not control)
        calls = [
            pool.submit(net.send, "hq", "ana", "x", "--timeout", "1s", must=False),
            pool.submit(error_of, lambda: hq.sync(seconds(1))),
        ]
        is_in_time = wait_for(lambda: all(call.done() for call in calls), 5, 0.05)
        wait_for(early.done, 60)
        app.kill()
    assert is_in_time
    hq.close()
    net.dev("late", "join", late)
    net.recv("hq")
    assert not (early.result().code == 1 and net.recv("late").bundles)


@bug("phone-28")
def test_a_server_with_failover_that_syncs_signs_for_what_it_has_confirmed(net, control):
    names = ["ana", "ben", "cy", "dee"]
    net.team("hq", *names)
    hq, ana, *others = (load(net, name) for name in ["hq", *names])
    hq.set_failover(not control)
    sent, got = [], set()
    for turn in range(30):
        sent += ana.send_all([Outgoing(to=["hq"], payload=os.urandom(2000), valid_for=HOUR) for _ in range(20)])
        other = others[turn % len(others)]
        other.send(["hq"], b"all well", HOUR)
        need(ana.sync(seconds(20)).is_done() and other.sync(seconds(20)).is_done(), "a report was not accepted")
        hq.sync(seconds(20), byte_budget=200_000)
        for bundle in bundles(hq):
            got.add(bundle.id)
            hq.confirm(bundle.number)
    assert {report.id for report in sent} <= got
    hq.sync(seconds(20))
    ana.follow()
    assert wait_for(lambda: not ana.outbox(), 30)


@bug("phone-28")
@pytest.mark.parametrize("budget", [1, 5_000])
def test_held_receipts_over_the_budget_go_bit_by_bit(net, control, budget):
    names = lead_with_members(net, 80)
    side_by_side(lambda name: net.send(name, "hq", "all well"), names)
    hq = load(net, "hq")
    hq.set_failover(not control)
    need(hq.sync(seconds(60)).is_done(), "the reports did not come")
    hq.go_offline()
    time.sleep(1)
    hq.confirm(bundles(hq)[-1].number)
    net.send(names[0], "hq", "help")
    got = []
    for _ in range(200):
        hq.sync(seconds(30), byte_budget=budget)
        if got := [bundle.payload for bundle in bundles(hq)]:
            break
    assert got == [b"help"]


@bug("phone-39")
def test_with_failover_unconfirmed_mail_does_not_use_up_every_budget(net, control):
    net.team("hq", "ana")
    hq, ana = load(net, "hq"), load(net, "ana")
    hq.set_failover(not control)
    accepted(ana, ana.send_all([Outgoing(to=["hq"], payload=os.urandom(2000), valid_for=HOUR) for _ in range(100)])[-1])
    assert any(hq.sync(seconds(20), byte_budget=50_000).is_done() for _ in range(40))
    assert len(bundles(hq)) == 100
