"""In an outage, later mail passes a copy that only waits for its word. A backup holds that copy too.

Promise: docs/promises.md: a bundle comes behind later ones only in the cases that it lists, and a restored sender hears
*unknown* of what its original may have had accepted.

Cause: two rules took it that a sender's positions follow its queue (crates/device-core/src/outbox/placing.rs and
fate/vouching.rs). Control: nothing is sent in the outage.
"""

import contextlib
import time

import pytest

from harness.command import need
from harness.machines import Machines


@contextlib.contextmanager
def outage(net):
    net.nodes.kill(*net.nodes.authorities)
    time.sleep(12)
    yield
    net.nodes.start(*net.nodes.authorities)
    net.settle()


def offline(net):
    return ("--proxy", f"http://{net.address()}", "--timeout", "1s")


@pytest.mark.bug("phone-660")
@pytest.mark.bug("phone-666")
def test_no_backup_sends_an_order_that_was_passed(deploy, control):
    net = deploy(partitions=8)
    phone = Machines(net, "ana", "backup")
    phone.boot("first")
    net.team("ana", "ben")
    net.grant("ana", "ben")
    net.recv("ana")
    time.sleep(3)

    phone.boot("second")
    order = net.order("ana", "ridge", "attack", *offline(net), must=False).last["id"]
    net.copy("ana", "backup")
    net.op("mission", "leave", "ridge", "ben", "--yes")
    time.sleep(2)
    with outage(net):
        if not control:
            need(net.send("ana", "ben", "hold").last["state"] == "accepted", "it waited behind the order")
    need(control or net.recv("ben").texts == ["hold"], "ben did not get it")

    net.op("mission", "join", "ridge", "ben")
    time.sleep(2)
    phone.boot("third")
    told = net.outcomes("backup", order, wait=10, until=("accepted", "unknown"))
    came = net.recv("ben")
    assert (came.texts, "unknown" in told) == ((["attack"], False) if control else ([], True)), told
    assert not any(it.get("late") for it in came.bundles)


@pytest.mark.heavy
@pytest.mark.bug("truth-661")
def test_a_bundle_that_waits_at_the_relays_is_not_called_unsent(deploy, control):
    net = deploy(partitions=8)
    phone = Machines(net, "ana", "backup")
    phone.boot("first")
    net.pair("ana", "ben")
    net.recv("ana")
    time.sleep(65)

    phone.boot("second")
    report = ("ben", "the road is cut", "--idempotency-key", "report-1", "--valid-for", "60s")
    bundle = net.send("ana", *report, *offline(net), must=False).last["id"]
    net.copy("ana", "backup")
    net.send("ana", *report)
    phone.boot("third")
    with outage(net):
        if not control:
            need(net.send("backup", "ben", "later").last["state"] == "accepted", "it waited behind the report")
    told = net.outcomes("backup", bundle, wait=20, until=("unknown", "in_doubt"))
    need(report[1] in net.recv("ben").texts, "the original's copy did not come")
    assert told == ["unknown"]
