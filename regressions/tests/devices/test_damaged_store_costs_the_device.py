"""A record was lost with its spare, and every call failed with `damaged`. The phone had to be replaced, with its mail.

Promise (docs/device-library.md): the device goes on as a restored one, with all the mail that can still be read.

Control: nothing is damaged.
"""

import contextlib
import shutil
import sqlite3
import subprocess
import time

import postern
import pytest

from harness.command import need
from harness.disks import fill_phone, move_to_small_disk
from harness.library import HOUR, load, seconds


def lose_the_first_block(store):
    with contextlib.closing(sqlite3.connect(store)) as db, db:
        row = db.execute("SELECT min(key) FROM records WHERE key >= x'02'").fetchone()
        for table in ("records", "spares"):
            db.execute(f"UPDATE {table} SET value = zeroblob(length(value)) WHERE key = ?", row)


def lose_the_whole_file(store):
    store.write_bytes(bytes(store.stat().st_size))


@pytest.mark.bug("phone-207")
@pytest.mark.parametrize("mishap", [lose_the_first_block, lose_the_whole_file])
def test_it_goes_on_and_says_what_it_may_have_lost(net, control, mishap):
    net.team("hq", "ana")
    unread = [f"unread {number:02} " * 10 for number in range(60)]
    with contextlib.closing(load(net, "hq")) as hq:
        ids = [hq.send(["ana"], text.encode(), HOUR).id for text in unread]
        hq.wait_accepted(ids[-1], seconds(20))
    with contextlib.closing(load(net, "ana")) as ana:
        need(ana.sync(seconds(20)).is_done(), "the orders did not come")
        for _ in range(40):
            ana.send(["hq"], b"report", HOUR)
    net.dev("ana", "outbox")
    if not control:
        mishap(net.home("ana") / "device.db")

    net.send("hq", "ana", "later")
    got = net.recv("ana")
    assert got.code == 0 and got.texts[-1] == "later", got
    is_told = any(it["reason"] == "damaged" and it.get("at_least") for it in got.of("skipped"))
    assert is_told == (not control)
    if control or mishap is lose_the_first_block:
        assert got.texts[:-1] == unread
    if not control:
        unsent = net.dev("ana", "unsent").records
        assert bool(unsent) == (mishap is lose_the_first_block)
        for bundle in unsent:
            net.dev("ana", "resend", bundle["id"])
    net.send("ana", "hq", "still here")
    assert net.recv("hq").texts == ["report"] * (40 if control else len(unsent)) + ["still here"]
    net.dev("ana", "wipe", "--yes")
    assert list(net.home("ana").iterdir()) == []


def damaged_with_reports(net):
    """Returns the reports that an undisturbed rescue keeps."""
    net.team("hq", "ana")
    with contextlib.closing(load(net, "ana")) as ana:
        for _ in range(40):
            ana.send(["hq"], b"secret report " * 2000, HOUR)
    net.dev("ana", "outbox")
    lose_the_first_block(net.home("ana") / "device.db")
    shutil.copytree(net.home("ana"), net.home("copy"))
    ids = {it["id"] for it in net.dev("copy", "unsent").records}
    need(ids, "no report is left")
    return ids


def assert_it_was_rescued_once(net, ids):
    assert {it["id"] for it in net.dev("ana", "unsent").records} == ids
    assert [it["reason"] for it in net.recv("ana").of("skipped")] == ["damaged"]


def test_kills_and_several_processes_leave_one_rescue(net):
    ids, saved = damaged_with_reports(net), net.root / "saved"
    shutil.copytree(net.home("ana"), saved)
    for milliseconds in range(0, 300, 30):
        shutil.rmtree(net.home("ana"))
        shutil.copytree(saved, net.home("ana"))
        commands = [net.spawn_dev("ana", "unsent", out=subprocess.DEVNULL) for _ in range(3)]
        for command in commands[:2]:
            time.sleep(milliseconds / 2000)
            command.kill()
        for command in commands:
            command.wait()
        assert_it_was_rescued_once(net, ids)


def test_a_rescue_waits_for_room(net):
    ids = damaged_with_reports(net)
    move_to_small_disk(net, net.home("ana"), 32)
    fill_phone(net.home("ana"), 0)
    refusal = net.dev("ana", "unsent", must=False)
    assert refusal.code != 0 and "full" in refusal.errors, refusal
    (net.home("ana") / "photos").unlink()
    assert_it_was_rescued_once(net, ids)


def test_a_wipe_during_a_rescue_leaves_nothing(net):
    damaged_with_reports(net)
    saved = shutil.copytree(net.home("ana"), net.root / "saved")
    for milliseconds in range(0, 200, 10):
        shutil.copytree(saved, net.home("ana"), dirs_exist_ok=True)
        commands = [net.spawn_dev("ana", "unsent", out=subprocess.DEVNULL) for _ in range(2)]
        time.sleep(milliseconds / 1000)
        postern.wipe_folder(str(net.home("ana")))
        for command in commands:
            command.wait()
        assert [it.name for it in net.home("ana").iterdir() if it.read_bytes().strip(b"\0")] == [], milliseconds
