"""An operator discards what a stolen phone had sent. The open app goes on saying that it is on hold and may come later.

Promise (the admin API's /openapi.json): a discard deletes it for good.

Cause: the app asks for a new verdict only after a bundle or a notice from a held sender (`follow_link` in
crates/app/src/session.rs), and a discard brings neither. Control: it connects anew.
"""

import pytest

from harness.browser import team
from harness.command import wait_for


@pytest.mark.bug("app-731")
def test_the_hold_ends_with_the_discard(deploy, control):
    net, ana = team(deploy)
    ana.go_offline()
    net.order("hq", "ridge", "Come to the bridge")
    net.op("revoke", "--device", "hq", "--yes")
    ana.come_online()
    ana.expect("removed the phone of hq")
    ana.open("hq")
    ana.expect("They may come later")
    net.op("quarantine", "discard", "--device", "hq", "--yes")

    def has_ended():
        if control:
            ana.come_online()
        return wait_for(lambda: "Up to date." in (text := ana.text()) and "on hold" not in text, 5)

    assert wait_for(has_ended, 30), ana.text()
