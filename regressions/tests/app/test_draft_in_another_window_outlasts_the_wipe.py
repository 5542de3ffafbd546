"""What she was writing in one window outlasts a wipe in another, and shows to the next person who joins on that phone.

Promise (docs/app.md): when it hears that it is revoked, it erases everything. Its data is under her passphrase.

Cause: drafts, with their attached files, are cleared only in the window that shows the revocation
(app/src/page/page.tsx:19-24). One that has given way keeps them (app/src/page/engine.ts), and "Use it here" does
not load the page again (app/src/page/gates.tsx:181). The same goes for "Erase everything".
"""

import pytest

from harness.browser import team


@pytest.mark.bug("app-3")
def test_the_next_person_sees_nothing_of_hers(deploy, control):
    net, phone = team(deploy)
    phone.open("hq")
    phone.type("The witness is at the clinic")
    if not control:
        phone.run("it.first = page; it.page = await context.newPage(); await it.page.goto($[0])", phone.url)
        phone.tap("Use it here")
        phone.unlock()
        phone.expect("Up to date.")
    net.op("revoke", "--device", "ana", "--yes")
    phone.expect("its messages are erased")
    if control:
        phone.tap("Use another invite")
    else:
        phone.run("await page.close(); it.page = it.first")
        phone.tap("Use it here")
    phone.run(
        """
        await page.getByLabel("Or paste the invite").fill($[0]);
        await page.getByLabel("Choose a passphrase").fill("somebody else's words");
        """,
        net.invite("zed"),
    )
    phone.tap("Join")
    phone.expect("Up to date.")
    phone.open("hq")
    assert phone.run("return page.locator('textarea').inputValue()") == ""
