"""She opens her replacement's link on the locked phone, and unlocks it. The app erases itself, and the invite is gone.

Cause: the app declined an invite as soon as it was unlocked, before it had heard that it was replaced.
Control: the link is a colleague's, and the phone is revoked only after it has connected.
"""

import pytest

from harness.browser import PASSPHRASE, team


@pytest.mark.bug("app-979")
def test_she_joins_with_it(deploy, control):
    net, ana = team(deploy)
    ana.close()
    invite = net.invite("ben") if control else net.op("device", "replace", "ana", "--yes").last["invite"]
    ana.start(f"#{invite}")
    ana.unlock()
    if control:
        ana.expect("takes no further invite")
        net.op("revoke", "--device", "ana", "--yes")
    ana.expect("This phone was removed")
    ana.run("await Promise.all([page.waitForEvent('load'), page.locator('.gate > button').click()])")
    ana.expect("Welcome to Postern")
    assert ("Your invite is here." in ana.text()) != control
    if not control:
        ana.run("await page.getByLabel('Choose a passphrase').fill($[0])", PASSPHRASE)
        ana.tap("Join")
        assert ana.shows("Up to date.", 60), ana.text()
