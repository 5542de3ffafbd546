"""One desk writes to phones that are away. No other sender can then store a file, or a payload of over 16 KiB, even
for a phone that has nothing waiting.

Promise: "No sender can stop another's bundles". Only many senders together can leave no room (docs/promises.md).
"A sender may hold no more of a relay's disk than is left free" (docs/limits.md).

Causes, in crates/relay/src/custody/mail/allowance.rs:
- A sender's files and bundles have a share each, and together those come to 11/16 of the pool. Files get no room once
  9/16 of it are held, by anyone.
- On an edge with under 64 KiB, only an eighth of the sender's bytes count. So short queues for many phones take up to
  8/9 of the pool, and larger payloads get no room once 3/4 are held.
"""

import os

import postern
import pytest

from harness.command import MIB, need, wait_for
from harness.deployment import RELAYS
from harness.files import attach, make_file
from harness.library import HOUR, sender_and_phones

AWAY = [f"away-{n}" for n in range(7)]


def desk_and_pair(deploy, phones):
    """Each relay has a pool of 56 MiB."""
    net = deploy(disks=dict.fromkeys(RELAYS, 96))
    net.pair("ana", "ben")
    desk = sender_and_phones(net, phones, "desk")
    desk.follow()
    return net, desk


def until_no_more_is_taken(net):
    held = []

    def is_steady():
        held.append(max(relay["bundle_bytes"] for relay in net.status()["relays"]))
        return len(held) > 6 and held[-1] and len(set(held[-6:])) == 1

    need(wait_for(is_steady, 90, 0.5), "the relays go on taking mail")


def patience(control):
    return "60s" if control else "12s"


def send_texts(net, desk, phones, each):
    texts = [postern.Outgoing(to=[to], payload=os.urandom(15_000), valid_for=HOUR) for to in phones * each]
    desk.send_all(texts)
    until_no_more_is_taken(net)


@pytest.mark.bug("custody-501")
def test_a_file_passes_another_senders_files_and_texts(deploy, control):
    """Control: the desk sends only files."""
    net, desk = desk_and_pair(deploy, AWAY)
    for phone in AWAY:
        desk.send([phone], b"film", HOUR, attach=[str(make_file(net, size=4 * MIB))])
    until_no_more_is_taken(net)
    if not control:
        send_texts(net, desk, AWAY, 200)

    sent = attach(net, "ana", "ben", make_file(net), "--timeout", patience(control), must=False)
    assert sent.code == 0, f"{sent} {net.advice()}"


@pytest.mark.bug("custody-502")
@pytest.mark.heavy
def test_a_long_bundle_passes_another_senders_short_queues(deploy, control):
    """Control: only one of the 300 phones gets a text."""
    fleet = [f"p{n}" for n in range(300)]
    net, desk = desk_and_pair(deploy, [*AWAY, *fleet])
    send_texts(net, desk, AWAY, 300)
    send_texts(net, desk, fleet[:1] if control else fleet, 1 if control else 5)

    sent = net.send_bytes("ana", "ben", 100_000, "--urgent", "--timeout", patience(control), must=False)
    assert sent.code == 0, f"{sent} {net.advice()}"
