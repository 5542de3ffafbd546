"""`quarantine discard` destroys a released file that is not collected yet, with no `--released-too`.

It follows step 5 of docs/respond-to-a-theft.md: release what the owner sent, and discard the rest. The recipient
has read the text and not yet fetched the file, as with a plain `recv` or a thin link. If the text is uncollected
too (the control), the discard is refused. The recipient then waits for the file until it expires: see
history/test_discarded_file_is_called_coming.py.

Cause: the guard at crates/authority/src/leader/admin/quarantine/mod.rs goes by the custodians' count of released
bundles. They count the grant's main lane alone (crates/relay/src/relay/report.rs), but delete both lanes
(crates/relay/src/ledger/apply.rs).
"""

import time

import pytest

from harness.command import need
from harness.files import make_file, recv_files
from harness.missions import time_of_loss


@pytest.mark.bug("file-3")
def test_a_discard_spares_a_released_file(net, control):
    net.team("ana", "hq")
    net.send("ana", "hq", "The survey is attached", "--attach", make_file(net))
    lost = time_of_loss()
    net.send("ana", "hq", "from the thief")
    net.op("revoke", "--device", "ana", "--yes")
    net.op("quarantine", "release", "--device", "ana", "--before", lost, "--yes")
    if not control:
        need(net.recv("hq").texts == ["The survey is attached"], "the released text did not come")
    time.sleep(3)

    discard = net.op("quarantine", "discard", "--device", "ana", "--yes", must=False)
    got = recv_files(net, "hq")
    assert got.of("file"), f"the discard exited with {discard.code}, and the released file is gone: {got}"
