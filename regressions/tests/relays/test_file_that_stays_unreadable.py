"""No block of one sorted file can be read any more, on two of the three relays. Their disks read all other files.

Promises: a relay finds damage by itself, and fetches the loss from its peers (docs/relays.md). `status` says whether
mail flows, and how much more can fail (docs/status.md).

Causes: a long file of which no block can be read never counts as damaged (`check_file`,
crates/store/src/disk/medium.rs), and a relay fetches only what it has written off. And the summary of `status` took
no notice of a relay that cannot read (crates/authority/src/leader/diagnosis/verdict.rs).
"""

import os
import time

import pytest

from harness.command import need, wait_for
from harness.deployment import RELAYS
from harness.library import send_all, sender_and_phones
from harness.machines import Machines
from harness.segments import runs

COUNT = 100


def with_only_the_west_able_to_read(deploy):
    """The west is down. Gives the files, each of which a phone has asked for in vain."""
    net = deploy(partitions=8, start=False)
    disks = {relay: Machines(net, relay) for relay in ("north-0", "south-0")}
    net.found()
    net.first_relays(RELAYS, dict.fromkeys(disks, 512))
    hq = sender_and_phones(net, ["ana"])
    send_all(hq, [(["ana"], os.urandom(4_000)) for _ in range(COUNT)])
    hq.close()
    need(wait_for(lambda: all(runs(net, relay) for relay in disks), 90), "nothing is sorted")
    time.sleep(3)
    files = {relay: runs(net, relay)[0] for relay in disks}
    for relay, file in files.items():
        disks[relay].spoil_file(file)
    net.nodes.stop("west-0")
    need(not net.recv("ana", "10s").bundles, "the mail can be read")
    return net, files.values()


@pytest.mark.bug("custody-233")
def test_status_does_not_count_on_a_relay_that_cannot_read(deploy):
    net, _ = with_only_the_west_able_to_read(deploy)
    need(wait_for(lambda: net.problems().count("disk_unreadable") == 2, 20), "the files go unnoticed")
    delivering = net.status()["diagnosis"]["delivering"]
    net.nodes.start("west-0")
    need(wait_for(lambda: net.problems() == ["disk_unreadable"] * 2, 60), "the west is not back")
    assert delivering != "yes" and net.status()["diagnosis"]["spare_failures"] == 0, f"{delivering}. {net.advice()}"


@pytest.mark.heavy
@pytest.mark.bug("custody-234")
def test_the_mail_is_fetched_from_the_relay_that_can_read_it(deploy, control):
    """Control: the operator removes the files."""
    net, files = with_only_the_west_able_to_read(deploy)
    net.nodes.start("west-0")
    for file in files if control else []:
        file.unlink()
    net.becomes_well(120)
    net.nodes.stop("west-0")
    count = len(net.recv("ana", "20s").bundles)
    assert count == COUNT, f"{count} of {COUNT} came. {net.advice()}"
