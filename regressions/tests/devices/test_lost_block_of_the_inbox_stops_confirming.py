"""A block within a long inbox is lost with its spare. Its items came as notices, but could never be confirmed.
With failover on, the whole device failed with `damaged`.

Promise: damage costs only the items in it, each leaves a notice, and a gateway with a standby fetches them again.

Cause: to delete a range, the store read each block in it (crates/device-store/src/blocks.rs). With failover, a
bundle that has come again was written under its old number, which was in the lost block (inbox/lost.rs, `replace`).
"""

import contextlib
import sqlite3

import postern
import pytest

from harness.command import need
from harness.library import events, load, seconds, send_all


def lose_a_block_of_the_inbox(home):
    with contextlib.closing(sqlite3.connect(home / "device.db")) as store, store:
        rows = store.execute("SELECT key FROM records WHERE key >= x'0278' AND key < x'0279' ORDER BY key").fetchall()
        need(len(rows) > 3, "the inbox is too short")
        for table in ("records", "spares"):
            lost = store.execute(f"UPDATE {table} SET value = zeroblob(length(value)) WHERE key = ?", rows[2])
            need(lost.rowcount == 1, f"{table} lacks the block")


def read_in_steps(net, name, step):
    """Each start confirms so many items. Gives the bundles, and None for each notice."""
    story = []
    while True:
        with contextlib.closing(load(net, name)) as device:
            device.sync(seconds(20))
            items = [it for it in events(device) if it.is_bundle() or it.is_skipped()][:step]
            if not items:
                return story
            story += [it if it.is_bundle() else None for it in items]
            device.confirm(items[-1].number)


@pytest.mark.parametrize(
    "failover",
    [
        pytest.param(False, marks=pytest.mark.bug("phone-782")),
        pytest.param(True, marks=pytest.mark.bug("phone-850")),
    ],
)
def test_the_inbox_is_confirmed_past_a_lost_block(net, control, failover):
    net.pair("hq", "ana")
    hq, ana = load(net, "hq"), load(net, "ana")
    # Every tenth has a row of its own.
    orders = [b"order %03d " % number * (10 if number % 10 else 100) for number in range(201)]
    send_all(hq, [(["ana"], order) for order in orders[:-1]])
    ana.set_failover(failover)
    need(ana.sync(seconds(30)).is_done(), "the orders did not come")
    ana.close()
    # Mail that has come at once may still lie in one batch. The next process to write puts it into blocks.
    with contextlib.closing(load(net, "ana")) as ana:
        ana.set_wake_token("token")
        ana.set_wake_token(None)
    if not control:
        lose_a_block_of_the_inbox(net.home("ana"))
    send_all(hq, [(["ana"], orders[-1])])

    try:
        story = read_in_steps(net, "ana", 17)
    except postern.PosternError.Permanent as error:
        need(error.code == "damaged", error)
        raise AssertionError("the whole device fails") from error
    if failover and not control:
        # The device goes on as a restored one. What it had lost comes again behind later orders, and says so.
        bundles = [it for it in story if it]
        assert sorted(it.payload for it in bundles) == orders
        assert [it.payload for it in bundles if not it.late] == sorted(it.payload for it in bundles if not it.late)
        assert sum(it.late for it in bundles) < 50
        return
    assert all(it is None or it.payload == order for it, order in zip(story, orders, strict=True))
    assert story.count(None) < (1 if control else 50)
