"""A revocation's signed report says nothing of files, and can date a handover after the commit.

Promise: "A revocation's report is true, and names what may have been read" (docs/promises.md).

Cause: custodians testified only of an edge's bundles. A relay dates a handover by a late bound of the time, which is
further ahead than the authority's own once the relay's lease has waited for its checkpoint.
"""

import time

import pytest

from harness.command import need
from harness.files import attach, make_file, saved_files


@pytest.mark.bug("truth-930")
def test_a_report_counts_files(deploy, control):
    """Control: the phone saves all five."""
    net = deploy(partitions=8)
    net.pair("ana", "ben")
    saved = 5 if control else 2
    for index in range(5):
        attach(net, "ana", "ben", make_file(net, f"map-{index}.bin"))
        if index + 1 == saved:
            need(len(saved_files(net, "ben")) == saved, "the files did not come")
    account = net.revoke_and_report("ben")
    counts = {"acknowledged": saved, "maybe_handed": 0, "unknown": 0, "never_handed": 5 - saved}
    assert account.get("files") == {"total": counts}, account


@pytest.mark.bug("truth-931")
def test_no_handover_is_dated_after_the_commit(deploy, control):
    """Control: each revocation comes some seconds after its phone's handover."""
    net = deploy(partitions=8)
    phones = [f"phone-{index}" for index in range(4)]
    net.team("desk", *phones)
    # A network that has just started does not show it.
    time.sleep(0 if control else 60)
    for phone in phones:
        net.send("desk", phone, "order")
        net.recv(phone)
        time.sleep(3 if control else 0)
        number = net.op("revoke", "--device", phone, "--yes").last["number"]
        report = net.op("revocation", "report", number).last
        assert report["devices"][0]["bundles"][0]["handed_at"] <= report["committed_at"], report
