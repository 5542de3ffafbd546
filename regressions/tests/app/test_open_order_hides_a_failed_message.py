"""Her message has failed, and no screen outside its conversation says so while that has an urgent order which she has
not acknowledged.

Promise (docs/app.md): a message that fails for everyone, or for a replaced phone, shows on every screen until she
sends it again or leaves it.

Cause: `elsewhere` and `row` take only each conversation's most pressing call (crates/app/src/view.rs). Control: the
order is not urgent.
"""

import pytest

from harness.browser import team


@pytest.mark.bug("app-732")
def test_both_calls_show(deploy, control):
    net, ana = team(deploy)
    ana.open("hq")
    ana.write("We need a doctor")
    ana.expect("Sent, not yet delivered")
    ana.back()
    net.replace_phone("hq", "new-hq", "--broken")
    ana.expect("Not delivered: hq")
    net.send("new-hq", "ana", "Report now", *[] if control else ["--urgent"])
    ana.expect("Report now")
    assert ana.shows("Not delivered", 5), ana.text()

    for number in range(12):
        net.send("new-hq", "ana", f"Note {number}")
    ana.open("hq")
    ana.expect("Note 11")
    ana.run("await page.getByText('Note 11').last().scrollIntoViewIfNeeded()")
    assert ana.shows("Not delivered", 5, "main .call"), ana.text()
