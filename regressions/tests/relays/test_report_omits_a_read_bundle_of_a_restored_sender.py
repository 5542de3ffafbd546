"""A revocation's report neither names nor counts an accepted bundle that a thief has read.

Promise: "A revocation's report is true, and names what may have been read". By docs/revocation-report.md, `unnamed`
counts what the list does not reach, and under `doubt_until` only a bundle that was never *accepted* can be missing.

Cause: an expired bundle's record goes once a later, expired one of its branch stands for it. `Tally::add_waiting`
(crates/relay/src/evidence/edge.rs) finds such bundles as holes below the highest number seen so far on the whole
edge. A restored sender's other branch comes first in the queue and hides the hole. Simulator seed 2900043590.
"""

import time

import pytest

from harness.command import need, sleep_until
from harness.library import read_without_signing


@pytest.mark.bug("custody-207")
def test_a_report_names_or_counts_a_read_bundle_though_its_sender_was_restored(net, control):
    net.pair("hq", "ana")
    net.recv("ana")
    net.recv("hq")
    net.copy("hq", "backup")

    secret = net.send("hq", "ana", "secret order", "--valid-for", "15s").last
    need(secret["state"] == "accepted", secret)
    thief, _ = read_without_signing(net, "ana", 1)
    relay = net.nodes.at(thief.status().relay)
    thief.close()
    # Before it has logged the handover.
    net.nodes.crash_and_restart(relay)
    time.sleep(1)
    net.settle()

    net.send("hq", "ana", "second order", "--valid-for", "15s")
    expiry = time.time() + 15
    if not control:
        net.copy("backup", "hq")
    net.send("hq", "ana", "third order")
    sleep_until(expiry + 8)

    report = net.revoke_and_report("ana")
    need(report["vouched"], report)
    named = [bundle["id"] for bundle in report["bundles"]]
    assert secret["id"] in named or report["unnamed"] > 0, (secret["id"], report)
