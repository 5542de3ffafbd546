"""A sender cancels a bundle with a file, and is restored from a backup of just before. The file then stays *accepted*
until it expires.

The bundle itself ends, as *unknown*, once the recipient has signed for its notice. Relays have fenced the file, and
the recipient has never heard of it.

Promise: the sender is told of what will not come.

Cause: a receipt that skips the bundle gives `State::Unknown` (crates/device-core/src/outbox/fate/judge.rs,
`word_of`), for which files/course.rs, `word_for_missed`, leaves the file going. It then waits for a receipt that
nobody will sign, and does not ask for the fence.
"""

import time

import pytest

from harness.command import need, wait_for
from harness.files import file_states, make_file


@pytest.mark.bug("file-18")
def test_a_cancelled_file_ends_at_a_restored_sender(net, control):
    net.team("hq", "ana")
    sent = net.send("hq", "ana", "The map is attached", "--attach", make_file(net)).last
    net.copy("hq", "backup")
    need(net.dev("hq", "cancel", sent["id"]).last["state"] == "cancelled", "it was not cancelled")
    if not control:
        net.copy("backup", "hq")
    time.sleep(2.5)
    need([it["reason"] for it in net.recv("ana").of("skipped")] == ["cancelled"], "no notice came")

    has_ended = wait_for(lambda: file_states(net.dev("hq", "recv", "--follow", "--timeout", "5s", must=False)), 40)
    assert has_ended, f"the file will never come, and its sender sees {net.dev('hq', 'files')}"
