"""A phone's disk that changes the store's log, or cannot read a block."""

import contextlib
import os
import shutil
import sqlite3
import subprocess

import pytest
from postern import PosternError

from harness.command import MIB, need, wait_for
from harness.library import HOUR, load, seconds
from harness.machines import Machines

bug = pytest.mark.bug
PAGE = 4096
# As Android and iOS end an application.
KILL = "\nos.kill(os.getpid(), signal.SIGKILL)"
LOAD = "d = postern.Device.load(sys.argv[1])\n"
COLLECT = LOAD + "d.sync(timedelta(seconds=20))"
QUEUE = LOAD + "time.sleep(2)\nfor n in range(20): d.send(['hq'], b'report', timedelta(hours=9))"
UNTIL_A_COMMIT_HANGS = """
import struct, threading
open(os.environ["MACHINE"] + "/sync-us", "wb").write(struct.pack("q", 60_000_000))
threading.Thread(target=d.send, args=(["hq"], b"unconfirmed", timedelta(hours=9))).start()
while os.path.getsize(sys.argv[1] + "/device.db-wal") <= 3 * 4096: time.sleep(0.01)
os.unlink(os.environ["MACHINE"] + "/sync-us")
"""
UNTIL_THE_LOG_IS_EMPTY = """
until = time.monotonic() + 30
while os.path.getsize(sys.argv[1] + "/device.db-wal") and time.monotonic() < until: time.sleep(0.1)
"""


def flip_a_bit_of_the_log(net):
    log = net.home("ana") / "device.db-wal"
    content = bytearray(log.read_bytes())
    if content:
        content[2000] ^= 1
        log.write_bytes(content)


def reports_that_come(net):
    load(net, "ana").sync(seconds(20))
    return len(net.recv("hq").bundles)


@bug("phone-120")
def test_one_bit_in_the_log_costs_no_queued_report(net, control):
    net.pair("ana", "hq")
    net.recv("ana")
    net.app("ana", QUEUE + UNTIL_THE_LOG_IS_EMPTY + KILL)
    if not control:
        flip_a_bit_of_the_log(net)
    assert reports_that_come(net) == 20


@bug("phone-120")
def test_nor_a_collected_order(net, control):
    net.pair("hq", "ana")
    net.recv("ana")
    net.send("hq", "ana", "order")
    net.app("ana", COLLECT.replace("d.sync", "time.sleep(2); d.sync") + UNTIL_THE_LOG_IS_EMPTY + KILL)
    if not control:
        flip_a_bit_of_the_log(net)
    assert net.recv("ana").texts == ["order"]


@bug("phone-121")
def test_nor_a_report_that_was_queued_in_the_last_second(net, control):
    net.pair("ana", "hq")
    net.recv("ana")
    net.app("ana", QUEUE + KILL)
    if not control:
        flip_a_bit_of_the_log(net)
    assert reports_that_come(net) == 20


def lose_block(machine, file, start, reads_as_zeros):
    if not reads_as_zeros:
        machine.spoil_block(file, start)
        return
    with file.open("r+b") as opened:
        opened.seek(start)
        opened.write(bytes(PAGE))


def five_collected_orders(net):
    net.pair("hq", "ana")
    for number in range(5):
        net.send("hq", "ana", f"order {number}")
    net.app("ana", COLLECT + "; d.close()")
    return net.home("ana") / "device.db"


@bug("phone-122")
def test_an_unreadable_page_is_mended(net, control):
    store, machine = five_collected_orders(net), Machines(net, "ana")
    net.copy("ana", "whole")
    for start in range(PAGE, store.stat().st_size, PAGE):
        net.copy("whole", "ana")
        lose_block(machine, store, start, control)
        # The call that meets the page says to try again.
        assert any(net.recv("ana", "20s").code == 0 for _ in range(3)), start


@bug("phone-122")
def test_an_unreadable_block_of_a_collected_payload_stops_no_other_mail(net, control):
    net.pair("hq", "ana")
    net.send_bytes("hq", "ana", 2 * MIB)
    net.app("ana", COLLECT + KILL)
    [side] = net.home("ana").glob("device.db.side-*")
    lose_block(Machines(net, "ana"), side, 2 * PAGE, control)
    net.send("hq", "ana", "withdraw")
    assert any("withdraw" in net.recv("ana", "20s").texts for _ in range(3))


@bug("phone-122")
def test_nor_does_one_of_a_queued_payload(net, control):
    net.team("hq", "ana")
    net.app("ana", LOAD + "d.send(['hq'], os.urandom(2 << 20), timedelta(hours=9))" + KILL)
    [side] = net.home("ana").glob("device.db.side-*")
    lose_block(Machines(net, "ana"), side, 2 * PAGE, control)
    net.send("ana", "hq", "help", "--timeout", "20s", must=False)
    assert net.recv("hq").texts == ["help"]


