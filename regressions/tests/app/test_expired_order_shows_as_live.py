"""An order whose validity has ended on the phone still shows as urgent, and calls her from every screen.

Cause: the app did not keep a message's expiry. Control: the order is valid for a day.
"""

import time

import pytest

from harness.browser import team


@pytest.mark.bug("app-975")
def test_it_shows_as_out_of_date_and_stays_unread(deploy, control):
    net, ana = team(deploy)
    net.order("hq", "ridge", "Cross the bridge", "--urgent", "--valid-for", "1d" if control else "20s")
    ana.expect("Please acknowledge: ridge")
    time.sleep(40)
    assert ("Please acknowledge" in ana.text()) == control, ana.text()
    assert ana.run("return page.title()") == "(1) Postern"
    ana.open("ridge")
    ana.expect("Cross the bridge")
    assert ("Out of date since" in ana.text(), "URGENT" in ana.text()) == (not control, control), ana.text()


@pytest.mark.bug("app-975")
def test_the_phones_own_clock_silences_no_order(deploy, control):
    """Offline after a start, the app has only that clock. Control: it is right, and not two days ahead."""
    net, ana = team(deploy)
    net.order("hq", "ridge", "Cross the bridge", "--urgent", "--valid-for", "1d")
    ana.expect("Please acknowledge: ridge")
    ana.go_offline()
    ana.lock()
    ahead = 0 if control else 2 * 86_400_000
    ana.run(
        "await page.workers().at(-1).evaluate((ms) => { const now = Date.now; Date.now = () => now() + ms; }, $[0])",
        ahead,
    )
    ana.unlock()
    assert ana.shows("Please acknowledge: ridge"), ana.text()
    ana.open("ridge")
    ana.expect("URGENT")
    assert ("It may be out of date since" in ana.text()) != control, ana.text()
