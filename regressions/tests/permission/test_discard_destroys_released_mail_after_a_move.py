"""`quarantine discard` destroys released, uncollected mail with no `--released-too`, if its sender has changed
missions since the release.

Step 5 of docs/respond-to-a-theft.md releases the owner's report. She is then posted elsewhere, which holds the
edge: her report is now a leaver's last one, which a release or her return would deliver. The discard of "the rest"
deletes it. Without the move (the control) it is refused.

Cause: `released_before` (crates/authority/src/leader/admin/quarantine/mod.rs) takes the earlier of the quarantine's
release and the hold's, and the hold has none. So discard.rs and the guard at mod.rs take the edge for one on which
nothing was released.
"""

import time

import pytest

from harness.missions import time_of_loss


@pytest.mark.bug("permit-211")
def test_a_discard_spares_released_mail_that_is_held(net, control):
    net.team("ana", "hq")
    net.send("ana", "hq", "the owner's report")
    lost = time_of_loss()
    net.send("ana", "hq", "from the thief")
    net.op("revoke", "--device", "ana", "--yes")
    release = ("quarantine", "release", "--device", "ana", "--before", lost, "--yes")
    net.op(*release)
    if not control:
        net.op("mission", "move", "ridge", "harbour", "ana", "--yes")

    discard = net.op("quarantine", "discard", "--device", "ana", "--yes", must=False)
    net.op(*release, must=False)
    time.sleep(1)
    got = net.recv("hq")
    assert got.texts == ["the owner's report"], (
        f"the discard exited with {discard.code}, and the released report is gone: {got}"
    )
