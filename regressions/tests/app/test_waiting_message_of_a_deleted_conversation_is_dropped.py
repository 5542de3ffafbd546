"""She writes to her mission with no signal, and deletes the conversation. After a week offline the message is dropped.

A notice in one member's conversation says that something for him was never sent. It names no mission, and no tap
sends it.

Promise (app/texts/en.json, `forget.warning`): what waits to be sent still goes. And docs/app.md: of a message that may
be too old the app says "Not sent", and one tap sends it, with its files.

Cause: only the entry had the text of a bundle that is set aside, and the deletion took it (crates/app/src/session.rs).
"""

import pytest

from harness.browser import team
from harness.command import need, wait_for
from harness.machines import let_hours_pass


@pytest.mark.bug("app-23")
def test_it_goes_or_one_tap_sends_it(deploy, control):
    net, ana = team(deploy, "ben")
    ana.go_offline()
    ana.lock()
    ana.unlock()
    ana.open("ridge")
    (net.root / "list.txt").write_text("40 tents")
    ana.attach(net.root / "list.txt")
    ana.write("We need water")
    ana.delete_conversation()
    need("We need water" not in ana.text(), ana.text())
    ana.close()
    let_hours_pass(net, (2 if control else 8) * 24, "hq")

    ana.come_online()
    ana.start()
    ana.unlock()
    ana.expect("Up to date.")
    if not control:
        assert ana.shows("Not sent: ridge"), ana.text()
        ana.open("ridge")
        ana.tap("Send it now")
    saved, bundles = net.root / "saved", []

    def has_come():
        bundles.extend(net.dev("hq", "recv", "--save", saved, "--timeout", "3s", must=False).bundles)
        return sorted(file.read_text() for file in saved.glob("*")) == ["40 tents", "We need water"]

    assert wait_for(has_come, 30), (bundles, ana.text())
    assert [it["mission"] for it in bundles] == ["ridge"]
    ana.back()
    assert "never sent" not in ana.text()
    assert ("We need water" in ana.text()) != control
