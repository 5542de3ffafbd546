"""A phone whose disk is full hears that it is revoked, erases nothing, and goes on showing its mail.

The app has 17 MB of mail, and a download takes whatever room the disk has. In the control the disk is as full, but
nothing else writes to it, as under the quota of the app's own test.

Promise (docs/app.md): when it hears that it is revoked, it erases everything.

Cause: giving the reserve up takes a compaction, which first hands one whole file's room back to the file system
(crates/app-store/src/log.rs). If another program takes some of that, the files no longer fit, and every later write
fails (log.rs). The wipe waits until the device has stored its revocation (crates/app/src/engine.rs,
crates/device-core/src/parts.rs), though erasing needs no room.
"""

import contextlib
import os
import shutil
import threading
import time

import pytest

from harness.browser import team
from harness.command import MIB, need, wait_for


def fill_her_disk(deploy, control):
    def prepare(phone):
        phone.net.mount(phone.profile, 192)
        phone.keep_data()

    net, ana = team(deploy, prepare=prepare)
    need(ana.run("return page.evaluate(() => navigator.storage.persisted())"), "the browser may delete her data")
    file = net.root / "map.pdf"
    file.write_bytes(os.urandom(8 * MIB))
    for text in ("The convoy's route", "The convoy leaves at dawn"):
        net.dev("hq", "send", "--to", "ana", "--attach", file, "--", text)
    ana.open("hq")
    need(wait_for(lambda: ana.text().count("Save (") == 2, 60), "the files did not come")
    is_over = threading.Event()
    net.cleanups.callback(is_over.set)

    def download():
        with (ana.profile / "video").open("ab", buffering=0) as video:
            while not is_over.wait(0.005):
                with contextlib.suppress(OSError):
                    video.write(bytes(MIB // 4))

    threading.Thread(target=download, daemon=True).start()
    need(wait_for(lambda: not shutil.disk_usage(ana.profile).free, 30), "the disk is not full")
    if control:
        is_over.set()
    net.send_bytes("hq", "ana", 20_000)
    time.sleep(3)
    return net, ana, is_over


@pytest.mark.bug("app-3")
@pytest.mark.parametrize("app", ["open", "locked"])
def test_it_erases_everything(deploy, control, app):
    net, ana, _ = fill_her_disk(deploy, control)
    if app == "locked":
        ana.lock()
    net.op("revoke", "--device", "ana", "--yes")
    if app == "locked":
        ana.unlock()
    assert ana.shows("This phone was removed", 45), f"45 s after the commit it shows {ana.text()[:300]!r}"


@pytest.mark.bug("app-3")
def test_one_that_is_not_revoked_gets_its_mail_once_there_is_room(deploy, control):
    net, ana, is_over = fill_her_disk(deploy, control)
    net.send("hq", "ana", "Wait for us")
    time.sleep(20)
    is_over.set()
    (ana.profile / "video").unlink()
    assert ana.shows("Wait for us", 60), ana.text()[:300]


@pytest.mark.bug("app-24")
def test_a_full_disk_is_not_called_a_missing_connection(deploy, control):
    _, ana, _ = fill_her_disk(deploy, control)
    assert not ana.shows("No connection", 20)
