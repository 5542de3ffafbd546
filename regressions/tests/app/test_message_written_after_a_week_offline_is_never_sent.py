"""After 8 days with no signal she writes a message, and closes the app. Seconds later it is dropped, unsent.

Promise (docs/app.md): the app works offline, and a message is valid for 7 days. It had shown this one as "Not sent
yet", and then says "May or may not have arrived" of a message that never left the phone. The manual warns of this,
but the app does not.

Cause: each start is a new boot (crates/app/src/session.rs), and a bundle from an earlier boot counts from the last
contact before it (crates/device-core/src/clock.rs).
"""

import pytest

from harness.browser import team
from harness.command import need, wait_for
from harness.machines import let_hours_pass


@pytest.mark.bug("app-4")
def test_it_arrives(deploy, control):
    net, ana = team(deploy)
    ana.close()
    ana.go_offline()
    let_hours_pass(net, (2 if control else 8) * 24, "hq", "ana")
    ana.start()
    ana.unlock()
    ana.open("hq")
    ana.write("We need water")
    need(ana.shows("Not sent yet", where="article"), ana.text())
    ana.close()

    ana.come_online()
    ana.start()
    ana.unlock()
    ana.open("hq")
    ana.expect("Up to date.")
    # No clock of hers can show that it was not written 8 days ago.
    if not control:
        assert ana.shows("Not sent. It may be out of date"), ana.text("article")
        ana.tap("Send it now")
    assert wait_for(lambda: "We need water" in net.recv("hq").texts, 20, 2), f"it shows {ana.text('article')!r}"
