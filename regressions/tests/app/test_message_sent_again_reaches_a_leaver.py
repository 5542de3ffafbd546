"""A mission's message that she sends again reaches someone whose leaving was committed before her tap.

Promise (docs/missions.md): once a leaving is committed, no relay hands that mission's orders to the leaver.

Cause: it went again by name, and another mission kept the edge open (crates/app/src/sending.rs).
"""

import pytest

from harness.browser import team
from harness.command import need, wait_for

AGAIN = "Send to those who missed it"


@pytest.mark.bug("app-452")
@pytest.mark.parametrize("leaves", ["before", "after"])
def test_it_goes_only_to_members_who_missed_it(deploy, control, leaves):
    net, ana = team(deploy, "ben")

    def change_members(when):
        if when == leaves:
            net.add("cy")
            if not control:
                net.op("mission", "leave", "ridge", "ben", "--yes")

    net.op("mission", "set", "other", "--talk", "all")
    net.op("mission", "join", "other", "ana", "ben")
    ana.open("ridge")
    ana.write("We take the north road")
    ana.expect("Sent, not yet delivered: ben and hq")
    net.replace_phone("ben", "new-ben", "--broken")
    ana.expect(AGAIN)
    ana.go_offline()
    change_members("before")
    ana.tap(AGAIN)
    ana.come_online()
    need(wait_for(lambda: len(ana.messages()) == 2 and not ana.text(".own .tone-waiting"), 60), ana.text())
    change_members("after")
    bundles = net.recv("new-ben").bundles
    assert len(bundles) == control, bundles
    assert [len(net.recv(name).bundles) for name in ("hq", "cy")] == [1, 0]
