"""After a node's replacement, the manual's `authority list --save` takes the backups' key away from their timer.

The guide installs that key as /etc/postern/backup.toml: the file is `postern-backup`'s, and the folder root's. So
its owner cannot run `--save`, and only root can. That succeeds, and leaves the file to root with mode 0600. Every
later daily backup fails with "Permission denied", which neither `status` nor an alert tells.

Promise: operators run `authority list --save` after a replacement, and the timer backs up daily.

Cause: `Profile::save` (crates/operator/src/profile.rs) goes through `write_secret` (crates/net/src/secret.rs),
which makes a new file as the caller. It is restore-209's cause at another place, so a fix inside `restore` would
miss it.
"""

import os
import shutil
from pathlib import Path

import pytest

from harness.command import CURRENT

USER = 65534


@pytest.mark.bug("restore-221")
def test_the_timer_still_backs_up(deploy, control):
    """Control: the key's folder is its user's too, so that nobody turns to root."""
    net = deploy(partitions=8)
    # A place that the user can reach. The mount is only in the scene's namespace.
    place = Path(os.environ["RUNTIME_DIRECTORY"], f"package-{net.host}")
    place.parent.parent.chmod(0o711)
    net.mount(place, 300)
    program, as_user, key = shutil.copy(CURRENT, place), place / "as-user", place / "etc/backup.toml"
    as_user.write_text(f'#!/bin/sh\nexec setpriv --reuid {USER} --regid {USER} --clear-groups {program} "$@"\n')
    as_user.chmod(0o755)
    key.parent.mkdir()
    shutil.copy(net.add_operator("backups", "admin"), key)
    for path in (place, key, *[key.parent] * control):
        os.chown(path, USER, USER)
    net.call("timer", ["--admin", key, "authority", "backup", place / "first"], True, as_user)

    net.replace_node("west")
    save = ["--admin", key, "authority", "list", "--save"]
    if net.call("operator", save, False, as_user).code != 0:
        net.call("operator", save, True, None)
    backup = net.call("timer", ["--admin", key, "authority", "backup", place / "second"], False, as_user)
    assert backup.code == 0, backup
