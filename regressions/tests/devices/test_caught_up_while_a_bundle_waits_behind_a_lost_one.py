"""Two bundles leave together, and every custodian's disk damages the first. The recipient hears *caught up*, with
neither a notice nor the second bundle, which is whole. That lasts until the sender connects again. Both phones run
0.5.0.

Promise: *caught up* means that the device has every bundle that was accepted before it asked, and a bundle that all
custodians lost leaves a notice and does not block its edge (docs/promises.md).

Cause: the second was signed before the first was accepted, so it has no mark. Only the sender can vouch for the gap
(crates/relay/src/accept/gaps.rs), and the recipient does not count what waits behind it as a delay
(crates/device-core/src/inbox/gaps/mod.rs). Control: the second is sent once the first is accepted.
"""

import os
import time

import pytest

from harness.command import MIB, need
from harness.library import HOUR, accepted, load


def spoil_long_bodies(data):
    """Changes a byte in the middle of each long stretch of ciphertext."""
    count = 0
    for path in data.rglob("*.log"):
        content = path.read_bytes()
        dense = [at for at in range(0, len(content) - 4096, 4096) if content[at : at + 4096].count(0) < 100]
        if len(dense) > 200:
            at = dense[len(dense) // 2] + 2000
            with path.open("r+b") as file:
                file.seek(at)
                file.write(bytes([content[at] ^ 1]))
            count += 1
    return count


@pytest.mark.bug("truth-202")
def test_caught_up_is_true_behind_a_lost_bundle(net, control):
    net.team("hq", "ana")
    hq, relays = load(net, "hq"), net.nodes.relays
    first = hq.send(["ana"], os.urandom(MIB), HOUR)
    if control:
        accepted(hq, first)
    accepted(hq, hq.send(["ana"], b"leave now", HOUR))
    hq.close()
    time.sleep(3)
    net.nodes.stop(*relays)
    need(all(spoil_long_bodies(net.nodes[name].data) for name in relays), "a body was not found")
    net.nodes.start(*relays)
    net.becomes_well(20)
    texts = []
    for _ in range(3):
        got = net.recv("ana", "15s")
        texts += got.texts
        need(all(len(text) < 100 for text in texts), "the first bundle was not lost")
        assert got.code != 0 or "leave now" in texts, got
        time.sleep(2)
    need(not control or "leave now" in texts, "the second did not come")
