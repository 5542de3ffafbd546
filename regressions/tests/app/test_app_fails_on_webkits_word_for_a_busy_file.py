"""In WebKit, a window that takes the app over from another says "Postern has stopped".

The new worker opens the store's files while the other window's worker is still ending, and is meant to wait for it.
The standard calls a file that is in use `NoModificationAllowedError`. WebKit, which every browser on an iPhone uses,
calls it `InvalidStateError` (`createSyncAccessHandle` in its FileSystemStorageHandle.cpp).

Promise (app/src/worker/worker.ts): "Another tab's may take a moment to end."

Cause: `openFile` and `REASONS` (worker.ts) know only the standard's name.
Here Chromium is given WebKit's name, and the first window is busy for a second. Control: the standard's name.
"""

import os
import shutil

import pytest

from harness.browser import team
from harness.command import wait_for

AS_IN_WEBKIT = """
const openHandle = FileSystemFileHandle.prototype.createSyncAccessHandle;
FileSystemFileHandle.prototype.createSyncAccessHandle = function () {
  return openHandle.call(this).catch((error) => {
    throw error.name === "NoModificationAllowedError" ? new DOMException("", "InvalidStateError") : error;
  });
};
"""
BUSY = "await page.evaluate(() => void setTimeout(() => { for (const end = Date.now() + 1000; Date.now() < end; ); }))"


@pytest.mark.bug("app-972")
def test_second_window_waits_for_the_first(deploy, control, tmp_path, monkeypatch):
    app = shutil.copytree(os.environ["POSTERN_APP"], tmp_path / "app")
    worker = next(app.glob("worker-*.js"))
    worker.write_text(("" if control else AS_IN_WEBKIT) + worker.read_text())
    monkeypatch.setenv("POSTERN_APP", str(app))
    # The service worker would refuse a file that has changed.
    (app / "offline.js").write_text("")
    _, ana = team(deploy)
    ana.run("it.first = page; it.page = await context.newPage(); await it.page.goto($[0])", ana.url)
    ana.expect("Postern is open in another window")
    ana.run(BUSY.replace("page.", "it.first."))
    ana.tap("Use it here")
    wait_for(lambda: "Postern is locked" in ana.text() or "Postern has stopped" in ana.text(), 20)
    assert "Postern is locked" in ana.text()
