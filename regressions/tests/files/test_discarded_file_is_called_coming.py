"""After `quarantine discard`, a stolen phone's file goes from *held* to *coming*, and stays so until it expires.

Relays have deleted it. Until the expiry, up to 30 days, every `recv --save` of its recipient waits out its whole
timeout and exits with 3. It takes no fault: the recipient had read the text and put the file off, as a plain `recv`
does.

Promise: what will not come is told.

Cause: crates/relay/src/deliver/fetch.rs. `Want::news` has no word for `Verdict::Refuse`, so it says "not held". The
recipient ends a file only if its own directory has the edge as revoked (crates/device-core/src/inbox/files/mod.rs),
and a discard does not tell it that.
"""

import time

import pytest

from harness.command import need, wait_for
from harness.files import file_states, make_file, recv_files


@pytest.mark.bug("file-5")
def test_a_discarded_file_ends(net, control):
    net.team("ana", "hq")
    net.send("ana", "hq", "The photo is attached", "--attach", make_file(net))
    need(net.recv("hq").texts, "the text did not come")
    net.op("revoke", "--device", "ana", "--yes")
    need(file_states(recv_files(net, "hq")) == ["held"], "the file is not in quarantine")
    if not control:
        net.op("quarantine", "discard", "--device", "ana", "--yes")
    time.sleep(2)

    has_ended = wait_for(lambda: recv_files(net, "hq").code == 0, 30)
    assert has_ended, f"each recv --save waits in vain, and exits with 3: {net.dev('hq', 'files')}"