@bug("phone-123")
def test_a_store_that_is_cut_by_one_page_is_mended(net, control):
    store = five_collected_orders(net)
    size = store.stat().st_size
    need(size > PAGE, "the store is empty")
    os.truncate(store, size - PAGE)
    if control:
        os.truncate(store, size)
    assert len(net.recv("ana").bundles) == 5


@bug("phone-130")
@pytest.mark.parametrize("for_good", [False, True])
def test_a_wipe_goes_past_a_bad_block(net, control, for_good):
    store, machine = five_collected_orders(net), Machines(net, "ana")
    net.copy("ana", "whole")
    for start in range(0, 6 * PAGE, PAGE):
        net.copy("whole", "ana")
        # A second name stands for the blocks that the disk keeps.
        kept = net.root / f"kept-{start}"
        kept.hardlink_to(store)
        if not control:
            machine.spoil_block(store, start, for_good)
        code, left = net.dev("ana", "wipe", "--yes", must=False).code, bytearray(kept.read_bytes())
        if for_good and not control:
            assert code != 0
            left[start : start + PAGE] = bytes(PAGE)
            left = left.removeprefix(b"being wiped")
        else:
            assert code == 0, start
        assert not any(left), start


def leave_the_mark_of_a_wipe(net):
    """As a wipe does that is killed after its first write."""
    with (net.home("ana") / "device.db").open("r+b") as store:
        store.write(b"being wiped".ljust(PAGE, b"\0"))


@bug("phone-131")
def test_a_killed_applications_log_does_not_undo_a_wipe(net, control):
    net.team("hq", "ana")
    net.send("hq", "ana", "secret")
    growth = "\nfor n in range(20): d.send(['hq'], os.urandom(3000), timedelta(hours=9))"
    net.app("ana", COLLECT + growth + ("\nd.close()" if control else KILL))
    leave_the_mark_of_a_wipe(net)
    net.send("hq", "ana", "new order")
    assert net.recv("ana").texts == []
    net.dev("ana", "wipe", "--yes")
    assert not list(net.home("ana").glob("device.db*"))


@bug("phone-131")
@pytest.mark.parametrize("end", ["close", "wipe"])
def test_nor_does_a_running_application(net, control, end):
    net.team("hq", "ana")
    ana = load(net, "ana")
    ana.sync(seconds(20))
    for _ in range(20):
        ana.send(["hq"], os.urandom(3000), HOUR)
    if not control:
        leave_the_mark_of_a_wipe(net)
        with pytest.raises(PosternError):
            ana.send(["hq"], b"report", HOUR)
    getattr(ana, end)()
    net.send("hq", "ana", "new order")
    if end == "wipe":
        assert not list(net.home("ana").glob("device.db*"))
    else:
        assert net.recv("ana").texts == (["new order"] if control else [])


@bug("phone-131")
def test_nor_does_a_write_on_a_disk_with_no_room_for_the_wipes_marker(net, control):
    net.team("hq", "ana")
    net.send("hq", "ana", "secret")
    disk = net.root / "few-files"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "nr_inodes=40", "none", disk], check=True)
    net.mounts.append(disk)
    home = shutil.move(net.home("ana"), disk)
    net.home("ana").symlink_to(home)
    net.app("ana", COLLECT + "\nd.close()")
    with contextlib.closing(sqlite3.connect(net.home("ana") / "device.db")) as writer:
        writer.execute("BEGIN IMMEDIATE")
        with contextlib.suppress(OSError):
            for number in range(0 if control else 40):
                (disk / str(number)).touch()
        # The wipe looks inside for two seconds, then waits five for the writer, and is killed meanwhile.
        wipe = net.spawn_dev("ana", "wipe", "--yes", "--timeout", "0s")
        wait_for((net.home("ana") / "device.db.wiping").exists, 5)
        wipe.kill()
        wipe.wait()
    for filler in disk.glob("[0-9]*"):
        filler.unlink()
    assert net.recv("ana").texts == []


@bug("phone-133")
@pytest.mark.parametrize("company", ["none", "log"])
def test_an_unreadable_first_page_is_mended(net, control, company):
    store = five_collected_orders(net)
    if company == "log":
        net.send("hq", "ana", "order 5")
        net.app("ana", COLLECT + KILL)
    lose_block(Machines(net, "ana"), store, 0, control)
    assert net.recv("ana").texts == [f"order {number}" for number in range(6 if company == "log" else 5)]


@bug("phone-134")
def test_an_unreadable_block_of_the_log_stops_no_later_mail(net, control):
    net.team("hq", "ana")
    machine, log = Machines(net, "ana"), net.home("ana") / "device.db-wal"
    net.app("ana", QUEUE + UNTIL_A_COMMIT_HANGS + KILL)
    need(log.stat().st_size > 3 * PAGE, "there is no log")
    net.send("hq", "ana", "later")
    lose_block(machine, log, 2 * PAGE, control)
    assert any(net.recv("ana").texts == ["later"] for _ in range(3))
    assert reports_that_come(net) == 20
