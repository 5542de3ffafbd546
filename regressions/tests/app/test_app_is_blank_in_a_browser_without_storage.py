"""In a browser that has no `navigator.storage`, such as WebKitGTK 2.50, the app is an empty page.

Promise (app/texts/en.json): such a browser is told that "Postern needs an up-to-date browser".

Cause: the check, `"getDirectory" in navigator.storage` (app/src/page/engine.ts), throws before anything is drawn.
Control: the browser has `navigator.storage`, and lacks only `getDirectory`.
"""

import pytest

from harness.browser import Phone
from harness.web import network_with_certificates


@pytest.mark.bug("app-972")
def test_she_is_told_that_the_browser_will_not_do(deploy, control):
    ana = Phone(network_with_certificates(deploy))
    ana.start("config.json")
    lacking = "StorageManager.prototype.getDirectory" if control else "Navigator.prototype.storage"
    ana.run("await context.addInitScript($[0]); await page.goto($[1])", f"delete {lacking}", ana.url)
    assert ana.shows("Postern needs an up-to-date browser", 10), f"it shows {ana.text()!r}"
