"""Step 5 of the upgrade leaves one backup, and a restore from it delivers nothing until the root key is fetched.

The step says to take a backup, destroy the earlier ones, and then run `rotate-key`. So the backup lacks the signing
key.

Promise: docs/authority.md says to take a backup *after* each change of key, and the step contradicts that.

Cause: the order in docs/upgrading.md. The scene follows that page.
"""

import pytest

from harness.command import ROOT
from harness.samples import no_devices


@pytest.mark.bug("restore-222")
def test_the_backup_of_step_5_restores_unaided(left_by, control):
    """Control: the backup is taken last."""
    net, _ = left_by("0.4.0", no_devices)
    net.upgrade_stopped()
    backup = net.backup()
    folders = [net.root / "offline" / name for name in net.nodes.authorities]
    net.op("authority", "rotate-key", "--root-key", net.root_key, "--vouch-for", *folders)
    manual = (ROOT / "docs/upgrading.md").read_text().partition("## From 0.4.0")[2].lower()
    is_backup_last = control or manual.index("--vouch-for") < manual.index("take a new backup")
    net.restore(net.backup("later") if is_backup_last else backup)
    assert net.becomes_well(30), net.advice()
