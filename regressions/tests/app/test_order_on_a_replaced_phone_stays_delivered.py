"""A phone collects an order that nobody opens, and is replaced. The lead sees "Delivered", and cannot resend it.

Cause: the app took a receipt for the last word, and did not keep which phone had signed it.
Control: the order is acknowledged first.
"""

import time

import pytest

from harness.browser import team
from harness.command import need, wait_for


@pytest.mark.bug("app-974")
@pytest.mark.parametrize("lead", ["connected", "away"])
def test_the_lead_is_called_and_sends_it_to_the_new_phone(deploy, control, lead):
    net, ana = team(deploy, "ben")
    ana.open("ridge")
    ana.type("Leave now")
    ana.run("await page.getByLabel('Urgent').check()")
    ana.write("Leave now")
    ana.expect("Sent, not yet delivered: ben and hq")
    if lead == "away":
        ana.go_offline()
    [order], _ = net.recv("ben").bundles, net.recv("hq")
    if control:
        net.dev("ben", "send", "--to", "ana", "--ack", order["id"])
        ana.come_online()
        ana.expect("Acknowledged: ben")
    elif lead == "connected":
        ana.expect("Delivered: ben and hq")
    net.replace_phone("ben", "new-ben", "--broken")
    ana.come_online()
    ana.back()
    if not control:
        assert ana.shows("May not have arrived: ridge"), ana.text()
    ana.open("ben")
    # Beyond any doubt that the clocks leave.
    time.sleep(8)
    ana.write("Welcome back")
    ana.expect("Sent, not yet delivered")
    need(net.recv("new-ben").texts == ["Welcome back"], "the new phone gets no mail")
    ana.expect("Delivered")
    assert "old phone" not in ana.text("main")
    ana.open("ridge")
    assert ("Only on their old phone, and maybe unread: ben" in ana.text()) != control, ana.text()
    if not control:
        ana.tap("Send to those who missed it")
        ana.expect("Sent, not yet delivered: ben")
        assert [len(net.recv(name).bundles) for name in ("new-ben", "hq")] == [1, 0]
    ana.back()
    assert wait_for(lambda: "May not have arrived" not in ana.text("header"), 10), ana.text()
