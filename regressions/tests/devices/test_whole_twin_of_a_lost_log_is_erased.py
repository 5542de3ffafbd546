"""An order that was confirmed as queued is lost with SQLite's log, though the log's twin is whole.

Another program reads `device.db` during the commit, so the order stays in the log and its twin. Then the disk fails.

Promise: what `send` has queued outlasts a bad block.

Cause: the twin was only written into the log's own file (crates/device-store/src/log_twin.rs). Where the disk refused
that, the log was dropped, and the twin erased. Control: a write mends the bad block.
"""

import contextlib
import sqlite3
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.command import need, wait_for
from harness.machines import Machines
from harness.servers import Gateway


@pytest.mark.bug("phone-400")
def test_an_order_outlasts_a_block_of_the_log_that_is_bad_for_good(net, control):
    net.pair("desk", "ana")
    store, log = net.home("desk") / "device.db", net.home("desk") / "device.db-wal"
    machine = Machines(net, "desk")
    net.nodes.stop(*net.nodes.relays)
    gateway = Gateway(net, "desk")
    gateway.call("/v1/bundles?wait=0", {"to": ["ana"], "message": {"text": "Advance"}})
    with (
        contextlib.closing(sqlite3.connect(f"file:{store}?mode=ro", uri=True, isolation_level=None)) as reader,
        ThreadPoolExecutor() as pool,
    ):
        machine.delay_syncs(3)
        answer = pool.submit(gateway.call, "/v1/bundles?wait=0", {"to": ["ana"], "message": {"text": "Halt"}})
        need(wait_for(lambda: log.stat().st_size > 8_192, 30, 0.01), "there is no log")
        reader.executescript("BEGIN; SELECT count(*) FROM records")
        machine.delay_syncs(0)
        need(answer.result()[1]["state"] == "queued", answer.result())
        gateway.kill()
    need(store.with_name("device.db-wal.twin").exists(), "the log has no twin")
    # The fault goes by the inode's number, which a later log must not be given.
    net.cleanups.enter_context(log.open("rb"))
    machine.spoil_block(log, 4_096, for_good=not control)
    net.nodes.start(*net.nodes.relays)
    net.settle()
    net.dev("desk", "outbox", must=False)
    net.recv("desk")
    assert net.recv("ana").texts == ["Advance", "Halt"]
