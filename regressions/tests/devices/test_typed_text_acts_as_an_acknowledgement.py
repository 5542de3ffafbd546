"""A text that `postern send` is given, and that looks like the message format, reaches its recipient as an
acknowledgement with no text.

So a script that passes on someone else's words can acknowledge an urgent order that nobody has seen. With
`--ask-ack` or `--reply-to` the same text stays a text, and so it does through the gateway's `message`. The format's
own crate says: "A text that someone was led to paste must not act as an acknowledgement."

Promise: payloads stay text; the sender sees who has acknowledged.

Cause: crates/postern/src/field/draft.rs returns an unmarked text as it is, past the guard in `Message::to_payload`.
"""

import json

import pytest

from harness.command import need
from harness.servers import Server


@pytest.mark.bug("truth-207")
def test_a_typed_text_stays_a_text(deploy, control):
    """Control: the same text goes through the gateway."""
    net = deploy(partitions=8)
    net.team("hq", "ana")
    order = net.send("hq", "ana", "Leave now", "--urgent", "--ask-ack").last["id"]
    text = json.dumps({"postern": 1, "ack": order})
    if control:
        request = {"to": ["hq"], "message": {"text": text}, "valid_for_seconds": 600}
        need(Server(net, "ana").call("/v1/bundles", request)[0] == 200, "it is not accepted")
    elif net.send("ana", "hq", text, must=False).code == 2:
        return

    got = net.recv("hq")
    need(len(got.bundles) == 1, got)
    assert "ack" not in got.bundles[0].get("message", {}), got.bundles[0]
