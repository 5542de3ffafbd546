"""A report names the three orders that a thief has read. Nine other phones are revoked later. After one power cut,
with a restore from a backup that is older than the theft, the same report counts 0 of everything, and names no
bundle.

It does say *at least* and `vouched: false`, so it is within its stated limits. But with fewer later revocations the
same relays give all three back, and no page says to save a report before a restore.

Promise: relays give back what the backup lacks; the report names what may have been read.

Cause: a relay keeps testimonies only in memory (crates/relay/src/evidence/giving.rs), and after a start repeats
only those of the last 8 revocations (`REPEATED_AT_START`, crates/relay/src/evidence/unpurged.rs).
"""

import time

import pytest

from harness.command import need, wait_for
from harness.library import read_without_signing


@pytest.mark.bug("restore-211")
def test_a_report_names_what_was_read_after_a_restore(deploy, control):
    """Control: the nine other phones are revoked in one request."""
    net, others = deploy(partitions=8), [f"d{n}" for n in range(9)]
    net.pair("ana", "ben")
    net.add(*others)
    backup = net.backup()
    orders = {net.send("ana", "ben", f"order {n}").last["id"] for n in range(3)}
    read_without_signing(net, "ben", 3)[0].close()
    need({it["id"] for it in net.revoke_and_report("ben")["bundles"]} == orders, "the first report lacks them")
    for names in [others] if control else [[name] for name in others]:
        net.op("revoke", "--device", *names, "--yes")

    net.nodes.kill(*net.nodes)
    net.load_backup(backup)
    net.nodes.start(*net.nodes)
    time.sleep(3)
    net.settle()

    def report():
        return net.op("revocation", "report", 1).last["devices"][0]

    assert wait_for(lambda: {it["id"] for it in report().get("bundles", [])} == orders, 20, 2), report()
