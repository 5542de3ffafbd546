"""A folder that several processes use, that an earlier release has left, or whose disk fills during a write."""

import contextlib
import os
import select
import sqlite3
import time

import pytest

from harness.command import CURRENT, MIB, need, released, wait_for
from harness.machines import Machines
from harness.network import side_by_side

bug = pytest.mark.bug
SEND = """
d = postern.Device.load(sys.argv[1])
print("open"); input()
try:
    d.send(["hq"], os.urandom(30_000), timedelta(hours=9))
    print("queued")
except postern.PosternError as error:
    print(error)
input()
"""


def fill(folder):
    with (folder / "other").open("ab", buffering=0) as file, contextlib.suppress(OSError):
        while True:
            file.write(bytes(4096))


@bug("phone-150")
def test_a_folder_is_not_converted_under_a_process_of_an_earlier_release(deploy, control):
    """Control: this release does not open it."""
    net = deploy(released("0.4.0"))
    log = net.root / "log"
    net.add("ana", "hq")
    net.grant_all([("hq", "ana"), ("ana", "hq")])
    net.dev("hq", "send", "--to", "ana", "--", "order")
    with log.open("w") as out:
        follower = net.spawn_dev("hq", "recv", "--follow", out=out)
    need(wait_for(lambda: "caught_up" in log.read_text(), 30), "it does not follow")
    answer = None if control else net.dev("hq", "outbox", must=False, program=CURRENT)
    net.recv("ana")
    assert wait_for(lambda: "delivered" in log.read_text(), 20), log.read_text()
    assert control or "earlier release" in answer.errors
    follower.kill()
    net.upgrade_stopped()
    side_by_side(lambda n: net.send("hq", "ana", str(n)), range(12), 12)
    assert len(net.recv("ana").texts) == 12


@bug("phone-151")
def test_a_folder_of_an_earlier_release_is_converted_on_a_nearly_full_disk(deploy, control):
    """As a sample, this outbox would take 20 MB."""
    net = deploy(released("0.4.0"))
    home = net.home("hq")
    net.mount(home, 64)
    net.add("hq")
    net.import_devices(*(f"member{n},ridge" for n in range(200)))
    net.grant_all(("hq", f"member{n}") for n in range(200))
    net.op("mission", "set", "ridge", "--talk", "all")
    need(wait_for(lambda: len(net.dev("hq", "contacts").records) == 200, 30), "no members")
    for _ in range(30):
        net.dev("hq", "send", "--mission", "ridge", "--timeout", "0s", "--", "hold", must=False)
    before = net.dev("hq", "outbox").records
    need(len(before) == 6000, len(before))
    net.upgrade_stopped()
    if not control:
        fill(home)
        os.truncate(home / "other", (home / "other").stat().st_size - MIB)
    after = net.dev("hq", "outbox", must=False)
    assert (after.errors, after.records) == ("", before)


def send_until_its_commit_hangs(net):
    machine, log = Machines(net, "ana"), net.home("ana") / "device.db-wal"
    app = net.spawn_app("ana", SEND)
    app.stdout.readline()
    machine.delay_syncs(3)
    os.write(app.stdin.fileno(), b"\n")
    need(wait_for(lambda: log.stat().st_size > 30_000, 30, 0.01), "there is no log")
    time.sleep(0.2)
    return app, machine


@bug("phone-152")
def test_a_disk_that_fills_during_a_commit_does_not_fail_it(net, control):
    net.mount(net.home("ana"), 16)
    net.pair("ana", "hq")
    app, machine = send_until_its_commit_hangs(net)
    if not control:
        fill(net.home("ana"))
    machine.delay_syncs(0)
    assert app.stdout.readline() == b"queued\n"


@bug("phone-153")
def test_a_reader_that_comes_behind_a_commit_does_not_fail_it(net, control):
    net.pair("ana", "hq")
    store = net.home("ana") / "device.db"
    with contextlib.closing(sqlite3.connect(store, isolation_level=None)) as reader:
        count = lambda: reader.execute("SELECT count(*) FROM records").fetchone()  # noqa: E731
        app, machine = send_until_its_commit_hangs(net)
        before = count()
        need(wait_for(lambda: count() != before, 30, 0.01), "it does not commit")
        if not control:
            reader.execute("BEGIN")
            count()
        machine.delay_syncs(0)
        assert app.stdout.readline() == b"queued\n"


@bug("phone-154")
def test_a_reader_that_comes_during_a_commit_does_not_fail_it(net, control):
    net.pair("ana", "hq")
    with contextlib.closing(sqlite3.connect(net.home("ana") / "device.db", isolation_level=None)) as reader:
        app, machine = send_until_its_commit_hangs(net)
        if not control:
            reader.executescript("BEGIN; SELECT count(*) FROM records")
        machine.delay_syncs(0)
        assert select.select([app.stdout], [], [], 60)[0], "the call waits for the reader"
    assert app.stdout.readline() == b"queued\n"
    assert len(net.dev("ana", "outbox").records) == 1
