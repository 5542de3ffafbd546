"""A suspended phone's `cancel` is answered *barred*, and yet it destroys the bundle's files once the suspension is
lifted.

Promise: docs/dispatch.md: after `barred`, "Nothing is blocked".

Cause: crates/device-core/src/outbox/fate/cancel.rs stops the files at once (files/course.rs). Only a refusal of a
file's own question lets it go on (files/inquiry.rs), and a file whose bundle is still queued has no passage, so it
asks none. The refusal of the bundle's request does not touch it. After the `resume` it asks, and is fenced.
"""

import time

import pytest

from harness.command import need
from harness.files import file_states, make_file, recv_files


@pytest.mark.bug("file-2")
def test_a_barred_cancellation_leaves_the_files_alone(net, control):
    net.team("ana", "hq")
    net.op("suspend", "--device", "ana", "--yes")
    sent = net.send(
        "ana", "hq", "The photo is attached", "--attach", make_file(net), "--timeout", "2s", must=False
    ).last
    need(sent["state"] == "queued", sent)
    if not control:
        answer = net.dev("ana", "cancel", sent["id"], "--timeout", "10s", must=False)
        need(answer.last["state"] == "barred", answer)
    net.op("resume", "--device", "ana", "--yes")
    time.sleep(1)
    net.recv("ana")

    got = recv_files(net, "hq")
    need(got.texts == ["The photo is attached"], got)
    assert file_states(got)[-1:] == ["delivered"], f"nothing was to be blocked: {got}"
