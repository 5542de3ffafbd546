"""Files and then texts wait for one phone that is away. Its sender can then get no payload of over 16 KiB, and no file,
to a phone that has nothing waiting. The texts behind that payload wait too, and `status` says that all is well.

Promise: "An offline recipient stops none to others" (docs/promises.md). "One edge's bytes count twice, so that an
offline recipient leaves room for the others" (docs/limits.md).

Cause: in crates/relay/src/custody/mail/allowance.rs, an edge's two lanes each take their share in turn: files a quarter
of the pool, and then small bundles a third of the rest. What is left for larger bodies is then no more than the
sender's bundles hold.

Control: no file waits, and the texts alone fill the edge's share.
"""

import os

import postern
import pytest

from harness.command import MIB, need, wait_for
from harness.disks import small_relays
from harness.files import make_file
from harness.library import HOUR, sender_and_phones


def fill(hq, waits_for):
    """Until the relays take no more."""
    counts = []

    def is_stuck():
        counts.append(waits_for())
        return len(counts) > 6 and counts[-1] and len(set(counts[-6:])) == 1

    need(wait_for(is_stuck, 90, 0.5), f"the share does not fill: {hq.link_failure()}")


@pytest.mark.bug("custody-500")
def test_mail_for_others_passes_an_offline_phones_backlog(deploy, control):
    net = small_relays(deploy)
    hq = sender_and_phones(net, ["away", "ana"])
    hq.follow()
    if not control:
        films = hq.send(["away"], b"films", HOUR, attach=[str(make_file(net, f"{n}.mp4", 8 * MIB)) for n in range(4)])
        fill(hq, lambda: sum(file.accepted_bytes for file in hq.file_deliveries(films.id)))
    hq.send_all([postern.Outgoing(to=["away"], payload=os.urandom(15_000), valid_for=HOUR) for _ in range(2_700)])
    fill(hq, lambda: len(hq.outbox()))

    hq.send(["ana"], os.urandom(100_000), HOUR, urgent=True)
    text = hq.send(["ana"], b"Leave the valley", HOUR, urgent=True)
    wait_for(lambda: hq.deliveries(text.id)[0].state.name != "QUEUED", 60 if control else 10)
    waits = [pending.waits_for for pending in hq.outbox() if pending.recipient == "ana"]
    assert len(net.recv("ana").bundles) == 2, f"her mail waits for {waits}. {net.advice()}"
