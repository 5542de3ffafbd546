"""A record was lost with its spare, and every call failed with `damaged`. The phone had to be replaced, with its mail.

Promise (docs/device-library.md): the device goes on as a restored one, with all the mail that can still be read.

Control: nothing is damaged.
"""

import contextlib
import sqlite3

import pytest

from harness.command import need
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
