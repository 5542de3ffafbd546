"""While other phones are revoked now and then, a revoked phone's mail is never erased.

Promise (P6): 15 minutes after a revocation, the revoked device's key opens nothing on a running relay's disk. The
disks here are quick and nearly empty, and the store has 0.5 GB, where the stated limit is 20 GB.

Cause: of the segments that are to be erased, the cleaner always takes the one with the least that lives on, and
keeps no note of how long each has waited (`min_by_key`, crates/store/src/clean.rs). It takes one every 5 s, or half
of a larger store in 3 minutes (clean.rs), however many wait. Every 3 minutes a later revocation marks segments anew
(crates/store/src/erase.rs). Bodies of over 16 KiB stay in the journal, in the order of their coming, so a phone
with such mail marks nearly all of it. A run's file with one bundle of the first phone is 99.9% live, and stays last
in line for as long as that goes on.

The scene takes 17 minutes. Control: no further phone is revoked.
"""

import os
import time

import pytest

from harness.command import MIB, need, wait_for
from harness.deployment import RELAYS
from harness.library import send_all, sender_and_phones
from harness.segments import ENVELOPE, files_with, records, runs

OTHERS = [f"p{n}" for n in range(15)]


@pytest.mark.bug("custody-204")
@pytest.mark.heavy
def test_a_revoked_phones_mail_is_erased_within_15_minutes(deploy, control):
    net = deploy(partitions=8)
    hq = sender_and_phones(net, ["stolen", "away", *OTHERS])
    send_all(hq, [(["stolen"], os.urandom(2_000)), *((["away"], os.urandom(8_000)) for _ in range(500))])
    need(wait_for(lambda: all(runs(net, relay) for relay in RELAYS), 90), "nothing is sorted")
    stored = [it for _, it in records(runs(net, RELAYS[0])[0]) if it[0] == ENVELOPE and 2_000 < len(it) < 4_000]
    need(len(stored) == 1, "the stolen phone's bundle is not in the run")
    # All but the relay's own prefix: the header, the wrapped key and the body.
    order = stored[0][32:]
    for _ in range(64):
        photos = [([name], os.urandom(50_000)) for name in OTHERS]
        send_all(hq, [*photos, *((["away"], os.urandom(MIB)) for _ in range(7))])
    hq.close()

    def left():
        return {relay: files for relay in RELAYS if (files := files_with(net, relay, order))}

    need(len(left()) == 3, "not every relay has the bundle")
    net.op("revoke", "--device", "stolen", "--yes", "--timeout", "60s")
    revoked_at = time.monotonic()
    for minute, name in enumerate(OTHERS, 1):
        if not control:
            net.op("revoke", "--device", name, "--yes", "--timeout", "60s")
        time.sleep(max(0, revoked_at + 62 * minute - time.monotonic()))
        print(f"after {time.monotonic() - revoked_at:.0f} s:", found := left())
        if not found:
            break
    assert not left(), f"{time.monotonic() - revoked_at:.0f} s after the revocation. {net.advice()}"
