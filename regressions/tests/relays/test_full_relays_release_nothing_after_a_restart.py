"""Disks fill while reports come in, and the relays restart. They then hand nothing over, and so stay full.

Promise (docs/promises.md): a relay with a full disk goes on releasing and revoking.

Cause: when the disks fill, each relay is left with a few bundles whose copies its peers have refused. None of those
is accepted. But a full relay calls any merge spoiled that brings a bundle (crates/relay/src/repair/merge.rs), also
the comparison of one mailbox. So after a restart no custodian becomes whole, no comparison is conclusive, and the
mailbox's stream stays paused (crates/relay/src/deliver/comparing.rs). All three hold each accepted bundle, and to
deliver those is the one thing that would make room.

It is a race: if one relay happens to have all that the others have, it delivers. Control: the relays are not
restarted.
"""

import os
import time

import postern
import pytest

from harness.command import need, wait_for
from harness.deployment import RELAYS, ZONES
from harness.disks import deploy_on_ext4, fill
from harness.library import HOUR, bundles, load, seconds


@pytest.mark.bug("custody-202")
def test_the_accepted_reports_are_delivered(deploy, control):
    net = deploy_on_ext4(deploy, 1024, partitions=4)
    net.add("hq")
    for zone in ZONES:
        net.add(f"in-{zone}", zone=zone)
        net.grant(f"in-{zone}", "hq")
    hq, phones = load(net, "hq"), [load(net, f"in-{zone}") for zone in ZONES]
    sent = []
    for phone in phones:
        phone.sync(seconds(10))
        reports = [postern.Outgoing(to=["hq"], payload=os.urandom(12_000), valid_for=HOUR) for _ in range(6_000)]
        sent += [(phone, it.id) for it in phone.send_all(reports)]
    for phone in phones:
        phone.follow()

    def segments():
        return len(list(net.nodes[RELAYS[0]].data.glob("*.log")))

    def fill_disks():
        """Returns whether mail was still on its way when the relays ran out of files."""
        for relay in RELAYS:
            (net.nodes[relay].data / "other-file").unlink(missing_ok=True)
        before = segments()
        need(wait_for(lambda: segments() > before + 2, 30, 0.01), "no mail flows")
        for relay in RELAYS:
            fill(net, relay)
        return wait_for(lambda: net.problems().count("disk_full") == 3, 5)

    were_full = any(fill_disks() for _ in range(3))
    time.sleep(5)
    accepted = sum(phone.deliveries(bundle)[0].state.name == "ACCEPTED" for phone, bundle in sent)
    for phone in phones:
        phone.close()

    for relay in RELAYS if not control else []:
        net.nodes.restart(relay)
        time.sleep(6)
    answer = hq.sync(seconds(40))
    count = len(bundles(hq))
    assert count >= accepted, f"{count} of {accepted} accepted reports came: {answer}. {net.advice()}"
    if not were_full:
        pytest.skip("the mail came, but the senders were stopped before all three relays had run out of files")
