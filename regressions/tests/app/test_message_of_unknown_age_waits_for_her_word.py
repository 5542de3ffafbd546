"""A message that may be over a week old does not go by itself. She is told, and one tap sends it as she made it.

Promise (docs/app.md): a message is valid for 7 days, and none is dropped in silence.
"""

import pytest

from harness.browser import team
from harness.command import need, wait_for
from harness.machines import let_hours_pass


@pytest.mark.bug("app-4")
def test_she_is_told_and_one_tap_sends_it(deploy, control):
    net, ana = team(deploy)
    ana.go_offline()
    ana.lock()
    ana.unlock()
    ana.open("ridge")
    (net.root / "list.txt").write_text("40 tents")
    ana.attach(net.root / "list.txt")
    ana.run("await page.getByLabel('Urgent').check()")
    ana.write("We need water")
    need(ana.shows("Not sent yet", where="article"), ana.text())
    ana.close()
    let_hours_pass(net, (2 if control else 8) * 24, "hq")

    ana.come_online()
    ana.start()
    ana.unlock()
    ana.expect("Up to date.")
    if not control:
        assert ana.shows("Not sent: ridge"), ana.text()
        ana.open("hq")
        ana.write("Still here")
        ana.expect("Sent, not yet delivered")
        got = net.recv("hq")
        assert (got.texts, got.of("skipped")) == (["Still here"], [])
        ana.open("ridge")
        ana.tap("Send it now")
        ana.expect("Sent, not yet delivered")
        assert ana.messages() == ["We need water"]
        assert "Not sent" not in ana.text()
    saved, bundles = net.root / "saved", []

    def has_come():
        bundles.extend(net.dev("hq", "recv", "--save", saved, "--timeout", "3s", must=False).bundles)
        return [file.read_text() for file in saved.glob("*.txt")] == ["40 tents"]

    assert wait_for(has_come, 30), (bundles, [*saved.glob("*")], ana.text())
    assert [(it["mission"], it["urgent"]) for it in bundles] == [("ridge", True)]
