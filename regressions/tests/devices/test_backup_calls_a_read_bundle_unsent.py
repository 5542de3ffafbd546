"""A phone queues a bundle and is backed up. It delivers the bundle, and the restored backup calls that `in_doubt`, if
the recipient's phone was replaced since the sender's last contact.

Promise: `in_doubt` means that no copy of the device has sent the bundle (docs/device-library.md).

Cause: the backup's store equals that of a phone whose bundle has never left.
Control: the backup is made after the delivery.
"""

import time

import pytest

from harness.command import need
from harness.machines import Machines

REPORT = ("ben", "the road is cut", "--idempotency-key", "report-1")


def backups_repeat(deploy, control):
    net = deploy(partitions=8)
    phone = Machines(net, "ana", "backup")
    phone.boot("first")
    net.pair("ana", "ben")
    net.send("ana", "ben", "hello")
    net.recv("ben")
    net.replace_phone("ben", "ben2")
    time.sleep(5)

    queued = net.send("ana", *REPORT, "--proxy", f"http://{net.address()}", "--timeout", "1s", must=False)
    net.copy("ana", "backup")
    net.send("ana", *REPORT)
    need(net.recv("ben2").texts == [REPORT[1]], "the original did not deliver it")
    if control:
        net.copy("ana", "backup")
    phone.boot("third")
    net.outcomes("backup", queued.last["id"], wait=4)
    return net.send("backup", *REPORT, must=False)


@pytest.mark.bug("truth-230")
def test_the_command_does_not_say_that_a_read_bundle_will_not_arrive(deploy, control):
    assert "will not reach" not in backups_repeat(deploy, control).errors


@pytest.mark.bug("truth-231")
def test_a_bundle_that_the_original_delivered_is_not_in_doubt(deploy, control):
    assert backups_repeat(deploy, control).last["state"] in ("accepted", "unknown")


@pytest.mark.bug("truth-551")
def test_nor_is_one_that_it_delivered_to_a_phone_which_is_replaced_since(deploy, control):
    net = deploy(partitions=8)
    phone = Machines(net, "ana", "backup")
    phone.boot("first")
    net.pair("ana", "ben")
    net.send("ana", "ben", "hello")
    net.recv("ben")

    phone.boot("second")
    queued = net.send("ana", *REPORT, "--proxy", f"http://{net.address()}", "--timeout", "1s", must=False)
    net.copy("ana", "backup")
    net.send("ana", *REPORT)
    need(net.recv("ben").texts == [REPORT[1]], "the original did not deliver it")
    if control:
        net.copy("ana", "backup")
    net.nodes.crash_and_restart(*net.nodes.relays)
    net.replace_phone("ben", "ben2")
    time.sleep(5)
    phone.boot("third")
    net.outcomes("backup", queued.last["id"], wait=4)
    assert net.send("backup", *REPORT, must=False).last["state"] in ("accepted", "unknown")
