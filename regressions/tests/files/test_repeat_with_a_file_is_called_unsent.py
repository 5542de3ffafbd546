"""After the gateway's restart, the repeat of a keyed bundle with a file gets 409, though the bundle is accepted.

Promise: docs/http.md: "repeat the request after no answer". The OpenAPI document says that "a repeat queues
nothing, and gives the first bundle", and of this 409 that "Nothing is queued". A caller who believes that takes a
delivered order for unsent. Only uploading the same bytes again, under the same key, shows the truth.

Cause: crates/gateway/src/order.rs looks the uploads up in memory (routes/uploads.rs) before it sees the key.
"""

import pytest

from harness.command import need
from harness.files import saved_files
from harness.servers import Server


@pytest.mark.bug("file-11")
def test_a_repeat_after_a_restart_tells_of_the_first_bundle(net, control):
    net.pair("desk", "ana")
    gateway = Server(net, "desk")
    upload = gateway.must("/v1/uploads?name=map.png", b"a map")["upload"]
    order, key = {"to": ["ana"], "message": {"text": "Go here"}, "files": [upload]}, {"Idempotency-Key": "order-1"}
    lost_answer = gateway.must("/v1/bundles", order, key)
    if not control:
        gateway.crash_and_restart()

    status, answer = gateway.call("/v1/bundles", order, key)
    need(saved_files(net, "ana") == {"map.png": b"a map"}, "the file did not come")
    assert lost_answer["id"] in str(answer), f"it was delivered, but the repeat got {status}"
