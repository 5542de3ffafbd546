"""Every screen says for good that her message to a mission was "Not delivered in time", though the lead has read it.

She wrote it offline. The browser has lost the writes of the connection that sent it, as it may in a power cut
(docs/app.md), and she is away for ten days. The command says `unknown` of such an order.

Promise (docs/device-library.md): `expired` means that the recipient has not had the bundle.

Cause: the app's device takes its store for one that is never set back, and asks no custodian (`has_never_left` in
crates/device-core/src/outbox/set_aside.rs). Control: it goes to the lead by name, and a late receipt puts it right.
"""

import shutil

import pytest

from harness.browser import team
from harness.command import need, wait_for
from harness.machines import let_hours_pass


@pytest.mark.bug("app-737")
def test_it_is_delivered_or_may_have_arrived(deploy, control):
    net, ana = team(deploy)
    chat = "hq" if control else "ridge"

    def come_back():
        ana.come_online()
        ana.start()
        ana.unlock()
        ana.open(chat)

    ana.go_offline()
    ana.open(chat)
    ana.write("We need water")
    ana.close()
    kept = shutil.copytree(ana.profile, net.root / "kept", symlinks=True)
    come_back()
    ana.expect("Sent, not yet delivered")
    ana.close()
    need(net.recv("hq").texts == ["We need water"], "hq has not got it")
    shutil.rmtree(ana.profile)
    kept.rename(ana.profile)
    let_hours_pass(net, 10 * 24, "hq")
    come_back()
    ana.expect("Up to date.")
    assert wait_for(lambda: ana.text(".own .tone-delivered, .own .tone-unsure"), 30), ana.text()
