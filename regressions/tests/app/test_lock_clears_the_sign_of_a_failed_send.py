"""A send has failed, and the app is locked or closed. Afterwards "Not sent" is gone, and the list shows nothing of it.

The text is still in that conversation's draft, but nothing leads her there.

Promise (docs/app.md): a draft outlasts a lock. No send is to fail with no word.

Cause: the refusal is only in the page's memory (app/src/page/drafts.ts). The stored draft does not say that she has
tapped Send (crates/app/src/history.rs).
"""

import pytest

from harness.browser import team


@pytest.mark.bug("app-22")
def test_it_still_says_not_sent(deploy, control):
    _, ana = team(deploy)
    ana.open("hq")
    ana.write("x" * 10_001)
    ana.back()
    ana.expect("Not sent: hq")
    if not control:
        ana.lock()
        ana.unlock()
    ana.expect("Up to date.")
    assert ana.shows("Not sent", 5), ana.text()
    ana.open("hq")
    ana.expect("it is too long")
    ana.type("Shorter")
    ana.tap("Send")
    ana.expect("Sent, not yet delivered")
    ana.lock()
    ana.unlock()
    ana.expect("Up to date.")
    assert "Not sent" not in ana.text()


@pytest.mark.bug("app-22")
def test_so_does_a_send_that_a_lock_has_cut_short(deploy, control):
    net, ana = team(deploy)
    ana.open("hq")
    (net.root / "patients.txt").write_text("names")
    ana.attach(net.root / "patients.txt")
    ana.type("The list")
    ana.expect("Goes unchanged")
    if not control:
        ana.run("await page.evaluate(() => { Blob.prototype.arrayBuffer = () => new Promise(() => {}) })")
    ana.tap("Send")
    ana.expect("Sent, not yet delivered" if control else "Preparing.")
    ana.lock()
    ana.unlock()
    ana.expect("Up to date.")
    assert ("Not sent: hq" in ana.text()) != control, ana.text()
