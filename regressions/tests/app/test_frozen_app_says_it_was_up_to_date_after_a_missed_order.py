"""A frozen app that thaws with no signal says "Last up to date" of that very moment, though an older order waits.

Phones and browsers freeze what is in the background, and the monotonic clock runs on. Here the browser is stopped
for 130 s, loses its signal, and an order is accepted. She comes back to the app, which then says for as long as she
is offline that she had everything two minutes after that order. After a night it would be wrong by the night. If
the page gets no `visibilitychange`, it first says "Up to date." for 10 s.

Promise (docs/promises.md, P7): *caught up* means that the device has every bundle that was accepted before.

Cause: each turn stamps the present time while no delay is known (crates/app/src/session.rs), and not the time of
the relay's last word. The first turn after the thaw is the overdue timer's, in which the link still counts as good.
"""

import re
import signal
import time

import pytest

from harness.browser import team
from harness.command import need, utc


@pytest.mark.bug("app-13")
def test_the_time_is_not_after_the_order(deploy, control):
    net, ana = team(deploy)
    if not control:
        ana.signal(signal.SIGSTOP)
    for path in ana.paths.values():
        path.stall()
    net.send("hq", "ana", "Leave now", "--urgent")
    accepted = time.time()
    time.sleep(130)
    ana.signal(signal.SIGCONT)
    ana.run("await page.evaluate(() => document.dispatchEvent(new Event('visibilitychange')))")
    ana.expect("No connection.")
    need("Leave now" not in ana.text(), "the order has come")
    # It shows whole minutes, and may take some seconds to notice a dead link.
    too_late = {utc(accepted + 60 * minutes, "%H:%M") for minutes in range(2, 6)}
    said = re.findall(r"Last up to date: (\d\d:\d\d)", ana.text())
    assert not too_late & set(said), f"it says {said}, and lacks an order of {utc(accepted, '%H:%M:%S')}"
