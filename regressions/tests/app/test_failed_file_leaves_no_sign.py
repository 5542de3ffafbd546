"""A file fails after its message's text has arrived, and no screen calls her to it. In the control both fail.

Cause: only the outcomes of bundles were followed (crates/app/src/following.rs).
"""

import pytest

from harness.browser import team


@pytest.mark.bug("app-454")
def test_she_is_called_to_it(deploy, control):
    net, ana = team(deploy)
    ana.open("hq")
    (net.root / "patients.txt").write_text("names")
    ana.attach(net.root / "patients.txt")
    ana.write("The list")
    ana.expect("Sent, not yet delivered")
    if not control:
        net.recv("hq")
        ana.expect("Arrived, but its files not yet")
    net.replace_phone("hq", "new-hq", "--broken")
    ana.back()
    assert ana.shows("Not delivered: hq", 60), ana.text()
    ana.open("hq")
    ana.tap("Write it again")
    ana.expect("Add these files again: patients.txt")
