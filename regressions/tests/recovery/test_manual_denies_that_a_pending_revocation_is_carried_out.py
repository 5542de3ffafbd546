"""docs/authority.md says of a `revoke --yes` that exits with 3 while the authority waits for relays: "Such a request
is not carried out, then or later", and that `status` lists it under `restriction_held_up`. One by name, in a
restore with most relays heard, is carried out.

The command itself says so ("it goes on"). But a script sees only exit code 3, and an operator who has named the
wrong phone and trusts the manual loses that phone and its mail. The behaviour is the safer one, so it is the page
that is wrong.

Cause: docs/authority.md leaves out the case of crates/authority/src/leader/admin/session/closed.rs.
"""

import time
from pathlib import Path

import pytest

from harness.command import ROOT, need
from harness.deployment import RELAYS
from harness.outages import PENDING, relays_return

CLAIM = "may exit with 3. **Such a request is not carried out, then or later.**"


@pytest.mark.bug("restore-212")
def test_the_manual_is_true_of_a_revocation_that_exits_with_3(deploy, control):
    """Control: it selects a mission, and not a name."""
    net = deploy(partitions=8)
    net.pair("ana", "ben")
    backup = net.backup()
    net.nodes.kill(*net.nodes.authorities, RELAYS[2])
    net.load_backup(backup)
    net.nodes.start(*net.nodes.authorities)
    time.sleep(12)
    selection = ("--mission", "ridge") if control else ("--device", "ben")
    need(net.op("revoke", *selection, "--yes", "--timeout", "5s", must=False).code == PENDING, "it is not pending")
    relays_return(net)

    state = next(it["state"] for it in net.op("device", "list").records if it["name"] == "ben")
    is_claimed = CLAIM in Path(ROOT, "docs/authority.md").read_text()
    assert state == "active" or not is_claimed, f"nobody repeated it, and the phone is {state}"
