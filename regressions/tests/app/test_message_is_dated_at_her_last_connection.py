"""A message that she writes offline, and that waits through a lock, comes with the time of her last connection.

After two days without signal, "The bridge is open now" stands under the day before yesterday on every other phone, with
no mark. Her own phone shows the true time.

Promise (crates/ffi/src/types.rs): `sent_at` is when it was queued. docs/app.md says only that its validity may shrink.

Cause: each start of the app counts as a reboot, so the header has the earliest time that the message can have
(crates/device-core/src/outbox/queue/dating.rs, `with_dates`). The recipient gives that bound out as `sent_at`, though
it is marked as unsure (crates/device-core/src/inbox/order.rs:339), and the app and `recv` show it as the time.
"""

import time

import pytest

from harness.browser import Phone, team
from harness.command import need

OFFLINE_SECONDS = 15


@pytest.mark.bug("truth-310")
def test_no_recipient_is_told_a_time_from_before_she_wrote(deploy, control):
    net, ana = team(deploy)
    ana.go_offline()
    ana.lock()
    time.sleep(OFFLINE_SECONDS)
    ana.unlock()
    ana.open("ridge")
    written = time.time()
    ana.write("The bridge is open now")
    if not control:
        ana.lock()
        ana.unlock()
        ana.open("ridge")
    ana.come_online()
    ana.expect("Sent, not yet delivered")
    bundles = net.recv("hq").bundles
    need(len(bundles) == 1, bundles)
    early = written - bundles[0].get("sent_at", written * 1000) / 1000
    assert early < OFFLINE_SECONDS - 3, f"it is dated {early:.0f} s before she wrote it"
    assert control or bundles[0]["sent_after"] <= written * 1000


@pytest.mark.bug("truth-310")
def test_the_app_does_not_pass_its_arrival_off_as_its_time(deploy, control):
    net, ana = team(deploy)
    ben = Phone(net, "ben")
    ben.enrol()
    ana.expect("ben")
    ana.go_offline()
    ana.lock()
    time.sleep(3)
    ana.unlock()
    ana.open("ben")
    ana.write("The bridge is open now")
    if not control:
        ana.lock()
        ana.unlock()
    ana.come_online()
    ben.open("ana")
    ben.expect("The bridge is open now")
    assert control or ("Written some time after" in ben.text() and "Came at" in ben.text()), ben.text()
