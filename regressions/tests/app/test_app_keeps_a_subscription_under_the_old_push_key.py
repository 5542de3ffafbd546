"""After the push bridge has got a new key, no phone is woken again, though each app says that notifications are on.

A subscription is bound to the key that it was made with (RFC 8292, 4.2). The bridge's key lies on every relay's host,
so it has to change when one is seized. The app has the new `pushKey`, and goes on handing in the old subscription.

Promise (docs/app.md): notifications need the bridge's public key in config.json. "To update, replace the files."

Cause: `renewSubscription` (app/src/page/push.ts) does not compare the subscription's key with `pushKey`.
Control: the key stays.
"""

import base64
import json
import os
import shutil

import pytest

from harness.browser import team
from harness.command import need, wait_for

# A browser subscribes at its maker's service, which no scene may need.
PUSH_MANAGER = """
const bytes = (text) => Uint8Array.from(atob(text.replaceAll("-", "+").replaceAll("_", "/")), (it) => it.charCodeAt(0));
const made = () => ({
  endpoint: `https://push.example.org/${localStorage.made}`,
  options: { applicationServerKey: bytes(localStorage.made).buffer, userVisibleOnly: true },
  getKey: (name) => new Uint8Array(name === "auth" ? 16 : 65).fill(7).buffer,
  unsubscribe: async () => localStorage.removeItem("made"),
});
PushManager.prototype.getSubscription = async () => (localStorage.made ? made() : null);
PushManager.prototype.subscribe = async ({ applicationServerKey }) => {
  localStorage.made ??= applicationServerKey;
  if (localStorage.made !== applicationServerKey) throw new DOMException("", "InvalidStateError");
  return made();
};
"""


@pytest.mark.bug("app-971")
def test_app_subscribes_anew_or_says_that_notifications_are_off(deploy, control, tmp_path, monkeypatch):
    old, new = (base64.urlsafe_b64encode(b"\4" + os.urandom(64)).decode().rstrip("=") for _ in range(2))
    app = shutil.copytree(os.environ["POSTERN_APP"], tmp_path / "app")
    (app / "config.json").write_text(json.dumps({"pushKey": old}))
    monkeypatch.setenv("POSTERN_APP", str(app))
    _, ana = team(deploy)
    ana.run("await context.grantPermissions(['notifications']); await context.addInitScript($[0])", PUSH_MANAGER)
    ana.run("await page.evaluate($[0])", f"(() => {{ {PUSH_MANAGER} }})()")
    ana.tap("Settings")
    ana.tap("Turn notifications on")
    ana.expect("Turn notifications off")

    key = old if control else new
    (app / "config.json").write_text(json.dumps({"pushKey": key}))
    # Past the browser's cache.
    served = ana.run("return page.evaluate(async () => (await fetch('config.json', { cache: 'reload' })).json())")
    need(served == {"pushKey": key}, f"the app reads {served}")
    ana.tap("Lock now")
    ana.expect("Postern is locked")
    ana.unlock()
    ana.expect("Up to date.")
    ana.tap("Settings")

    def is_honest():
        return ana.run("return page.evaluate(() => localStorage.made)") == key or "notifications on" in ana.text()

    assert wait_for(is_honest, 15), "it says that notifications are on, with a subscription under the old key"
