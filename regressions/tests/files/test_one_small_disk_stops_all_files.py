"""One of three relays has a small disk, which files for an offline phone fill. Then nobody can send a photo, though the
other two zones have ample room.

Cause: files stop at three quarters of their room (crates/relay/src/custody/mail/allowance.rs), so that disk never
counted as short for everyone, and each sender was told that it had used its share. Control: one film waits.
"""

import pytest

from harness.command import MIB
from harness.files import attach, make_file

CAMERAS = [f"camera-{n}" for n in range(8)]


@pytest.mark.bug("file-412")
def test_a_photo_goes_by_the_two_zones_that_have_room(deploy, control):
    net = deploy(disks={"south-0": 96})
    net.add("hq", "ana", "offline", *CAMERAS, zone="south")
    net.grant_all([("hq", "ana"), *((camera, "offline") for camera in CAMERAS)])
    for camera in CAMERAS[: 1 if control else None]:
        attach(net, camera, "offline", make_file(net, "film", 15 * MIB), "--timeout", "1s", must=False)
        # It ends once the relays have taken all that they will.
        net.dev(camera, "outbox", "--sync", "--timeout", "120s", must=False)

    photo = attach(net, "hq", "ana", make_file(net, "photo", 2 * MIB), "--timeout", "30s", must=False)
    assert photo.code == 0, photo.errors
