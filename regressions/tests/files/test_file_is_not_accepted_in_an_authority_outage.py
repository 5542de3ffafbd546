"""While the authority is out, a bundle is accepted and its file is not uploaded at all, though every relay is up.

If the sender then goes offline, its recipient gets the text when the authority returns, and waits for the file
until the sender's next contact.

Promise: README: "While the authority is out, relays take bundles"; docs/promises.md, P4: "Relays go on accepting".

Cause: a copy that is accepted in an outage is only shown so, and stays `Queued` inside.
crates/device-core/src/outbox/files/course.rs, `follow_bundle`, starts no file for a queued copy. And
crates/device-core/src/links/link.rs counts a piece as accepted only under a fresh lease.
"""

import time

import pytest

from harness.command import need
from harness.files import make_file


@pytest.mark.bug("file-16")
def test_relays_go_on_accepting_files(net, control):
    net.team("ana", "hq")
    if not control:
        net.nodes.kill(*net.nodes.authorities)
        time.sleep(12)

    sent = net.send("ana", "hq", "The photo is attached", "--attach", make_file(net), "--timeout", "20s", must=False)
    need(sent.last["state"] == "accepted", sent)
    assert sent.last["files"][0]["state"] == "accepted", sent
