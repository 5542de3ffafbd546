"""A restored phone's newest bundle comes last and in order, and is marked `late`. Its recipient must then take the
older one for the last word.

The phone says "attack", is restored from a backup (with the reboot that this takes), writes "retreat" while
offline, and reboots once more before its next contact.

Promise: docs/promises.md: a bundle is marked `late` in five cases, and "must not be taken for its sender's last
word".

Cause: after two reboots the sender signs the earliest date that the bundle can have, which is the backup's last
contact (crates/device-core/src/outbox/queue/dating.rs). crates/device-core/src/inbox/lateness.rs goes by that bound
alone, though the manual says that "its first arrival at a custodian counts" if the phone cannot tell when it queued
a bundle.
"""

import time

import pytest

from harness.command import need
from harness.machines import Machines


@pytest.mark.bug("truth-204")
def test_what_is_queued_after_a_restore_is_not_late(net, control):
    phone = Machines(net, "ana")
    net.team("ana", "hq")
    net.copy("ana", "backup")
    time.sleep(3)
    net.send("ana", "hq", "attack")
    need(net.recv("hq").texts == ["attack"], "the first did not come")
    time.sleep(5)

    net.copy("backup", "ana")
    phone.boot("restored")
    net.app("ana", "postern.Device.load(sys.argv[1]).send(['hq'], b'retreat', timedelta(hours=1))")
    if not control:
        phone.boot("again")
    net.recv("ana")

    got = net.recv("hq")
    need(got.texts == ["retreat"], got)
    assert not got.bundles[0].get("late"), f"the last word is marked as not the last: {got}"
