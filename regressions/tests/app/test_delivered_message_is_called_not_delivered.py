"""Every screen says "Not delivered" of a message whose receipt has come.

The browser has lost the writes that followed her tap, as it may in a power cut (docs/app.md), and she is away for
ten days. The message counts as expired until the receipt comes, a moment later. In the control it never left.

Cause: a late receipt ended only the call of a message that was `unknown` (crates/app/src/following.rs).
"""

import shutil

import pytest

from harness.browser import team
from harness.command import need
from harness.machines import let_hours_pass


@pytest.mark.bug("app-451")
def test_a_late_receipt_ends_the_call(deploy, control):
    net, ana = team(deploy)

    def come_back():
        ana.come_online()
        ana.start()
        ana.unlock()
        ana.open("hq")

    ana.go_offline()
    ana.open("hq")
    ana.write("We need water")
    ana.close()
    if not control:
        kept = shutil.copytree(ana.profile, net.root / "kept", symlinks=True)
        come_back()
        ana.expect("Sent, not yet delivered")
        ana.close()
        need(net.recv("hq").texts == ["We need water"], "hq has not got it")
        shutil.rmtree(ana.profile)
        kept.rename(ana.profile)
    let_hours_pass(net, 10 * 24, "hq")
    come_back()
    ana.expect("Not delivered in time" if control else "Delivered")
    ana.back()
    assert ("Not delivered: hq" in ana.text()) == control, ana.text()
