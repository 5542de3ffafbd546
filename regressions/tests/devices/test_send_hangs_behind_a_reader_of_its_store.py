"""`send` must end in time, also if another program begins to read `device.db` during a commit.

The reader opens the store read-only, as a backup or a monitor would, and stays in its read.

Promise: docs/device-library.md: "A write waits up to 10 s for any other program that is reading it."

Cause: `Log::end` (crates/device-store/src/log.rs) waited with `Duration::MAX`. Readers were looked for only before
the commit. Control: the reader begins before the `send`, which then fails in time.
"""

import contextlib
import os
import sqlite3

import pytest

from harness.command import MIB, wait_for
from harness.outages import PENDING

# The timeout, and the 10 s that the manual lets a write wait for a reader.
PATIENCE = 3 + 10


@pytest.mark.bug("phone-202")
def test_a_send_ends_in_time(net, control):
    net.pair("desk", "ana")
    store = net.home("desk") / "device.db"
    (net.root / "order").write_bytes(os.urandom(MIB // 4))

    def is_committing():
        with contextlib.suppress(FileNotFoundError):
            return store.with_name("device.db-wal").stat().st_size > 0

    codes = []
    for attempt in range(1 if control else 5):
        with contextlib.closing(sqlite3.connect(f"file:{store}?mode=ro", uri=True, isolation_level=None)) as reader:

            def read():
                reader.execute("SELECT count(*) FROM sqlite_master").fetchall()

            read()
            reader.execute("BEGIN")
            if control:
                read()
            send = net.spawn_dev("desk", "send", "--to", "ana", "--file", net.root / "order", "--timeout", "3s")
            while not control and send.poll() is None and not is_committing():
                pass
            read()
            has_ended = wait_for(lambda send=send: send.poll() is not None, PATIENCE)
            assert has_ended, f"at attempt {attempt + 1}, `send --timeout 3s` still runs after {PATIENCE} s"
            codes.append(send.returncode)

    net.send("desk", "ana", "whatever was queued leaves before this")
    came = len(net.recv("ana").bundles) - 1
    assert codes.count(0) <= came <= codes.count(0) + codes.count(PENDING), f"{came} came after the exit codes {codes}"
