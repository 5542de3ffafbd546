"""Two operators decide on one quarantine at once. The release says *committed* and "frees at most: 1 file", though
the discard has just destroyed the file. A moment later (the control) it is refused: "has no quarantined edge".

Promise: docs/respond-to-a-theft.md: what is released is delivered.

Cause: `count_and_log` (crates/authority/src/leader/admin/quarantine/mod.rs) picks a release's edges before the
custodians count, and does not look for a discard afterwards.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.files import attach, make_file, recv_files
from harness.links import route_to_authority
from harness.missions import time_of_loss


@pytest.mark.bug("file-33")
def test_a_release_that_succeeds_frees_its_mail(net, control):
    paths = route_to_authority(net, "west-0")
    net.team("ana", "hq")
    attach(net, "ana", "hq", make_file(net))
    lost = time_of_loss()
    net.op("revoke", "--device", "ana", "--yes")
    for path in paths:
        path.delay = 0.15
    with ThreadPoolExecutor() as other_operator:
        discard = other_operator.submit(net.op, "quarantine", "discard", "--device", "ana", "--yes", must=False)
        if control:
            discard.result()
        time.sleep(0.05)
        release = net.op("quarantine", "release", "--device", "ana", "--before", lost, "--yes", must=False)

    assert release.code != 0 or recv_files(net, "hq").of("file"), release
