"""An app that was joined at `…/index.html` does not start offline from that address, and gives no warning of that.

Promise (docs/app.md): the app works offline. `device add --app` takes such an address.

Cause: the service worker keeps the page only as `./` (app/tools/bundle.js), and `caches.match` compares whole paths
(app/src/worker/offline.ts). Locking the app loads `location.pathname` again (app/src/page/invite.ts), so with no
network it ends on the browser's error page.
"""

import pytest

from harness.browser import Phone
from harness.web import network_with_certificates


@pytest.mark.bug("app-16")
def test_she_can_unlock_it_again_while_offline(deploy, control):
    net = network_with_certificates(deploy)
    app, page = Phone(net), "" if control else "index.html"
    if net.op("device", "add", "ben", "--mission", "ridge", "--app", app.url + page, must=False).code:
        assert not control
        return
    app.enrol(page)
    app.run("await page.waitForFunction(() => navigator.serviceWorker.controller)")
    app.site.shutdown()
    app.site.server_close()
    app.run("""
        await page.getByRole("button", { name: "Settings" }).click();
        await page.locator("dialog .main").click();
        await page.getByText("Postern is locked").waitFor({ timeout: 15000 }).catch(() => {});
    """)
    assert "Postern is locked" in app.text(), app.run("return page.url()")
