"""With no signal, "Stop sending" says "Stopped", and the recipient collects the message and its file afterwards.

The request is only on her phone. The app does not count it as "Not sent yet", so nothing tells her to find signal or
to leave the app unlocked. On a suspended phone, the stop turns back into "Sent" with no word, and the message arrives.

Promise (docs/dispatch.md): while a cancellation is `pending`, there is no answer yet.

Cause: `fates` (crates/app/src/view.rs) shows a pending cancellation as `checking`, whose text is for a copy that can go
no more: "Stopped. Checking whether it arrived". It shows `barred` and `over_limit` as nothing.
"""

import pytest

from harness.browser import team
from harness.command import need, wait_for


@pytest.mark.bug("app-311")
def test_nothing_is_collected_after_the_app_says_stopped(deploy, control):
    net, ana = team(deploy)
    ana.open("hq")
    (net.root / "patients.txt").write_text("names")
    ana.attach(net.root / "patients.txt")
    ana.write("The wrong list")
    ana.expect("Sent, not yet delivered")
    if not control:
        ana.go_offline()
        ana.expect("No connection.")
    ana.tap("Stop sending")
    ana.tap("Stop it")
    need(wait_for(lambda: not ana.text("dialog"), 30), ana.text())
    if control:
        need(wait_for(lambda: ana.text(".own :is(.tone-failed, .tone-unsure)"), 60), ana.text())
    fate = ana.text(".own .fate")
    assert not ("Stopped" in fate and net.recv("hq").bundles), fate
    if control:
        assert not net.recv("hq").bundles
    else:
        ana.back()
        assert ana.shows("Stop not confirmed: hq"), ana.text()


@pytest.mark.bug("app-311")
def test_a_suspended_phones_stop_is_called_refused_and_is_made_after_the_resumption(deploy, control):
    net, ana = team(deploy)
    ana.open("hq")
    (net.root / "patients.txt").write_text("names")
    ana.attach(net.root / "patients.txt")
    ana.write("The wrong list")
    ana.expect("Sent, not yet delivered")
    if not control:
        net.op("suspend", "--device", "ana", "--yes")
        ana.expect("has paused this phone")
    ana.tap("Stop sending")
    ana.tap("Stop it")
    if not control:
        assert ana.shows("The stop was refused", 60), ana.text()
        net.op("resume", "--device", "ana", "--yes")
    assert ana.shows("Taken back", 60), ana.text()
    assert not net.recv("hq").bundles
    ana.back()
    assert wait_for(lambda: "Stop not confirmed" not in ana.text(), 30)


@pytest.mark.bug("app-311")
def test_a_stop_that_loses_to_the_resumption_calls_her(deploy, control):
    """Her phone is out of reach when it is resumed. Control: the recipient collects only after it is back."""
    net, ana = team(deploy)
    ana.open("hq")
    (net.root / "patients.txt").write_text("names")
    ana.attach(net.root / "patients.txt")
    ana.write("The wrong list")
    ana.expect("Sent, not yet delivered")
    net.op("suspend", "--device", "ana", "--yes")
    ana.expect("has paused this phone")
    ana.tap("Stop sending")
    ana.tap("Stop it")
    ana.expect("The stop was refused")
    ana.go_offline()
    net.op("resume", "--device", "ana", "--yes")
    need(control or net.recv("hq").bundles, "hq has not got it")
    ana.come_online()
    if control:
        ana.expect("Taken back")
    ana.back()
    assert ana.shows("Stopped too late: hq") != control, ana.text()
    if not control:
        ana.open("hq")
        ana.tap("Leave it")
        assert ana.shows("Some or all of this has arrived")
        ana.back()
    assert wait_for(lambda: "Stop" not in ana.text("header"), 30), ana.text()
