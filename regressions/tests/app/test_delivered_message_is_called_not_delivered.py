"""Every screen says "Not delivered" of a message whose receipt has come.

The browser has lost the writes that followed her tap, as it may in a power cut (docs/app.md), and she is away for
ten days. The message counts as expired until the receipt comes, or for good if it had no date.
In the control it never left.

Cause: the app's device took its own store's word that the message had never left, and asked no custodian.
"""

import shutil
import time

import pytest

from harness.browser import team
from harness.command import need, wait_for
from harness.deployment import RELAYS
from harness.machines import Machines, let_hours_pass

WATCH = """
await page.evaluate(() => {
  const look = () => (window.hasFailed ||= document.querySelector(".tone-failed") !== null);
  new MutationObserver(look).observe(document.body, { subtree: true, childList: true, attributes: true });
});
"""


@pytest.mark.bug("app-451")
@pytest.mark.parametrize("written", ["dated", "undated"])
def test_it_is_never_called_undelivered_or_unsent(deploy, control, written):
    # Relays that have restarted together with the authority can vouch for no dated message.
    stays_up, machines = control and written == "dated", []

    def deploy_on_machines(**options):
        net = deploy(**options)
        machines.append(Machines(net, "operator", "hq", *net.nodes, *RELAYS))
        return net

    net, ana = team(deploy_on_machines if stays_up else deploy)

    def come_back():
        ana.come_online()
        ana.start()
        ana.run(WATCH)
        ana.unlock()
        ana.open("hq")

    ana.go_offline()
    if written == "undated":
        ana.lock()
        ana.unlock()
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
    if stays_up:
        machines[0].shift_clocks(10 * 86_400)
        time.sleep(6)
        net.op("authority", "confirm-time")
        net.settle()
    else:
        let_hours_pass(net, 10 * 24, "hq")
    come_back()
    ana.expect("Up to date.")
    need(wait_for(lambda: not ana.text(".own .tone-waiting"), 60), ana.text())
    if control:
        assert ana.shows("Not delivered in time" if written == "dated" else "Not sent. It may be"), ana.text()
    else:
        assert ana.shows("Delivered" if written == "dated" else "May or may not have arrived"), ana.text()
    assert ana.run("return page.evaluate(() => window.hasFailed ?? false)") == control
