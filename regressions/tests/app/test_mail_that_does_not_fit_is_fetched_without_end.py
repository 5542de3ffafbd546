"""Mail for which a real disk has no room waits at the relays, and comes once there is some.

Promise (docs/app.md): what does not fit waits.
"""

import shutil
import time

import pytest

from harness.browser import team
from harness.command import wait_for


@pytest.mark.bug("app-8")
def test_it_waits_and_then_comes(deploy, control):
    net, ana = team(deploy, prepare=lambda phone: phone.net.mount(phone.profile, 128))
    time.sleep(5)
    videos = ana.profile / "videos"
    videos.write_bytes(bytes(0 if control else shutil.disk_usage(ana.profile).free - 3_000_000))
    for _ in range(12):
        net.send_bytes("hq", "ana", 700_000)
    time.sleep(30)
    assert sum(path.bytes_down for path in ana.paths.values()) <= 3 * 12 * 700_000
    videos.unlink()
    assert wait_for(lambda: ana.text(".row .count") == "12", 60), ana.text()
