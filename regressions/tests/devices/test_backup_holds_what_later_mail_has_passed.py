"""In an outage, later mail passes a copy that only waits for its word. A backup holds that copy too.

Promise: docs/promises.md: a bundle that comes behind later ones is marked `late`, and a restored sender hears *unknown*
of what its original may have had accepted.

Cause: two rules took it that a sender's positions follow its queue (crates/device-core/src/outbox/placing.rs and
fate/vouching.rs). Control: the backup knows its order's date, or sends nothing in the outage.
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


@pytest.mark.heavy
@pytest.mark.bug("phone-660")
def test_an_undated_order_that_was_passed_comes_marked(deploy, control):
    net = deploy(partitions=8)
    phone = Machines(net, "ana", "backup")
    phone.boot("first")
    net.team("ana", "ben")
    net.grant("ana", "ben")
    net.recv("ana")
    time.sleep(3)

    phone.boot("second")
    net.order("ana", "ridge", "attack", *offline(net), must=False)
    net.copy("ana", "backup")
    net.op("mission", "leave", "ridge", "ben", "--yes")
    time.sleep(2)
    with outage(net):
        need(net.send("ana", "ben", "hold").last["state"] == "accepted", "it waited behind the order")
    need(net.recv("ben").texts == ["hold"], "ben did not get it")

    net.op("mission", "join", "ridge", "ben")
    time.sleep(2)
    phone.boot("second" if control else "third")
    net.recv("backup")
    came = net.recv("ben")
    need(came.texts == ["attack"], came)
    assert came.bundles[0].get("late"), came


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
